package process

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/bench"
	"github.com/curlew-genomics/cpstore/internal/cli/devcluster"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
)

func TestObjectCommands(t *testing.T) {
	cluster := startCluster(t, nil)
	directory := t.TempDir()
	inputPath := filepath.Join(directory, "input")
	outputPath := filepath.Join(directory, "output")

	t.Run("round trip", func(t *testing.T) {
		for _, size := range []int64{0, 1, 4097, 64 << 10, 16<<20 + 1} {
			content := writeRandomFile(t, inputPath, 1, size)
			written := decodeLastLine[objectLine](t, cluster.RunSuccessfully("put", inputPath, "runs/a/file", "--json"))
			require.Equal(t, size, written.Size)
			require.Equal(
				t, written, decodeLastLine[objectLine](t, cluster.RunSuccessfully("stat", "runs/a/file", "--json")),
			)
			cluster.RunSuccessfully("get", "runs/a/file", outputPath)
			downloaded, err := os.ReadFile(outputPath)
			require.NoError(t, err)
			require.True(t, bytes.Equal(content, downloaded), "size %d", size)
		}
	})

	t.Run("ranges", func(t *testing.T) {
		require.Zero(t, cluster.Run(strings.NewReader("0123456789"), "put", "-", "runs/digits", "--trust-eof").ExitCode)
		for byteRange, expected := range map[string]string{
			"0-0": "0", "2-4": "234", "7-": "789", "-2": "89", "8-100": "89",
		} {
			assert.Equal(t, expected, cluster.RunSuccessfully("get", "runs/digits", "-", "--range", byteRange))
		}
	})

	t.Run("write IDs and conditions", func(t *testing.T) {
		writeID := strings.TrimSpace(cluster.RunSuccessfully("write-id"))
		put := func() objectLine {
			return decodeLastLine[objectLine](
				t,
				cluster.RunSuccessfully("put", inputPath, "runs/once", "--if-absent", "--write-id", writeID, "--json"),
			)
		}
		first := put()
		require.Equal(t, first, put())
		resolved := decodeLastLine[objectLine](t, cluster.RunSuccessfully("resolve", "runs/once", writeID, "--json"))
		require.Equal(
			t, objectLine{Key: "once", Outcome: "committed", Version: first.Version, WriteID: writeID}, resolved,
		)

		unusedID := strings.TrimSpace(cluster.RunSuccessfully("write-id"))
		require.Equal(
			t, "aborted",
			decodeLastLine[objectLine](t, cluster.RunSuccessfully("resolve", "runs/once", unusedID, "--json")).Outcome,
		)
		require.Equal(t, 1, cluster.Run(nil, "put", inputPath, "runs/once", "--write-id", unusedID).ExitCode)
		require.Equal(
			t, first.Version,
			decodeLastLine[objectLine](t, cluster.RunSuccessfully("wait", "runs/once", "--json")).Version,
		)
		cluster.RunSuccessfully("rm", "runs/once", "--if-version", strconv.FormatUint(first.Version, 10))
	})

	t.Run("listing keeps control characters out of the terminal", func(t *testing.T) {
		require.Zero(t, cluster.Run(strings.NewReader(""), "put", "-", "runs/a/b/\x1b[2J\n", "--trust-eof").ExitCode)
		assert.Regexp(t, `PREFIX  a/b/\n.*  a/file\n$`, cluster.RunSuccessfully("ls", "runs/a/"))
		assert.Contains(t, cluster.RunSuccessfully("ls", "runs/a/", "--recursive"), `"a/b/\x1b[2J\n"`)
		assert.Equal(
			t, "a/b/\x1b[2J\n",
			decodeLastLine[objectLine](t, cluster.RunSuccessfully("ls", "runs/a/b", "-r", "--json")).Key,
		)
	})

	t.Run("errors", func(t *testing.T) {
		absentPath := filepath.Join(directory, "absent")
		for _, failure := range []struct {
			arguments []string
			exitCode  int
			message   string
		}{
			{[]string{"get", "runs/absent", absentPath}, 3, "absent"},
			{[]string{"get", "runs/digits", absentPath, "--range", "10-20"}, 1, "range"},
			{[]string{"put", inputPath, "unknown/key"}, 3, "unknown"},
			{[]string{"put", inputPath, "runs/digits", "--if-absent"}, 4, "precondition"},
			{[]string{"rm", "runs/digits", "--if-version", "999999"}, 4, "precondition"},
			{[]string{"put", inputPath, "runs/" + strings.Repeat("k", 1025)}, 1, "1024"},
			{[]string{"put", inputPath, "runs/\xff"}, 1, "UTF-8"},
			{[]string{"put", directory, "runs/key"}, 1, "directory"},
			{[]string{"wait", "runs/absent", "--timeout", "100ms"}, 1, "100ms"},
			{[]string{"bucket", "delete", "runs"}, 1, "not empty"},
			{[]string{"put", inputPath, "runs"}, 2, "BUCKET/KEY"},
			{[]string{"put", inputPath, "runs/key", "--if-version", "0"}, 2, "positive"},
			{[]string{"put", inputPath, "runs/key", "--if-version", "1", "--if-absent"}, 2, "if-absent"},
			{[]string{"get", "runs/digits", "-", "--range", "5-2"}, 2, "FIRST-LAST"},
			{[]string{"resolve", "runs/key", "9b2c5f0e-6d2a-4c55-9f0e-1d2a3b4c5d6e"}, 2, "7"},
			{[]string{"bucket", "rename"}, 2, "rename"},
			{[]string{"bench", "--workload", "unknown"}, 2, "peak"},
		} {
			output := cluster.Run(nil, failure.arguments...)
			assert.Equal(t, failure.exitCode, output.ExitCode, "%q: %s", failure.arguments, output.Stderr)
			assert.Contains(t, output.Stderr, failure.message)
		}
		assert.NoFileExists(t, absentPath)
		assert.Equal(t, 3, cluster.Run(nil, "stat", "runs/key").ExitCode)
	})

	t.Run("a running node's directory is locked", func(t *testing.T) {
		for _, node := range cluster.Nodes {
			output := testcluster.RunCommand(t, exec.CommandContext(t.Context(), node.Command[0], node.Command[1:]...))
			assert.Equal(t, 1, output.ExitCode)
			assert.Contains(t, output.Stderr, "locked")
		}
	})

	t.Run("too few servers", func(t *testing.T) {
		for _, node := range cluster.ListNodes("storage")[:3] {
			node.Process.Kill()
		}
		assert.Equal(t, 6, cluster.Run(nil, "put", inputPath, "runs/refused", "--request-timeout", "2s").ExitCode)
		assert.Equal(t, 3, cluster.Run(nil, "stat", "runs/refused").ExitCode)
	})
}

