package multiraft

import (
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// flushDelay is how long a full segment waits for Pebble before a flush is forced.
	flushDelay = 20 * time.Second
	// segmentRetention is how long a full segment is kept for a lagging replica, which then needs a snapshot.
	segmentRetention = 10 * time.Minute
	// A replica that is catching up may retain catchUpLogFactor x MaxLogBytes of log, plus snapshotLogFactor x
	// what it was sent of a snapshot. With a fixed limit, a large snapshot would be out of date on every arrival.
	catchUpLogFactor  = 4
	snapshotLogFactor = 2
)

type truncationState struct {
	isFlushing bool
	// flushedBytes is the log's AppendedBytes when the last forced flush began.
	flushedBytes int64
}

// LogRetainer is a StateMachine whose log has readers besides the replicas.
type LogRetainer interface {
	// GetLogRetention returns how long entries should stay in the log, within Sizes.MaxLogBytes.
	// It is called concurrently with the other methods, and must not block.
	GetLogRetention() time.Duration
}

func getLogRetention(g *group) time.Duration {
	retainer, isRetainer := g.stateMachine.(LogRetainer)
	if !isRetainer {
		return 0
	}
	return retainer.GetLogRetention()
}

// getMinMatchIndex returns the last index that all of a leader's counted replicas have.
func getMinMatchIndex(g *group, isCounted func(replicaID uint64) bool) uint64 {
	index := uint64(math.MaxUint64)
	g.node.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if isCounted(replicaID) {
			index = min(index, max(progress.Match, progress.PendingSnapshot))
		}
	})
	return index
}

// evictEntries keeps in memory only the entries that an applier or a live follower still needs.
func (l *eventLoop) evictEntries(g *group) {
	if !g.log.HasCachedEntries() {
		return
	}
	index := g.dispatchedIndex
	if l.log.CachedBytes() > maxCachedEntryBytes {
		index = math.MaxUint64
	} else if g.leadership != nil {
		index = min(index, getMinMatchIndex(g, func(replicaID uint64) bool { return l.isReplicaLive(g, replicaID) }))
	}
	g.log.EvictEntries(index)
}

// isNeededByReplicas reports whether another replica may lack the entry at index.
// A follower knows no progress, but may become the leader of a replica that is down.
func (l *eventLoop) isNeededByReplicas(g *group, index uint64) bool {
	if g.leadership != nil {
		return getMinMatchIndex(g, func(uint64) bool { return true }) < index
	}
	for _, replicaID := range g.configuration.replicaIDs {
		if !l.isReplicaLive(g, replicaID) {
			return true
		}
	}
	return false
}

// isReplicaCatchingUp reports whether a responsive replica, after any snapshot that
// it is being sent, will continue from the log at or before index, and may retain that much log.
func (l *eventLoop) isReplicaCatchingUp(g *group, index uint64) (isCatchingUp bool) {
	if g.leadership == nil {
		return false
	}
	firstIndex, _ := g.log.FirstIndex()
	g.node.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if (progress.State != tracker.StateSnapshot) && l.isFullerThanHost(replicaID) {
			return // It may be paused. It learns of deletes only from a snapshot, which the retained log would prevent.
		}
		nextIndex := progress.Next
		if progress.State == tracker.StateReplicate {
			nextIndex = progress.Match + 1
		}
		maxLogBytes := catchUpLogFactor * l.host.options.Sizes.MaxLogBytes
		sentBytes := g.leadership.snapshotBytes[replicaID]
		if sentBytes != nil {
			maxLogBytes += snapshotLogFactor * sentBytes.Load()
		}
		isCatchingUp = isCatchingUp ||
			(firstIndex <= nextIndex && nextIndex <= index && l.log.LiveBytes() <= maxLogBytes &&
				l.isReplicaResponsive(g, replicaID))
	})
	return isCatchingUp
}

// truncateLog drops the oldest segments whose entries are all flushed, and forces a flush when one is due.
func (l *eventLoop) truncateLog() {
	for l.dropOldestSegment() {
	}
	l.host.metrics.logBytes.Set(float64(l.log.LiveBytes()))
	if l.log.HasExcessSpares() {
		l.log.RequestFrame()
	}
}

func (l *eventLoop) dropOldestSegment() bool {
	age, isFull := l.log.GetOldestSegmentAge()
	if !isFull {
		return false
	}
	sizes := l.host.options.Sizes
	liveBytes := l.log.LiveBytes()
	isExpired := age > segmentRetention || liveBytes > sizes.MaxLogBytes
	canDrop := true
	needsFlush := false
	for _, g := range *l.host.groups.Load() {
		index := g.log.GetLastIndexInOldestSegment()
		firstIndex, _ := g.log.FirstIndex()
		if index < firstIndex {
			continue
		}
		if (g.damage != nil) && (liveBytes <= catchUpLogFactor*sizes.MaxLogBytes) {
			// No other replica may have these entries, and only they continue the snapshot of a lagging peer.
			return false
		}
		// The stored commit index of a damaged replica may precede its log.
		commitIndex := max(g.log.HardState().Commit, firstIndex-1)
		if index > commitIndex && (isExpired || age > flushDelay) && ((g.node != nil) || (g.damage != nil)) {
			// A group without a quorum cannot apply its last entries.
			err := g.log.Relocate(commitIndex + 1)
			if err != nil {
				panic(err)
			}
			index = commitIndex
		}
		if index > g.flushedIndex {
			canDrop = false
			needsFlush = needsFlush || g.appliedIndex.Load() >= index
			continue
		}
		isRetained := !isExpired && ((age < getLogRetention(g)) || l.isNeededByReplicas(g, index))
		if isRetained || l.isReplicaCatchingUp(g, index) {
			canDrop = false
		}
	}
	if canDrop {
		l.log.DropOldestSegment()
	} else if needsFlush &&
		(isExpired || age > flushDelay || l.log.AppendedBytes()-l.truncation.flushedBytes > 2*sizes.MemTableBytes) {
		l.startFlush()
	}
	return canDrop
}

// startFlush flushes the database in the background, then raises each group's flushedIndex.
func (l *eventLoop) startFlush() {
	if l.truncation.isFlushing {
		return
	}
	l.truncation = truncationState{isFlushing: true, flushedBytes: l.log.AppendedBytes()}
	h := l.host
	appliedIndexes := map[*group]uint64{}
	for _, g := range *h.groups.Load() {
		// Raft may still read the entries of a task that the loop has not collected.
		appliedIndexes[g] = g.dispatchedIndex
		if len(g.applyTasks) > 0 {
			appliedIndexes[g] = g.applyTasks[0].entries[0].GetIndex() - 1
		}
	}
	h.tasks.Go(func() {
		err := h.flushDatabase()
		if err != nil {
			h.fail(err)
			return
		}
		h.inbox.addCommand(func() {
			for g, index := range appliedIndexes {
				g.flushedIndex = max(g.flushedIndex, index)
			}
			l.truncation.isFlushing = false
			l.truncateLog()
		})
	})
}
