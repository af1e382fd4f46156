package stripeio

import "github.com/curlew-genomics/cpstore/internal/cluster/placement"

// In a cluster with flash and hard disks, a small read prefers flash, then idle hard disks, and then those with the
// shortest queues. A busy hard disk answers the first request with its queue length. See journal/disk-classes.md.

// hardDiskCost exceeds the other parts of a source's cost together.
const hardDiskCost = 12

func (r *reading) isOnHardDisk(fragmentIndex int) bool {
	return r.isTiered && r.view.Disk(r.stripe.DiskIds[fragmentIndex]).GetClass() == placement.HardDisk
}

// selectTracker keeps the latencies of hard disks apart, since next to flash each of them would count as a straggler.
func (r *reading) selectTracker() *tracker {
	for fragmentIndex := range r.stripe.DiskIds {
		if r.required.HasIndex(fragmentIndex) && r.isOnHardDisk(fragmentIndex) {
			return &r.transfer.hardDiskReads
		}
	}
	return &r.transfer.reads
}

func (r *reading) computeDiskCost(fragmentIndex int) float64 {
	if !r.isOnHardDisk(fragmentIndex) {
		return 0
	}
	return hardDiskCost * float64(1+r.getQueueLength(fragmentIndex))
}

// getQueueLength returns what the fragment's disk has reported during this read, or 0.
func (r *reading) getQueueLength(fragmentIndex int) uint32 {
	for _, read := range r.calls {
		if read.fragmentIndex == fragmentIndex && !read.isInFlight && read.hasAlternative {
			return read.response.QueueLength
		}
	}
	return 0
}

// hasAlternative holds for at most one request of each fragment. A hot fragment is in memory, and waits for no disk.
func (r *reading) hasAlternative(fragmentIndex int) bool {
	return r.isOnHardDisk(fragmentIndex) && r.acceptsParity() && r.copyCount <= 1 &&
		r.getQueueLength(fragmentIndex) == 0
}
