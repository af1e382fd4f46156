package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/bench"
)

const coresPerGenerator = 4

// load is a running `cpstore bench`.
type load struct {
	b              *testing.B
	command        *exec.Cmd
	stdout, stderr bytes.Buffer
	// phases reads the standard error, and copies it to stderr.
	phases *bufio.Reader
}

// startLoad starts `peak` on the present cores. flags override the defaults.
func (c *cluster) startLoad(flags ...string) *load {
	arguments := []string{
		"bench", "--json", "--timeline", "--keep", "--workload=peak", "--warmup", warmup.String(),
		fmt.Sprint("--keys=", *keyCount), fmt.Sprint("--processes=", max(1, len(getAffinity(c.b))/coresPerGenerator)),
	}
	if !slices.Contains(flags, "--schedule") {
		arguments = append(arguments, "--duration", duration.String())
	}
	if *usesS3 {
		arguments = append(arguments, "--s3-endpoints", strings.Join(c.S3Endpoints, ","))
	}
	started := &load{b: c.b, command: c.NewCommand(slices.Concat(arguments, strings.Fields(*benchFlags), flags)...)}
	// SIGTERM lets the first generator stop the others.
	started.command.Cancel = func() error { return started.command.Process.Signal(syscall.SIGTERM) }
	started.command.Stdout = &started.stdout
	stderr, err := started.command.StderrPipe()
	require.NoError(c.b, err)
	started.phases = bufio.NewReader(io.TeeReader(stderr, &started.stderr))
	require.NoError(c.b, started.command.Start())
	return started
}

// startNoise returns once a load under a new access key is running. It runs until the benchmark ends.
func (c *cluster) startNoise(flags ...string) {
	defaults := []string{"--config", c.createAccessKey(), "--processes=1", "--warmup=0", "--duration=1h"}
	noise := c.startLoad(slices.Concat(defaults, flags)...)
	noise.waitForWarmup()
	c.b.Cleanup(func() {
		require.Error(c.b, noise.waitForExit())
		require.Regexp(c.b, "canceled|terminated|interrupted", noise.stderr.String(), "the noise ended early")
	})
}

// waitForWarmup returns when the warmup begins.
func (l *load) waitForWarmup() {
	for line := ""; line != "measuring\n"; {
		var err error
		line, err = l.phases.ReadString('\n')
		require.NoError(l.b, err, "the load did not start: %s", &l.stderr)
	}
}

func (l *load) waitForExit() error {
	_, err := io.Copy(io.Discard, l.phases)
	require.NoError(l.b, err)
	return l.command.Wait()
}

// waitForResult fails the benchmark if the load found a violation.
func (l *load) waitForResult() (result bench.Result) {
	require.NoError(l.b, l.waitForExit(), "%s%s", &l.stderr, &l.stdout)
	if *printsOutput {
		fmt.Print(&l.stdout)
	}
	// The output has a line for each second, followed by the result.
	lines := bytes.Split(bytes.TrimSpace(l.stdout.Bytes()), []byte("\n"))
	secondCount := len(lines) - 1
	require.NoError(l.b, json.Unmarshal(lines[secondCount], &result))
	result.Timeline = make([]bench.Second, secondCount)
	for index := range secondCount {
		require.NoError(l.b, json.Unmarshal(lines[index], &result.Timeline[index]))
	}
	return result
}

// listGenerators returns the processes of the load.
func (l *load) listGenerators() procfs.Procs {
	processes, err := procfs.AllProcs()
	require.NoError(l.b, err)
	return slices.DeleteFunc(processes, func(process procfs.Proc) bool {
		status, err := process.Stat()
		return (err != nil) || ((status.PID != l.command.Process.Pid) && (status.PPID != l.command.Process.Pid))
	})
}

// measureCores sleeps for interval, and returns the mean number of cores that processes used meanwhile.
func measureCores(b *testing.B, processes procfs.Procs, interval time.Duration) float64 {
	sumCPUSeconds := func() (total float64) {
		for _, process := range processes {
			status, err := process.Stat()
			require.NoError(b, err)
			total += status.CPUTime()
		}
		return total
	}
	initialSeconds := sumCPUSeconds()
	time.Sleep(interval)
	return (sumCPUSeconds() - initialSeconds) / interval.Seconds()
}
