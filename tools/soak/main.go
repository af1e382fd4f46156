// Command soak runs a cluster of real processes at the default timers, under load and with writers that are killed.
// It checks when the space of aborted writes returns, and that memory and disk usage level off.
package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/bench"
	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
	"github.com/curlew-genomics/cpstore/tools/internal/runner"
)

var (
	duration = pflag.Duration("duration", 20*time.Minute, "how long the load lasts, at least 15m")
	rate     = pflag.Int("rate", 1500, "operations per second; 1,500 need about 21 GB in TMPDIR")
)

const (
	bucket = "soak"
	// 99% of the aborted bytes must be freed within targetDelay, and all within promisedDelay.
	targetDelay   = 7 * time.Minute
	promisedDelay = 15 * time.Minute
	pollInterval  = 2 * time.Second

	smallWriteBytes  = 64 << 10
	streamWriteBytes = 80 << 20
	// A usage has leveled off if its peak in the last quarter of the run is at most this multiple of that in the third.
	maxDiskGrowth   = 1.05
	maxMemoryGrowth = 1.25
)

var roles = []string{"metadata", "storage", "gateway"}

func main() { runner.RunBenchmarks(runner.Benchmark{Name: "Soak", F: benchmarkSoak}) }

// abortedWrite is a write whose client died or gave up before the commit.
type abortedWrite struct {
	startedAt time.Time
	// minStoredBytes is how much the page tracker must find.
	minStoredBytes int
	isStream       bool
}

type soakRun struct {
	b       *testing.B
	cluster *testcluster.Cluster
	client  *client.Client
	tracker pageTracker
	writes  []abortedWrite
	// usages holds a sample per minute of each column of the table.
	usages map[string][]int64
}

func benchmarkSoak(b *testing.B) {
	require.GreaterOrEqual(b, *duration, promisedDelay)
	cluster := testcluster.Start(b, nil)
	cluster.RunSuccessfully("bucket", "create", bucket)
	run := &soakRun{b: b, cluster: cluster, client: cluster.NewClient(), usages: map[string][]int64{},
		tracker: pageTracker{
			segmentPattern: filepath.Join(cluster.Directory, "data", "storage-*", "*", "segments", "*"),
			segments:       map[string]*segmentState{}, writes: map[int]pageHistory{},
		}}
	var output bytes.Buffer
	load := cluster.NewCommand(
		"bench", "--json", "--keep", "--workload", "peak", "--rate", fmt.Sprint(*rate), "--duration", duration.String(),
	)
	load.Stdout = &output
	require.NoError(b, load.Start())

	fmt.Println(
		"| Minute | Storage disks, MiB | Tracked aborted, MiB | Metadata disks, MiB | Largest RSS, MiB: " +
			"metadata | storage | gateway |",
	)
	start := time.Now()
	minute := 0
	for ticks := time.Tick(pollInterval); time.Since(start) < *duration; <-ticks {
		// Every write has targetDelay of load after it.
		isAborting := time.Since(start) < *duration-targetDelay
		if isAborting {
			run.abandonSmallWrite()
		}
		require.NoError(b, run.tracker.poll())
		if time.Since(start) >= time.Duration(minute)*time.Minute {
			if isAborting {
				run.killStreamWrite()
			}
			run.sampleUsage(minute)
			minute++
		}
	}
	for ; run.tracker.getAllocatedBytes() > 0 &&
		time.Since(start) < *duration-targetDelay+promisedDelay; time.Sleep(pollInterval) {
		require.NoError(b, run.tracker.poll())
	}
	require.NoError(b, load.Wait(), output.String())
	var result bench.Result
	require.NoError(b, json.Unmarshal(output.Bytes(), &result))
	fmt.Printf("load: %.0f ops/s, put p99 %.1f ms, get p99 %.1f ms, %d abandoned puts, %d errors, %d violations\n",
		result.OpsPerSecond,
		result.PutP99Ms, result.GetP99Ms, result.Operations["abandoned_put"].Count, result.ErrorCount,
		result.ViolationCount)
	assert.Empty(b, result.Errors)
	assert.Empty(b, result.Refusals)
	run.checkDelays("abandoned 64 KiB puts", false)
	run.checkDelays("killed streaming puts", true)
	run.checkGrowth()
	fmt.Print(cluster.RunSuccessfully("fsck"))
}

