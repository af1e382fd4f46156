package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// recoveryIndexGap exceeds the number of entries that a generation can append, so no index is used twice.
	recoveryIndexGap = 1 << 40
	// maxEntriesPerSecond exceeds the rate of any log. Its product with Unix time stays below 2^53 until 2242.
	maxEntriesPerSecond = 1 << 20

	// A recovery of the control group skips the IDs that it may have assigned after the last surviving map.
	skippedDiskIDCount   = MaxDisksPerNode
	skippedBucketIDCount = maxQueuedChanges
)

// DecodeEntries returns the deltas in log entries of the control group.
func DecodeEntries(entries [][]byte) (deltas []*protocol.ClusterMap, err error) {
	for _, entry := range entries {
		delta := new(protocol.ClusterMap)
		err := mergeEncodedMap(delta, entry)
		if err != nil {
			return nil, err
		}
		deltas = append(deltas, delta)
	}
	return deltas, nil
}

// NewRecoveredMap returns the successor of the last surviving map that starts a new generation of the control group,
// on the server target. The epoch follows now, which matters only if every server has lost a later map.
func NewRecoveredMap(
	surviving *protocol.ClusterMap, target *protocol.Node, assignment *protocol.GroupAssignment, now time.Time,
) (*protocol.ClusterMap, error) {
	d := &draft{ClusterMap: surviving.CloneVT()}
	replicaSequence := d.getReplicaSequence() + clustermap.RecoveryEpochGap
	d.Epoch = max(d.Epoch+clustermap.RecoveryEpochGap, uint64(max(now.Unix(), 0))*clustermap.RecoveryEpochGap)
	d.skipLostIDs()
	node := d.findNode(target.Name)
	if node.GetStoreId() != target.StoreId {
		request := &protocol.RegisterNodeRequest{Node: target, StartId: d.Epoch}
		err := d.checkRegistration(node, request)
		if err != nil {
			return nil, err
		}
		if isMetadataMountMissing(node, target) {
			return nil, fmt.Errorf("nothing is mounted at %s on node %q", node.MountPoint, node.Name)
		}
		d.updateNode(node, request)
	}
	d.startGeneration(assignment, replicaSequence, now)
	d.reconcileRecoveredBuckets()
	stampRecords(d.ClusterMap)
	return d.ClusterMap, nil
}

// skipLostIDs adds tombstones. Each disk has its own node, so that a stripe with several obeys the placement rule.
func (d *draft) skipLostIDs() {
	for range skippedDiskIDCount {
		nodeID := protocol.NodeID(len(d.Nodes) + 1)
		d.Nodes = append(d.Nodes, &protocol.Node{
			Id: nodeID, Name: fmt.Sprint("#", nodeID), Role: protocol.Role_ROLE_STORAGE, State: stateRemoved,
			IsDown: true,
		})
		d.Disks = append(d.Disks, &protocol.Disk{
			Id: protocol.DiskID(len(d.Disks) + 1), NodeId: nodeID, State: stateRemoved,
		})
	}
	bucketID := d.getNextBucketID() + skippedBucketIDCount
	d.Buckets = setBucket(d.Buckets, &protocol.Bucket{
		Id: bucketID, Name: fmt.Sprint("#", bucketID), IsDeleted: true, DeletionEpoch: d.Epoch,
	})
}

func (d *draft) findGroup(groupID protocol.GroupID) *protocol.Group {
	return findRecord(d.Groups, func(group *protocol.Group) bool { return group.Id == groupID })
}

func (d *draft) findMetadataStore(storeID uint64) *protocol.Node {
	return findRecord(d.Nodes, func(node *protocol.Node) bool {
		return (storeID != 0) && (node.StoreId == storeID) && (node.State != stateRemoved)
	})
}

// getReplicaSequence returns the lower half of the ID of a replica that the draft adds. It advances with the epoch,
// but not by all of a recovery's jump, which would wrap it around.
func (d *draft) getReplicaSequence() uint32 {
	recovery := d.findGroup(protocol.ControlGroupID).GetRecovery()
	if recovery.GetFirstIndex() == 0 {
		return uint32(d.Epoch)
	}
	return recovery.ReplicaSequence + uint32(d.Epoch-recovery.Epoch)
}

