//go:build unix

package trigger

import (
	"context"
	"os"
	"testing"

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
