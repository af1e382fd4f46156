package shard

import (
	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// indexPartitionCount is the number of log entries that index one batch, each for the disks whose IDs have one
// remainder. A smaller batch would shorten an entry too, but write a row for nearly every fragment.
// The value is part of the disk format.
const indexPartitionCount = 8

// partitionSet has one bit per partition of the disk IDs.
type partitionSet uint8

const allPartitions partitionSet = 1<<indexPartitionCount - 1

func (s partitionSet) hasDisk(diskID protocol.DiskID) bool {
	return (s>>(diskID%indexPartitionCount))&1 != 0
}

// getDiskWatermark returns the attempt ID, or prefix, below which the index has a disk's entries.
func getDiskWatermark(state *row.State, diskID protocol.DiskID) []byte {
	if uint32(diskID)%indexPartitionCount < state.IndexedPartitionCount {
		return state.IndexBatchEnd
	}
	return state.IndexWatermark
}

// getHighestWatermark returns the watermark of the first partition. State.IndexWatermark is the lowest.
func getHighestWatermark(state *row.State) []byte { return getDiskWatermark(state, 0) }