func TestAccessKeys(t *testing.T) {
	cluster := startCluster(t, func(options *devcluster.Options) { options.TLS = true })
	cluster.RunSuccessfully("bucket", "create", "private")
	readerConfig := filepath.Join(t.TempDir(), "reader.toml")
	key := decodeLastLine[admin.Key](
		t, cluster.RunSuccessfully("key", "create", "pipeline", "--read", "runs", "--output", readerConfig, "--json"),
	)
	require.Empty(t, key.Secret)
	for _, path := range []string{"runs/key", "private/key"} {
		require.Zero(t, cluster.Run(newRandomReader(1, 64<<10), "put", "-", path, "--trust-eof").ExitCode)
	}

	require.Len(t, cluster.RunSuccessfully("--config", readerConfig, "get", "runs/key", "-"), 64<<10)
	for _, arguments := range [][]string{
		{"get", "private/key", "-"}, {"put", "-", "runs/key", "--trust-eof"}, {"rm", "runs/key"},
		{"bucket", "create", "more"}, {"status"}, {"fsck"},
		{"key", "list"}, {"key", "create", "root", "--admin"}, {"drain", "node", "storage-1"},
		{"settings", "--repair-delay", "1h"},
	} {
		output := cluster.Run(strings.NewReader("content"), append(arguments, "--config", readerConfig)...)
		assert.Contains(t, []int{1, 3}, output.ExitCode, "%q: %s", arguments, output.Stderr)
		assert.Empty(t, output.Stdout)
	}
	listing := cluster.RunSuccessfully("key", "list")
	assert.Contains(t, listing, "read:runs")
	assert.NotContains(t, listing, cluster.SecretKey)

	cluster.RunSuccessfully("key", "revoke", key.ID)
	waitUntil(t, func(t *assert.CollectT) {
		assert.Equal(t, 1, cluster.Run(nil, "--config", readerConfig, "stat", "runs/key").ExitCode)
	})

	logPaths, err := filepath.Glob(filepath.Join(cluster.Directory, "logs", "*.log"))
	require.NoError(t, err)
	require.Len(t, logPaths, len(cluster.Nodes))
	for _, path := range logPaths {
		log, err := os.ReadFile(path)
		require.NoError(t, err)
		assert.NotContains(t, string(log), cluster.SecretKey)
	}
}

