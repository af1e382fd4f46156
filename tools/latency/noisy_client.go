package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/bench"
	"github.com/curlew-genomics/cpstore/internal/cli/devcluster"
	"github.com/curlew-genomics/cpstore/tools/internal/runner"
)

const (
	noisyBucket = "noisy"
	// A slowConn transfers promptBytes, which cover a handshake and the cluster map, before it slows down.
	promptBytes = 16 << 10
)

// noise is the load of a second access key.
type noise struct {
	name                          string
	clientCount, callersPerClient int
	run                           func(ctx context.Context, store *client.Client, key string) error
	// Each delay is the time per byte on the key's connections.
	readDelay, writeDelay time.Duration
	// With runsPeak, the noise is `peak` from cpstore bench: a closed loop, or puts at twice the ceiling.
	// With usesS3, it shares the gateway with the measured client.
	runsPeak, isOverload, usesS3 bool
}

var objectData = make([]byte, 64<<10)

func putObject(ctx context.Context, store *client.Client, key string) error {
	_, err := store.Put(ctx, noisyBucket, key, bytes.NewReader(objectData), client.PutOptions{})
	return err
}

func getObject(ctx context.Context, store *client.Client, _ string) error {
	reader, err := store.Get(ctx, noisyBucket, "object", client.GetOptions{})
	if err != nil {
		return err
	}
	defer reader.Close()
	_, err = reader.WriteTo(io.Discard)
	return err
}

func listPrefixes(ctx context.Context, store *client.Client, _ string) error {
	_, err := store.ListPage(ctx, noisyBucket, client.ListOptions{Delimiter: "/"})
	return err
}

func listNoisyClientBenchmarks() (benchmarks []runner.Benchmark) {
	for _, n := range []noise{
		{name: "none"},
		{name: "peak", runsPeak: true},
		{name: "overload", runsPeak: true, isOverload: true},
		{name: "s3-none", usesS3: true},
		{name: "s3-peak", runsPeak: true, usesS3: true},
		{name: "listings", clientCount: 32, callersPerClient: 1, run: listPrefixes},
		{name: "puts-64-callers", clientCount: 1, callersPerClient: 64, run: putObject},
		{name: "gets-1-client", clientCount: 1, callersPerClient: 2048, run: getObject},
		{name: "trickle", clientCount: 128, callersPerClient: 16, run: putObject, writeDelay: 100 * time.Millisecond},
		{name: "stall", clientCount: 128, callersPerClient: 16, run: putObject, writeDelay: time.Hour},
		{name: "unread", clientCount: 32, callersPerClient: 256, run: getObject, readDelay: time.Hour},
	} {
		benchmarks = append(benchmarks, newBenchmark("NoisyClient/"+n.name, benchmarkNoisyClient, n))
	}
	return benchmarks
}

// clientCores holds the cores of the measured and of the noisy clients, which the servers do not use.
type clientCores struct{ quiet, noisy []int }

// startPartitionedCluster starts a cluster of 256 shards on cores of its own, and moves this process to the noisy ones.
func startPartitionedCluster(b *testing.B) (*cluster, clientCores) {
	coreIDs := listCoreIDs(b)
	// The servers have 60% of the cores, but at most 2 for each metadata server, so that the noise saturates them.
	serverCoreCount := min(len(coreIDs)*3/5, 6)
	cores := clientCores{quiet: coreIDs[serverCoreCount : serverCoreCount+1], noisy: coreIDs[serverCoreCount+1:]}
	setAffinity(b, coreIDs[:serverCoreCount])
	b.Setenv("GOMAXPROCS", "2")
	c := startCluster(b, func(options *devcluster.Options) { options.Settings.ShardCount = 256 })
	require.NoError(b, os.Unsetenv("GOMAXPROCS"))
	setAffinity(b, cores.noisy)
	return c, cores
}

// benchmarkNoisyClient measures a light load beside another access key's heavy or stalled one.
func benchmarkNoisyClient(b *testing.B, n noise) {
	c, cores := startPartitionedCluster(b)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(len(cores.noisy)))
	configPath := c.prepareNoisyBucket(n.name == "listings")
	flags := []string{"--keys=200"}
	if n.usesS3 {
		flags = append(flags, "--s3-endpoints", c.S3Endpoints[0])
	}
	runNoise := func() { n.runCallers(b, configPath) }
	if n.runsPeak {
		runNoise = c.preparePeakNoise(n.isOverload, slices.Concat(flags, []string{"--config", configPath}))
	}
	setAffinity(b, cores.quiet)
	c.measure(func() {
		setAffinity(b, cores.noisy)
		runNoise()
	}, append(flags, "--rate=300", "--clients=1")...)
}

