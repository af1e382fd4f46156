package repair

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// rebuildCapacity is the size of Service.rebuildSlots. A rebuild takes a share
	// of it, so the number in flight follows the cluster's size.
	rebuildCapacity = 1 << 20
	// rebuildsPerStorageServer is what all metadata servers together keep in flight.
	rebuildsPerStorageServer = 8
	maxConcurrentRebuilds    = 1024
)

// diskHealth is what the map says about a disk. The zero value, which also
// describes a disk that is newer than the map, is healthy.
type diskHealth struct {
	state         protocol.State
	isUnreachable bool
}

// mustEvacuate is false for a disk that has been silent for less than repair_delay.
func (h diskHealth) mustEvacuate() bool { return h.state != protocol.State_STATE_ACTIVE }

func (h diskHealth) isRemoved() bool { return h.state == protocol.State_STATE_REMOVED }

// topology is an immutable digest of one cluster map.
type topology struct {
	view   *clustermap.View
	picker *placement.Picker
	// health omits the healthy disks.
	health map[protocol.DiskID]diskHealth
	// These scan the disks once for all leaders. listReopenedDisks has the latest records first.
	listReopenedDisks                        func() []*protocol.Disk
	getOpenCountSum, getUnreachableDisksHash func() uint64
	// getRecodeRules returns a map that must not be modified.
	getRecodeRules func() map[protocol.BucketID]recodeRule
	// hasUnhealthyDisk ignores removed disks, which a stripe references only after a recovery.
	hasUnhealthyDisk bool
	hasReturnedDisk  bool
	// relabeledDisks belong to the nodes whose failure domain has changed. Every excess fragment's stripe has one.
	relabeledDisks diskSet
	// relabelEpoch is the latest change of a failure domain that stripes may not yet obey, or 0.
	relabelEpoch uint64
	// minPlacementEpoch is the latest change of a label, replacement or drain that a count must account for, or 0.
	minPlacementEpoch   uint64
	metadataServerCount int
	rebuildWeight       int64
	// capacityBytes sums the stored and free bytes of the healthy disks, and healthyServerCount counts their servers.
	capacityBytes      uint64
	healthyServerCount int
}

func newTopology(view *clustermap.View) *topology {
	t := &topology{view: view, picker: placement.NewPicker(view), health: map[protocol.DiskID]diskHealth{}}
	t.relabeledDisks = diskSet{}
	t.getOpenCountSum = sync.OnceValue(view.SumDiskOpenCounts)
	t.getUnreachableDisksHash = sync.OnceValue(view.HashUnreachableDisks)
	t.getRecodeRules = sync.OnceValue(func() map[protocol.BucketID]recodeRule { return listRecodeRules(view) })
	t.listReopenedDisks = sync.OnceValue(func() []*protocol.Disk {
		// No stripe predates the first opening.
		disks := slices.DeleteFunc(slices.Clone(view.Disks()), func(d *protocol.Disk) bool { return d.OpenCount <= 1 })
		slices.SortFunc(disks, func(a, b *protocol.Disk) int { return cmp.Compare(b.Epoch, a.Epoch) })
		return disks
	})
	healthyNodeIDs := map[protocol.NodeID]bool{}
	for _, disk := range view.Disks() {
		if view.Node(disk.NodeId).GetIsRelabeling() {
			t.relabeledDisks[disk.Id] = true
		}
		state := view.GetDiskState(disk)
		health := diskHealth{state: state, isUnreachable: view.IsDiskUnreachable(disk)}
		if health != (diskHealth{}) {
			t.health[disk.Id] = health
		} else {
			t.capacityBytes += disk.StoredBytes + disk.FreeBytes
			healthyNodeIDs[disk.NodeId] = true
		}
		t.hasReturnedDisk = t.hasReturnedDisk || disk.IsReturned
		if disk.IsReplaced && state == protocol.State_STATE_LOST {
			t.minPlacementEpoch = max(t.minPlacementEpoch, disk.Epoch)
		}
		if state == protocol.State_STATE_DRAINING {
			t.minPlacementEpoch = max(t.minPlacementEpoch, disk.DrainEpoch)
		}
		t.hasUnhealthyDisk = t.hasUnhealthyDisk || (health != diskHealth{} && state != protocol.State_STATE_REMOVED)
	}
	t.healthyServerCount = len(healthyNodeIDs)
	serverCounts := map[protocol.Role]int{}
	for _, node := range view.Nodes() {
		if node.State == protocol.State_STATE_ACTIVE {
			serverCounts[node.Role]++
		}
		if node.IsRelabeling {
			t.relabelEpoch = max(t.relabelEpoch, node.RelabelEpoch)
		}
	}
	t.minPlacementEpoch = max(t.minPlacementEpoch, t.relabelEpoch)
	t.metadataServerCount = max(serverCounts[protocol.Role_ROLE_METADATA], 1)
	rebuildCount := rebuildsPerStorageServer * serverCounts[protocol.Role_ROLE_STORAGE] / t.metadataServerCount
	t.rebuildWeight = rebuildCapacity / int64(min(max(rebuildCount, rebuildsPerStorageServer), maxConcurrentRebuilds))
	return t
}

// selectAddress returns the address of the disk's server or of a tunnel to it, or "" for a disk that the map lacks.
func (s *Service) selectAddress(diskID protocol.DiskID) string {
	return s.options.Router.SelectStorageAddress(s.topology.Load().view.NodeByDisk(diskID))
}

// getRetryInterval is the shortest wait before unfinished work is tried again.
func (t *topology) getRetryInterval() time.Duration {
	return min(max(t.view.Settings().RepairDelay()/20, 500*time.Millisecond), 10*time.Second)
}

// topologyChange is the part of a map change that concerns repair.
type topologyChange struct {
	// hasHealthChanged includes the addition of a disk and the change of a failure domain.
	hasHealthChanged bool
	// isCountObsolete means that a disk must newly be evacuated, or that every disk has returned. Other changes
	// let a count in progress finish, since a flapping server would otherwise prevent every repair.
	isCountObsolete bool
	hasReopenedDisk bool
}

func compareTopologies(previous, current *topology) (change topologyChange) {
	change.isCountObsolete = previous.hasUnhealthyDisk && !current.hasUnhealthyDisk
	change.hasHealthChanged = current.relabelEpoch > previous.relabelEpoch
	for _, disk := range current.view.Disks() {
		previousDisk := previous.view.Disk(disk.Id)
		previousHealth := previous.health[disk.Id]
		health := current.health[disk.Id]
		change.hasHealthChanged = change.hasHealthChanged || previousDisk == nil || health != previousHealth
		change.isCountObsolete = change.isCountObsolete || (health.mustEvacuate() && !previousHealth.mustEvacuate())
		// A cancellation and the next drain may arrive in one change, and invalidate the count of the first drain.
		if disk.DrainEpoch != previousDisk.GetDrainEpoch() {
			change.hasHealthChanged = true
		}
		if previousDisk != nil && disk.OpenCount > previousDisk.OpenCount {
			change.hasReopenedDisk = true
		}
	}
	return change
}
