package localfile

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestContextInterruptsABlockedFIFO(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fifo")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	requireInterruption := func(flag int, use func(*os.File) error) {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		defer cancel()
		require.ErrorIs(t, UseFile(ctx, path, flag, use), context.DeadlineExceeded)
	}
	readAll := func(file *os.File) error {
		_, err := io.ReadAll(file)
		return err
	}

	// Without a peer, the open blocks.
	requireInterruption(os.O_RDONLY, readAll)
	peer, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer peer.Close()
	requireInterruption(os.O_RDONLY, readAll)
	requireInterruption(os.O_WRONLY, func(file *os.File) error {
		_, err := file.Write(make([]byte, 2*pipeBytes))
		return err
	})
}
