package control

// Every process receives every change of the map, so one plan changes a bounded part of the disks.

import (
	"cmp"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// maxPlannedDiskBytes keeps a plan within one log entry. The next plans change the remaining disks.
	maxPlannedDiskBytes = 1 << 20
	// maxSelectedDiskBytes bounds each further step of a plan that can change any number of disks.
	maxSelectedDiskBytes = 384 << 10
	// maxSpaceUpdateCount bounds the disks whose space a plan updates without urgency.
	maxSpaceUpdateCount = 512
)

// updateDisksWithin applies update to each disk that is not removed, until the changed ones have used up budgetBytes.
func (d *draft) updateDisksWithin(budgetBytes *int, update func(*protocol.Disk)) {
	for _, disk := range d.Disks {
		if *budgetBytes <= 0 {
			return
		}
		if disk.State == stateRemoved {
			continue
		}
		base := getRecord(d.base.Disks, disk.Id)
		wasUnchanged := disk.EqualVT(base)
		update(disk)
		if wasUnchanged && !disk.EqualVT(base) {
			*budgetBytes -= disk.SizeVT()
		}
	}
}

// updateSelectedDisks applies update to the first maxSelectedDiskBytes of selected disks. It must deselect them.
func (d *draft) updateSelectedDisks(isSelected func(*protocol.Disk) bool, update func(*protocol.Disk)) {
	budgetBytes := maxSelectedDiskBytes
	for _, disk := range d.Disks {
		if (budgetBytes > 0) && isSelected(disk) {
			update(disk)
			budgetBytes -= disk.SizeVT()
		}
	}
}

// updateOldestSpaces updates the space of the disks that need it, those with the oldest records first.
func (d *draft) updateOldestSpaces(observed *observation) {
	disks := slices.DeleteFunc(slices.Clone(d.Disks), func(disk *protocol.Disk) bool {
		report := observed.diskReports[disk.Id]
		isOnline := (disk.State != stateRemoved) && (report != nil) && !report.IsOffline
		return !isOnline || !isSpaceUpdateNeeded(disk, report, true)
	})
	slices.SortStableFunc(disks, func(a, b *protocol.Disk) int { return cmp.Compare(a.Epoch, b.Epoch) })
	for _, disk := range disks[:min(len(disks), maxSpaceUpdateCount)] {
		copySpace(disk, observed.diskReports[disk.Id])
	}
}

func copySpace(disk *protocol.Disk, report *protocol.DiskReport) {
	disk.CapacityBytes = report.CapacityBytes
	disk.FreeBytes = report.FreeBytes
	disk.StoredBytes = report.StoredBytes
}
