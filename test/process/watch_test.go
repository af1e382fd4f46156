package process

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/curlew-genomics/cpstore/client"
)

func TestWatchEndsWithTheReaderOfItsOutput(t *testing.T) {
	cluster := startCluster(t, nil)
	require.Zero(t, cluster.Run(strings.NewReader("content"), "put", "-", "runs/key", "--trust-eof").ExitCode)
	command := cluster.NewCommand("watch", "runs/")
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	killTimer := time.AfterFunc(2*time.Minute, func() { _ = command.Process.Kill() })
	defer killTimer.Stop()
	line, err := bufio.NewReader(stdout).ReadString('\n')
	require.NoError(t, err)
	require.Contains(t, line, "runs/key")
	require.NoError(t, stdout.Close())
	require.NoError(t, command.Wait())
}

func TestTriggerEndsWithTheReaderOfItsOutputAndSavesItsCursor(t *testing.T) {
	cluster := startCluster(t, nil)
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "reads"), []byte("content"), 0o600))
	cursorPath := filepath.Join(t.TempDir(), "cursor")
	for _, name := range []string{"runs/41", "runs/42"} {
		cluster.RunSuccessfully("publish", directory, name)
		command := cluster.NewCommand(
			"watch", "runs", "--runs", "--json", "--cursor-file", cursorPath, "--exec", "--", "true")
		stdout, err := command.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		killTimer := time.AfterFunc(2*time.Minute, func() { _ = command.Process.Kill() })
		line, err := bufio.NewReader(stdout).ReadString('\n')
		require.NoError(t, err)
		require.Contains(t, line, strings.TrimPrefix(name, "runs/")+"/manifest.json")
		require.NoError(t, stdout.Close())
		require.NoError(t, command.Wait())
		killTimer.Stop()
	}
}

func TestWatchStopsAtASignalWhileItsPipeIsFull(t *testing.T) {
	const keyCount = 20
	cluster := startCluster(t, nil)
	store := cluster.NewClient()
	for index := range keyCount {
		key := fmt.Sprintf("%01000d", index)
		_, err := store.Put(t.Context(), "runs", key, strings.NewReader(""), client.PutOptions{})
		require.NoError(t, err)
	}
	cursorPath := t.TempDir() + "/cursor"
	isPrinted := map[string]bool{}
	for len(isPrinted) < keyCount {
		readEnd, writeEnd, err := os.Pipe()
		require.NoError(t, err)
		// The smallest pipe is full after one write.
		_, err = unix.FcntlInt(writeEnd.Fd(), unix.F_SETPIPE_SZ, 1)
		require.NoError(t, err)
		command := cluster.NewCommand("watch", "runs/", "--cursor-file", cursorPath)
		command.Stdout = writeEnd
		require.NoError(t, command.Start())
		killTimer := time.AfterFunc(waitTimeout, func() { _ = command.Process.Kill() })
		require.NoError(t, writeEnd.Close())
		waitUntil(t, func(t *assert.CollectT) {
			unreadBytes, _ := unix.IoctlGetInt(int(readEnd.Fd()), unix.TIOCINQ)
			assert.Positive(t, unreadBytes)
		})
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		require.EqualError(t, command.Wait(), "exit status 130")
		killTimer.Stop()
		output, err := io.ReadAll(readEnd)
		require.NoError(t, errors.Join(err, readEnd.Close()))
		for line := range strings.Lines(string(output)) {
			require.False(t, isPrinted[line], "a line is repeated")
			isPrinted[line] = true
		}
	}
}
