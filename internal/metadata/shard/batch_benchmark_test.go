package shard

import (
	"fmt"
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
