package multiraft

import (
	"bytes"

	"go.etcd.io/raft/v3"

	"github.com/curlew-genomics/cpstore/internal/multiraft/codec"
)

// readIndexState is a group's ReadIndex request, of which one is in flight at a time.
// It is guarded by readTracker.mutex.
type readIndexState struct {
	inFlight *readBatch
	context  []byte
}

// issueReadIndexes starts a request for each group that has queued reads and none in flight.
func (l *eventLoop) issueReadIndexes() {
	r := &l.host.reads
	r.mutex.Lock()
	for _, g := range r.queuedGroups {
		l.issueReadIndex(g)
	}
	r.queuedGroups = resetSlice(r.queuedGroups)
	r.unlockAndDeliver(false)
}

func (l *eventLoop) issueReadIndex(g *group) {
	r, state := &l.host.reads, &g.reads.readIndex
	if state.inFlight != nil || len(g.reads.queued) == 0 {
		return
	}
	batch := &readBatch{group: g, callbacks: g.reads.queued, tick: l.tickCount}
	g.reads.queued = nil
	if g.leadership == nil || !g.leadership.isEstablished {
		r.completeLocked(batch, newNotLeaderError(g.GroupID, g.leaderID))
		return
	}
	r.confirmation.lastRoundID++
	state.inFlight, state.context = batch, codec.AppendUints(nil, l.host.incarnation, r.confirmation.lastRoundID)
	g.node.ReadIndex(state.context)
	l.markDirty(g)
}

// finishReadIndex completes the request in flight if states confirm it or the leadership has ended.
func (l *eventLoop) finishReadIndex(g *group, states []raft.ReadState) {
	r, state := &l.host.reads, &g.reads.readIndex
	r.mutex.Lock()
	if batch := state.inFlight; batch != nil && g.leadership == nil {
		r.completeLocked(batch, newNotLeaderError(g.GroupID, g.leaderID))
		state.inFlight = nil
	} else if batch != nil && len(states) > 0 && bytes.Equal(states[len(states)-1].RequestCtx, state.context) {
		batch.index, state.inFlight = states[len(states)-1].Index, nil
		r.awaitApplyLocked(batch)
	}
	l.issueReadIndex(g)
	r.mutex.Unlock()
}
