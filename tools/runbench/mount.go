package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
	"github.com/curlew-genomics/cpstore/tools/internal/payloadfile"
)

const mountTimeout = time.Minute

// fileSystem is one way to read the bucket.
type fileSystem struct {
	name string
	// getArguments returns a command line that serves the bucket at directory until SIGTERM. It is nil for "local".
	getArguments func(m *measurement, directory, cacheDirectory string) []string
}

var fileSystems = []fileSystem{
	// The source directory, in the page cache, bounds the speed of any mount.
	{name: "local"},
	{"cpstore", func(_ *measurement, directory, _ string) []string {
		return []string{testcluster.Executable, "mount", bucket, directory}
	}},
	{"cpstore-cache", func(_ *measurement, directory, cacheDirectory string) []string {
		return []string{testcluster.Executable, "mount", bucket, directory, "--cache-dir", cacheDirectory}
	}},
	{"s3fs", func(m *measurement, directory, cacheDirectory string) []string {
		// Debian's s3fs cannot be given the local cluster's CA.
		return []string{"s3fs", bucket, directory, "-f", "-o", "ro,use_path_request_style,no_check_certificate," +
			"ssl_verify_hostname=0,url=https://" + m.S3Endpoints[0] + ",tmpdir=" + cacheDirectory}
	}},
	{"rclone", func(m *measurement, directory, cacheDirectory string) []string {
		return m.getRcloneArguments(directory, cacheDirectory, "off")
	}},
	{"rclone-cache", func(m *measurement, directory, cacheDirectory string) []string {
		return m.getRcloneArguments(directory, cacheDirectory, "full")
	}},
}

func listFileSystemNames() (names []string) {
	for _, system := range fileSystems {
		names = append(names, system.name)
	}
	return names
}

// getRcloneArguments includes the flags that spare rclone a HEAD request for each file.
func (m *measurement) getRcloneArguments(directory, cacheDirectory, cacheMode string) []string {
	return []string{
		m.rclonePath, "mount", ":s3:" + bucket, directory, "--read-only", "--config", os.DevNull,
		"--s3-provider", "Other", "--s3-env-auth", "--s3-endpoint", "https://" + m.S3Endpoints[0],
		"--quiet", "--no-check-certificate", "--use-server-modtime", "--vfs-fast-fingerprint",
		"--vfs-cache-mode", cacheMode, "--cache-dir", cacheDirectory,
	}
}

// measureFileSystems publishes the run of a workload, and reads it through a new mount in each round.
func measureFileSystems(t testing.TB, o options, workload mountWorkload) []stepResult {
	require.Subset(t, listFileSystemNames(), o.fileSystemNames, "--file-systems")
	o.gatewayCount = 1
	m := startMeasurement(t, o)
	source := filepath.Join(m.localDirectory, "source")
	job := workload.createRun(m, source)
	_, err := m.runClient("publish", source, getRunPath(0))
	require.NoError(t, err)
	for range o.roundCount {
		for _, system := range fileSystems {
			if slices.Contains(o.fileSystemNames, system.name) {
				m.measureFileSystem(system, source, job)
			}
		}
		if job.getKey != "" {
			objectPath := getRunPath(0) + "/" + job.getKey
			destination := filepath.Join(m.localDirectory, "copy")
			m.measureStep("get", 1, [][]string{{"get", objectPath, os.DevNull}})
			m.measureStep("get-file", 1, [][]string{{"get", objectPath, destination}})
			require.NoError(t, os.Remove(destination))
		}
	}
	return m.results
}

// measureFileSystem reports the CPU time of the mount's process as that of the client.
func (m *measurement) measureFileSystem(system fileSystem, source string, job mountJob) {
	require.NoError(m.t, payloadfile.SyncFileSystem(m.localDirectory))
	require.NoError(m.t, payloadfile.SyncFileSystem(m.Directory))
	runDirectory := source
	var process *exec.Cmd
	if system.getArguments != nil {
		parent := filepath.Join(m.localDirectory, "mount")
		defer func() { require.NoError(m.t, os.RemoveAll(parent)) }()
		process = m.startMount(system, parent)
		defer func() {
			require.NoError(m.t, process.Process.Signal(syscall.SIGTERM))
			_ = process.Wait() // rclone's exit code reports the signal.
		}()
		runDirectory = filepath.Join(parent, getRunPath(0))
	}
	initialCPUTime := m.measureServerCPUTime()
	startTime := time.Now()
	job.readRun(runDirectory)
	result := stepResult{name: system.name, wallTime: time.Since(startTime)}
	result.serverCPUTime = m.measureServerCPUTime() - initialCPUTime
	if process != nil {
		result.clientCPUTime, result.clientPeakBytes = m.measureProcess(process.Process.Pid)
	}
	job.verifyResult(runDirectory)
	m.results = append(m.results, result)
}

// startMount serves the bucket at the subdirectory of that name in parent.
func (m *measurement) startMount(system fileSystem, parent string) *exec.Cmd {
	directory := filepath.Join(parent, bucket)
	cacheDirectory := filepath.Join(parent, "cache")
	require.NoError(m.t, os.MkdirAll(directory, 0o700))
	require.NoError(m.t, os.Mkdir(cacheDirectory, 0o700))
	command := m.newProgramCommand(m.clientCores, system.getArguments(m, directory, cacheDirectory)...)
	command.Env = append(command.Env, "AWS_EC2_METADATA_DISABLED=true", "AWS_REGION=us-east-1",
		"AWS_ACCESS_KEY_ID="+m.AccessKey, "AWS_SECRET_ACCESS_KEY="+m.SecretKey,
		"AWSACCESSKEYID="+m.AccessKey, "AWSSECRETACCESSKEY="+m.SecretKey)
	command.Stderr = os.Stderr
	require.NoError(m.t, command.Start())
	// The listing also gives each mount its first connection.
	isMounted := func() bool {
		names, _ := os.ReadDir(directory)
		return len(names) > 0
	}
	require.Eventually(m.t, isMounted, mountTimeout, 10*time.Millisecond, fmt.Sprint(command))
	return command
}
