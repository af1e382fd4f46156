package main

import (
	"bytes"
	"encoding/json"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/metadata/backup"
)

const mebibyte = 1 << 20

// readPeakMemory returns the largest resident size that a process has had, in MiB, or 0 if it has exited.
// The rusage of a child would include the size of this process at its fork.
func readPeakMemory(pid int) float64 {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	status, _ := process.NewStatus()
	return float64(status.VmHWM) / mebibyte
}

// measureCommand runs a cpstore command, reports its duration and peak memory under name, and returns its output.
func (l *load) measureCommand(b *testing.B, name string, arguments ...string) []byte {
	var stdout, stderr bytes.Buffer
	command := l.cluster.NewCommand(arguments...)
	command.Stdout = &stdout
	command.Stderr = &stderr
	startTime := time.Now()
	require.NoError(b, command.Start())
	result := make(chan error, 1)
	go func() { result <- command.Wait() }()
	var peakMiB float64
	for {
		select {
		case <-time.After(5 * time.Millisecond):
			peakMiB = max(peakMiB, readPeakMemory(command.Process.Pid))
		case err := <-result:
			require.NoError(b, err, "cpstore %q: %s", arguments, &stderr)
			b.ReportMetric(time.Since(startTime).Seconds(), name+"-s")
			b.ReportMetric(peakMiB, name+"-MiB")
			return stdout.Bytes()
		}
	}
}

// measureBackup times a first backup and its verification.
func (l *load) measureBackup(b *testing.B) {
	directory := b.TempDir()
	var result struct{ Size float64 }
	require.NoError(b, json.Unmarshal(l.measureCommand(b, "backup", "backup", directory, "--json"), &result))
	b.ReportMetric(result.Size/mebibyte, "directory-MiB")
	l.measureCommand(b, "verify", "backup", directory, "--verify")
}

// measureFollower reports how far a following backup lags behind saturating commits.
func (l *load) measureFollower(b *testing.B) {
	directory := b.TempDir()
	follower := l.cluster.NewCommand("backup", directory, "--follow")
	stdout, err := follower.StdoutPipe()
	require.NoError(b, err)
	require.NoError(b, follower.Start())
	defer func() {
		_ = follower.Process.Kill()
		_ = follower.Wait()
	}()
	_, err = stdout.Read(make([]byte, 1))
	require.NoError(b, err, "the follower prints a line once it has every group")

	var commits errgroup.Group
	var commitRate, maxAgeSeconds float64
	commits.Go(func() (err error) {
		commitRate, _, err = stream{concurrency: 2048}.run(pickUniformKey, l.commitKey)
		return err
	})
	for startTime := time.Now(); time.Since(startTime) < *loadDuration; time.Sleep(time.Second) {
		reader, err := backup.Open(filesystem.NewOS(), directory)
		require.NoError(b, err)
		maxAgeSeconds = max(maxAgeSeconds, time.Since(reader.GetTime()).Seconds())
	}
	require.NoError(b, commits.Wait())
	b.ReportMetric(commitRate, "commits/s")
	b.ReportMetric(maxAgeSeconds, "max-age-s")
	b.ReportMetric(readPeakMemory(follower.Process.Pid), "follower-MiB")
}
