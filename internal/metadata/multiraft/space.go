package multiraft

import (
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	spaceCheckInterval = time.Second
	// The space is also measured each time that the log has grown by the capacity / spaceCheckDivisor, and after
	// each flush, since a delete of an inline object writes far more than its log entry.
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
	// StoreBytes is the size of the database's tables.
	StoreBytes uint64
	// IsSlackLow is set once writes have used half of the reserve's slack.
	IsSlackLow bool
	// canCompact is set if the output of the largest compaction fits.
	canCompact bool
	// needsCompaction is set if deletes are about to take that space, and a compaction can return some.
	needsCompaction bool
	// isExhausted is set if little more than that space is left.
	isExhausted bool
}

// IsFull reports whether only the reserve is left.
func (s Space) IsFull() bool { return (s.CapacityBytes > 0) && (s.AvailableBytes == 0) }

// diskUsage is one measurement of the file system and the database.
type diskUsage struct {
	capacityBytes, freeBytes, memTableBytes uint64
	// storeBytes includes unflushedBytes.
	storeBytes, unflushedBytes uint64
	// uncompactedBytes is the size of the tables above the last level.
	uncompactedBytes uint64
	// transientBytes is the output of running compactions, and the input of finished ones that is not yet deleted.
	transientBytes uint64
}

func (h *Host) measureUsage() (diskUsage, error) {
	usage, err := h.options.FS.GetDiskUsage(h.options.Directory)
	if err != nil {
		return diskUsage{}, err
	}
	metrics := h.db.Metrics()
	tableBytes := uint64(metrics.Total().TablesSize)
	return diskUsage{
		capacityBytes: usage.TotalBytes, freeBytes: usage.AvailBytes,
		memTableBytes: uint64(h.options.Sizes.MemTableBytes),
		storeBytes:    tableBytes + metrics.MemTable.Size, unflushedBytes: metrics.MemTable.Size,
		uncompactedBytes: tableBytes - uint64(metrics.Levels[len(metrics.Levels)-1].TablesSize),
		transientBytes: uint64(max(metrics.Compact.InProgressBytes, 0)) + metrics.Table.ObsoleteSize +
			metrics.Table.ZombieSize,
	}, nil
}

func (u diskUsage) computeSlackBytes() uint64 {
	return min(u.capacityBytes/8, slackMemTableCount*u.memTableBytes)
}

// computeFloorBytes returns what the log and the next flush need.
func (u diskUsage) computeFloorBytes() uint64 { return u.computeSlackBytes()/2 + u.unflushedBytes }

func (u diskUsage) computeCompactionInputBytes() uint64 {
	return min(u.storeBytes, compactionMemTableCount*u.memTableBytes)
}

// computeCompactionOutputBytes returns the output of the largest compaction, after deletes have doubled its input.
func (u diskUsage) computeCompactionOutputBytes() uint64 {
	return min(u.computeCompactionInputBytes(), u.storeBytes/2)
}

// computeSpace reserves what deletes need: each writes a row of up to the deleted one's size, and only a compaction
// returns the space of both. See journal/metadata-space.md.
func (u diskUsage) computeSpace() Space {
	slackBytes := u.computeSlackBytes()
	inputBytes := u.computeCompactionInputBytes()
	reserveBytes := slackBytes + u.unflushedBytes + 2*inputBytes + u.storeBytes/50
	minCompactionBytes := u.computeFloorBytes() + u.computeCompactionOutputBytes()
	settledFreeBytes := u.freeBytes + u.transientBytes
	isLow := u.freeBytes < slackBytes+u.unflushedBytes+inputBytes*3/2
	return Space{
		CapacityBytes:   u.capacityBytes,
		AvailableBytes:  u.freeBytes - min(reserveBytes, u.freeBytes),
		StoreBytes:      u.storeBytes - u.unflushedBytes,
		IsSlackLow:      u.freeBytes < reserveBytes-slackBytes/2,
		canCompact:      u.freeBytes > minCompactionBytes,
		needsCompaction: isLow && (settledFreeBytes > minCompactionBytes) && (u.uncompactedBytes > slackBytes/4),
		isExhausted:     settledFreeBytes < u.computeFloorBytes()+inputBytes*5/4,
	}
}

// GetSpace returns the latest measurement. It never blocks.
func (h *Host) GetSpace() Space { return *h.space.Load() }

