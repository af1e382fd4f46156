package process

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSignalsAndClosedPipes(t *testing.T) {
	cluster := startCluster(t, nil)
	const size = 8 << 20
	require.Zero(t, cluster.Run(newRandomReader(1, size), "put", "-", "runs/large", "--trust-eof").ExitCode)

	t.Run("put is blocked on its input", func(t *testing.T) {
		put := cluster.NewCommand("put", "-", "runs/truncated", "--trust-eof")
		stdin, err := put.StdinPipe()
		require.NoError(t, err)
		require.NoError(t, put.Start())
		// More than a pipe holds, so the put has begun to read.
		_, err = io.Copy(stdin, newRandomReader(2, size))
		require.NoError(t, err)
		require.NoError(t, put.Process.Signal(syscall.SIGTERM))
		require.EqualError(t, put.Wait(), "signal: terminated")
		require.Equal(t, 3, cluster.Run(nil, "stat", "runs/truncated").ExitCode)
	})

	for expected, interrupt := range map[string]func(*os.Process, io.Closer) error{
		"signal: terminated":  func(get *os.Process, _ io.Closer) error { return get.Signal(syscall.SIGTERM) },
		"signal: broken pipe": func(_ *os.Process, stdout io.Closer) error { return stdout.Close() },
	} {
		t.Run("get is blocked on its output, "+expected, func(t *testing.T) {
			get := cluster.NewCommand("get", "runs/large", "-")
			stderr := new(bytes.Buffer)
			get.Stderr = stderr
			stdout, err := get.StdoutPipe()
			require.NoError(t, err)
			require.NoError(t, get.Start())
			_, err = io.CopyN(io.Discard, stdout, 1)
			require.NoError(t, err)
			require.NoError(t, interrupt(get.Process, stdout))
			require.EqualError(t, get.Wait(), expected)
			require.Empty(t, stderr.String())
		})
	}

	t.Run("put of a file is interrupted", func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "fifo")
		require.NoError(t, syscall.Mkfifo(path, 0o600))
		put := cluster.NewCommand("put", path, "runs/interrupted", "--trust-eof")
		stderr := new(bytes.Buffer)
		put.Stderr = stderr
		require.NoError(t, put.Start())
		fifo, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		defer fifo.Close()
		require.NoError(t, put.Process.Signal(syscall.SIGTERM))
		_, err = io.Copy(fifo, newRandomReader(3, 1<<30))
		require.ErrorIs(t, err, syscall.EPIPE)
		require.EqualError(t, put.Wait(), "exit status 130")
		require.Equal(t, "cpstore: interrupted\n", stderr.String())
	})
}
