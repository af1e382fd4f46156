package control

import (
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/survival"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// drainHeadroomPercent of the stored bytes must fit as well, for the overhead of segments and for new puts.
// It exceeds the free space at which a rebuild pauses, 5.625% of a disk.
const drainHeadroomPercent = 6

// sumStoredBytes includes the headroom.
func (d *draft) sumStoredBytes(observed *observation) (totalBytes uint64) {
	for _, disk := range d.listReferencedDisks(observed) {
		storedBytes, _ := observed.getDiskSpace(disk)
		totalBytes += storedBytes + storedBytes/100*drainHeadroomPercent
	}
	return totalBytes
}

// measureSpace compares requiredBytes of fragments with disks.
func measureSpace(disks []*protocol.Disk, requiredBytes uint64, observed *observation) survival.Space {
	space := survival.Space{RequiredBytes: requiredBytes, CapacitiesByNodeID: map[protocol.NodeID]uint64{}}
	for _, disk := range disks {
		storedBytes, freeBytes := observed.getDiskSpace(disk)
		// A disk is full once the largest fragment does not fit.
		space.CapacitiesByNodeID[disk.NodeId] += storedBytes + freeBytes - min(freeBytes, protocol.MaxFragmentBytes)
	}
	return space
}

// listReferencedDisks returns the disks that stripes may reference. If every stripe is known to be complete, no lost
// disk is one.
func (d *draft) listReferencedDisks(observed *observation) []*protocol.Disk {
	isComplete := d.findWorstStripeState(observed) == stripeComplete
	return slices.DeleteFunc(slices.Clone(d.Disks), func(disk *protocol.Disk) bool {
		return (disk.State == stateRemoved) || ((disk.State == stateLost) && isComplete)
	})
}

// getDiskSpace prefers the latest heartbeat to the map, whose figures lag.
func (o *observation) getDiskSpace(disk *protocol.Disk) (storedBytes, freeBytes uint64) {
	report := o.diskReports[disk.Id]
	if (report == nil) || report.IsOffline {
		return disk.StoredBytes, disk.FreeBytes
	}
	return report.StoredBytes, report.FreeBytes
}