// HasSpaceForFlush measures whether the log and the next flush fit. It is true if the measurement fails.
func (h *Host) HasSpaceForFlush() bool {
	usage, err := h.measureUsage()
	return (err != nil) || (usage.freeBytes >= usage.computeFloorBytes())
}

// HasSpaceQuorum reports whether a quorum of the group's voters is on hosts that are not known to be full.
// Without one, the caller should propose nothing that makes the state grow. It never blocks.
func (h *Host) HasSpaceQuorum(groupID protocol.GroupID) bool {
	spaceFlags := h.spaceFlags.Load()
	g := h.getGroup(groupID)
	if (spaceFlags == nil) || (g == nil) {
		return true
	}
	hasSpace := func(replicaID uint64) bool { return (*spaceFlags)[getNodeID(replicaID)]&flagIsFull == 0 }
	view := g.view.Load()
	return !view.isElected || view.configuration.hasQuorum(hasSpace)
}

// IsWaitingForCompaction reports whether a host of the group's voters must compact before it can store more deletes.
// The caller should delay those, unless HasSpaceQuorum holds. It never blocks.
func (h *Host) IsWaitingForCompaction(groupID protocol.GroupID) bool {
	spaceFlags := h.spaceFlags.Load()
	g := h.getGroup(groupID)
	if (spaceFlags == nil) || (g == nil) {
		return false
	}
	return slices.ContainsFunc(g.view.Load().configuration.voters, func(replicaID uint64) bool {
		return (*spaceFlags)[getNodeID(replicaID)]&flagNeedsCompaction != 0
	})
}

// publishFullNodes updates Host.spaceFlags. While any host is full, a silent one counts as full too, since the
// quorum must form without it.
func (l *eventLoop) publishFullNodes() {
	if l.host.nodeID.Load() == 0 {
		return
	}
	ownFlags := l.getSpaceFlags()
	isAnyFull := ownFlags != 0
	table := &l.host.peers
	table.mutex.Lock()
	for nodeID, latest := range table.contacts {
		p := l.getPeer(nodeID)
		p.contact.spaceFlags = latest.spaceFlags
		isAnyFull = isAnyFull || (p.isLive && (latest.spaceFlags != 0))
	}
	table.mutex.Unlock()
	if !isAnyFull {
		l.host.spaceFlags.Store(nil)
		return
	}
	spaceFlags := map[protocol.NodeID]byte{protocol.NodeID(l.host.nodeID.Load()): ownFlags}
	for _, p := range l.peers {
		switch {
		case !p.isLive:
			spaceFlags[p.nodeID] = flagIsFull
		case p.contact.refusesLeadership:
			// The compaction of a hung disk may never end.
			spaceFlags[p.nodeID] = p.contact.spaceFlags &^ flagNeedsCompaction
		default:
			spaceFlags[p.nodeID] = p.contact.spaceFlags
		}
	}
	l.host.spaceFlags.Store(&spaceFlags)
}

// watchSpace runs until the host closes. A failed measurement keeps the previous one.
func (h *Host) watchSpace() {
	for h.ctx.Err() == nil {
		usage, err := h.measureUsage()
		if err == nil {
			space := usage.computeSpace()
			previous := h.space.Swap(&space)
			if (space.IsFull() != previous.IsFull()) || (space.needsCompaction != previous.needsCompaction) {
				h.inbox.addCommand(h.loop.publishFullNodes)
			}
			if space.needsCompaction {
				async.Notify(h.compactionRequests)
			}
		}
		interval := spaceCheckInterval
		if (h.spaceFlags.Load() != nil) || h.GetSpace().IsFull() {
			// Deletes write far more than their log entries. And a full peer may be about to rely on this host's vote:
			// see hasVotingQuorum.
			interval = tickInterval
		}
		select {
		case <-time.After(interval):
		case <-h.spaceChecks:
		case <-h.ctx.Done():
		}
	}
}

// reportLogGrowth keeps a burst of writes from filling a small disk between two measurements.
func (l *eventLoop) reportLogGrowth() {
	stepBytes := int64(l.host.GetSpace().CapacityBytes / spaceCheckDivisor)
	if (stepBytes > 0) && (l.log.AppendedBytes()-l.reportedLogBytes > stepBytes) {
		l.reportedLogBytes = l.log.AppendedBytes()
		async.Notify(l.host.spaceChecks)
	}
}
