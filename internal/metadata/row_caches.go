package metadata

import (
	"cmp"
	"math/bits"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// computeCachedRowCount returns the capacity of each row cache of a server with replicaCount of shardCount shards.
// Even with the largest rows, the caches together take half of the block cache's size.
func (s *Server) computeCachedRowCount(replicaCount, shardCount int) int {
	totalRowCount := int(cmp.Or(s.options.CacheBytes, multiraft.DefaultBlockCacheBytes)) / 2 / shard.MaxCachedRowBytes
	// A change empties the caches, so most moves of a replica must not cause one.
	roundedReplicaCount := 1 << bits.Len(uint(max(replicaCount, 1)-1))
	return max(totalRowCount/min(roundedReplicaCount, shardCount), 1)
}

// resizeRowCaches divides the memory among the replicas in hosted, and frees the caches of removed ones.
func (s *Server) resizeRowCaches(hosted []multiraft.GroupStatus) {
	isHosted := map[protocol.GroupID]bool{}
	for _, status := range hosted {
		isHosted[status.GroupID] = true
	}
	delete(isHosted, protocol.ControlGroupID)
	rowCount := s.computeCachedRowCount(len(isHosted), len(s.shards))
	for _, state := range s.shards {
		machine := state.machine.Load()
		switch {
		case machine == nil:
		case isHosted[state.id]:
			machine.SetCachedRowCount(rowCount)
		default:
			machine.SetCachedRowCount(0)
		}
	}
}
