package process

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// startWithFullPipe stores objects whose lines exceed a pipe, and returns once the command has filled that pipe.
func startWithFullPipe(t *testing.T, arguments ...string) (command *exec.Cmd, readEnd *os.File) {
	cluster := startCluster(t, nil)
	readEnd, writeEnd := createPipe(t)
	pipeBytes, err := unix.FcntlInt(writeEnd.Fd(), unix.F_SETPIPE_SZ, 1)
	require.NoError(t, err)
	const keyBytes = 1000
	for index := range 3 * pipeBytes / keyBytes {
		cluster.RunSuccessfully("put", os.DevNull, fmt.Sprint("runs/", strings.Repeat("k", keyBytes), index))
	}
	command = cluster.NewCommand(arguments...)
	command.Stdout = writeEnd
	require.NoError(t, command.Start())
	timer := time.AfterFunc(waitTimeout, func() { _ = command.Process.Kill() })
	t.Cleanup(func() { timer.Stop() })
	waitUntil(t, func(collector *assert.CollectT) {
		unreadBytes, err := unix.IoctlGetInt(int(readEnd.Fd()), unix.TIOCINQ)
		assert.NoError(collector, err)
		assert.Positive(collector, unreadBytes)
	})
	return command, readEnd
}

func TestWatchWithUnprintedLinesSucceedsAtABrokenPipe(t *testing.T) {
	command, readEnd := startWithFullPipe(t, "watch", "runs")
	require.NoError(t, readEnd.Close())
	require.NoError(t, command.Wait())
}
