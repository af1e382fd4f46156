// Package clustermap provides an immutable, indexed view of a cluster map. It performs no I/O.
package clustermap

import (
	"cmp"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// View is the cluster map at one epoch. Views share their records and slices, so callers must modify neither.
//
// Lookups return nil for an absent record, and lists are sorted by ID. Lists and lookups by ID include
// tombstones: removed nodes and disks, deleted buckets and revoked keys. Lookups by name do not.
type View struct {
	epoch     uint64
	settings  *protocol.Settings
	nodes     table[protocol.NodeID, *protocol.Node]
	disks     table[protocol.DiskID, *protocol.Disk]
	groups    table[protocol.GroupID, *protocol.Group]
	buckets   table[protocol.BucketID, *protocol.Bucket]
	keys      table[string, *protocol.AccessKey]
	nodeIDs   map[string]protocol.NodeID
	bucketIDs map[string]protocol.BucketID
	// prunedEpoch is ClusterMap.pruned_epoch.
	prunedEpoch    uint64
	prunedKeyEpoch uint64
	genesisID      uint64

	shardRecoveryEpoch uint64
	hasUncheckedRuns   bool
	// revocationEpoch is that of the latest revoked key.
	revocationEpoch  uint64
	hasReplacedDisks bool
	provisionalDisks map[protocol.DiskID]bool
}

// New indexes a complete map and retains its records.
func New(clusterMap *protocol.ClusterMap) *View { return new(View).merge(clusterMap) }

// Apply returns the view after a delta or a complete map, whose records it retains. It returns v if delta
// is not newer or is foreign, and STALE_MAP if delta starts after v's epoch. v may be nil.
func (v *View) Apply(delta *protocol.ClusterMap) (*View, error) {
	switch {
	case delta.GetEpoch() <= v.Epoch() || v.IsForeign(delta):
		return v, nil
	case delta.BaseEpoch == 0:
		return New(delta), nil
	case delta.BaseEpoch > v.Epoch():
		return nil, protocol.Errorf(
			protocol.Code_STALE_MAP, "cluster map delta has base_epoch %d, above the known epoch %d", delta.BaseEpoch,
			v.Epoch(),
		)
	}
	return v.merge(delta), nil
}

// GenesisID returns ClusterMap.genesis_id.
func (v *View) GenesisID() uint64 { return v.genesisID }

// IsForeign reports whether delta descends from another genesis than v. v may be nil.
func (v *View) IsForeign(delta *protocol.ClusterMap) bool {
	return v != nil && delta.GetGenesisId() != 0 && delta.GenesisId != v.genesisID
}

// IsStoreListed reports whether a metadata store is the node's present one, or a replaced one that still has a replica.
// v may be nil.
func (v *View) IsStoreListed(nodeID protocol.NodeID, storeID uint64) bool {
	if (v == nil) || (storeID == 0) {
		return false
	}
	if v.Node(nodeID).GetStoreId() == storeID {
		return true
	}
	isOnStore := func(replica *protocol.Replica) bool {
		return (replica.NodeID() == nodeID) && (replica.StoreId == storeID)
	}
	return slices.ContainsFunc(v.Groups(), func(group *protocol.Group) bool {
		return slices.ContainsFunc(group.Replicas, isOnStore)
	})
}

func (v *View) merge(delta *protocol.ClusterMap) *View {
	next := &View{
		epoch:     delta.Epoch,
		genesisID: cmp.Or(v.genesisID, delta.GenesisId),
		settings:  v.settings,
		nodes:     v.nodes.update(delta.Nodes, v.epoch),
		disks:     v.disks.update(delta.Disks, v.epoch),
		groups:    v.groups.update(delta.Groups, v.epoch),
		buckets:   v.buckets.update(delta.Buckets, v.epoch),
		keys:      v.keys.update(delta.Keys, v.epoch),
		nodeIDs:   indexNames(v.nodeIDs, delta.Nodes),
		bucketIDs: indexNames(v.bucketIDs, delta.Buckets),
	}
	next.shardRecoveryEpoch = max(v.shardRecoveryEpoch, findShardRecoveryEpoch(delta.Groups))
	next.hasUncheckedRuns = v.hasUncheckedRuns
	if len(delta.Groups) > 0 {
		next.hasUncheckedRuns = slices.ContainsFunc(next.Groups(), (*protocol.Group).HasUncheckedRuns)
	}
	next.provisionalDisks = v.provisionalDisks
	next.hasReplacedDisks = v.hasReplacedDisks
	if (len(delta.Disks) > 0) && (v.hasReplacedDisks || slices.ContainsFunc(delta.Disks, isReplacedButListed)) {
		next.hasReplacedDisks = slices.ContainsFunc(next.Disks(), isReplacedButListed)
		next.provisionalDisks = findProvisionalDisks(next.Disks())
	}
	next.revocationEpoch = v.revocationEpoch
	for _, key := range delta.Keys {
		if key.IsRevoked {
			next.revocationEpoch = max(next.revocationEpoch, key.Epoch)
		}
	}
	if delta.Settings != nil {
		next.settings = delta.Settings
	}
	next.prunedEpoch = max(v.prunedEpoch, delta.PrunedEpoch)
	if next.prunedEpoch > v.prunedEpoch {
		next.buckets.records = PruneBuckets(next.buckets.records, next.prunedEpoch)
		next.bucketIDs = indexNames(nil, next.buckets.records)
	}
	next.prunedKeyEpoch = max(v.prunedKeyEpoch, delta.PrunedKeyEpoch)
	if next.prunedKeyEpoch > v.prunedKeyEpoch {
		isPruned := func(key *protocol.AccessKey) bool { return key.IsRevoked && (key.Epoch <= next.prunedKeyEpoch) }
		next.keys.records = slices.DeleteFunc(slices.Clone(next.keys.records), isPruned)
	}
	return next
}

// IsPrunable reports whether a bucket's record may be dropped. The name of a write-once bucket stays reserved.
func IsPrunable(bucket *protocol.Bucket) bool { return bucket.IsDeleted && !bucket.IsWriteOnce }

// PruneBuckets returns a copy of buckets without the tombstones that prunedEpoch drops.
func PruneBuckets(buckets []*protocol.Bucket, prunedEpoch uint64) []*protocol.Bucket {
	return slices.DeleteFunc(slices.Clone(buckets), func(bucket *protocol.Bucket) bool {
		return IsPrunable(bucket) && bucket.Epoch <= prunedEpoch
	})
}

// Delta returns the records that changed after afterEpoch, secrets included; 0 gives the complete map.
// So does an afterEpoch that precedes a dropped tombstone. The caller owns the message and its slices, but not the
// records.
func (v *View) Delta(afterEpoch uint64) *protocol.ClusterMap {
	if afterEpoch < max(v.prunedEpoch, v.prunedKeyEpoch) {
		afterEpoch = 0
	}
	if v.MayBeRecoveredSince(afterEpoch) {
		afterEpoch = 0
	}
	delta := &protocol.ClusterMap{
		Epoch:       v.epoch,
		BaseEpoch:   afterEpoch,
		PrunedEpoch: v.prunedEpoch,
		GenesisId:   v.genesisID,
		Nodes:       v.nodes.listChanges(afterEpoch),
		Disks:       v.disks.listChanges(afterEpoch),
		Groups:      v.groups.listChanges(afterEpoch),
		Buckets:     v.buckets.listChanges(afterEpoch),
		Keys:        v.keys.listChanges(afterEpoch),

		PrunedKeyEpoch: v.prunedKeyEpoch,
	}
	if afterEpoch == 0 || v.settings.GetEpoch() > afterEpoch {
		delta.Settings = v.settings
	}
	return delta
}

// HasSameServers reports whether other shares v's settings, nodes and disks. It may be false for equal copies.
func (v *View) HasSameServers(other *View) bool {
	return (v.settings == other.settings) && v.nodes.isSharedWith(&other.nodes) && v.disks.isSharedWith(&other.disks)
}

// CountChangedDisks returns the number of disks that have changed after afterEpoch.
func (v *View) CountChangedDisks(afterEpoch uint64) int { return len(v.disks.listChanges(afterEpoch)) }

// Epoch returns the map's epoch, or 0 for a nil view.
func (v *View) Epoch() uint64 {
	if v == nil {
		return 0
	}
	return v.epoch
}

// Settings returns the cluster's settings.
func (v *View) Settings() *protocol.Settings { return v.settings }

// Node returns the node with the given ID.
func (v *View) Node(id protocol.NodeID) *protocol.Node {
	// IDs are normally consecutive, which makes the search unnecessary. Disk, Group and Bucket do the same.
	records := v.nodes.records
	if int(id-1) < len(records) && records[id-1].Id == id {
		return records[id-1]
	}
	return v.nodes.get(id)
}

// NodeByName returns the node with the given name, unless it is removed.
func (v *View) NodeByName(name string) *protocol.Node {
	node := v.Node(v.nodeIDs[name])
	if node != nil && node.Name == name && node.State != protocol.State_STATE_REMOVED {
		return node
	}
	return nil
}

// Nodes returns every node.
func (v *View) Nodes() []*protocol.Node { return v.nodes.records }

// Disk returns the disk with the given ID.
func (v *View) Disk(id protocol.DiskID) *protocol.Disk {
	records := v.disks.records
	if int(id-1) < len(records) && records[id-1].Id == id {
		return records[id-1]
	}
	return v.disks.get(id)
}

// NodeByDisk returns the node that holds a disk.
func (v *View) NodeByDisk(diskID protocol.DiskID) *protocol.Node {
	return v.Node(v.Disk(diskID).GetNodeId())
}

// Disks returns every disk.
func (v *View) Disks() []*protocol.Disk { return v.disks.records }

// Group returns a shard's placement, or that of protocol.ControlGroupID.
func (v *View) Group(id protocol.GroupID) *protocol.Group {
	records := v.groups.records
	if int(id) < len(records) && records[id].Id == id {
		return records[id]
	}
	if (len(records) > 0) && (records[len(records)-1].Id == id) {
		return records[len(records)-1] // The control group is the last.
	}
	return v.groups.get(id)
}

// Groups returns every shard's placement, followed by the control group's.
func (v *View) Groups() []*protocol.Group { return v.groups.records }

// Bucket returns the bucket with the given ID, even if it is deleted.
func (v *View) Bucket(id protocol.BucketID) *protocol.Bucket {
	records := v.buckets.records
	index := id.GetSequence() - 1
	if (int(index) < len(records)) && (records[index].Id == id) {
		return records[index]
	}
	return v.buckets.get(id)
}

// IsBucketDeleted reports whether the bucket is deleted. id must be 0, or come from this view or an earlier one.
func (v *View) IsBucketDeleted(id protocol.BucketID) bool {
	bucket := v.Bucket(id)
	return bucket.GetIsDeleted() || (bucket == nil && id != 0 && v.prunedEpoch > 0)
}

// BucketByName returns the bucket with the given name, unless it is deleted.
func (v *View) BucketByName(name string) *protocol.Bucket {
	bucket := v.Bucket(v.bucketIDs[name])
	if bucket != nil && !bucket.IsDeleted {
		return bucket
	}
	return nil
}

// Buckets returns every bucket, deleted ones included.
func (v *View) Buckets() []*protocol.Bucket { return v.buckets.records }

// Key returns the access key with the given ID, even if it is revoked.
func (v *View) Key(id string) *protocol.AccessKey { return v.keys.get(id) }

// MayHaveRevocationAfter reports whether a key that was valid at epoch may be revoked or dropped in v.
func (v *View) MayHaveRevocationAfter(epoch uint64) bool {
	return max(v.prunedKeyEpoch, v.revocationEpoch) > epoch
}

// Keys returns every access key, recently revoked ones included.
func (v *View) Keys() []*protocol.AccessKey { return v.keys.records }
