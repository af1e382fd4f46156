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
	if !slices.ContainsFunc(d.Disks, isDue) || d.mayHaveDegradedStripe(observed.groupReports) {
		return
	}
	for _, disk := range d.Disks {
		if isDue(disk) {
			disk.State = stateDraining
		}
	}
}

func (d *draft) mayHaveDegradedStripe(reports map[uint32]*protocol.GroupReport) bool {
	unreachableDisksHash := clustermap.New(d.CloneVT()).HashUnreachableDisks()
	for shardID := range d.Settings.ShardCount {
		report := reports[shardID].GetRepair()
		isCurrent := report.GetUnreachableDisksHash() == unreachableDisksHash && !report.IsCountIncomplete
		if !isCurrent || report.DegradedStripeCount > 0 {
			return true
		}
	}
	return false
}
