package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestCachedDeleteQueueIsReadWithoutTheDatabase(t *testing.T) {
	r := newReplica(t)
	stripe, _ := r.putObject("key")
	r.putObject("key")
	r.advanceTime(pastLeaseMs)
	fragmentIDs, _, err := r.shard.ReadDeleteQueue(openDatabase(t, 1<<20), stripe.DiskIds[0], 0, 1)
	require.NoError(t, err)
	expectedID := stripe.FragmentID(0)
	require.Equal(t, expectedID[:], fragmentIDs)
}

func TestDeleteCacheAffectsNoResult(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cached := newIdleReplica(t)
		cached.cachedDeleteBytes = rapid.IntRange(0, 1500).Draw(t, "cachedDeleteBytes")
		cached.reload()
		uncached := newIdleReplica(t)
		uncached.cachedDeleteBytes = 0
		uncached.reload()
		cached.onApply = func(data []byte, _ *protocol.CommandResult) {
			uncached.applyEntries(data)
			require.Equal(t, uncached.lastWrites, cached.lastWrites)
		}
		cached.applyTick(0)
		for _, step := range rapid.SliceOfN(rapid.IntRange(0, 5), 10, 30).Draw(t, "steps") {
			switch step {
			case 0:
				cached.reload()
			case 1, 2:
				diskID := protocol.DiskID(step)
				limit := rapid.IntRange(1, 4).Draw(t, "limit")
				expectedIDs, expectedSequence, err := uncached.shard.ReadDeleteQueue(uncached.db, diskID, 0, limit)
				require.NoError(t, err)
				fragmentIDs, sequence, err := cached.shard.ReadDeleteQueue(cached.db, diskID, 0, limit)
				require.NoError(t, err)
				require.Equal(t, expectedIDs, fragmentIDs)
				require.Equal(t, expectedSequence, sequence)
				cached.requireSuccess(newCommand("", &protocol.AcknowledgeDeletes{
					DiskIds: []protocol.DiskID{diskID}, Sequences: []uint64{sequence},
				}))
			default:
				cached.putObject("key")
				cached.advanceTime(testLeaseMs)
			}
			var totalBytes int
			for _, rows := range cached.shard.deleteCache.rows {
				totalBytes += countCachedBytes(rows...)
			}
			require.Equal(t, totalBytes, cached.shard.deleteCache.byteCount)
			require.LessOrEqual(t, totalBytes, cached.cachedDeleteBytes)
		}
	})
}
