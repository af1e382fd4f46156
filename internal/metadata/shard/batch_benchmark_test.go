package shard

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// benchmarkPackMembers is the share of one of 256 shards in a run of 100,000 files.
const benchmarkPackMembers = 400

const benchmarkPackIntervalMs = 20

func listPackKeys(runIndex int) []string {
	keys := make([]string, benchmarkPackMembers)
	for index := range keys {
		keys[index] = fmt.Sprintf("runs/%08x/Data/Intensities/BaseCalls/s_%06d.bcl", runIndex*2654435761%(1<<32), index)
	}
	return keys
}

// encodePacks returns the packs of new runs, with at least memberCount members in all.
func (r *replica) encodePacks(memberCount int) (entries [][]byte) {
	for runIndex := range 1 + memberCount/benchmarkPackMembers {
		r.nowUnixMs += benchmarkPackIntervalMs
		command := r.newCommitPack(listPackKeys(runIndex)...)
		for _, member := range command.GetCommitPack().Members {
			member.Condition = &protocol.Condition{IfAbsent: true}
			member.Object.Checksum = r.newUUID()
		}
		entries = append(entries, r.encodeCommand(command))
	}
	return entries
}

// One operation is one member.
func BenchmarkCommitPack(b *testing.B) { measurePacks(b, newBenchmarkReplica(b)) }

// One operation is one member. The shard has just removed another run.
func BenchmarkCommitPackAfterRemoval(b *testing.B) {
	r := newBenchmarkReplica(b)
	keys := make([]string, benchmarkPackMembers)
	for index := range keys {
		keys[index] = fmt.Sprintf("removed/%04d", index)
	}
	r.requireSuccess(r.newCommitPack(keys...))
	r.requireSuccess(r.newDeleteBatch(keys...))
	require.NotZero(b, r.shard.state.RemovalEndPeriod)
	measurePacks(b, r)
}

func measurePacks(b *testing.B, r *replica) {
	entries := r.encodePacks(b.N)
	b.ReportAllocs()
	b.ResetTimer()
	r.nowUnixMs = testStartUnixMs
	for _, entry := range entries {
		r.applyTick(benchmarkPackIntervalMs)
		r.applyEntries(entry)
	}
}

const (
	// benchmarkSublevelCount is the middle of the range in which a busy server keeps L0.
	benchmarkSublevelCount = 12
	// benchmarkDeleteMembers is the share of one of 256 shards in a page of a recursive removal.
	benchmarkDeleteMembers = 128
)

// newReplicaWithRuns returns a shard with at least memberCount keys in runs. Its rows are in overlapping tables of L0,
// and its row cache has the size that a server with 256 replicas gives it.
func newReplicaWithRuns(b *testing.B, memberCount int) (r *replica, runCount int) {
	options := newDatabaseOptions(32 << 20)
	options.CacheSize = 1 << 30
	options.DisableAutomaticCompactions = true
	options.L0StopWritesThreshold = math.MaxInt32
	r = &replica{t: b, db: openDatabaseWithOptions(b, options), nowUnixMs: testStartUnixMs, cachedRowCount: 1024}
	r.revision = protocol.LatestRevision
	r.reload()
	r.applyTick(0)
	entries := r.encodePacks(memberCount)
	r.nowUnixMs = testStartUnixMs
	for flushed := range slices.Chunk(entries, 1+len(entries)/benchmarkSublevelCount) {
		for _, entry := range flushed {
			r.applyTick(benchmarkPackIntervalMs)
			r.applyEntries(entry)
		}
		require.NoError(b, r.db.Flush())
	}
	return r, len(entries)
}

func (r *replica) encodeRunDeletes(runCount int) (entries [][]byte) {
	for runIndex := range runCount {
		for keys := range slices.Chunk(listPackKeys(runIndex), benchmarkDeleteMembers) {
			entries = append(entries, r.encodeCommand(r.newDeleteBatch(keys...)))
		}
	}
	return entries
}

// One operation is one member. A late batch has waited for longer than recentWindowMs since it got its write ID.
func BenchmarkDeleteBatch(b *testing.B) {
	for name, delayMs := range map[string]uint64{"Prompt": 0, "Late": 2 * recentWindowMs} {
		b.Run(name, func(b *testing.B) {
			r, runCount := newReplicaWithRuns(b, b.N)
			entries := r.encodeRunDeletes(runCount)
			r.advanceTime(delayMs)
			r.shard.recentWrites.firstUnixMs = r.nowUnixMs - recentWindowMs
			b.ReportAllocs()
			b.ResetTimer()
			for _, entry := range entries {
				r.applyEntries(entry)
			}
			require.Zero(b, r.shard.GetStats().ObjectCount)
		})
	}
}

// One operation is one member.
func BenchmarkReclaimPack(b *testing.B) {
	r, runCount := newReplicaWithRuns(b, b.N)
	for _, entry := range r.encodeRunDeletes(runCount) {
		r.applyEntries(entry)
	}
	require.NoError(b, r.db.Flush())
	b.ReportAllocs()
	b.ResetTimer()
	r.advanceTime(pastLeaseMs)
	require.Nil(b, r.findAnyRow(tableAttempts))
}

func (r *replica) findAnyRow(table table) []byte {
	rows := reader{keyspace: testPrefix, source: r.db}
	key := rows.findLastKey(rows.makeKey(table), rows.makeKey(table).computeEnd())
	require.NoError(r.t, rows.err)
	return key
}
