package process

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListStopsAtASignalWhileItsPipeIsFull(t *testing.T) {
	command, _ := startWithFullPipe(t, "ls", "runs")
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	require.EqualError(t, command.Wait(), "exit status 130")
}
