package process

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/bench"
	"github.com/curlew-genomics/cpstore/internal/cli/devcluster"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
)

var streamBytes = flag.Int64("stream-bytes", 1<<30, "size of the object in TestStreamThroughPipes")

type recordedWrite struct {
	key     string
	id      client.WriteID
	version uint64
	err     error
}

// writeLoad has several writers create keys whose content is derived from the key.
type writeLoad struct {
	successCount atomic.Int64
	cancel       context.CancelFunc
	writers      sync.WaitGroup
	mutex        sync.Mutex
	writes       []recordedWrite
}

func getContent(key string) []byte { return bytes.Repeat([]byte(key), 64<<10/len(key)+1) }

// startWriteLoad gives every fourth writer a deadline shorter than an election, so that some outcomes are unknown.
func startWriteLoad(t *testing.T, store *client.Client) *writeLoad {
	ctx, cancel := context.WithCancel(t.Context())
	load := &writeLoad{cancel: cancel}
	for writerIndex := range 16 {
		timeout := map[bool]time.Duration{true: 100 * time.Millisecond, false: waitTimeout}[writerIndex%4 == 0]
		load.writers.Go(func() {
			for sequence := 0; ctx.Err() == nil && sequence < 2000; sequence++ {
				write := recordedWrite{key: fmt.Sprintf("%d/%d", writerIndex, sequence), id: client.NewWriteID()}
				putContext, cancelPut := context.WithTimeout(ctx, timeout)
				options := client.PutOptions{
					Identity: client.Identity{WriteID: write.id}, Condition: client.Condition{IfAbsent: true},
				}
				info, err := store.Put(putContext, "runs", write.key, bytes.NewReader(getContent(write.key)), options)
				cancelPut()
				write.version, write.err = info.Version, err
				if err == nil {
					load.successCount.Add(1)
				}
				load.mutex.Lock()
				load.writes = append(load.writes, write)
				load.mutex.Unlock()
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	return load
}

func (l *writeLoad) waitForWrites(t *testing.T, count int64) {
	expectedCount := l.successCount.Load() + count
	waitUntil(t, func(t *assert.CollectT) { assert.GreaterOrEqual(t, l.successCount.Load(), expectedCount) })
}

// stopAndVerify checks that each write is committed once or not at all, as its
// reply said. Another process resolves the failed writes and a sample of the rest.
func (l *writeLoad) stopAndVerify(t *testing.T, cluster *testcluster.Cluster) {
	l.cancel()
	l.writers.Wait()
	store := cluster.NewClient()
	for index, write := range l.writes {
		require.NotErrorIs(t, write.err, client.ErrPreconditionFailed, "a retry lost to its own commit")
		expectedVersion := write.version
		if write.err != nil || index%20 == 0 {
			resolved := decodeLastLine[objectLine](
				t, cluster.RunSuccessfully("resolve", "runs/"+write.key, write.id.String(), "--json"),
			)
			if errors.Is(write.err, client.ErrOutcomeUnknown) {
				expectedVersion = resolved.Version
			}
			require.Equal(t, expectedVersion, resolved.Version, "%+v", write)
		}
		reader, err := store.Get(t.Context(), "runs", write.key, client.GetOptions{})
		if expectedVersion == 0 {
			require.ErrorIs(t, err, client.ErrNotFound, "%+v", write)
			continue
		}
		require.NoError(t, err)
		content, err := io.ReadAll(reader)
		require.NoError(t, errors.Join(err, reader.Close()))
		require.Equal(t, expectedVersion, reader.Info().Version)
		require.True(t, bytes.Equal(getContent(write.key), content), write.key)
	}
}

func TestLeaderKilledUnderLoad(t *testing.T) {
	cluster := startCluster(t, nil)
	load := startWriteLoad(t, cluster.NewClient())
	for _, node := range cluster.ListNodes("metadata") {
		load.waitForWrites(t, 100)
		node.Process.Kill()
		load.waitForWrites(t, 100)
		require.NoError(t, cluster.StartNode(node))
		require.NoError(t, cluster.WaitUntilReady(t.Context()))
	}
	load.stopAndVerify(t, cluster)
}

func TestEveryProcessKilledUnderLoad(t *testing.T) {
	cluster := startCluster(t, nil)
	load := startWriteLoad(t, cluster.NewClient())
	load.waitForWrites(t, 300)
	cluster.KillAndRestart()
	load.waitForWrites(t, 100)
	load.stopAndVerify(t, cluster)
	result := decodeLastLine[admin.CheckResult](t, cluster.RunSuccessfully("fsck", "--verify-data", "--json"))
	assert.GreaterOrEqual(t, result.ObjectCount, uint64(400))
	assert.Zero(t, result.DegradedStripeCount)
}

func TestRollingRestartFailsNoOperation(t *testing.T) {
	cluster := startCluster(t, func(options *devcluster.Options) { options.GatewayCount = 0 })
	var output bytes.Buffer
	load := cluster.NewCommand(
		"bench", "--workload", "peak", "--keys", "200", "--rate", "300", "--duration", "25s", "--json",
	)
	load.Stdout = &output
	require.NoError(t, load.Start())
	waitUntil(t, func(t *assert.CollectT) { assert.GreaterOrEqual(t, cluster.GetStatus().ObjectCount, uint64(200)) })
	for _, node := range cluster.Nodes {
		node.Process.Stop()
		require.Contains(t, node.Process.DescribeExit(), "exit status 0")
		require.NoError(t, cluster.StartNode(node))
		require.NoError(t, cluster.WaitUntilReady(t.Context()))
	}
	require.NoError(t, load.Wait())
	result := decodeLastLine[bench.Result](t, output.String())
	assert.Zero(t, result.ErrorCount, result.Errors)
	assert.Zero(t, result.RefusalCount, result.Refusals)
}

func TestKilledWriterSpaceIsReturned(t *testing.T) {
	const stagedBytes, idleBytes = 256 << 20, 8 * 16 << 20
	cluster := startCluster(t, func(options *devcluster.Options) {
		options.Settings.StageTimeout.Duration = 5 * time.Second
	})
	put := cluster.NewCommand("put", "-", "runs/killed", "--trust-eof")
	input, err := put.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, put.Start())
	_, err = io.Copy(input, newRandomReader(1, stagedBytes))
	require.NoError(t, err)
	waitUntil(t, func(t *assert.CollectT) {
		assert.Greater(t, cluster.MeasureDiskBytes("storage"), int64(stagedBytes))
	})
	require.NoError(t, put.Process.Kill())
	require.Error(t, put.Wait())

	waitUntil(t, func(t *assert.CollectT) {
		assert.Less(t, cluster.MeasureDiskBytes("storage"), int64(idleBytes))
		assert.Zero(t, decodeLastLine[admin.CheckResult](t, cluster.RunSuccessfully("fsck", "--json")).FragmentCount)
	})
	assert.Equal(t, 3, cluster.Run(nil, "stat", "runs/killed").ExitCode)
}

func TestStreamThroughPipes(t *testing.T) {
	const maxResidentKiB = 384 << 10
	cluster := startCluster(t, nil)
	sent := xxh3.New()
	received := xxh3.New()
	put := cluster.NewCommand("put", "-", "runs/stream", "--trust-eof")
	get := cluster.NewCommand("get", "runs/stream", "-")
	put.Stdin = io.TeeReader(newRandomReader(1, *streamBytes), sent)
	get.Stdout = received
	for _, command := range []*exec.Cmd{put, get} {
		command.Stderr = os.Stderr
		require.NoError(t, command.Run())
		residentKiB := command.ProcessState.SysUsage().(*syscall.Rusage).Maxrss
		t.Logf("%s of %d bytes: peak RSS %d MiB", command.Args[1], *streamBytes, residentKiB>>10)
		assert.LessOrEqual(t, residentKiB, int64(maxResidentKiB))
	}
	assert.Equal(t, sent.Sum128(), received.Sum128())
}

func TestDemo(t *testing.T) {
	if testing.Short() {
		t.Skip("starts real processes")
	}
	demo := exec.CommandContext(t.Context(), filepath.Join("..", "..", "scripts", "demo.sh"), testcluster.Executable)
	demo.Env = append(os.Environ(), fmt.Sprintf("BASE_PORT=%d", testcluster.ReservePorts(t)), "READ_SET_MIB=40")
	output := testcluster.RunCommand(t, demo)
	require.Zero(t, output.ExitCode, "%s%s", output.Stdout, output.Stderr)
	assert.Contains(t, output.Stdout, "killed metadata-")
	assert.Contains(t, output.Stdout, "verified")
}
