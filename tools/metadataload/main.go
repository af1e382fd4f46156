// Command metadataload measures three metadata server processes without storage traffic.
package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cli/devcluster"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
	"github.com/curlew-genomics/cpstore/tools/internal/runner"
)

const (
	bucketName  = "runs"
	routerCount = 8
	// inlineBytes makes a row about as large as that of a stripe.
	inlineBytes = 100
	filesPerRun = 100
)

var (
	keyCount     = pflag.Int("keys", 200_000, "number of keys to load")
	shardCount   = pflag.Uint("shards", 256, "number of shards")
	loadDuration = pflag.Duration("load-duration", 10*time.Second, "duration of each timed load")
	casePattern  = pflag.String("cases", "", "regular expression that selects the cases, such as zipf or list")
	basePort     = pflag.Int("base-port", 0, "first of the cluster's 100 ports; 0 reserves free ones")
	cacheMiB     = pflag.Uint64("cache-mib", 0, "cache_size of the metadata servers, in MiB; 0 selects the default")
)

func main() {
	runner.RunBenchmarks(
		runner.Benchmark{Name: "Metadata", F: benchmarkMetadata},
		runner.Benchmark{Name: "LargeStore", F: benchmarkLargeStore},
	)
}

type load struct {
	cluster  *testcluster.Cluster
	store    *client.Client
	routers  []*routing.Router
	bucketID protocol.BucketID
	// awaitedKeyCount keys follow the loaded ones.
	awaitedKeyCount int
}

func formatKey(index int) string {
	return fmt.Sprintf("run-%07d/file-%02d", index/filesPerRun, index%filesPerRun)
}

func (l *load) callShard(
	ctx context.Context, index int, key string, newRequest func(shardID protocol.ShardID) rpc.Request,
) error {
	shardID := protocol.ComputeShardID(l.bucketID, key, uint32(*shardCount))
	return l.routers[index%routerCount].CallGroup(ctx, shardID, newRequest(shardID))
}

// commitKey stores the key as its own content, so that lookups can be checked.
func (l *load) commitKey(ctx context.Context, index int) error {
	key := formatKey(index)
	writeID := protocol.NewUUIDv7(time.Now())
	commit := &protocol.Commit{
		Write: &protocol.Write{Id: writeID[:]}, Object: &protocol.Object{Size: inlineBytes},
		InlineData: make([]byte, inlineBytes),
	}
	for offset := copy(commit.InlineData, key); offset < inlineBytes; offset++ {
		commit.InlineData[offset] = byte(rand.Uint32())
	}
	return l.proposeCommit(ctx, index, key, commit)
}

func (l *load) proposeCommit(ctx context.Context, index int, key string, commit *protocol.Commit) error {
	result := new(protocol.CommandResult)
	command := &protocol.Command{BucketId: l.bucketID, Key: key, Operation: &protocol.Command_Commit{Commit: commit}}
	err := l.callShard(ctx, index, key, func(shardID protocol.ShardID) rpc.Request {
		return rpc.Request{
			Method: protocol.Method_PROPOSE, Message: &protocol.ProposeRequest{ShardId: shardID, Command: command},
			Response: result,
		}
	})
	if err == nil && result.Outcome.Kind != protocol.OutcomeKind_OUTCOME_KIND_COMMITTED {
		return fmt.Errorf("commit of %s has outcome %s", key, result.Outcome.Kind)
	}
	return err
}

func (l *load) lookUpKey(ctx context.Context, index int) error {
	key := formatKey(index)
	response := new(protocol.LookupResponse)
	err := l.callShard(ctx, index, key, func(protocol.ShardID) rpc.Request {
		return rpc.Request{
			Method:   protocol.Method_LOOKUP,
			Message:  &protocol.LookupRequest{BucketId: l.bucketID, Key: key, Length: 1, AcceptsSpans: true},
			Response: response,
		}
	})
	if err == nil && !bytes.HasPrefix(response.InlineData, []byte(key)) {
		return fmt.Errorf("lookup of %s returned %q", key, response.InlineData)
	}
	return err
}

// runClosedLoop calls operate with 0, 1, 2, ... on concurrency goroutines while shouldContinue holds, and returns the
// rate.
func runClosedLoop(
	concurrency int, shouldContinue func(index int) bool, operate func(ctx context.Context, index int) error,
) (perSecond float64, err error) {
	var workers errgroup.Group
	var nextIndex atomic.Int64
	startTime := time.Now()
	for range concurrency {
		workers.Go(func() (err error) {
			// A context shared by all workers would serialize them on its channel.
			ctx, cancel := context.WithTimeout(context.Background(), time.Hour)
			defer cancel()
			for index := int(nextIndex.Add(1) - 1); err == nil &&
				shouldContinue(index); index = int(nextIndex.Add(1) - 1) {
				err = operate(ctx, index)
			}
			return err
		})
	}
	err = workers.Wait()
	return float64(int(nextIndex.Load())-concurrency) / time.Since(startTime).Seconds(), err
}

