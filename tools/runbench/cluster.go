package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cli/devcluster"
	"github.com/curlew-genomics/cpstore/internal/config/inventory"
	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
)

const (
	// spareServerCount is the number of storage servers beyond k+m.
	spareServerCount = 2
	// memorySampleInterval bounds the end of a command's life that its peak memory omits.
	memorySampleInterval = 5 * time.Millisecond
)

const devOptionsFormat = `
tls = true
gateways = %d
base_port = %d
storage_nodes = %d

[settings]
data_fragments = %d
parity_fragments = %d
shard_count = %d
`

// cluster is a running `cpstore dev`. The measured binary writes its own configuration and is its only client,
// so it need not be of this tool's release.
type cluster struct {
	t testing.TB
	options
	devcluster.Cluster
	// latestClientID is the process ID of the latest command of runClient.
	latestClientID atomic.Int64
}

// startCluster returns a cluster that stops when t ends.
func startCluster(t testing.TB, o options) *cluster {
	c := &cluster{t: t, options: o}
	c.Directory = t.TempDir()
	// The coding has no flag, so the options go into the file that `cpstore dev` reads.
	storageCount := o.dataFragmentCount + o.parityFragmentCount + spareServerCount
	text := fmt.Sprintf(devOptionsFormat, o.gatewayCount,
		testcluster.ReservePorts(t), storageCount, o.dataFragmentCount, o.parityFragmentCount, o.shardCount)
	require.NoError(t, os.WriteFile(devcluster.GetOptionsPath(c.Directory), []byte(text), 0o600))

	line := c.startUntilReady(o.serverCores, "dev", "--dir", c.Directory)
	require.Regexp(t, "^ready.*https://", line, "expected a ready cluster with TLS")

	description, err := os.ReadFile(filepath.Join(c.Directory, devcluster.DescriptionFileName))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(description, &c.Description))
	_, err = c.runClient("bucket", "create", bucket)
	require.NoError(t, err)
	return c
}

// startUntilReady starts a command that ends with the test, and returns the first line of its output.
func (c *cluster) startUntilReady(cores string, arguments ...string) string {
	command := c.newCommand(cores, arguments...)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.Stderr = os.Stderr
	stdout, err := command.StdoutPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, command.Start())
	c.t.Cleanup(func() { _ = command.Wait() }) // The error is the cancellation of t's context.
	line, err := bufio.NewReader(stdout).ReadString('\n')
	require.NoError(c.t, err, "%s ended before it was ready", command)
	return line
}

// newCommand returns a command line of the measured binary, restricted to cores unless that is empty.
func (c *cluster) newCommand(cores string, arguments ...string) *exec.Cmd {
	return c.newProgramCommand(cores, slices.Concat([]string{testcluster.Executable}, arguments)...)
}

// newProgramCommand is newCommand for the program arguments[0].
func (c *cluster) newProgramCommand(cores string, arguments ...string) *exec.Cmd {
	if cores != "" {
		arguments = slices.Concat([]string{"taskset", "--cpu-list", cores}, arguments)
	}
	command := exec.CommandContext(c.t.Context(), arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), "CPSTORE_CONFIG="+filepath.Join(c.Directory, inventory.ClientFileName))
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	return command
}

// clientResult describes a client command that has succeeded.
type clientResult struct {
	stdout    []byte
	cpuTime   time.Duration
	peakBytes uint64
}

// runClient runs a client command to its end. It is safe for concurrent use.
func (c *cluster) runClient(arguments ...string) (clientResult, error) {
	command := c.newCommand(c.clientCores, arguments...)
	var stdout, stderr bytes.Buffer
	command.Stdout = &stdout
	command.Stderr = &stderr
	err := command.Start()
	if err != nil {
		return clientResult{}, err
	}
	c.latestClientID.Store(int64(command.Process.Pid))
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	peakBytes, err := samplePeakBytes(command.Process.Pid, exited)
	if err != nil {
		return clientResult{}, fmt.Errorf("%s: %w: %.1000s", command, err, stderr.Bytes())
	}
	cpuTime := command.ProcessState.UserTime() + command.ProcessState.SystemTime()
	return clientResult{stdout: stdout.Bytes(), cpuTime: cpuTime, peakBytes: peakBytes}, nil
}

// samplePeakBytes returns a process's peak RSS, and the value that exited delivers.
// It does not use ru_maxrss, because Linux includes the RSS of the parent in that.
func samplePeakBytes(processID int, exited <-chan error) (peakBytes uint64, _ error) {
	ticker := time.NewTicker(memorySampleInterval)
	defer ticker.Stop()
	// Both calls fail once the process has exited.
	process, openErr := procfs.NewProc(processID)
	for {
		if openErr == nil {
			status, _ := process.NewStatus()
			peakBytes = max(peakBytes, status.VmHWM)
		}
		select {
		case err := <-exited:
			return peakBytes, err
		case <-ticker.C:
		}
	}
}

// measureServerCPUTime returns the sum over all servers since their start. It fails if one has exited.
func (c *cluster) measureServerCPUTime() (total time.Duration) {
	for _, node := range c.Nodes {
		cpuTime, _ := c.measureProcess(node.PID)
		total += cpuTime
	}
	return total
}

// measureProcess returns the CPU time and the peak RSS of a running process.
func (c *cluster) measureProcess(processID int) (cpuTime time.Duration, peakBytes uint64) {
	process, err := procfs.NewProc(processID)
	require.NoError(c.t, err, "process %d", processID)
	statistics, err := process.Stat()
	require.NoError(c.t, err, "process %d", processID)
	status, err := process.NewStatus()
	require.NoError(c.t, err, "process %d", processID)
	return time.Duration(statistics.CPUTime() * float64(time.Second)), status.VmHWM
}

func (c *cluster) measureDiskBytes(role string) int64 {
	return (&testcluster.Cluster{Cluster: &c.Cluster}).MeasureDiskBytes(role)
}
