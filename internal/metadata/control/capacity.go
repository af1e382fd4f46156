package control

import (
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// drainHeadroomPercent of the stored bytes must fit as well, for the overhead of segments and for new puts.
const drainHeadroomPercent = 5

// sumWithinFailureDomains adds up getValue over disks under the placement rule: a machine contributes at most
// machineLimit, and a rack at most max_fragments_per_rack times that.
func (d *draft) sumWithinFailureDomains(
	disks []*protocol.Disk, machineLimit uint64, getValue func(*protocol.Disk) uint64,
) (total uint64) {
	rackLimit := uint64(d.Settings.MaxFragmentsPerRack) * machineLimit
	machineTotals := map[string]uint64{}
	rackTotals := map[string]uint64{}
	for _, disk := range disks {
		node := getRecord(d.Nodes, disk.NodeId)
		value := min(getValue(disk), machineLimit-machineTotals[node.Machine])
		if rackLimit > 0 {
			value = min(value, rackLimit-rackTotals[node.Rack])
		}
		machineTotals[node.Machine] += value
		rackTotals[node.Rack] += value
		total += value
	}
	return total
}

// countPlaceableFragments returns how many fragments of one stripe the placement rule allows on disks.
func (d *draft) countPlaceableFragments(disks []*protocol.Disk) uint32 {
	return uint32(d.sumWithinFailureDomains(disks, 1, func(*protocol.Disk) uint64 { return 1 }))
}

// checkFailureDomains checks that a full stripe can be placed on the remaining disks.
func (d *draft) checkFailureDomains(remaining []*protocol.Disk) error {
	dataCount := d.Settings.DataFragmentCount
	parityCount := d.Settings.ParityFragmentCount
	machineCount := d.countPlaceableFragments(remaining)
	if machineCount < dataCount+parityCount {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED, "the drain would leave %d usable storage machines "+
			"(max_fragments_per_rack is %d), but %d+%d coding requires %d; add a storage server first",
			machineCount, d.Settings.MaxFragmentsPerRack, dataCount, parityCount, dataCount+parityCount)
	}
	storedCount := d.Settings.ComputeStoredBounds().MaxFragmentCount
	if machineCount < storedCount {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED, "the drain would leave %d usable storage machines "+
			"(max_fragments_per_rack is %d), but stripes of an earlier coding may have %d fragments; "+
			"add a storage server, or re-code them first", machineCount, d.Settings.MaxFragmentsPerRack, storedCount)
	}
	return nil
}

// sumStoredBytes includes the headroom.
func (d *draft) sumStoredBytes(observed *observation) (totalBytes uint64) {
	for _, disk := range d.listReferencedDisks(observed) {
		storedBytes, _ := observed.getDiskSpace(disk)
		totalBytes += storedBytes + storedBytes/100*drainHeadroomPercent
	}
	return totalBytes
}

// computeUsableBytes returns how many of requiredBytes of fragments fit on disks. It assumes full stripes, of which
// a machine holds at most 1/(k+m), so the free space of a few large machines does not make up for the others.
func (d *draft) computeUsableBytes(disks []*protocol.Disk, requiredBytes uint64, observed *observation) uint64 {
	stripeWidth := uint64(d.Settings.DataFragmentCount + d.Settings.ParityFragmentCount)
	machineLimitBytes := (requiredBytes + stripeWidth - 1) / stripeWidth
	return d.sumWithinFailureDomains(disks, machineLimitBytes, func(disk *protocol.Disk) uint64 {
		storedBytes, freeBytes := observed.getDiskSpace(disk)
		// A disk is full once the largest fragment does not fit.
		return storedBytes + freeBytes - min(freeBytes, protocol.MaxFragmentBytes)
	})
}

// checkFreeSpace checks that all stored fragments fit on the remaining disks.
func (d *draft) checkFreeSpace(remaining []*protocol.Disk, observed *observation) error {
	requiredBytes := d.sumStoredBytes(observed)
	usableBytes := d.computeUsableBytes(remaining, requiredBytes, observed)
	if usableBytes < requiredBytes {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED, "the drain would leave space for %s of fragments "+
			"on distinct machines and racks, but they need %s with %d%% of headroom; "+
			"add storage or delete objects first, or use --force",
			humanize.IBytes(usableBytes), humanize.IBytes(requiredBytes), drainHeadroomPercent)
	}
	return nil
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
