package main

import (
	"bytes"
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cli/devcluster"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	// Each run adds filesPerRun keys under every instrument, so inserts are spread over the whole key space.
	instrumentCount = 1000
	objectBytes     = 64
	// A stripe is 1+2, as in the cluster with 100 million objects.
	fragmentCount      = 3
	publishedFileCount = 20_000
	replacementCount   = 3
)

var (
	probeRate = pflag.Float64("probe-rate", 2000, "LargeStore: puts, and gets, a second while latencies are measured")
	// Compactions that fall behind merge more flushes at once, so a saturated server writes less per put.
	fillRate = pflag.Float64("fill-rate", 0, "LargeStore: puts a second while the keys are loaded; 0 saturates")
	cgroup   = pflag.String("cgroup", "", "LargeStore: directory of an existing cgroup for the metadata servers")
)

// largeStore commits stripes whose fragments do not exist, since only the metadata servers are measured.
type largeStore struct {
	*load
	monitor     *tableMonitor
	disks       []*protocol.Disk
	isEncrypted bool
	// nextIndex is that of the next new key.
	nextIndex atomic.Int64
}

func formatSpreadKey(index int) string {
	run := index / (instrumentCount * filesPerRun)
	return fmt.Sprintf("instrument-%03d/run-%06d/file-%02d", index/filesPerRun%instrumentCount, run, index%filesPerRun)
}

func computeChecksum(key string) []byte {
	checksum := xxh3.HashString128(key).Bytes()
	return checksum[:]
}

func (s *largeStore) makeCommit(key string) *protocol.Commit {
	writeID := protocol.NewUUIDv7(time.Now())
	attemptID := protocol.NewAttemptID(s.bucketID, protocol.HashKey(s.bucketID, key), time.Now())
	commit := &protocol.Commit{
		Write:  &protocol.Write{Id: writeID[:]},
		Object: &protocol.Object{Size: objectBytes, Checksum: computeChecksum(key), Crc64: rand.Uint64()},
		Stripe: &protocol.Stripe{AttemptId: attemptID[:], Size: objectBytes, DataFragmentCount: 1},
	}
	for _, diskIndex := range rand.Perm(len(s.disks))[:fragmentCount] {
		commit.Stripe.DiskIds = append(commit.Stripe.DiskIds, s.disks[diskIndex].Id)
		commit.Stripe.Checksums = append(commit.Stripe.Checksums, rand.Uint64())
	}
	if s.isEncrypted {
		commit.Span = &protocol.Span{Size: objectBytes, Key: make([]byte, 32), LastTag: make([]byte, 16)}
		cryptorand.Read(commit.Span.Key)
		cryptorand.Read(commit.Span.LastTag)
	}
	return commit
}

// joinCgroup moves the node's process into --cgroup, which is then also charged for its page cache.
func joinCgroup(b *testing.B, node *devcluster.Node) {
	if *cgroup != "" {
		require.NoError(b, os.WriteFile(filepath.Join(*cgroup, "cgroup.procs"), fmt.Append(nil, node.PID), 0o600))
	}
}

func (s *largeStore) putNewKey(ctx context.Context, _ int) error {
	index := int(s.nextIndex.Add(1) - 1)
	return s.proposeCommit(ctx, index, formatSpreadKey(index), s.makeCommit(formatSpreadKey(index)))
}

func (s *largeStore) getKey(ctx context.Context, index int) error {
	key := formatSpreadKey(index)
	response := new(protocol.LookupResponse)
	err := s.callShard(ctx, index, key, func(protocol.ShardID) rpc.Request {
		request := &protocol.LookupRequest{BucketId: s.bucketID, Key: key, Length: 1, AcceptsSpans: true}
		return rpc.Request{Method: protocol.Method_LOOKUP, Message: request, Response: response}
	})
	if (err == nil) && !bytes.Equal(response.GetObject().GetChecksum(), computeChecksum(key)) {
		return fmt.Errorf("lookup of %s returned %v", key, response.GetObject())
	}
	return err
}

