package metadata

import (
	"sync"
	"sync/atomic"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// shardRegistry holds the state of each shard. Its zero value is empty.
type shardRegistry struct {
	// waiterCount counts the lookups that wait in any shard.
	waiterCount atomic.Int64
	bucketNames shard.BucketNames

	mutex      sync.Mutex
	statesByID map[protocol.ShardID]*shardState
}

// getState creates the state on first use. The host creates its machines before the shard count is known.
func (r *shardRegistry) getState(shardID protocol.ShardID) *shardState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.statesByID == nil {
		r.statesByID = map[protocol.ShardID]*shardState{}
	}
	if r.statesByID[shardID] == nil {
		r.statesByID[shardID] = &shardState{
			id:      shardID,
			waiters: waiterSet{serverWaiterCount: &r.waiterCount, waiters: map[objectName]map[*waiter]struct{}{}},
			deletes: deleteProgress{sequences: map[protocol.DiskID]uint64{}},
		}
	}
	return r.statesByID[shardID]
}

// listStates returns the states of a cluster's shardCount shards.
func (r *shardRegistry) listStates(shardCount uint32) (shards shardList) {
	for shardID := range protocol.ShardID(shardCount) {
		shards = append(shards, r.getState(shardID))
	}
	return shards
}

// shardList holds the state of every shard of the cluster, indexed by shard ID. It never changes.
type shardList []*shardState

// getMachine returns the machine of the shard's latest local replica, or nil.
func (l shardList) getMachine(shardID protocol.ShardID) *shard.Shard {
	if l.checkShardIDs(shardID) != nil {
		return nil
	}
	return l[shardID].machine.Load()
}

func (l shardList) computeShardID(bucketID protocol.BucketID, key string) protocol.ShardID {
	return protocol.ComputeShardID(bucketID, key, uint32(len(l)))
}

func (l shardList) checkShardIDs(shardIDs ...protocol.ShardID) error {
	for _, shardID := range shardIDs {
		if int(shardID) >= len(l) {
			return protocol.Errorf(
				protocol.Code_INVALID_ARGUMENT, "shard ID %d is not below shard_count %d", shardID, len(l),
			)
		}
	}
	return nil
}
