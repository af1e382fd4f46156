package clustermap

import "github.com/curlew-genomics/cpstore/internal/protocol"

// CountBasis identifies the state of the disks that a shard's stripe counts must reflect.
type CountBasis struct {
	unreachableDisksHash uint64
	openCountSum         uint64
}

// ComputeCountBasis returns the basis of this map.
func (v *View) ComputeCountBasis() CountBasis {
	return CountBasis{
		unreachableDisksHash: v.HashUnreachableDisks(),
		openCountSum:         v.SumDiskOpenCounts(),
	}
}

// SumDiskOpenCounts returns a positive number that grows whenever a disk is opened.
func (v *View) SumDiskOpenCounts() uint64 {
	sum := uint64(1)
	for _, disk := range v.Disks() {
		sum += disk.OpenCount
	}
	return sum
}

// IsCountCurrent reports whether a shard has counted all its stripes with the present unreachable disks, and has
// audited the recent fragments of each reopened disk. report may be nil.
func (b CountBasis) IsCountCurrent(report *protocol.RepairReport) bool {
	if (report.GetUnreachableDisksHash() != b.unreachableDisksHash) || report.IsCountIncomplete {
		return false
	}
	return b.HasCurrentSuspects(report)
}

// HasCurrentSuspects reports whether suspect_disk_ids accounts for every opening of a disk. report may be nil.
func (b CountBasis) HasCurrentSuspects(report *protocol.RepairReport) bool {
	return report.GetOpenCountSum() == b.openCountSum
}
