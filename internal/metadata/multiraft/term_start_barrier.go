package multiraft

// A shard commits nothing in a term until every replica has an entry of that term, or the witnesses have its start.
// Until then Raft receives no acknowledgement of the term's entries. See journal/bugs/recovery-repeats-version.md.

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// termStartState only advances within a leadership.
type termStartState int

const (
	termStartPending termStartState = iota
	// termStartSaving means that a quorum has the term's first entry, so that no later leader overwrites it.
	termStartSaving
	termStartReleased
)

// getReleaseLimit returns the highest index of a response that Raft may receive. The tally must be current.
func (l *eventLoop) getReleaseLimit(g *group) uint64 {
	if g.tally.messageType != raftpb.MsgAppResp {
		return math.MaxUint64
	}
	if (l.host.options.SaveTermStarts == nil) || (g.GroupID == protocol.ControlGroupID) {
		g.leadership.startState = termStartReleased
	}
	if g.leadership.startState == termStartReleased {
		return math.MaxUint64
	}
	return g.leadership.firstIndex - 1
}

// advanceTermStart releases the term if every replica has its first entry, and starts a save if only a quorum has.
func (l *eventLoop) advanceTermStart(g *group) {
	if l.getReleaseLimit(g) == math.MaxUint64 {
		return
	}
	leader := g.leadership
	lacksStart := func(replicaID uint64) bool { return g.tally.getIndex(replicaID) < leader.firstIndex }
	if !slices.ContainsFunc(g.configuration.replicaIDs, lacksStart) {
		leader.startState = termStartReleased
	} else if (leader.startState == termStartPending) && g.tally.hasSafeQuorum(g.configuration, leader.firstIndex) {
		leader.startState = termStartSaving
		l.startTermStartSave(g, leader)
	}
}

// startTermStartSave repeats the save until the term is released or leader has ended.
func (l *eventLoop) startTermStartSave(g *group, leader *leadership) {
	h := l.host
	h.tasks.Go(func() {
		err := h.options.SaveTermStarts(g.GroupID, leader.term)
		if err != nil {
			_ = async.Sleep(h.ctx, tickInterval) // The command is dropped if the host has stopped.
		}
		h.inbox.addCommand(func() {
			if (g.leadership != leader) || (leader.startState == termStartReleased) {
				return
			}
			if err != nil {
				l.startTermStartSave(g, leader)
				return
			}
			leader.startState = termStartReleased
			l.markDirty(g)
		})
	})
}
