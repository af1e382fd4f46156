package process

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A background job of a script inherits an ignored SIGINT.
func TestInterruptedBackgroundPutCommitsNothing(t *testing.T) {
	cluster := startCluster(t, nil)
	put := newShellCommand(cluster, `trap '' INT; exec "$0" put - runs/key --trust-eof`)
	readEnd, writeEnd := createPipe(t)
	put.Stdin = readEnd
	require.NoError(t, put.Start())
	_, err := writeEnd.WriteString("partial")
	require.NoError(t, err)
	require.NoError(t, waitUntilDrained(readEnd))
	require.NoError(t, put.Process.Signal(os.Interrupt))
	require.NoError(t, writeEnd.Close())
	assert.EqualError(t, put.Wait(), "exit status 130")
	assert.Equal(t, 3, cluster.Run(nil, "stat", "runs/key").ExitCode)
}