// measureServerCPU returns the CPU time that the metadata servers have used.
func (l *load) measureServerCPU(b *testing.B) (total time.Duration) {
	for _, node := range l.cluster.ListNodes(config.RoleMetadata) {
		process, err := procfs.NewProc(node.PID)
		require.NoError(b, err)
		stat, err := process.Stat()
		require.NoError(b, err)
		total += time.Duration(stat.CPUTime() * float64(time.Second))
	}
	return total
}

// stream is the traffic of one kind of operation.
type stream struct {
	concurrency int
	// perSecond, unless it is 0, schedules the operations. Latency then counts from the scheduled time.
	perSecond float64
}

// keyPicker returns the index of a key. It is safe for concurrent use.
type keyPicker func() int

func pickUniformKey() int { return rand.IntN(*keyCount) }

type globalSource struct{}

func (globalSource) Uint64() uint64 { return rand.Uint64() }

// newZipfPicker scatters the ranks, so that popular keys share no block of the database.
func newZipfPicker() keyPicker {
	const largePrime = 2_654_435_761
	zipf := rand.NewZipf(rand.New(globalSource{}), 1.1, 1, uint64(*keyCount-1))
	return func() int { return int(zipf.Uint64() * largePrime % uint64(*keyCount)) }
}

// run returns the achieved rate and a sample of the latencies.
func (s stream) run(
	pickKey keyPicker, operate func(ctx context.Context, index int) error,
) (perSecond float64, latencies []time.Duration, err error) {
	startTime := time.Now()
	return s.runWhile(func(int) bool { return time.Since(startTime) < *loadDuration }, pickKey, operate)
}

func (s stream) runWhile(
	shouldContinue func(index int) bool, pickKey keyPicker, operate func(ctx context.Context, index int) error,
) (perSecond float64, latencies []time.Duration, err error) {
	const sampleInterval = 16
	var mutex sync.Mutex
	startTime := time.Now()
	perSecond, err = runClosedLoop(s.concurrency, shouldContinue, func(ctx context.Context, index int) error {
		sendTime := time.Now()
		if s.perSecond > 0 {
			sendTime = startTime.Add(time.Duration(float64(index) / s.perSecond * float64(time.Second)))
			time.Sleep(time.Until(sendTime))
		}
		err := operate(ctx, pickKey())
		if index%sampleInterval == 0 {
			mutex.Lock()
			defer mutex.Unlock()
			latencies = append(latencies, time.Since(sendTime))
		}
		return err
	})
	return perSecond, latencies, err
}

// runTimedLoad runs commits and lookups side by side.
func (l *load) runTimedLoad(b *testing.B, pickKey keyPicker, commits, lookups stream) {
	var loops errgroup.Group
	var commitRate, lookupRate float64
	var commitLatencies, lookupLatencies []time.Duration
	startCPU := l.measureServerCPU(b)
	loops.Go(func() (err error) {
		commitRate, commitLatencies, err = commits.run(pickKey, l.commitKey)
		return err
	})
	loops.Go(func() (err error) {
		lookupRate, lookupLatencies, err = lookups.run(pickKey, l.lookUpKey)
		return err
	})
	require.NoError(b, loops.Wait())
	b.ReportMetric(commitRate, "commits/s")
	b.ReportMetric(lookupRate, "lookups/s")
	b.ReportMetric((l.measureServerCPU(b)-startCPU).Seconds()/loadDuration.Seconds(), "server-cores")
	reportLatencies(b, "commit-", commitLatencies)
	reportLatencies(b, "lookup-", lookupLatencies)
}

