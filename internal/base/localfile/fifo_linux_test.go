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

func TestCancelledOpenLeavesFIFOToTheNextCall(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fifo")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	// Each open would succeed if the previous one were still pending.
	for _, flag := range []int{os.O_RDONLY, os.O_WRONLY, os.O_RDONLY} {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		require.ErrorIs(t, UseFile(ctx, path, flag, func(*os.File) error { return nil }), context.DeadlineExceeded)
		cancel()
	}
	for _, expected := range []string{"", "content"} {
		writeErrors := make(chan error)
		go func() {
			writeErrors <- UseFile(t.Context(), path, os.O_WRONLY, func(file *os.File) error {
				time.Sleep(20 * time.Millisecond)
				_, err := file.WriteString(expected)
				return err
			})
		}()
		require.NoError(t, UseFile(t.Context(), path, os.O_RDONLY, func(file *os.File) error {
			actual, err := io.ReadAll(file)
			require.Equal(t, expected, string(actual))
			return err
		}))
		require.NoError(t, <-writeErrors)
	}
}

// gzip opens its input with O_NONBLOCK, and would get EOF from a FIFO without a writer.
func TestWaitingWriterKeepsNonBlockingReaderFromEOF(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fifo")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	writeErrors := make(chan error, 1)
	go func() {
		writeErrors <- UseFile(t.Context(), path, os.O_WRONLY, func(file *os.File) error {
			_, err := file.WriteString("content")
			return err
		})
	}()
	// No call shows that the writer waits without also releasing it.
	time.Sleep(3 * time.Second)
	reader, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	require.NoError(t, err)
	defer reader.Close()
	actual, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, "content", string(actual))
	require.NoError(t, <-writeErrors)
}