// preparePeakNoise returns a function that runs `peak`. With isOverload it first measures the ceiling.
func (c *cluster) preparePeakNoise(isOverload bool, flags []string) func() {
	if isOverload {
		// Puts saturate the servers at a rate that the remaining cores can double.
		flags = append(flags, "--mix=put=1")
		ceiling := c.runLoad(nil, slices.Concat(flags, []string{"--warmup=2s", "--duration=5s"})...).OpsPerSecond
		// The overload starts at once, so that the measured client's warmup covers its onset.
		schedule := bench.Schedule{{Duration: *warmup + *duration, Rate: 2 * ceiling}}
		flags = append(flags, "--warmup=0", "--schedule", schedule.String())
	}
	return func() {
		result := c.startLoad(flags...).waitForResult()
		c.b.ReportMetric(result.OpsPerSecond, "noise-ops/s")
		assert.Empty(c.b, result.Errors, "errors of the noise")
		if !isOverload {
			assert.Empty(c.b, result.Refusals, "refusals of the noise")
		}
	}
}

// prepareNoisyBucket returns the configuration file of a new key. With hasPrefixes, most shards have keys under
// each of 1,000 prefixes.
func (c *cluster) prepareNoisyBucket(hasPrefixes bool) string {
	ctx := c.b.Context()
	store := c.NewClient()
	require.NoError(c.b, store.CreateBucket(ctx, noisyBucket, client.BucketOptions{}))
	require.NoError(c.b, putObject(ctx, store, "object"))
	var puts errgroup.Group
	puts.SetLimit(512)
	for index := 0; hasPrefixes && (index < 200_000); index++ {
		puts.Go(func() error {
			key := fmt.Sprintf("run-%03d/file-%d", index%1000, index)
			_, err := store.Put(ctx, noisyBucket, key, bytes.NewReader(nil), client.PutOptions{})
			return err
		})
	}
	require.NoError(c.b, puts.Wait())
	return c.createAccessKey()
}

func (n noise) runCallers(b *testing.B, configPath string) {
	config, err := client.LoadConfig(configPath)
	require.NoError(b, err)
	ctx, cancel := context.WithTimeout(b.Context(), *warmup+*duration)
	defer cancel()
	if n.readDelay+n.writeDelay > 0 {
		config.Dial = func(dialCtx context.Context, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(dialCtx, "tcp", address)
			return &slowConn{Conn: conn, ctx: ctx, noise: n}, err
		}
	}
	var successCount atomic.Int64
	time.AfterFunc(*warmup, func() { successCount.Store(0) })
	var callers sync.WaitGroup
	for range n.clientCount {
		store, err := client.New(config)
		require.NoError(b, err)
		b.Cleanup(func() { _ = store.Close() })
		for index := range n.callersPerClient {
			key := fmt.Sprintf("%p/%d", store, index)
			callers.Go(func() {
				for ctx.Err() == nil {
					err := n.run(ctx, store, key)
					if err == nil {
						successCount.Add(1)
					}
				}
			})
		}
	}
	callers.Wait()
	b.ReportMetric(float64(successCount.Load())/duration.Seconds(), "noise-ops/s")
}

// slowConn applies the delays of a noise until ctx ends.
type slowConn struct {
	net.Conn
	ctx                     context.Context
	noise                   noise
	readBytes, writtenBytes int
}

func (c *slowConn) Read(target []byte) (int, error) {
	readCount, err := c.Conn.Read(c.delayTransfer(target, c.readBytes, c.noise.readDelay))
	c.readBytes += readCount
	return readCount, err
}

func (c *slowConn) Write(data []byte) (totalCount int, err error) {
	for (totalCount < len(data)) && (err == nil) {
		var writeCount int
		writeCount, err = c.Conn.Write(c.delayTransfer(data[totalCount:], c.writtenBytes, c.noise.writeDelay))
		c.writtenBytes += writeCount
		totalCount += writeCount
	}
	return totalCount, err
}

// delayTransfer returns the part of data that may follow transferredBytes, once it is due.
func (c *slowConn) delayTransfer(data []byte, transferredBytes int, delay time.Duration) []byte {
	if (delay == 0) || (c.ctx.Err() != nil) {
		return data
	}
	if transferredBytes < promptBytes {
		return data[:min(len(data), promptBytes-transferredBytes)]
	}
	_ = async.Sleep(c.ctx, delay)
	return data[:1]
}
