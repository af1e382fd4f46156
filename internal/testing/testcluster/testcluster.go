// Package testcluster starts clusters of real processes for tests.
package testcluster

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cli/devcluster"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config/inventory"
)

// Executable is the cpstore binary that Main built.
var Executable string

// Main builds cpstore and runs the tests. Call it from TestMain.
func Main(m *testing.M) int {
	directory, err := os.MkdirTemp("", "cpstore-test-")
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	defer os.RemoveAll(directory)
	Executable = filepath.Join(directory, "cpstore")
	// -trimpath shares the build cache with BuildProgram and `make dist`.
	build := exec.Command("go", "build", "-trimpath", "-o", Executable,
		"github.com/curlew-genomics/cpstore/cmd/cpstore")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	output, err := build.CombinedOutput()
	if err != nil {
		fmt.Fprintf(os.Stderr, "build cpstore: %v\n%s", err, output)
		return 1
	}
	return m.Run()
}

// Cluster is a local cluster that stops when its test ends.
type Cluster struct {
	*devcluster.Cluster
	t       testing.TB
	options devcluster.Options
}

// Start starts a cluster with the default options, which configure may change if it is not nil.
func Start(t testing.TB, configure func(*devcluster.Options)) *Cluster {
	cluster := &Cluster{t: t, options: devcluster.NewOptions()}
	cluster.options.BasePort = ReservePorts(t)
	if configure != nil {
		configure(&cluster.options)
	}
	cluster.start(t.TempDir())
	return cluster
}

func (c *Cluster) start(directory string) {
	started, err := devcluster.Start(c.t.Context(), Executable, directory, c.options)
	require.NoError(c.t, err)
	c.t.Cleanup(started.Stop)
	c.Cluster = started
}

// KillAndRestart sends SIGKILL to every node, then starts the cluster again.
func (c *Cluster) KillAndRestart() {
	for _, process := range c.ListProcesses() {
		process.Kill()
	}
	c.Stop()
	c.start(c.Directory)
}

// NewClient returns an administrator's client.
func (c *Cluster) NewClient() *client.Client {
	store, err := client.New(c.ClientConfig)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { store.Close() })
	return store
}

// NewCommand returns a cpstore command line that is configured for the cluster.
func (c *Cluster) NewCommand(arguments ...string) *exec.Cmd {
	command := exec.CommandContext(c.t.Context(), Executable, arguments...)
	command.Env = append(os.Environ(), "CPSTORE_CONFIG="+filepath.Join(c.Directory, inventory.ClientFileName))
	return command
}

// Output is the result of a command.
type Output struct {
	ExitCode       int
	Stdout, Stderr string
}

// Run runs a cpstore command line with the given standard input, which may be nil.
func (c *Cluster) Run(stdin io.Reader, arguments ...string) Output {
	command := c.NewCommand(arguments...)
	command.Stdin = stdin
	return RunCommand(c.t, command)
}

// RunSuccessfully requires exit code 0 and returns the standard output.
func (c *Cluster) RunSuccessfully(arguments ...string) string {
	output := c.Run(nil, arguments...)
	require.Zero(c.t, output.ExitCode, "cpstore %q: %s%s", arguments, output.Stdout, output.Stderr)
	return output.Stdout
}

// GetStatus returns the output of `cpstore status`.
func (c *Cluster) GetStatus() (status admin.Status) {
	require.NoError(c.t, json.Unmarshal([]byte(c.RunSuccessfully("status", "--json")), &status))
	return status
}

// RunCommand runs command to its end and captures its output.
func RunCommand(t testing.TB, command *exec.Cmd) Output {
	var stdout, stderr bytes.Buffer
	command.Stdout = &stdout
	command.Stderr = &stderr
	err := command.Run()
	_, hasExited := errors.AsType[*exec.ExitError](err)
	if !hasExited {
		require.NoError(t, err)
	}
	return Output{ExitCode: command.ProcessState.ExitCode(), Stdout: stdout.String(), Stderr: stderr.String()}
}
