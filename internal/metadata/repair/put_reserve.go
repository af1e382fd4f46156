package repair

import (
	"math"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Background work must not take the space that puts need. So each of its writes names a reserve, a ratio of the disk's
// stored and free bytes, and the disk refuses the write if less would stay free. See docs/internals/repair.md.

const (
	// maxRebuildReserve is below protocol.RecodingReserveRatio, so that a re-coding leaves space for repairs too.
	maxRebuildReserve = 0.05
	// A rebuild enters maxRebuildReserve only while the free space is rebuildSlackFactor times what remains to rebuild.
	rebuildSlackFactor = 2
	// mapSpaceErrorFactor bounds how far the map overstates the free space of a nearly full disk.
	mapSpaceErrorFactor = 9.0 / 8
)

// computeRebuildReserve extrapolates from the shard's fragments on lost and draining disks, at the size of those of
// stripe. So the repair of a few disks ends on a nearly full cluster, and a large one leaves the whole reserve.
func (l *leader) computeRebuildReserve(stripe *protocol.Stripe) float32 {
	topology := l.topology.Load()
	fragmentCount := l.evacuationFragmentCount.Load() * uint64(topology.view.Settings().ShardCount)
	remainingBytes := float64(fragmentCount) * float64(stripe.FragmentSize())
	// The remaining stripes may all need the servers that this one needs, and puts may need each of those too.
	targetCount := topology.healthyServerCount
	for _, diskID := range stripe.DiskIds {
		if topology.health[diskID] == (diskHealth{}) {
			targetCount--
		}
	}
	concentration := float64(topology.healthyServerCount) / float64(max(targetCount, 1))
	return min(topology.computeCapacityRatio(rebuildSlackFactor*concentration*remainingBytes), maxRebuildReserve)
}

// computeReserve returns the reserve for the stripe of r.header. One that frees space needs more until the old stripe
// is deleted, so such rewrites leave as much free as the recent ones hold.
func (r *rewrite) computeReserve() float32 {
	// A recovery must end, and aborted space has a deadline.
	if (r.purpose == purposeAdoption) || r.pack.HasAbortedSpan {
		return 0
	}
	if computeStoredBytes(r.header.NewStripe()) > computeStoredBytes(r.pack.Stripe) {
		return protocol.RecodingReserveRatio
	}
	topology := r.topology.Load()
	clusterBytes := float64(topology.metadataServerCount) * r.addRewrittenBytes(0)
	return min(topology.computeCapacityRatio(clusterBytes), protocol.RecodingReserveRatio)
}

func computeStoredBytes(stripe *protocol.Stripe) int {
	return len(stripe.DiskIds) * stripe.FragmentSize()
}

func (t *topology) computeCapacityRatio(sizeBytes float64) float32 {
	return float32(sizeBytes / float64(max(t.capacityBytes, 1)))
}

// lacksReserve reports whether the disk would probably refuse a write with reserve, for which a stripe is read in vain.
func (t *topology) lacksReserve(diskID protocol.DiskID, reserve float32) bool {
	disk := t.view.Disk(diskID)
	usableBytes := disk.GetStoredBytes() + disk.GetFreeBytes()
	return float64(disk.GetFreeBytes()) < mapSpaceErrorFactor*float64(reserve)*float64(usableBytes)
}

// rewrittenBytes estimates the size of the old stripes of the server's rewrites, which stay for a read lease.
type rewrittenBytes struct {
	mutex      sync.Mutex
	sum        float64
	updateTime time.Time
}

// addRewrittenBytes returns the new sum, which halves in each read lease.
func (s *Service) addRewrittenBytes(sizeBytes int) float64 {
	readLease := s.topology.Load().view.Settings().ReadLease()
	recent := &s.rewrittenBytes
	recent.mutex.Lock()
	defer recent.mutex.Unlock()
	recent.sum *= math.Exp2(-time.Since(recent.updateTime).Seconds() / readLease.Seconds())
	recent.sum = max(recent.sum+float64(sizeBytes), 0)
	recent.updateTime = time.Now()
	return recent.sum
}