func (s *largeStore) putNewKeys(b *testing.B, count int) (perSecond float64) {
	isBelowCount := func(index int) bool { return index < count }
	perSecond, _, err := stream{concurrency: 2048, perSecond: *fillRate}.runWhile(
		isBelowCount, pickUniformKey, s.putNewKey,
	)
	require.NoError(b, err)
	return perSecond
}

// measureCost reports what the mean server spends on each operation of run, which returns their number.
func (s *largeStore) measureCost(b *testing.B, run func() (operationCount float64)) {
	before := s.measureUsage(b)
	divisor := run() * float64(len(s.cluster.ListNodes(config.RoleMetadata)))
	after := s.measureUsage(b)
	b.ReportMetric((after.cpuTime-before.cpuTime).Seconds()*1e6/divisor, "cpu-µs/op")
	b.ReportMetric(float64(after.readBytes-before.readBytes)/divisor, "read-B/op")
	b.ReportMetric(float64(after.writtenBytes-before.writtenBytes)/divisor, "dirtied-B/op")
	b.ReportMetric(float64(after.deviceBytes-before.deviceBytes)/divisor, "device-B/op")
	b.ReportMetric(float64(after.tableBytes-before.tableBytes)/divisor, "table-B/op")
}

func (s *largeStore) measureStream(b *testing.B, traffic stream, operate func(context.Context, int) error) {
	s.measureCost(b, func() float64 {
		perSecond, latencies, err := traffic.run(pickUniformKey, operate)
		require.NoError(b, err)
		b.ReportMetric(perSecond, "ops/s")
		reportLatencies(b, "", latencies)
		return perSecond * loadDuration.Seconds()
	})
}

func (s *largeStore) measurePages(b *testing.B) {
	const pageCount = 100
	s.measureCost(b, func() float64 {
		var latencies []time.Duration
		for range pageCount {
			startAfter := fmt.Sprintf("instrument-%03d/", rand.IntN(instrumentCount/2))
			startTime := time.Now()
			page, err := s.store.ListPage(b.Context(), bucketName, client.ListOptions{StartAfter: startAfter})
			latencies = append(latencies, time.Since(startTime))
			require.NoError(b, err)
			require.Len(b, page.Entries, client.MaxPageSize)
			require.Equal(b, startAfter+"run-000000/file-00", page.Entries[0].Key)
		}
		reportLatencies(b, "", latencies)
		return pageCount
	})
}

func (s *largeStore) measurePublish(b *testing.B, directory string) {
	target := fmt.Sprintf("%s/instrument-500/published-%x", bucketName, rand.Uint64())
	s.measureCost(b, func() float64 {
		startTime := time.Now()
		s.cluster.RunSuccessfully("publish", directory, target)
		b.ReportMetric(publishedFileCount/time.Since(startTime).Seconds(), "files/s")
		return publishedFileCount
	})
}

func createRunDirectory(b *testing.B) string {
	directory := b.TempDir()
	for index := range publishedFileCount {
		content := binary.BigEndian.AppendUint64(nil, uint64(index))
		require.NoError(b, os.WriteFile(filepath.Join(directory, fmt.Sprintf("file-%05d", index)), content, 0o600))
	}
	return directory
}

