package latency

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/async"
	"github.com/curlew-genomics/cpstore/internal/devcluster"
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

// TestNoisyClient measures a light load beside another access key's heavy or stalled one. The servers, the noisy
// clients and the measured clients have separate cores.
func TestNoisyClient(t *testing.T) {
	coreIDs := listCoreIDs(t)
	if len(coreIDs) < 6 {
		t.Skip("requires 6 cores")
	}
	t.Setenv("GOMAXPROCS", "2")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	defer setAffinity(t, coreIDs)
	for _, n := range []noise{
		{name: "none"},
		{name: "listings", clientCount: 32, callersPerClient: 1, run: listPrefixes},
		{name: "puts-1-client", clientCount: 1, callersPerClient: 2048, run: putObject},
		{name: "gets-1-client", clientCount: 1, callersPerClient: 2048, run: getObject},
		{name: "puts-128-clients", clientCount: 128, callersPerClient: 16, run: putObject},
		{name: "trickle", clientCount: 128, callersPerClient: 16, run: putObject, writeDelay: 100 * time.Millisecond},
		{name: "stall", clientCount: 128, callersPerClient: 16, run: putObject, writeDelay: time.Hour},
		{name: "unread", clientCount: 32, callersPerClient: 256, run: getObject, readDelay: time.Hour},
	} {
		t.Run(n.name, func(t *testing.T) {
			isListing := n.name == "listings"
			setAffinity(t, coreIDs[:3])
			if isListing {
				// These clients need little CPU, so each metadata server can have 2 cores.
				setAffinity(t, coreIDs[:6])
			}
			c := startCluster(t, func(options *devcluster.Options) { options.Settings.ShardCount = 256 })
			setAffinity(t, coreIDs[3:4])
			config := c.prepareNoisyBucket(isListing)
			c.measure(func() {
				setAffinity(t, coreIDs[4:6])
				n.runDuringLoad(t, config)
			}, "--rate=300", "--clients=1", "--keys=200")
		})
	}
}

// prepareNoisyBucket returns the configuration of a new key. With hasPrefixes, most shards have keys under
// each of 1,000 prefixes.
func (c *cluster) prepareNoisyBucket(hasPrefixes bool) client.Config {
	ctx := c.t.Context()
	store := c.NewClient()
	require.NoError(c.t, store.CreateBucket(ctx, noisyBucket, client.BucketOptions{}))
	require.NoError(c.t, putObject(ctx, store, "object"))
	var puts errgroup.Group
	puts.SetLimit(512)
	for index := 0; hasPrefixes && (index < 200_000); index++ {
		puts.Go(func() error {
			key := fmt.Sprintf("run-%03d/file-%d", index%1000, index)
			_, err := store.Put(ctx, noisyBucket, key, bytes.NewReader(nil), client.PutOptions{})
			return err
		})
	}
	require.NoError(c.t, puts.Wait())
	path := filepath.Join(c.t.TempDir(), "noisy.toml")
	c.RunSuccessfully("key", "create", "noisy", "--read", noisyBucket, "--write", noisyBucket, "--output", path)
	config, err := client.LoadConfig(path)
	require.NoError(c.t, err)
	return config
}

func (n noise) runDuringLoad(t *testing.T, config client.Config) {
	ctx, cancel := context.WithTimeout(t.Context(), warmup+*duration)
	defer cancel()
	if n.readDelay+n.writeDelay > 0 {
		config.Dial = func(dialCtx context.Context, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(dialCtx, "tcp", address)
			return &slowConn{Conn: conn, ctx: ctx, noise: n}, err
		}
	}
	var successCount atomic.Int64
	var callers sync.WaitGroup
	for range n.clientCount {
		store, err := client.New(config)
		require.NoError(t, err)
		t.Cleanup(func() { _ = store.Close() })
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
	fmt.Printf("  noise: %.0f ops/s\n", float64(successCount.Load())/(warmup+*duration).Seconds())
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

func listCoreIDs(t *testing.T) (coreIDs []int) {
	var cores unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &cores))
	for coreID := 0; len(coreIDs) < cores.Count(); coreID++ {
		if cores.IsSet(coreID) {
			coreIDs = append(coreIDs, coreID)
		}
	}
	return coreIDs
}

// setAffinity restricts every thread of this process, and so the processes that it starts afterwards.
func setAffinity(t *testing.T, coreIDs []int) {
	var cores unix.CPUSet
	for _, coreID := range coreIDs {
		cores.Set(coreID)
	}
	threads, err := os.ReadDir("/proc/self/task")
	require.NoError(t, err)
	for _, thread := range threads {
		threadID, err := strconv.Atoi(thread.Name())
		require.NoError(t, err)
		_ = unix.SchedSetaffinity(threadID, &cores) // The thread may have ended.
	}
}
