package process

import (
	"context"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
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

// slowReader is an endless input that counts its reads in progress.
type slowReader struct{ activeCount atomic.Int32 }

func (r *slowReader) Read(destination []byte) (int, error) {
	r.activeCount.Add(1)
	defer r.activeCount.Add(-1)
	time.Sleep(time.Second)
	return copy(destination, "content"), nil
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

	t.Run("the context ends, and the input is no file", func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		readEnd, writeEnd := io.Pipe()
		defer writeEnd.Close()
		timer := time.AfterFunc(waitTimeout, func() { _ = writeEnd.Close() })
		command := exec.Command("sh", "-c", "echo started >&2; exec cat")
		command.Stdin, command.Stderr = readEnd, cancelingWriter{cancel}
		_, err := store.PutCommand(ctx, "runs", "key", command, client.PutOptions{})
		require.ErrorIs(t, err, context.Canceled)
		require.True(t, timer.Stop(), "PutCommand waited for its input")
	})

	t.Run("an input that is no file is stored, unless it fails", func(t *testing.T) {
		for endErr, expectedErr := range map[error]error{io.EOF: nil, io.ErrUnexpectedEOF: io.ErrUnexpectedEOF} {
			command := exec.Command("cat")
			command.Stdin = io.MultiReader(strings.NewReader("content"), iotest.ErrReader(endErr))
			info, err := store.PutCommand(t.Context(), "runs", "other", command, client.PutOptions{})
			require.ErrorIs(t, err, expectedErr)
			require.Equal(t, expectedErr == nil, info.Size == int64(len("content")))
		}
	})

	t.Run("no read of the input outlasts a success", func(t *testing.T) {
		input := &slowReader{}
		command := exec.Command("head", "-c", "1")
		command.Stdin = input
		_, err := store.PutCommand(t.Context(), "runs", "other", command, client.PutOptions{})
		require.NoError(t, err)
		require.Zero(t, input.activeCount.Load())
	})

	t.Run("the client is closed", func(t *testing.T) {
		closedStore := cluster.NewClient()
		require.NoError(t, runSilentCommand(t.Context(), t, closedStore, exec.Command("true")))
		command := exec.Command("sh", "-c", "sleep 1; echo started >&2; exec cat")
		command.Stderr = cancelingWriter{func() { _ = closedStore.Close() }}
		require.ErrorIs(t, runSilentCommand(t.Context(), t, closedStore, command), client.ErrClosed)
	})

	t.Run("an earlier stripe fails", func(t *testing.T) {
		cluster.ListNodes("storage")[0].Process.Kill()
		command := exec.Command("sh", "-c", "head -c 20000000 /dev/zero; exec cat")
		require.ErrorIs(t, runSilentCommand(t.Context(), t, store, command), client.ErrUnavailable)
	})
}
