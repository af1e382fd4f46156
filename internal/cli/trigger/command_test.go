//go:build unix

package trigger

import (
	"context"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStoppedCommandFailsWhateverItsExitCode(t *testing.T) {
	readEnd, writeEnd, err := os.Pipe()
	require.NoError(t, err)
	defer readEnd.Close()
	defer writeEnd.Close()
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		_, _ = readEnd.Read(make([]byte, 1))
		cancel()
	}()
	script := "trap 'exit 0' TERM; echo; for i in $(seq 1800); do sleep .1; done"
	command := &Command{Arguments: []string{"sh", "-c", script}, Stdout: writeEnd}
	require.ErrorIs(t, command.SendEvent(ctx, Event{}), context.Canceled)
}

func TestStopKillsChildThatOutlivesTheCommand(t *testing.T) {
	readEnd, writeEnd, err := os.Pipe()
	require.NoError(t, err)
	defer readEnd.Close()
	command := exec.Command("sh", "-c", `sh -c "trap '' TERM; echo; sleep 120; echo survived"; true`)
	command.Stdout = writeEnd
	command.SysProcAttr = newProcessAttributes()
	require.NoError(t, command.Start())
	require.NoError(t, writeEnd.Close())
	_, err = readEnd.Read(make([]byte, 1))
	require.NoError(t, err)
	exited := make(chan struct{})
	go func() {
		_ = command.Wait() // It reports the SIGTERM.
		close(exited)
	}()

	stopProcessGroup(command.Process, exited, time.Second)
	output, err := io.ReadAll(readEnd)
	require.NoError(t, err)
	require.Empty(t, string(output))
}

func TestKeyWithNULBlocksNoLaterRun(t *testing.T) {
	var output, log strings.Builder
	dispatcher := &Dispatcher{
		Receiver:    &Command{Arguments: []string{"sh", "-c", `echo "$CPSTORE_KEY"`}, Stdout: &output},
		MaxTryCount: 1, IsObsolete: func(context.Context, Event) bool { return false },
		Logger: slog.New(slog.NewTextHandler(&log, nil)),
	}
	for _, key := range []string{"a\x00/manifest.json", "b/manifest.json"} {
		isDelivered, err := dispatcher.DeliverEvent(t.Context(), Event{Key: key})
		require.NoError(t, err)
		require.Equal(t, key == "b/manifest.json", isDelivered)
	}
	require.Equal(t, "b/manifest.json\n", output.String())
	require.Contains(t, log.String(), `level=ERROR msg="skipped the run`)
}
