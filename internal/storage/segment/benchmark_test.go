package segment

import (
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

var (
	benchmarkDirectory = flag.String(
		"segment.directory", "", "parent of the benchmarks' stores (default: the temporary directory)",
	)
	benchmarkDuration = flag.Duration("segment.duration", 2*time.Second, "length of each BenchmarkWrite case")
)

// benchmarkStoreCount stores share one file system, as in a development cluster.
const benchmarkStoreCount = 8

func openBenchmarkStores(b *testing.B, count int) []*Store {
	directory, err := os.MkdirTemp(*benchmarkDirectory, "segment-benchmark")
	require.NoError(b, err)
	b.Cleanup(func() { assert.NoError(b, os.RemoveAll(directory)) })
	stores := make([]*Store, count)
	for i := range stores {
		stores[i], err = Open(Options{
			FS: filesystem.NewOS(), Directory: directory + "/" + strconv.Itoa(i), ClusterID: testClusterID,
		})
		require.NoError(b, err)
		b.Cleanup(func() { assert.NoError(b, stores[i].Close()) })
	}
	return stores
}

func getProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// writeLoad is a closed-loop load on each store.
type writeLoad struct {
	name              string
	size, writerCount int
	// deletedShare of the fragments are deleted, each after a random time of up to maxLifetime.
	deletedShare float64
	// largeWriterCount more writers send 4 MiB fragments, which count only towards MiB/s.
	largeWriterCount int
}

// writeRun is one execution of a writeLoad.
type writeRun struct {
	writeLoad
	b                    *testing.B
	deadline             time.Time
	lastNumber, dataSize atomic.Int64

	mutex     sync.Mutex
	latencies []time.Duration
}

const (
	deleteInterval = 100 * time.Millisecond
	maxLifetime    = 5 * time.Second
)

// deleteSchedule holds the fragments to delete in each of the next intervals.
type deleteSchedule struct {
	mutex sync.Mutex
	slots [][]Fragment
}

func (r *writeRun) runWriter(store *Store, size int, schedule *deleteSchedule) {
	fragment := newFragment(0, size)
	result := make(chan error, 1)
	var latencies []time.Duration
	for start := time.Now(); start.Before(r.deadline); start = time.Now() {
		fragment.ID = newID(int(r.lastNumber.Add(1)))
		store.Write(fragment, func(err error) { result <- err })
		if !assert.NoError(r.b, <-result) {
			return
		}
		r.dataSize.Add(int64(size))
		latencies = append(latencies, time.Since(start))
		if rand.Float64() < r.deletedShare {
			schedule.mutex.Lock()
			slot := &schedule.slots[rand.IntN(len(schedule.slots))]
			*slot = append(*slot, fragment)
			schedule.mutex.Unlock()
		}
	}
	if size == r.size {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.latencies = append(r.latencies, latencies...)
	}
}

func (r *writeRun) runDeleter(store *Store, schedule *deleteSchedule) {
	for time.Sleep(deleteInterval); time.Now().Before(r.deadline); time.Sleep(deleteInterval) {
		schedule.mutex.Lock()
		due := schedule.slots[0]
		schedule.slots = append(schedule.slots[1:], nil)
		schedule.mutex.Unlock()
		assert.NoError(r.b, store.Delete(listIDs(due...)))
	}
}

// countAllocatedBytes returns the space of a store's segments.
func countAllocatedBytes(store *Store) (totalBytes int64) {
	segmentIDs, _ := store.listFiles(segmentsDirectory)
	for _, segmentID := range segmentIDs {
		var status syscall.Stat_t
		if syscall.Stat(store.getFilePath(segmentsDirectory, segmentID), &status) == nil {
			totalBytes += status.Blocks * 512
		}
	}
	return totalBytes
}

func (r *writeRun) measure() {
	stores := openBenchmarkStores(r.b, benchmarkStoreCount)
	start := time.Now()
	startCPUTime := getProcessCPUTime()
	r.deadline = start.Add(*benchmarkDuration)
	var running sync.WaitGroup
	for _, store := range stores {
		schedule := &deleteSchedule{slots: make([][]Fragment, maxLifetime/deleteInterval)}
		running.Go(func() { r.runDeleter(store, schedule) })
		for range r.writerCount {
			running.Go(func() { r.runWriter(store, r.size, schedule) })
		}
		for range r.largeWriterCount {
			running.Go(func() { r.runWriter(store, 4<<20, schedule) })
		}
	}
	running.Wait()
	cpuTime := getProcessCPUTime() - startCPUTime
	elapsed := time.Since(start)
	count := float64(len(r.latencies))
	var commitCount, writtenBytes, storedBytes, allocatedBytes float64
	for _, store := range stores {
		stats := store.GetStats()
		commitCount += float64(stats.CommitCount)
		writtenBytes += float64(stats.WrittenBytes)
		storedBytes += float64(stats.StoredBytes)
		allocatedBytes += float64(countAllocatedBytes(store))
	}
	slices.Sort(r.latencies)
	for unit, value := range map[string]float64{
		"ns/op":            0,
		"MiB/s":            float64(r.dataSize.Load()) / (1 << 20) / elapsed.Seconds(),
		"cpu-us/write":     float64(cpuTime.Microseconds()) / count,
		"p50-ms":           r.latencies[len(r.latencies)/2].Seconds() * 1000,
		"p99-ms":           r.latencies[len(r.latencies)*99/100].Seconds() * 1000,
		"writes/sync":      count / commitCount,
		"written/data":     writtenBytes / float64(r.dataSize.Load()),
		"allocated/stored": allocatedBytes / storedBytes,
	} {
		r.b.ReportMetric(value, unit)
	}
}

// BenchmarkWrite runs each case for -segment.duration. Use it with -benchtime=1x.
func BenchmarkWrite(b *testing.B) {
	for _, load := range []writeLoad{
		{name: "serial", size: 32 << 10, writerCount: 1},
		{name: "small", size: 32 << 10, writerCount: 32},
		{name: "large", size: 4 << 20, writerCount: 4},
		{name: "mixed", size: 32 << 10, writerCount: 4, largeWriterCount: 16},
		{name: "orphans", size: 32 << 10, writerCount: 32, deletedShare: 0.01},
		{name: "churn", size: 32 << 10, writerCount: 32, deletedShare: 0.9},
	} {
		b.Run(load.name, func(b *testing.B) { (&writeRun{writeLoad: load, b: b}).measure() })
	}
}

// BenchmarkRead reads 32 KiB fragments from the page cache.
func BenchmarkRead(b *testing.B) {
	const batchSize, fragmentCount = 512, 4096
	store := openBenchmarkStores(b, 1)[0]
	for batch := range slices.Chunk(newFragments(fragmentCount, 32<<10), batchSize) {
		require.NoError(b, errors.Join(writeAll(store, batch...)...))
	}
	requirePresence(b, store, true, newFragment(0, 32<<10))
	b.ReportAllocs()
	declinedCount := 0
	for b.Loop() {
		_, data := store.ReadCached(newID(rand.IntN(fragmentCount)), allBlocks)
		if data == nil {
			declinedCount++
		}
		data.Release()
	}
	b.ReportMetric(float64(declinedCount)/float64(b.N), "declined/op")
}

// BenchmarkScanUnconfirmed lists a few unconfirmed fragments among many that were confirmed since the last checkpoint.
func BenchmarkScanUnconfirmed(b *testing.B) {
	const confirmedCount, unconfirmedCount = 60_000, 500
	store := openBenchmarkStores(b, 1)[0]
	fragments := newFragments(confirmedCount+unconfirmedCount, 1)
	for batch := range slices.Chunk(fragments, 1024) {
		require.NoError(b, errors.Join(writeAll(store, batch...)...))
	}
	require.NoError(b, store.Confirm(listIDs(fragments[:confirmedCount]...), store.GetUptime()+1))
	for b.Loop() {
		unconfirmed, _, err := store.ScanUnconfirmed(nil, confirmedCount)
		require.NoError(b, err)
		require.Len(b, unconfirmed, unconfirmedCount)
	}
}

func newRealisticID(number int) protocol.FragmentID {
	id := newID(number)
	_, _ = rand.NewChaCha8([32]byte(append(id[:], make([]byte, 7)...))).Read(id[8:])
	return id
}

const largeIndexEntryCount = 160 * checkpointEntryCount

// openLargeIndex returns a store whose index is far larger than its caches.
func openLargeIndex(b *testing.B) *Store {
	store := openBenchmarkStores(b, 1)[0]
	changes := make([]change, checkpointEntryCount)
	for first := 0; first < largeIndexEntryCount; first += len(changes) {
		for i := range changes {
			stored := location{segmentID: uint32(first+i)/8192 + 1, dataPage: uint32(i) + 1, size: 32 << 10}
			changes[i] = change{
				id:   newRealisticID(first + i),
				next: entry{location: stored, seed: rand.Uint64(), table: make([]byte, 8)},
			}
		}
		store.index.apply(changes, 0)
		for hasChanges := true; hasChanges; hasChanges, _, _ = store.index.getBacklog() {
			time.Sleep(time.Millisecond)
		}
	}
	return store
}

// BenchmarkIndexMove moves the index to another directory of its file system. Use it with -benchtime=1x.
func BenchmarkIndexMove(b *testing.B) {
	store := openLargeIndex(b)
	parent := IndexParent{FS: filesystem.NewOS(), Directory: store.options.Directory + "-indexes"}
	for b.Loop() {
		copied, err := store.copyDatabase(store.index.getDatabase(), parent)
		require.NoError(b, err)
		b.ReportMetric(float64(copied.db.Metrics().Total().TablesSize)/1e6, "index-MB")
		copied.close()
		store.removeLocation(copied.location)
	}
}

// BenchmarkIndexLookup reads random entries.
func BenchmarkIndexLookup(b *testing.B) {
	store := openLargeIndex(b)
	for b.Loop() {
		found, err := store.index.get(newRealisticID(rand.IntN(largeIndexEntryCount)))
		if (err != nil) || !found.isPresent() {
			b.Fatalf("entry is %v, error is %v", found, err)
		}
	}
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	b.ReportMetric(float64(usage.Maxrss)/1024, "peak-RSS-MiB")
	indexBytes := store.index.getDatabase().db.Metrics().Total().TablesSize
	b.ReportMetric(float64(indexBytes)/largeIndexEntryCount, "disk-B/entry")
}
