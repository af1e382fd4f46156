package main

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/config/inventory"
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

// measureBackup times a first backup, its verification and a recovery from it.
func (l *load) measureBackup(b *testing.B) {
	directory := b.TempDir()
	var result struct{ Size float64 }
	require.NoError(b, json.Unmarshal(l.measureCommand(b, "backup", "backup", directory, "--json"), &result))
	b.ReportMetric(result.Size/mebibyte, "directory-MiB")
	l.measureCommand(b, "verify", "backup", directory, "--verify")
	l.measureRestore(b, directory)
}

// measureFollower reports how far a following backup lags behind saturating commits, and times a recovery that
// replays its logs.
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
	l.measureRestore(b, directory)
}

// measureRestore empties every metadata server, and times the recovery from the backup in directory.
func (l *load) measureRestore(b *testing.B, directory string) {
	nodes := l.cluster.ListNodes(config.RoleMetadata)
	for _, node := range nodes {
		node.Process.Kill()
	}
	for _, node := range nodes {
		require.NoError(b, os.RemoveAll(node.DataDirectory))
		require.NoError(b, l.cluster.StartNode(node))
	}
	recoverArguments := []string{
		"recover", "--config", inventory.GetNodePath(l.cluster.Directory, nodes[0].Name), "--backup", directory,
	}
	areServersAnswering := func() bool {
		plan := l.cluster.Run(nil, append(recoverArguments, "--dry-run", "--json")...)
		return strings.Contains(plan.Stdout, `"silent_servers":[]`)
	}
	require.Eventually(b, areServersAnswering, time.Minute, time.Second)
	startTime := time.Now()
	l.measureCommand(b, "recover", append(recoverArguments, "--accept-data-loss")...)
	l.cluster.RunSuccessfully("status", "--wait", "1h")
	b.ReportMetric(time.Since(startTime).Seconds(), "healthy-s")
	var serverMiB float64
	for _, node := range nodes {
		serverMiB = max(serverMiB, readPeakMemory(node.PID))
	}
	b.ReportMetric(serverMiB, "server-MiB")

	require.EqualValues(b, *keyCount+l.awaitedKeyCount, l.cluster.GetStatus().ObjectCount)
	const sampleCount = 100_000
	lookUpRandomKey := func(ctx context.Context, _ int) error { return l.lookUpKey(ctx, pickUniformKey()) }
	_, err := runClosedLoop(256, func(index int) bool { return index < sampleCount }, lookUpRandomKey)
	require.NoError(b, err)
	l.cluster.RunSuccessfully("confirm-recovery", "--force")
}