func TestBenchWorkloads(t *testing.T) {
	cluster := startCluster(t, nil)
	workloadFlags := map[string]string{
		"peak": "--keys 1200 --size 8KiB --rate 300 --duration 2s --processes 2 --mix " +
			"put=4,get=15,stat=1,absent=1,list=1,delete=1",
		"peak-cold":   "--keys 100 --size 8KiB --concurrency 8",
		"peak-static": "--keys 100 --size 8KiB --concurrency 8",
		"mixed-size":  "--keys 100 --size 4KiB --concurrency 8",
		"large":       "--keys 2 --size 20MiB --concurrency 2 --stream-size 40MiB",
		"range":       "--keys 2 --size 20MiB --concurrency 4",
		"contention":  "--concurrency 50",
		// The concurrency exceeds the number of arrivals, about 40, so no latency can leave one unsent.
		"publish": "--concurrency 100 --rate 20 --duration 2s --clients 3",
	}
	for protocolName, protocolFlags := range map[string]string{
		"native": "", "s3": "--s3-endpoints " + cluster.S3Endpoints[0],
	} {
		for _, workload := range bench.ListWorkloads() {
			t.Run(protocolName+"/"+workload, func(t *testing.T) {
				arguments := strings.Fields("bench --json --duration 1s --warmup 0s --workload " + workload + " " +
					workloadFlags[workload] + " " + protocolFlags)
				result := decodeLastLine[bench.Result](t, cluster.RunSuccessfully(arguments...))
				assert.Positive(t, result.OpsPerSecond)
				assert.Zero(t, result.ErrorCount, result.Errors)
				assert.Zero(t, result.RefusalCount, result.Refusals)
				assert.Zero(t, result.ViolationCount, result.Violations)
				if workload == "contention" {
					assert.Equal(t, 50, result.Fairness.WriterCount)
					assert.Positive(t, result.Fairness.MaxSwapCount)
				}
			})
		}
	}
	assert.NotContains(t, cluster.RunSuccessfully("bucket", "list"), "bench-")
}

func TestDevRestartChangesOnlyTheSettingsOfChangedFlags(t *testing.T) {
	var options devcluster.Options
	cluster := startCluster(t, func(initial *devcluster.Options) { options = *initial })
	cluster.RunSuccessfully("settings", "--repair-delay", "1h")
	cluster.Stop()

	options.Settings.StageTimeout.Duration = 2 * time.Minute
	restarted, err := devcluster.Start(t.Context(), testcluster.Executable, cluster.Directory, options)
	require.NoError(t, err)
	defer restarted.Stop()
	settings := decodeLastLine[map[string]any](t, cluster.RunSuccessfully("settings", "--json"))
	assert.Equal(t, "2m0s", settings["stage_timeout"])
	assert.Equal(t, "1h0m0s", settings["repair_delay"])
}
