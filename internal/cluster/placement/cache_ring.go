package placement

import (
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// CacheRing assigns storage servers as caches of hot fragments. Clients with the same map compute the same
// assignment, which keeps cache misses rare; correctness does not depend on it. It is immutable.
type CacheRing struct {
	view *clustermap.View
	// nodeIDs is sorted. It includes servers that are down, so that a failure moves no other assignment.
	nodeIDs []protocol.NodeID
}

// NewCacheRing indexes the active storage servers.
func NewCacheRing(view *clustermap.View) CacheRing {
	var nodeIDs []protocol.NodeID
	for _, node := range view.Nodes() {
		if node.Role == protocol.Role_ROLE_STORAGE && node.State == protocol.State_STATE_ACTIVE {
			nodeIDs = append(nodeIDs, node.Id)
		}
	}
	slices.Sort(nodeIDs)
	return CacheRing{view: view, nodeIDs: nodeIDs}
}

// CountCaches returns the number of caches that each fragment of stripe can have.
func (r CacheRing) CountCaches(stripe *protocol.Stripe) int {
	return max(len(r.nodeIDs)/len(stripe.DiskIds)-1, 0)
}

// GetCache returns one cache of a fragment. cacheIndex must be below CountCaches.
// All caches of a stripe are distinct, and none holds one of its fragments.
func (r CacheRing) GetCache(stripe *protocol.Stripe, fragmentIndex, cacheIndex int) *protocol.Node {
	holderIndexes := make([]int, 0, protocol.MaxStripeFragments)
	for _, diskID := range stripe.DiskIds {
		index, isFound := slices.BinarySearch(r.nodeIDs, r.view.Disk(diskID).GetNodeId())
		if isFound {
			holderIndexes = append(holderIndexes, index)
		}
	}
	slices.Sort(holderIndexes)
	candidateCount := len(r.nodeIDs) - len(holderIndexes)
	firstIndex := int(stripe.Checksums[0] % uint64(candidateCount))
	index := (firstIndex + cacheIndex*len(stripe.DiskIds) + fragmentIndex) % candidateCount
	for _, holderIndex := range holderIndexes {
		if holderIndex <= index {
			index++
		}
	}
	return r.view.Node(r.nodeIDs[index])
}
