package process

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cli/devcluster"
)

func TestServerDoesNotDependOnItsStandardError(t *testing.T) {
	cluster := startCluster(t, func(options *devcluster.Options) { options.MetadataNodeCount = 1 })
	original := cluster.ListNodes("metadata")[0]
	original.Process.Kill()
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	server := exec.CommandContext(t.Context(), original.Command[0], original.Command[1:]...)
	// The debug level logs each write, so the puts fill the pipe.
	server.Args = append(server.Args, "--log-level", "debug")
	server.Stderr = writer
	require.NoError(t, server.Start())

	store := cluster.NewClient()
	putObjects := func(count int) {
		for range count {
			_, err := store.Put(t.Context(), "runs", "key", strings.NewReader("content"), client.PutOptions{})
			require.NoError(t, err)
		}
	}
	putObjects(600)
	require.NoError(t, reader.Close())
	putObjects(10)
	require.NoError(t, server.Process.Signal(syscall.SIGTERM))
	require.NoError(t, server.Wait())
}
