package cli

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/config"
)

func TestWatchEndsWithItsReaderDuringItsStart(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		for _, node := range f.ListNodes(config.RoleMetadata) {
			f.Network.Block("client", node.Config.Name)
		}
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		defer writer.Close()
		require.NoError(t, reader.Close())
		startTime := time.Now()
		require.Equal(t, exitSuccess, f.runWatch(writer, t.TempDir()+"/cursor"))
		require.LessOrEqual(t, time.Since(startTime), 2*pipeCheckInterval)
	})
}

// The race detector reports a check that overlaps Close. Each cancel coincides with a check.
func TestCancelEndsTheChecksOfTheOutput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for range 100 {
			output, err := os.Open(os.DevNull)
			require.NoError(t, err)
			_, cancel := (&application{stdout: output}).cancelAtBrokenPipe(t.Context())
			time.Sleep(pipeCheckInterval)
			cancel()
			require.NoError(t, output.Close())
		}
	})
}
