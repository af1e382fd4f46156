package admin

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxFinishedDrainCount bounds the finished drains in Status.Drains.
const maxFinishedDrainCount = 5

// DrainProgress describes the drain of a node or, if DiskID is set, of one of its disks.
type DrainProgress struct {
	DrainTarget
	IsFinished bool `json:"is_finished"`
	// RemainingFragmentCount counts the fragments that have yet to be copied.
	RemainingFragmentCount uint64 `json:"remaining_fragment_count"`
	// RemainingBytes is estimated from each disk's mean fragment size. It omits disks that do not report.
	RemainingBytes uint64 `json:"remaining_bytes"`
	// Description says what is left, and what the drain waits for.
	Description string `json:"description"`

	epoch uint64
	// awaitsConfirmation means that all fragments are copied, and a recovery is unconfirmed.
	awaitsConfirmation bool
}

// FormatTarget returns a text such as "storage-1" or "disk 7 of storage-1".
func (d DrainProgress) FormatTarget() string {
	if d.DiskID == 0 {
		return d.NodeName
	}
	return fmt.Sprintf("disk %d of %s", d.DiskID, d.NodeName)
}

// listDrains returns the drains in progress, and then the latest finished ones.
func (s *Status) listDrains(view *clustermap.View) (drains []DrainProgress) {
	for _, node := range s.Nodes {
		disks := slices.DeleteFunc(slices.Clone(node.Disks), func(disk DiskStatus) bool {
			return view.Disk(disk.ID).GetState() != protocol.State_STATE_DRAINING
		})
		if node.State == "draining" {
			drains = append(drains, s.describeDrain(view, node, 0, disks))
			continue
		}
		for _, disk := range disks {
			drains = append(drains, s.describeDrain(view, node, disk.ID, []DiskStatus{disk}))
		}
	}
	return append(drains, listFinishedDrains(view)...)
}

func (s *Status) describeDrain(
	view *clustermap.View, node NodeStatus, diskID protocol.DiskID, disks []DiskStatus,
) DrainProgress {
	drain := DrainProgress{DrainTarget: DrainTarget{NodeName: node.Name, DiskID: diskID}}
	isCounted := true
	for _, disk := range disks {
		fragmentCount, isComplete := s.countUnmovedFragments(view.Disk(disk.ID))
		isCounted = isCounted && isComplete
		drain.RemainingFragmentCount += fragmentCount
		if disk.FragmentCount > 0 {
			drain.RemainingBytes += disk.StoredBytes / disk.FragmentCount * fragmentCount
		}
	}
	remainder := humanize.Comma(int64(drain.RemainingFragmentCount)) + " fragments left"
	if drain.RemainingBytes > 0 {
		remainder = "about " + humanize.IBytes(drain.RemainingBytes) + " in " + remainder
	}
	switch {
	case node.Role == "metadata":
		drain.Description = fmt.Sprintf("moving its replicas, %d left", node.ReplicaCount)
	case len(s.LeaderlessShardIDs) > 0:
		drain.Description = fmt.Sprintf("waiting for %d shards without a leader", len(s.LeaderlessShardIDs))
	case !isCounted:
		drain.Description = "waiting for the shards to count what is left"
	case (drain.RemainingFragmentCount == 0) && (s.UnconfirmedRecoveryShardCount > 0):
		drain.Description = "all copied; waiting for the recovery to be confirmed"
		drain.awaitsConfirmation = true
	case drain.RemainingFragmentCount == 0:
		readLease := time.Duration(view.Settings().ReadLeaseMs) * time.Millisecond
		drain.Description = fmt.Sprintf("all copied; waiting for readers of the old copies (read_lease %s)", readLease)
	case s.Capacity.MissingFailureDomainCount > 0:
		drain.Description = remainder + "; waiting for more machines or racks with free space"
	case s.UnreadableStripeCount > 0:
		drain.Description = remainder + "; unreadable stripes wait for their servers"
	default:
		rate := humanize.IBytes(uint64(s.Repair.BytesPerSecond))
		drain.Description = fmt.Sprintf("copying, %s; the cluster moves %s/s", remainder, rate)
	}
	return drain
}

// countUnmovedFragments sums the shards' latest counts. isComplete means that each covers the present drain.
func (s *Status) countUnmovedFragments(disk *protocol.Disk) (fragmentCount uint64, isComplete bool) {
	var countedShardCount uint32
	for _, group := range s.Details.Groups {
		report := group.Report.GetRepair()
		count, isReported := report.GetUnmovedCountsByDiskId()[disk.Id]
		if isReported && (report.CountEpoch >= disk.DrainEpoch) {
			fragmentCount += count
			countedShardCount++
		}
	}
	return fragmentCount, countedShardCount == s.ShardCount
}

func listFinishedDrains(view *clustermap.View) (drains []DrainProgress) {
	addDrain := func(target DrainTarget, epoch uint64) {
		drains = append(drains, DrainProgress{
			DrainTarget: target, IsFinished: true, Description: "finished; it can be switched off", epoch: epoch,
		})
	}
	for _, node := range view.Nodes() {
		// A tombstone without an address only reserves an ID that a recovery has skipped.
		if (node.State == protocol.State_STATE_REMOVED) && (node.Address != "") {
			addDrain(DrainTarget{NodeName: node.Name}, node.Epoch)
		}
	}
	for _, disk := range view.Disks() {
		node := view.Node(disk.NodeId)
		isNodeInService := (node != nil) && (node.State < protocol.State_STATE_DRAINING)
		if (disk.State == protocol.State_STATE_REMOVED) && isNodeInService && !disk.IsReplaced {
			addDrain(DrainTarget{NodeName: node.Name, DiskID: disk.Id}, disk.Epoch)
		}
	}
	slices.SortStableFunc(drains, func(a, b DrainProgress) int { return cmp.Compare(b.epoch, a.epoch) })
	return drains[:min(len(drains), maxFinishedDrainCount)]
}
