package process

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
)

var interruptCount = flag.Int("interrupt-count", 300, "number of interrupted puts per source in TestStreams")

func waitUntilDrained(pipe *os.File) error {
	for deadline := time.Now().Add(waitTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		unreadBytes, err := unix.IoctlGetInt(int(pipe.Fd()), unix.TIOCINQ)
		if err != nil || unreadBytes == 0 {
			return err
		}
	}
	return errors.New("the put did not read its input")
}

// interruptPut does what Ctrl-C does to a pipeline: it signals a put that is reading, and ends its input at once.
func interruptPut(cluster *testcluster.Cluster, source, key string, stopSignal os.Signal) error {
	put := cluster.NewCommand("put", source, key, "--trust-eof")
	readEnd, stdin, err := os.Pipe()
	if err != nil {
		return err
	}
	defer readEnd.Close()
	put.Stdin = readEnd
	err = put.Start()
	if err != nil {
		return err
	}
	// An inline object is committed soonest after the end of the input.
	_, writeErr := stdin.WriteString("partial")
	drainErr := waitUntilDrained(readEnd)
	signalErr := put.Process.Signal(stopSignal)
	closeErr := stdin.Close()
	waitErr := put.Wait()
	if waitErr == nil {
		return fmt.Errorf("put %s exited with 0 after signal %d", source, stopSignal)
	}
	return errors.Join(writeErr, drainErr, signalErr, closeErr)
}

func TestStreams(t *testing.T) {
	cluster := startCluster(t, nil)

	t.Run("an interrupted pipeline commits nothing", func(t *testing.T) {
		signals := []os.Signal{syscall.SIGINT, syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP}
		// The put inherits the signals that nohup or a shell's background job ignores.
		signals = slices.DeleteFunc(signals, signal.Ignored)
		var group errgroup.Group
		group.SetLimit(4)
		for sourceIndex, source := range []string{"-", "/dev/stdin"} {
			for index := range *interruptCount {
				key := fmt.Sprintf("runs/interrupted/%d/%d", sourceIndex, index)
				group.Go(func() error { return interruptPut(cluster, source, key, signals[index%len(signals)]) })
			}
		}
		assert.NoError(t, group.Wait())
		assert.Empty(t, cluster.RunSuccessfully("ls", "runs/interrupted/", "--recursive"))
	})

	t.Run("a pipe, a FIFO or a socket of unknown length is refused", func(t *testing.T) {
		fifoPath := filepath.Join(t.TempDir(), "fifo")
		require.NoError(t, unix.Mkfifo(fifoPath, 0o600))
		descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		require.NoError(t, err)
		require.NoError(t, unix.Close(descriptors[1]))
		socket := os.NewFile(uintptr(descriptors[0]), "socket")
		defer socket.Close()
		for _, source := range []struct {
			path  string
			stdin io.Reader
		}{
			{"-", strings.NewReader("partial")}, {"/dev/stdin", strings.NewReader("partial")},
			{"-", socket}, {fifoPath, nil},
		} {
			output := cluster.Run(source.stdin, "put", source.path, "runs/piped")
			require.Equal(t, 2, output.ExitCode, source.path)
			assert.Regexp(t, "--size.*--exec.*--trust-eof", output.Stderr)
		}
		assert.Equal(t, 3, cluster.Run(nil, "stat", "runs/piped").ExitCode)

		assert.Zero(t, cluster.Run(strings.NewReader("content"), "put", "-", "runs/piped", "--size", "7").ExitCode)
		assert.Zero(t, cluster.Run(nil, "put", "-", "runs/piped").ExitCode, "the input is /dev/null")
	})

	t.Run("exec commits the output of a successful command", func(t *testing.T) {
		const size = 17 << 20
		input := newRandomReader(1, size)
		output := cluster.Run(input, "put", "--exec", "runs/output", "--", "sh", "-c", "cat; echo log >&2")
		require.Zero(t, output.ExitCode, output.Stderr)
		assert.Equal(t, "log\n", output.Stderr)
		expected, err := io.ReadAll(newRandomReader(1, size))
		require.NoError(t, err)
		assert.True(t, string(expected) == cluster.RunSuccessfully("get", "runs/output", "-"))
	})

	t.Run("exec commits nothing after a failure", func(t *testing.T) {
		for _, failure := range []struct {
			flags, script string
			exitCode      int
			message       string
		}{
			{"", "echo partial; exit 3", 1, "exit status 3"},
			{"", "head -c 20000000 /dev/zero; kill -KILL $$", 1, "killed"},
			{"--size 8", "echo partial; exec >&-; sleep 0.2; exit 4", 1, "exit status 4"},
			{"--size 2", "echo partial; exec sleep 3600", 1, "continues after 2 bytes"},
			{"", "echo partial; kill -INT $PPID; exit 0", 130, "interrupted"},
			{"", "echo partial; kill -TERM $PPID; exec sleep 3600", 130, "interrupted"},
		} {
			arguments := strings.Fields("put --exec runs/failed " + failure.flags + " -- sh -c")
			output := cluster.Run(nil, append(arguments, failure.script)...)
			assert.Equal(t, failure.exitCode, output.ExitCode, failure.script)
			assert.Contains(t, output.Stderr, failure.message)
		}
		assert.Equal(t, 1, cluster.Run(nil, "put", "--exec", "runs/failed", "--", t.TempDir()+"/absent").ExitCode)
		assert.Equal(t, 3, cluster.Run(nil, "stat", "runs/failed").ExitCode)
	})

	t.Run("get appends to the standard output under any name", func(t *testing.T) {
		require.Zero(t, cluster.Run(strings.NewReader("content\n"), "put", "-", "runs/line", "--trust-eof").ExitCode)
		assert.Equal(t, "content\n", cluster.RunSuccessfully("get", "runs/line", "/dev/stdout"))
		for _, redirection := range []string{"/dev/stdout >>", "/dev/stderr 2>>", "/proc/self/fd/5 5>>"} {
			path := filepath.Join(t.TempDir(), "output")
			require.NoError(t, os.WriteFile(path, []byte("earlier\n"), 0o600))
			shell := exec.Command("sh", "-c", `"$0" get runs/line `+redirection+`"$1"`, testcluster.Executable, path)
			shell.Env = cluster.NewCommand().Env
			require.Zero(t, testcluster.RunCommand(t, shell).ExitCode)
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			assert.Equal(t, "earlier\ncontent\n", string(content), redirection)
		}
	})
}