// abandonSmallWrite stages an object and never commits it.
func (r *soakRun) abandonSmallWrite() {
	writeIndex := len(r.writes)
	// The object is coded 2+2.
	r.writes = append(r.writes, abortedWrite{startedAt: time.Now(), minStoredBytes: 2 * smallWriteBytes})
	content := bytes.NewReader(newMarkedContent(writeIndex, smallWriteBytes))
	_, err := r.client.Stage(
		r.b.Context(), bucket, fmt.Sprint(writeIndex), content, client.PutOptions{Size: smallWriteBytes},
	)
	require.NoError(r.b, err)
}

// killStreamWrite sends SIGKILL to a `put -` that has stored several stripes.
func (r *soakRun) killStreamWrite() {
	writeIndex := len(r.writes)
	r.writes = append(r.writes, abortedWrite{startedAt: time.Now(), minStoredBytes: streamWriteBytes, isStream: true})
	put := r.cluster.NewCommand("put", "-", fmt.Sprintf("%s/%d", bucket, writeIndex), "--trust-eof")
	stdin, err := put.StdinPipe()
	require.NoError(r.b, err)
	require.NoError(r.b, put.Start())
	_, err = stdin.Write(newMarkedContent(writeIndex, streamWriteBytes))
	require.NoError(r.b, err)
	require.Eventually(r.b, func() bool {
		return assert.NoError(r.b, r.tracker.poll()) &&
			r.tracker.writes[writeIndex].foundCount*pageBytes >= streamWriteBytes
	}, time.Minute, 100*time.Millisecond)
	require.NoError(r.b, put.Process.Kill())
	require.Error(r.b, put.Wait())
}

func (r *soakRun) sampleUsage(minute int) {
	fmt.Printf("| %d |", minute)
	addColumn := func(name string, byteCount int64) {
		r.usages[name] = append(r.usages[name], byteCount)
		fmt.Printf(" %d |", byteCount>>20)
	}
	addColumn("storage disks", r.cluster.MeasureDiskBytes("storage"))
	addColumn("tracked aborted", r.tracker.getAllocatedBytes())
	addColumn("metadata disks", r.cluster.MeasureDiskBytes("metadata"))
	for _, role := range roles {
		addColumn(role, r.cluster.MeasureMaxResidentBytes(role))
	}
	fmt.Println()
}

// checkDelays checks the time from the start of each write until its last page was freed.
func (r *soakRun) checkDelays(name string, isStream bool) {
	var delays []time.Duration
	for writeIndex, write := range r.writes {
		history := r.tracker.writes[writeIndex]
		if write.isStream == isStream {
			assert.GreaterOrEqual(
				r.b, history.foundCount*pageBytes, write.minStoredBytes, "bytes found of write %d", writeIndex,
			)
			assert.Zero(r.b, history.allocatedCount, "allocated pages of write %d", writeIndex)
			delays = append(delays, history.lastFreedAt.Sub(write.startedAt).Round(time.Second))
		}
	}
	slices.Sort(delays)
	p99 := delays[len(delays)*99/100]
	longest := slices.Max(delays)
	fmt.Printf(
		"%d %s were freed after: min %v, p50 %v, p99 %v, max %v\n", len(delays), name, delays[0], delays[len(delays)/2],
		p99, longest,
	)
	assert.LessOrEqual(r.b, p99, targetDelay, name)
	assert.LessOrEqual(r.b, longest, promisedDelay, name)
}

// checkGrowth omits the metadata disks, which keep each write's outcome for write_id_retention.
func (r *soakRun) checkGrowth() {
	getGrowth := func(name string) float64 {
		samples := r.usages[name]
		return float64(slices.Max(samples[len(samples)*3/4:])) /
			float64(slices.Max(samples[len(samples)/2:len(samples)*3/4]))
	}
	assert.LessOrEqual(r.b, getGrowth("storage disks"), maxDiskGrowth, "growth of the storage disks")
	for _, role := range roles {
		assert.LessOrEqual(r.b, getGrowth(role), maxMemoryGrowth, "growth of the RSS of role %s", role)
	}
}
