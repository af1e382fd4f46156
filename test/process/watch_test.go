package process

import (
	"bufio"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
