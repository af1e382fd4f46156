package raftlog

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

func formatEntryData(index uint64) string { return strings.Repeat(fmt.Sprintf("%04d", index), 1000) }

func appendSyncedEntries(t *testing.T, log *Log, group *Group, count int) {
	for range count {
		index := group.GetLastIndex() + 1
		group.Save(HardState{Term: 1}, []*raftpb.Entry{makeEntry(index, 1, formatEntryData(index))})
		syncLog(t, log)
	}
}

func TestRangeReadsStoredAndCachedEntries(t *testing.T) {
	const entryCount = 14
	log := openLog(t, filesystem.NewMemory())
	group := log.AddGroup(Replica{GroupID: 1, ReplicaID: 1}, nil)
	appendSyncedEntries(t, log, group, entryCount)
	group.EvictEntries(entryCount - 3)

	for low := uint64(1); low <= entryCount; low++ {
		for high := low + 1; high <= entryCount+1; high++ {
			entryRange, err := group.GetRange(low, high)
			require.NoError(t, err)
			entries, err := entryRange.ReadEntries(math.MaxUint64)
			require.NoError(t, err)
			require.Len(t, entries, int(high-low))
			for offset, entry := range entries {
				require.Equal(t, formatEntryData(low+uint64(offset)), string(entry.Data))
			}
		}
	}
}

func TestRangeFailsAfterItsSegmentIsReused(t *testing.T) {
	log := openLog(t, filesystem.NewMemory())
	group := log.AddGroup(Replica{GroupID: 1, ReplicaID: 1}, nil)
	appendSyncedEntries(t, log, group, 12)
	group.EvictEntries(math.MaxUint64)
	entryRange, err := group.GetRange(1, 3)
	require.NoError(t, err)

	log.DropOldestSegment()
	appendSyncedEntries(t, log, group, 12)

	_, err = entryRange.ReadEntries(math.MaxUint64)
	require.Error(t, err)
	_, err = group.GetRange(1, 3)
	require.ErrorIs(t, err, raft.ErrCompacted)
}
