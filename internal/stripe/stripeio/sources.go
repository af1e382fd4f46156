package stripeio

import (
	"cmp"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Limits of reads from the caches of storage servers. journal/hot-objects.md gives the reasons.
const (
	// MaxCopyCount bounds the servers over which the reads of one fragment are spread. It is also a bit mask.
	MaxCopyCount = 1<<6 - 1
	// MaxCachedBlockCount bounds one read from a cache. The chunks of 1 MiB can overlap this many blocks.
	MaxCachedBlockCount = 18
)

// handshakeCost ranks a connected server before a similar one that is not.
const handshakeCost = 1

// From minAvoidedStealPercent, a server's delay outweighs a handshake and the decoding.
const (
	minAvoidedStealPercent = 30
	stealCost              = 4
)

var extentHashSeed = maphash.MakeSeed()

// copyCounts is a direct-mapped table of the extents that servers have reported as hot.
// An element holds the extent's hash, with its copy count in the bits of MaxCopyCount.
type copyCounts [1024]atomic.Uint64

func (c *copyCounts) getCount(extentHash uint64) int {
	element := c[extentHash%uint64(len(c))].Load()
	if element&^MaxCopyCount != extentHash&^MaxCopyCount {
		return 1
	}
	return int(element & MaxCopyCount)
}

// setCount requires a copyCount from 1 to MaxCopyCount. A cold extent displaces no other.
func (c *copyCounts) setCount(extentHash uint64, copyCount int) {
	if c.getCount(extentHash) != copyCount {
		c[extentHash%uint64(len(c))].Store(extentHash&^MaxCopyCount | uint64(copyCount))
	}
}

func (r *reading) hashExtent() uint64 {
	extent := [...]uint64{
		r.stripe.Checksums[0], uint64(r.required), uint64(r.firstBlock), uint64(r.blockCount), uint64(r.byteOffset),
	}
	return maphash.Comparable(extentHashSeed, extent)
}

func (r *reading) enableSpreading() {
	r.isSpread = true
	pickers := r.transfer.getPickers()
	r.caches = pickers.caches
	cacheCount := r.caches.CountCaches(r.stripe)
	if cacheCount > 0 && r.blockCount <= MaxCachedBlockCount {
		r.copyCount = min(r.transfer.copyCounts.getCount(r.hashExtent()), cacheCount+1)
	}
	// Later reads amortize a connection to every server, and would otherwise decode in its place forever.
	maxReadCount := int64(stripesPerConnection * pickers.serverCount)
	if (pickers.serverCount > maxPreconnectedServers) && (r.transfer.earlyReadCount.Load() < maxReadCount) {
		r.transfer.earlyReadCount.Add(1)
		r.avoidsHandshakes = true
	}
}

// computeHandshakeCost is 0 for a hot extent, whose reads must spread. A connection for a parity fragment counts twice:
// the larger stripes of the same writer will need the servers of the data fragments.
func (r *reading) computeHandshakeCost(fragmentIndex int) float64 {
	if !r.avoidsHandshakes || (r.copyCount != 1) {
		return 0
	}
	switch {
	case r.pool.HasConnection(r.view.NodeByDisk(r.stripe.DiskIds[fragmentIndex]).GetAddress()):
		return 0
	case r.required.HasIndex(fragmentIndex):
		return handshakeCost
	default:
		return 2 * handshakeCost
	}
}

// recordCopyCount applies the copy count of a reply to the rest of this read, and to later reads of the extent.
func (r *reading) recordCopyCount(reportedCount uint32) {
	if r.copyCount == 0 {
		return
	}
	copyCount := int(min(max(reportedCount, 1), MaxCopyCount))
	r.transfer.copyCounts.setCount(r.hashExtent(), copyCount)
	r.copyCount = min(max(r.copyCount, copyCount), r.caches.CountCaches(r.stripe)+1)
}

// source is a server from which a fragment can be requested.
type source struct {
	fragmentIndex int
	// cacheNode is nil for the fragment's own disk.
	cacheNode *protocol.Node
	health    health
	// cost orders sources of equal health.
	cost float64
}

// getDiskHealth is Transfer.getHealth, with the disks of a silent zone as down.
func (r *reading) getDiskHealth(diskID protocol.DiskID) health {
	if r.zones.isAvoidedByReads(r.view.NodeByDisk(diskID).GetZone()) {
		return down
	}
	return r.transfer.getHealth(r.view, r.tracker, diskID)
}

// acceptsParity reports whether any k fragments cost the same requests as the required ones. For a bulk read that
// counts only if it is hot, since decoding costs CPU time in proportion to its size.
func (r *reading) acceptsParity() bool {
	return r.isSpread && r.needsAllData() && (r.stripe.Size <= bulkBytes || r.copyCount > 1)
}

func (r *reading) needsAllData() bool {
	return r.required.CountFragments() == int(r.stripe.DataFragmentCount)
}

// computeStealCost is 0 if parity would take more requests, and for a hot extent, whose reads must spread.
func (r *reading) computeStealCost(fragmentIndex int) float64 {
	isStarved := r.view.NodeByDisk(r.stripe.DiskIds[fragmentIndex]).GetStealPercent() >= minAvoidedStealPercent
	if isStarved && r.needsAllData() && (r.copyCount <= 1) {
		return stealCost
	}
	return 0
}

// appendUsualSources fills an empty slice with the disks of the required fragments, for the first requests of a read
// that would gain nothing from others. That saves the ranking of all sources, and the decoding. Otherwise it adds none.
func (r *reading) appendUsualSources(sources []source) []source {
	// Without caches, only parity spreads the reads of a hot stripe.
	needsSpreading := (r.copyCount > 1) || ((r.copyCount == 0) && r.acceptsParity())
	if needsSpreading || (len(r.calls) > 0) || (r.started != 0) {
		return sources
	}
	for index, diskID := range r.stripe.DiskIds {
		if !r.required.HasIndex(index) {
			continue
		}
		isHealthy := r.getDiskHealth(diskID) == healthy
		if !isHealthy || r.isOnHardDisk(index) || !r.tracker.hasUsualLatency(r.view.Disk(diskID).NodeId) {
			return sources[:0]
		}
		if (r.computeStealCost(index) > 0) || (r.acceptsParity() && (r.computeHandshakeCost(index) > 0)) {
			return sources[:0]
		}
		sources = append(sources, source{fragmentIndex: index})
	}
	return sources
}

// appendSources fills an empty slice with one source for each of candidates, the best one first.
// If the read accepts parity, it prefers fast disks and servers, and otherwise picks at random.
func (r *reading) appendSources(sources []source, candidates protocol.FragmentSet) []source {
	acceptsParity := r.acceptsParity()
	for index, diskID := range r.stripe.DiskIds {
		if !candidates.HasIndex(index) {
			continue
		}
		added := r.chooseSource(index)
		added.cost += r.computeStealCost(index)
		nodeID := cmp.Or(added.cacheNode.GetId(), r.view.Disk(diskID).GetNodeId())
		switch {
		case acceptsParity:
			added.cost += r.tracker.considerServer(nodeID) + r.computeDiskCost(index) + r.computeHandshakeCost(index)
		case !r.required.HasIndex(index):
			added.cost += 1 + r.computeHandshakeCost(index)
		case added.health == slow:
			r.tracker.considerServer(nodeID)
		}
		sources = append(sources, added)
	}
	slices.SortFunc(sources, func(a, b source) int {
		return cmp.Or(cmp.Compare(a.health, b.health), cmp.Compare(a.cost, b.cost))
	})
	return sources
}

// chooseSource picks one of a fragment's copies at random, with a random cost below 1.
func (r *reading) chooseSource(fragmentIndex int) source {
	chosen := source{
		fragmentIndex: fragmentIndex,
		health:        r.getDiskHealth(r.stripe.DiskIds[fragmentIndex]),
		cost:          rand.Float64(),
	}
	// A cache could not be filled from a failed disk.
	if r.copyCount <= 1 || chosen.health == down {
		return chosen
	}
	if !r.redirected.HasIndex(fragmentIndex) && rand.N(r.copyCount) == 0 {
		return chosen
	}
	cacheNode := r.caches.GetCache(r.stripe, fragmentIndex, rand.N(r.copyCount-1))
	cacheHealth := r.transfer.getServerHealth(r.tracker, cacheNode)
	if (cacheHealth != down) && !r.zones.isAvoidedByReads(cacheNode.Zone) {
		chosen.cacheNode = cacheNode
		chosen.health = cacheHealth
	}
	return chosen
}
