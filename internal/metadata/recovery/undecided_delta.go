package recovery

import (
	"cmp"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// findUnverifiedDeltaEpoch returns the epoch of the last of a survivor's deltas that can apply, or 0 if view contains
// that delta. The earlier ones are committed, because a leader derives each delta from an applied map.
func findUnverifiedDeltaEpoch(view *clustermap.View, deltas []*protocol.ClusterMap) uint64 {
	if len(deltas) == 0 {
		return 0
	}
	// Of several deltas with one epoch, only the first applies.
	last := slices.MaxFunc(deltas, func(a, b *protocol.ClusterMap) int { return cmp.Compare(a.Epoch, b.Epoch) })
	if containsDelta(view, last) {
		return 0
	}
	return last.Epoch
}

// containsDelta reports whether view has a record of delta, and each other one unless a later epoch has replaced it.
func containsDelta(view *clustermap.View, delta *protocol.ClusterMap) bool {
	var hasEqualRecord, hasOtherRecord bool
	compareRecord := func(isEqual bool, presentEpoch uint64) {
		hasEqualRecord = hasEqualRecord || isEqual
		hasOtherRecord = hasOtherRecord || (!isEqual && (presentEpoch <= delta.Epoch))
	}
	if delta.Settings != nil {
		compareRecord(delta.Settings.EqualVT(view.Settings()), view.Settings().GetEpoch())
	}
	for _, node := range delta.Nodes {
		compareRecord(node.EqualVT(view.Node(node.Id)), view.Node(node.Id).GetEpoch())
	}
	for _, disk := range delta.Disks {
		compareRecord(disk.EqualVT(view.Disk(disk.Id)), view.Disk(disk.Id).GetEpoch())
	}
	for _, group := range delta.Groups {
		compareRecord(group.EqualVT(view.Group(group.Id)), view.Group(group.Id).GetEpoch())
	}
	for _, bucket := range delta.Buckets {
		compareRecord(bucket.EqualVT(view.Bucket(bucket.Id)), view.Bucket(bucket.Id).GetEpoch())
	}
	for _, key := range delta.Keys {
		compareRecord(key.EqualVT(view.Key(key.Id)), view.Key(key.Id).GetEpoch())
	}
	return hasEqualRecord && !hasOtherRecord
}
