package control

import (
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// An empty directory at a disk's path may be a mistake even if a file system is mounted there. So the earlier
// disk is only marked lost, which starts its repair and is reversible. It is drained once nothing depends on it.

// drainReplacedDisks drains the replaced disks that have been absent for lostTimeout, unless a stripe is degraded.
func (d *draft) drainReplacedDisks(observed *observation, lostTimeout time.Duration) {
	isDue := func(disk *protocol.Disk) bool {
		return disk.IsReplaced && disk.State == stateLost && observed.diskOutages[disk.Id] >= lostTimeout
	}
	if !slices.ContainsFunc(d.Disks, isDue) || (d.findWorstStripeState(observed) != stripeComplete) {
		return
	}
	d.updateSelectedDisks(isDue, func(disk *protocol.Disk) { d.setDrainState(disk, stateDraining) })
}

// releaseReturnedDisks resumes the reclamation on returned disks once no stripe can need their obsolete fragments.
// A degraded stripe delays that for lostTimeout after the latest replacement: further disks may be swapped meanwhile,
// but its repair may need the space.
func (d *draft) releaseReturnedDisks(observed *observation, lostTimeout time.Duration) {
	if !slices.ContainsFunc(d.Disks, (*protocol.Disk).GetIsReturned) {
		return
	}
	worstState := d.findWorstStripeState(observed)
	mayBeNeeded := func(disk *protocol.Disk) bool {
		if !disk.IsReplaced || (disk.State != stateLost) {
			return false
		}
		isRecent := observed.diskOutages[disk.Id] < lostTimeout
		return (worstState == stripeUnreadable) || ((worstState == stripeDegraded) && isRecent)
	}
	if slices.ContainsFunc(d.Disks, mayBeNeeded) {
		return
	}
	d.updateSelectedDisks((*protocol.Disk).GetIsReturned, func(disk *protocol.Disk) { disk.IsReturned = false })
}

// stripeState is ordered by severity.
type stripeState int

const (
	stripeComplete stripeState = iota
	stripeDegraded
	stripeUnreadable
)

// findWorstStripeState assumes stripeUnreadable while a disk is unaudited, or a shard's count is not current.
func (d *draft) findWorstStripeState(observed *observation) stripeState {
	for _, report := range observed.diskReports {
		if report.IsUnaudited {
			return stripeUnreadable
		}
	}
	basis := clustermap.New(d.CloneVT()).ComputeCountBasis()
	worstState := stripeComplete
	for shardID := range protocol.ShardID(d.Settings.ShardCount) {
		report := observed.groupReports[shardID].GetRepair()
		if !basis.IsCountCurrent(report) || (report.UnreadableStripeCount > 0) {
			return stripeUnreadable
		}
		if report.DegradedStripeCount > 0 {
			worstState = stripeDegraded
		}
	}
	return worstState
}
