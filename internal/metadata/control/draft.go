package control

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	stateActive   = protocol.State_STATE_ACTIVE
	stateLost     = protocol.State_STATE_LOST
	stateDraining = protocol.State_STATE_DRAINING
	stateRemoved  = protocol.State_STATE_REMOVED
)

// draft is a private deep copy of a complete map, with the next epoch. Records are modified in place or
// appended, never reordered, so node and disk IDs equal their index plus one. Only addBucket inserts or removes
// records. A method that returns an error leaves the draft unchanged.
type draft struct {
	*protocol.ClusterMap
	base *protocol.ClusterMap
	// rows holds the control group's state at the epoch of base. Only the changes of buckets require it.
	rows pebble.Reader
	// changeRecords holds the rows that the draft adds.
	changeRecords []*protocol.BucketChangeRecord
}

func newDraft(base *protocol.ClusterMap) *draft {
	d := &draft{ClusterMap: base.CloneVT(), base: base}
	d.Epoch++
	if d.Settings != nil {
		// No server that would need an earlier revision can connect, so this waits for none.
		d.Settings.Revision = d.Settings.GetEffectiveRevision()
	}
	return d
}

// computeDelta returns the changed records, stamped with the draft's epoch, or nil if there are none.
func (d *draft) computeDelta() *protocol.ClusterMap {
	delta := &protocol.ClusterMap{
		Epoch:       d.Epoch,
		BaseEpoch:   d.base.Epoch,
		PrunedEpoch: d.PrunedEpoch,
		GenesisId:   d.GenesisId,
		Nodes:       listChanged(d.base.Nodes, d.Nodes),
		Disks:       listChanged(d.base.Disks, d.Disks),
		Groups:      listChanged(d.base.Groups, d.Groups),
		Buckets:     listChangedBuckets(d.base.Buckets, d.Buckets),
		Keys:        listChanged(d.base.Keys, d.Keys),

		PrunedKeyEpoch: d.PrunedKeyEpoch,
		BucketChanges:  d.changeRecords,
	}
	recordCount := len(delta.Nodes) + len(delta.Disks) + len(delta.Groups) + len(delta.Buckets) + len(delta.Keys)
	if !d.Settings.EqualVT(d.base.Settings) {
		delta.Settings = d.Settings
	} else if recordCount+len(delta.BucketChanges) == 0 {
		return nil
	}
	stampRecords(delta)
	return delta
}

func listChanged[Record interface{ EqualVT(Record) bool }](before, after []Record) (changed []Record) {
	for index, record := range after {
		if index >= len(before) || !record.EqualVT(before[index]) {
			changed = append(changed, record)
		}
	}
	return changed
}

// stampRecords sets the epoch of every record to that of clusterMap.
func stampRecords(clusterMap *protocol.ClusterMap) {
	if clusterMap.Settings != nil {
		clusterMap.Settings.Epoch = clusterMap.Epoch
	}
	for _, node := range clusterMap.Nodes {
		node.Epoch = clusterMap.Epoch
	}
	for _, disk := range clusterMap.Disks {
		disk.Epoch = clusterMap.Epoch
	}
	for _, group := range clusterMap.Groups {
		group.Epoch = clusterMap.Epoch
	}
	for _, bucket := range clusterMap.Buckets {
		bucket.Epoch = clusterMap.Epoch
	}
	for _, key := range clusterMap.Keys {
		key.CreationEpoch = key.ResolveCreationEpoch()
		key.Epoch = clusterMap.Epoch
	}
}

// getRecord returns the node or disk with the given ID, or nil.
func getRecord[ID ~uint32, Record interface{ GetId() ID }](records []Record, id ID) (absent Record) {
	if id == 0 || uint64(id) > uint64(len(records)) {
		return absent
	}
	return records[id-1]
}

// findRecord returns the first record that matches, or nil.
func findRecord[Record any](records []*Record, match func(*Record) bool) *Record {
	index := slices.IndexFunc(records, match)
	if index >= 0 {
		return records[index]
	}
	return nil
}

func (d *draft) findNode(name string) *protocol.Node {
	return findRecord(d.Nodes, func(node *protocol.Node) bool { return node.Name == name })
}

// listDisks returns a node's disks, removed ones included.
func (d *draft) listDisks(nodeID protocol.NodeID) (disks []*protocol.Disk) {
	for _, disk := range d.Disks {
		if disk.NodeId == nodeID {
			disks = append(disks, disk)
		}
	}
	return disks
}

// holdsData reports whether the map assigns a disk or a replica to a node.
func (d *draft) holdsData(nodeID protocol.NodeID) bool {
	return slices.ContainsFunc(d.Disks, func(disk *protocol.Disk) bool {
		return disk.NodeId == nodeID && disk.State != stateRemoved
	}) ||
		slices.ContainsFunc(d.Groups, func(group *protocol.Group) bool {
			return slices.ContainsFunc(group.Replicas, func(replica *protocol.Replica) bool {
				return replica.NodeID() == nodeID
			})
		})
}

// isInService reports whether a state is active or lost, the two that alternate automatically.
func isInService(state protocol.State) bool { return state == stateActive || state == stateLost }
