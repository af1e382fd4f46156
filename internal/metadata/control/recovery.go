package control

import (
	"fmt"
	"math"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// NewRecoveredMap returns the successor of a surviving map in which every group has one replica, on the new
// store of survivor. The stores of all other metadata servers are void, so they quarantine themselves.
// The epoch follows unixSeconds, so that it also exceeds those after an earlier recovery from the same map.
func NewRecoveredMap(
	surviving *protocol.ClusterMap, survivor *protocol.Node, unixSeconds uint64,
) (*protocol.ClusterMap, error) {
	d := &draft{ClusterMap: surviving.CloneVT()}
	d.Epoch = max(d.Epoch+clustermap.RecoveryEpochGap, unixSeconds*clustermap.RecoveryEpochGap)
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
	// A server of an earlier revision would reclaim before the confirmation.
	self.Revision = protocol.LatestRevision
	d.Settings.Revision = max(d.Settings.Revision, protocol.Revision1)
	for _, group := range d.Groups {
		group.Recovery = &protocol.Recovery{Epoch: d.Epoch, HorizonUnixMs: getRecoveredHorizon(group)}
		replicaID := protocol.NewReplicaID(self.Id, uint32(d.Epoch))
		group.Replicas = []*protocol.Replica{{Id: replicaID, StoreId: self.StoreId}}
		group.PreferredLeaderNodeId = self.Id
	}
	d.reconcileRecoveredBuckets()
	stampRecords(d.ClusterMap)
	return d.ClusterMap, nil
}

// MarkRetiredNodes excludes servers from the witnesses in a map from NewRecoveredMap. That map is as old as its
// copy, so a majority of its servers may no longer exist.
func MarkRetiredNodes(clusterMap *protocol.ClusterMap, names []string) error {
	d := &draft{ClusterMap: clusterMap}
	for _, name := range names {
		node := d.findNode(name)
		if node == nil {
			return fmt.Errorf("cannot retire node %q: the surviving map does not list it", name)
		}
		if node.StoreId != 0 {
			return fmt.Errorf("cannot retire node %q: it holds the recovered store", name)
		}
		node.IsRetired = true
	}
	return nil
}

// getRecoveredHorizon returns the horizon of the group's previous recovery, whose search may not have ended.
func getRecoveredHorizon(group *protocol.Group) int64 {
	if group.Recovery == nil {
		return math.MaxInt64
	}
	return group.Recovery.HorizonUnixMs
}

// AddRecoveredShard adapts a map from NewRecoveredMap to a shard's copy, which may be older than the surviving map.
// A removed disk that the copy has not fenced as such is drained again, since stripes may reference it.
func AddRecoveredShard(
	clusterMap *protocol.ClusterMap, shardID protocol.ShardID, horizonUnixMs int64, fencedDisks map[protocol.DiskID]protocol.State,
) {
	recovery := clusterMap.Groups[shardID].Recovery
	recovery.HorizonUnixMs = min(recovery.HorizonUnixMs, horizonUnixMs)
	for _, disk := range clusterMap.Disks {
		if disk.State != stateRemoved || fencedDisks[disk.Id] == stateRemoved {
			continue
		}
		disk.State = stateDraining
		node := getRecord(clusterMap.Nodes, disk.NodeId)
		node.State = min(node.State, stateDraining)
	}
}

// SealChecker reports whether every recovered shard holds a bucket's seal with the given generation.
type SealChecker func(bucketID protocol.BucketID, generation uint64) bool

// RetireUnsealedBuckets retires the ID of each deleted bucket for which a shard's copy lacks the seal of that deletion.
// Such a copy is older or newer than the map, and may hold objects that a new bucket must not expose.
func RetireUnsealedBuckets(clusterMap *protocol.ClusterMap, hasSeal SealChecker) {
	for _, bucket := range clusterMap.Buckets {
		if bucket.IsDeleted && !hasSeal(bucket.Id, bucket.SealGeneration) {
			bucket.IsIdRetired = true
		}
	}
}

// AddRecoveredBuckets adds a bucket named recovered-ID for each ID up to highestID that the map lacks.
// A new bucket would otherwise take such an ID, and expose the objects that the shards hold under it.
func AddRecoveredBuckets(clusterMap *protocol.ClusterMap, highestID protocol.BucketID) {
	for id := getNextBucketID(clusterMap.Buckets); id <= highestID; id++ {
		clusterMap.Buckets = append(clusterMap.Buckets, &protocol.Bucket{
			Epoch: clusterMap.Epoch, Id: id, Name: fmt.Sprint("recovered-", id), SealGeneration: clusterMap.Epoch,
		})
	}
}

// mayLackRegistrations reports whether the map descends from an unconfirmed copy. It then admits the nodes and disks
// that joined after that copy, and the shards delete none of their fragments.
func (d *draft) mayLackRegistrations() bool {
	return slices.ContainsFunc(d.Groups, func(group *protocol.Group) bool {
		return group.Id == protocol.ControlGroupID && group.HasUnconfirmedRecovery()
	})
}

func (d *draft) confirmRecovery(request *protocol.ConfirmRecoveryRequest) error {
	for _, group := range d.Groups {
		if group.HasUnconfirmedRecovery() && group.Recovery.Epoch <= request.KnownEpoch {
			group.Recovery.IsConfirmed = true
		}
	}
	return nil
}