// measureReplacement starts a server with an empty directory, and probes the cluster until it has all replicas again.
func (s *largeStore) measureReplacement(b *testing.B) {
	nodes := s.cluster.ListNodes(config.RoleMetadata)
	node := nodes[len(nodes)-1]
	node.Process.Stop()
	require.NoError(b, os.RemoveAll(node.DataDirectory))
	waitUntilReplicated := func(isExpected bool) {
		require.Eventually(b, func() bool {
			status, err := admin.GetStatus(b.Context(), s.routers[0])
			return (err == nil) && ((status.UnderReplicatedShardCount == 0) == isExpected)
		}, 10*time.Minute, 50*time.Millisecond)
	}
	waitUntilReplicated(false)
	startTime := time.Now()
	require.NoError(b, s.cluster.StartNode(node))
	joinCgroup(b, node)
	var isDone atomic.Bool
	var probes errgroup.Group
	var putLatencies, getLatencies []time.Duration
	probe := stream{concurrency: 256, perSecond: *probeRate}
	isRunning := func(int) bool { return !isDone.Load() }
	probes.Go(func() (err error) {
		_, putLatencies, err = probe.runWhile(isRunning, pickUniformKey, s.putNewKey)
		return err
	})
	probes.Go(func() (err error) {
		_, getLatencies, err = probe.runWhile(isRunning, pickUniformKey, s.getKey)
		return err
	})
	// The rate excludes the start of the server and the promotion of its replicas, which do not depend on their size.
	var firstTableTime, lastTableTime time.Time
	probes.Go(func() error {
		for ; !isDone.Load(); time.Sleep(10 * time.Millisecond) {
			if len(listTables(node, "snapshots")) > 0 {
				lastTableTime = time.Now()
				firstTableTime = cmp.Or(firstTableTime, lastTableTime)
			}
		}
		return nil
	})
	waitUntilReplicated(true)
	b.ReportMetric(time.Since(startTime).Seconds(), "total-s")
	isDone.Store(true)
	require.NoError(b, probes.Wait())
	seconds := lastTableTime.Sub(firstTableTime).Seconds()
	require.Positive(b, seconds, "duration of the transfer")
	megabytes := float64(sumSizes(listTables(node, "state"))) / 1e6
	b.ReportMetric(megabytes, "MB")
	b.ReportMetric(seconds, "transfer-s")
	b.ReportMetric(megabytes/seconds, "MB/s")
	reportLatencies(b, "put-", putLatencies)
	reportLatencies(b, "get-", getLatencies)
}

// benchmarkLargeStore measures a store that is much larger than --cache-mib, with and without the page cache.
// Each size of the database follows that of the cache, so 64 MiB behaves like the default with four times the keys.
func benchmarkLargeStore(b *testing.B) {
	require.GreaterOrEqual(b, *keyCount, 2*instrumentCount*filesPerRun, "--keys")
	cases := newCaseSelector(b)
	s := &largeStore{load: startLoad(b)}
	for _, node := range s.cluster.ListNodes(config.RoleMetadata) {
		joinCgroup(b, node)
	}
	view := s.routers[0].View()
	s.disks = view.Disks()
	s.isEncrypted = view.Settings().GetEffectiveObjectLayout() >= protocol.ObjectLayout2
	s.monitor = startTableMonitor(b, s.cluster.ListNodes(config.RoleMetadata))
	s.putNewKeys(b, *keyCount/2)
	b.Run("second-half", func(b *testing.B) {
		s.measureCost(b, func() float64 {
			count := *keyCount - *keyCount/2
			b.ReportMetric(s.putNewKeys(b, count), "ops/s")
			return float64(count)
		})
		node := s.cluster.ListNodes(config.RoleMetadata)[0]
		b.ReportMetric(float64(sumSizes(listTables(node, "state")))/float64(*keyCount), "stored-B/key")
		b.ReportMetric(readPeakMemory(node.PID), "MiB")
	})
	directory := createRunDirectory(b)
	probe := stream{concurrency: 256, perSecond: *probeRate}
	saturating := stream{concurrency: 512}
	for _, state := range []string{"cached", "evicted"} {
		s.monitor.isEvicting.Store(state == "evicted")
		cases.run(state+"-get", func(b *testing.B) { s.measureStream(b, probe, s.getKey) })
		cases.run(state+"-get-saturated", func(b *testing.B) { s.measureStream(b, saturating, s.getKey) })
		cases.run(state+"-list", s.measurePages)
		cases.run(state+"-put", func(b *testing.B) { s.measureStream(b, probe, s.putNewKey) })
		cases.run(state+"-put-saturated", func(b *testing.B) { s.measureStream(b, saturating, s.putNewKey) })
		cases.run(state+"-publish", func(b *testing.B) { s.measurePublish(b, directory) })
	}
	// The senders start without cached tables, but keep what they read ahead.
	s.monitor.isEvicting.Store(false)
	for range replacementCount {
		s.monitor.evictTables()
		cases.run("replacement", s.measureReplacement)
	}
	cases.requireMatch()
}
