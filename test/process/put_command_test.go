package process

import (
	"context"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cli/devcluster"
)

// cancelingWriter ends a context at its first write.
type cancelingWriter struct{ cancel context.CancelFunc }

func (w cancelingWriter) Write(data []byte) (int, error) {
	w.cancel()
	return len(data), nil
}

// runSilentCommand puts the output of command, whose input stays open and silent until the put has returned.
func runSilentCommand(ctx context.Context, t *testing.T, store *client.Client, command *exec.Cmd) error {
	readEnd, writeEnd, err := os.Pipe()
	require.NoError(t, err)
	defer readEnd.Close()
	defer writeEnd.Close()
	command.Stdin = readEnd
	results := make(chan error, 1)
	go func() {
		_, err := store.PutCommand(ctx, "runs", "key", command, client.PutOptions{})
		results <- err
	}()
	select {
	case err = <-results:
	case <-time.After(waitTimeout):
		require.Fail(t, "PutCommand has not returned")
	}
	return err
}

func TestPutCommandEndsWhileTheCommandIsSilent(t *testing.T) {
	cluster := startCluster(t, func(options *devcluster.Options) { options.StorageNodeCount = 6 })
	store := cluster.NewClient()

	t.Run("the context ends, and a child process keeps the standard error open", func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		command := exec.Command("sh", "-c", "(echo started >&2; cat) | cat")
		command.Stderr = cancelingWriter{cancel}
		require.ErrorIs(t, runSilentCommand(ctx, t, store, command), context.Canceled)
	})

	t.Run("an earlier stripe fails", func(t *testing.T) {
		cluster.ListNodes("storage")[0].Process.Kill()
		command := exec.Command("sh", "-c", "head -c 20000000 /dev/zero; exec cat")
		require.ErrorIs(t, runSilentCommand(t.Context(), t, store, command), client.ErrUnavailable)
	})
}