func reportLatencies(b *testing.B, prefix string, latencies []time.Duration) {
	if len(latencies) == 0 {
		return
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, prefix+"p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, prefix+"p99-ms")
}

func (l *load) measureListing(b *testing.B, delimiter string, keysPerEntry int) {
	var latencies []time.Duration
	for range 200 {
		firstIndex := rand.IntN(*keyCount/keysPerEntry-client.MaxPageSize-1) * keysPerEntry
		startTime := time.Now()
		page, err := l.store.ListPage(
			b.Context(), bucketName, client.ListOptions{Delimiter: delimiter, StartAfter: formatKey(firstIndex)},
		)
		latencies = append(latencies, time.Since(startTime))
		require.NoError(b, err)
		require.Len(b, page.Entries, client.MaxPageSize)
		require.Contains(
			b, formatKey(firstIndex+client.MaxPageSize*keysPerEntry), page.Entries[client.MaxPageSize-1].Key,
		)
	}
	reportLatencies(b, "", latencies)
}

// measureWakeUp times 3,000 waiters, each on its own key, from the start of the commit to the wake-up.
func (l *load) measureWakeUp(b *testing.B) {
	const waiterCount = 3000
	firstIndex := *keyCount + l.awaitedKeyCount
	l.awaitedKeyCount += waiterCount
	var waiters errgroup.Group
	commitTimes := make([]time.Time, waiterCount)
	wakeTimes := make([]time.Time, waiterCount)
	for index := range waiterCount {
		waiters.Go(func() error {
			_, err := l.store.Wait(b.Context(), bucketName, formatKey(firstIndex+index), 0)
			wakeTimes[index] = time.Now()
			return err
		})
	}
	time.Sleep(time.Second)
	_, err := runClosedLoop(4, func(index int) bool {
		return index < waiterCount
	}, func(ctx context.Context, index int) error {
		commitTimes[index] = time.Now()
		return l.commitKey(ctx, firstIndex+index)
	})
	require.NoError(b, err)
	require.NoError(b, waiters.Wait())
	var latencies []time.Duration
	for index, commitTime := range commitTimes {
		latencies = append(latencies, wakeTimes[index].Sub(commitTime))
	}
	reportLatencies(b, "", latencies)
}

// caseSelector runs the cases that --cases selects.
type caseSelector struct {
	b          *testing.B
	pattern    *regexp.Regexp
	matchCount int
}

func newCaseSelector(b *testing.B) *caseSelector {
	pattern, err := regexp.Compile(*casePattern)
	require.NoError(b, err, "--cases")
	return &caseSelector{b: b, pattern: pattern}
}

func (c *caseSelector) run(name string, measure func(*testing.B)) {
	if c.pattern.MatchString(name) {
		c.matchCount++
		c.b.Run(name, measure)
	}
}

func (c *caseSelector) requireMatch() {
	require.Positive(c.b, c.matchCount, "number of cases that match --cases %q", *casePattern)
}

// startLoad starts a cluster with an empty bucket.
func startLoad(b *testing.B) *load {
	startTime := time.Now()
	l := &load{cluster: testcluster.Start(b, func(options *devcluster.Options) {
		options.GatewayCount = 0
		options.StorageNodeCount = 6
		options.Settings.ShardCount = uint32(*shardCount)
		options.BasePort = cmp.Or(*basePort, options.BasePort)
		options.ConfigureServer = func(server *config.Server) {
			if server.Role == config.RoleMetadata {
				server.CacheSize = config.ByteCount(*cacheMiB << 20)
			}
		}
	})}
	fmt.Printf("the cluster was ready after %s\n", time.Since(startTime))
	l.store = l.cluster.NewClient()
	require.NoError(b, l.store.CreateBucket(b.Context(), bucketName, client.BucketOptions{}))
	for range routerCount {
		router, err := config.Client(l.cluster.ClientConfig).NewRouter(nil)
		require.NoError(b, err)
		b.Cleanup(router.Close)
		view, err := router.Refresh(b.Context())
		require.NoError(b, err)
		l.routers = append(l.routers, router)
		l.bucketID = view.BucketByName(bucketName).Id
	}
	return l
}

// benchmarkMetadata loads the keys once, and runs the selected cases on them.
func benchmarkMetadata(b *testing.B) {
	cases := newCaseSelector(b)
	l := startLoad(b)
	rate, err := runClosedLoop(4096, func(index int) bool {
		return index < *keyCount
	}, func(ctx context.Context, index int) error {
		return l.commitKey(ctx, index)
	})
	require.NoError(b, err)
	fmt.Printf("loaded %d keys at %.0f commits/s\n", *keyCount, rate)
	cases.run("memory", func(b *testing.B) {
		for _, node := range l.cluster.ListNodes(config.RoleMetadata) {
			b.ReportMetric(readPeakMemory(node.PID), node.Name+"-MiB")
		}
	})

	saturating := stream{concurrency: 2048}
	for _, keys := range []struct {
		name string
		pick keyPicker
	}{{"zipf", newZipfPicker()}, {"uniform", pickUniformKey}} {
		cases.run(keys.name+"-target", func(b *testing.B) {
			l.runTimedLoad(b, keys.pick, stream{4096, 80_000}, stream{4096, 300_000})
		})
		cases.run(keys.name+"-mixed", func(b *testing.B) { l.runTimedLoad(b, keys.pick, saturating, saturating) })
		cases.run(keys.name+"-lookups", func(b *testing.B) { l.runTimedLoad(b, keys.pick, stream{}, saturating) })
		cases.run(keys.name+"-commits", func(b *testing.B) { l.runTimedLoad(b, keys.pick, saturating, stream{}) })
	}
	cases.run("list", func(b *testing.B) { l.measureListing(b, "", 1) })
	cases.run("list-prefixes", func(b *testing.B) { l.measureListing(b, "/", filesPerRun) })
	cases.run("wake-up", l.measureWakeUp)
	cases.run("backup", l.measureBackup)
	cases.run("follower", l.measureFollower)
	cases.requireMatch()
}
