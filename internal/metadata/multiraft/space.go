package multiraft

import (
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	spaceCheckInterval = time.Second
	// The space is also measured each time that the log has grown by the capacity / spaceCheckDivisor.
	spaceCheckDivisor = 256
	// The slack is for the log and for the writes in flight: slackMemTableCount memtables, or an eighth of a small
	// disk.
	slackMemTableCount = 8
	// compactionMemTableCount exceeds the size of L0 plus the base level, the input of the largest compaction.
	compactionMemTableCount = 64
)

// Space describes the file system of a host. Its zero value means that it is not known.
type Space struct {
	CapacityBytes uint64
	// AvailableBytes is what is free beyond the reserve.
	AvailableBytes uint64
	// IsSlackLow is set once writes have used half of the reserve's slack.
	IsSlackLow bool
	// canCompact is set if the output of the largest compaction fits, after deletes have doubled its input.
	canCompact bool
}

// IsFull reports whether only the reserve is left.
func (s Space) IsFull() bool { return (s.CapacityBytes > 0) && (s.AvailableBytes == 0) }

// computeSpace reserves what deletes need: each writes a row of up to the deleted one's size, and only a compaction
// returns the space of both. See journal/metadata-space.md.
func computeSpace(usage vfs.DiskUsage, metrics *pebble.Metrics, memTableBytes uint64) Space {
	unflushedBytes := metrics.MemTable.Size
	storeBytes := uint64(metrics.Total().TablesSize) + unflushedBytes
	compactionBytes := min(storeBytes, compactionMemTableCount*memTableBytes)
	slackBytes := min(usage.TotalBytes/8, slackMemTableCount*memTableBytes)
	reserveBytes := slackBytes + unflushedBytes + 2*compactionBytes + storeBytes/50
	return Space{
		CapacityBytes:  usage.TotalBytes,
		AvailableBytes: usage.AvailBytes - min(reserveBytes, usage.AvailBytes),
		IsSlackLow:     usage.AvailBytes < reserveBytes-slackBytes/2,
		canCompact:     usage.AvailBytes > slackBytes/2+unflushedBytes+min(compactionBytes, storeBytes/2),
	}
}

// GetSpace returns the latest measurement. It never blocks.
func (h *Host) GetSpace() Space { return *h.space.Load() }

// HasSpaceQuorum reports whether a quorum of the group's voters is on hosts that are not known to be full.
// Without one, the caller should propose nothing that makes the state grow. It never blocks.
func (h *Host) HasSpaceQuorum(groupID protocol.GroupID) bool {
	fullNodeIDs := h.fullNodeIDs.Load()
	g := h.getGroup(groupID)
	if (fullNodeIDs == nil) || (g == nil) {
		return true
	}
	hasSpace := func(replicaID uint64) bool { return !(*fullNodeIDs)[getNodeID(replicaID)] }
	view := g.view.Load()
	return !view.isElected || view.configuration.hasQuorum(hasSpace)
}

// publishFullNodes updates HasSpaceQuorum. While any host is full, a silent one counts as full too, since the
// quorum must form without it.
func (l *eventLoop) publishFullNodes() {
	isFull := l.host.GetSpace().IsFull()
	isAnyFull := isFull
	table := &l.host.peers
	table.mutex.Lock()
	for nodeID, latest := range table.contacts {
		p := l.getPeer(nodeID)
		p.contact.isFull = latest.isFull
		isAnyFull = isAnyFull || (p.isLive && latest.isFull)
	}
	table.mutex.Unlock()
	if !isAnyFull {
		l.host.fullNodeIDs.Store(nil)
		return
	}
	fullNodeIDs := map[protocol.NodeID]bool{protocol.NodeID(l.host.nodeID.Load()): isFull}
	for _, p := range l.peers {
		fullNodeIDs[p.nodeID] = p.contact.isFull || !p.isLive
	}
	l.host.fullNodeIDs.Store(&fullNodeIDs)
}

// watchSpace runs until the host closes. A failed measurement keeps the previous one.
func (h *Host) watchSpace() {
	memTableBytes := uint64(h.options.Sizes.MemTableBytes)
	for h.ctx.Err() == nil {
		usage, err := h.options.FS.GetDiskUsage(h.options.Directory)
		if err == nil {
			space := computeSpace(usage, h.db.Metrics(), memTableBytes)
			previous := h.space.Swap(&space)
			if space.IsFull() != previous.IsFull() {
				h.inbox.addCommand(h.loop.publishFullNodes)
			}
		}
		interval := spaceCheckInterval
		if (h.fullNodeIDs.Load() != nil) && !h.GetSpace().IsFull() {
			// The full peer may be about to rely on this host's vote: see hasVotingQuorum.
			interval = tickInterval
		}
		select {
		case <-time.After(interval):
		case <-h.logGrowth:
		case <-h.ctx.Done():
		}
	}
}

// reportLogGrowth keeps a burst of writes from filling a small disk between two measurements.
func (l *eventLoop) reportLogGrowth() {
	stepBytes := int64(l.host.GetSpace().CapacityBytes / spaceCheckDivisor)
	if (stepBytes > 0) && (l.log.AppendedBytes()-l.reportedLogBytes > stepBytes) {
		l.reportedLogBytes = l.log.AppendedBytes()
		async.Notify(l.host.logGrowth)
	}
}
