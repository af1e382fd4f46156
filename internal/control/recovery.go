package control

import (
	"fmt"

	"github.com/curlew-genomics/cpstore/internal/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// NewRecoveredMap returns the successor of a surviving map in which every group has one replica, on the new
// store of survivor. The stores of all other metadata servers are void, so they quarantine themselves.
func NewRecoveredMap(surviving *protocol.ClusterMap, survivor *protocol.Node) (*protocol.ClusterMap, error) {
	d := &draft{ClusterMap: surviving.CloneVT()}
	d.Epoch += clustermap.RecoveryEpochGap
	self := d.findNode(survivor.Name)
	if self.GetRole() != protocol.Role_ROLE_METADATA || !isInService(self.State) {
		return nil, fmt.Errorf("the map at epoch %d has no metadata server %q, or it has been drained", surviving.Epoch, survivor.Name)
	}
	for _, node := range d.Nodes {
		if node.Role == protocol.Role_ROLE_METADATA {
			node.StoreId, node.IsDown = 0, true
		}
	}
	self.StoreId, self.Address, self.State, self.IsDown = survivor.StoreId, survivor.Address, stateActive, false
	for _, group := range d.Groups {
		group.Replicas = []*protocol.Replica{{Id: uint64(self.Id)<<32 | d.Epoch, StoreId: self.StoreId}}
		group.PreferredLeaderNodeId = self.Id
	}
	d.reconcileRecoveredBuckets()
	stampRecords(d.ClusterMap)
	return d.ClusterMap, nil
}

// AddRecoveredBuckets adds a bucket named recovered-ID for each ID up to highestID that the map lacks.
// A new bucket would otherwise take such an ID, and expose the objects that the shards hold under it.
func AddRecoveredBuckets(clusterMap *protocol.ClusterMap, highestID uint32) {
	for id := getNextBucketID(clusterMap.Buckets); id <= highestID; id++ {
		clusterMap.Buckets = append(clusterMap.Buckets, &protocol.Bucket{
			Epoch: clusterMap.Epoch, Id: id, Name: fmt.Sprint("recovered-", id), SealGeneration: clusterMap.Epoch,
		})
	}
}