// startGeneration replaces all replicas of a group by one. The group and the store must exist.
func (d *draft) startGeneration(assignment *protocol.GroupAssignment, replicaSequence uint32, now time.Time) {
	group := d.findGroup(assignment.GroupId)
	node := d.findMetadataStore(assignment.StoreId)
	previousIndex := max(assignment.LastIndex, group.Recovery.GetFirstIndex())
	group.Recovery = &protocol.Recovery{
		Epoch: d.Epoch, ReplicaSequence: replicaSequence, ImportId: assignment.ImportId,
		SurveyedIndex: assignment.LastIndex, HasUncheckedRuns: group.Id != protocol.ControlGroupID,
		TermStarts: assignment.TermStarts, SourceTerm: assignment.SourceTerm, SourceIndex: assignment.SourceIndex,
		BackupUnixMs: assignment.BackupUnixMs, UnixMs: now.UnixMilli(),
		Predecessors: group.Recovery.ListPredecessors(), FirstOverwrittenIndex: assignment.FirstOverwrittenIndex,
		UnverifiedDeltaEpoch: assignment.UnverifiedDeltaEpoch,
		// The clock matters only if every node has lost the map with the previous recovery.
		FirstIndex: max(previousIndex+recoveryIndexGap, uint64(max(now.Unix(), 0))*maxEntriesPerSecond),
	}
	group.Replicas = []*protocol.Replica{{Id: protocol.NewReplicaID(node.Id, replicaSequence), StoreId: node.StoreId}}
	group.PreferredLeaderNodeId = node.Id
	d.recountCodings(group.Id)
	if group.Id != protocol.ControlGroupID {
		d.repeatRelabeling()
		return
	}
	if d.Settings.MaxFragmentsPerRack > 0 {
		// A lost map may have had a higher limit, or none.
		d.relabelStorageServers()
	}
	if d.Settings.ZoneEpoch != 0 {
		// A lost map may have ended the zone rule, and the shards mark no stripes without it.
		d.Settings.ZoneEpoch = d.Epoch
	}
}

// hasGroupChangedAfter reports whether a survey that began at epoch may be outdated for the group: it has been
// recovered or moved since, or one of its servers has started or become reachable.
func (d *draft) hasGroupChangedAfter(groupID protocol.GroupID, epoch uint64) bool {
	group := d.findGroup(groupID)
	return (group.Epoch > epoch) || slices.ContainsFunc(group.Replicas, func(replica *protocol.Replica) bool {
		return getRecord(d.Nodes, replica.NodeID()).GetEpoch() > epoch
	})
}

func (d *draft) recoverGroups(request *protocol.RecoverGroupsRequest, now time.Time) error {
	for _, assignment := range request.Assignments {
		if (uint32(assignment.GroupId) >= d.Settings.ShardCount) || (d.findMetadataStore(assignment.StoreId) == nil) {
			return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
				"the cluster map lacks shard %d or metadata store %016x", assignment.GroupId, assignment.StoreId)
		}
	}
	for _, assignment := range request.Assignments {
		if d.hasGroupChangedAfter(assignment.GroupId, request.KnownEpoch) {
			continue
		}
		d.startGeneration(assignment, d.getReplicaSequence(), now)
		// A deletion in progress may count a seal that the copy lacks.
		for _, bucket := range d.Buckets {
			if bucket.IsSealing {
				d.advanceDeletion(bucket.Id, bucket.SealGeneration, roundFailed)
			}
		}
	}
	for _, bucketID := range request.UnlistedBucketIds {
		d.restoreBucket(bucketID, request.KnownEpoch)
	}
	for _, group := range d.Groups {
		if request.EndsRunCheck && group.HasUncheckedRuns() && (group.Recovery.Epoch <= request.KnownEpoch) {
			group.Recovery.HasUncheckedRuns = false
		}
	}
	return nil
}

// restoreBucket makes the objects of a bucket accessible whose creation the map has lost.
func (d *draft) restoreBucket(bucketID protocol.BucketID, knownEpoch uint64) {
	index, isFound := searchBuckets(d.Buckets, bucketID)
	if !isFound {
		bucket := &protocol.Bucket{Id: bucketID, Name: protocol.FormatRecoveredBucketName(bucketID)}
		bucket.SealGeneration = d.Epoch
		d.Buckets = slices.Insert(d.Buckets, index, bucket)
		return
	}
	bucket := d.Buckets[index]
	if bucket.IsDeleted && (bucket.Epoch <= knownEpoch) {
		bucket.DeletionEpoch = bucket.GetLastDeletionEpoch()
		bucket.IsDeleted = false
		bucket.SealGeneration += d.Epoch
	}
}

// mayLackRegistrations reports whether the map descends from an unconfirmed copy. It then admits the nodes and disks
// that joined after that copy, and the shards delete none of their fragments.
func (d *draft) mayLackRegistrations() bool {
	return d.findGroup(protocol.ControlGroupID).HasUnconfirmedRecovery()
}

func (d *draft) confirmRecovery(request *protocol.ConfirmRecoveryRequest) error {
	if slices.ContainsFunc(d.Groups, (*protocol.Group).HasUncheckedRuns) {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"'cpstore recover' has not finished its check of the runs; wait for it, or repeat it")
	}
	for _, group := range d.Groups {
		if group.HasUnconfirmedRecovery() && group.Recovery.Epoch <= request.KnownEpoch {
			group.Recovery.IsConfirmed = true
			group.Recovery.TermStarts = nil
			d.repeatCensus()
		}
	}
	return nil
}

// repeatCensus makes the shards count their codings again, since they may have adopted stripes after their census.
func (d *draft) repeatCensus() {
	stored := d.Settings.GetStoredCodings()
	if stored.GetFenceEpoch() != 0 {
		stored.IsCounted = false
		stored.FenceEpoch = d.Epoch
	}
}
