package multiraft

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

var errTooManyProposals = protocol.Errorf(protocol.Code_OVERLOADED,
	"this server has %d proposals or %d bytes of them pending", maxPendingProposalCount, maxPendingProposalBytes)

var errLogBacklog = protocol.Errorf(
	protocol.Code_OVERLOADED, "more than %d bytes wait for this server's Raft log", maxUnsealedBytes,
)

// maxLeaderApplyBacklog bounds the committed entries that a new proposal waits for. A proposal that times out frees its
// slot but is still applied, so without this bound, retries can keep every later proposal waiting beyond its timeout.
const maxLeaderApplyBacklog = 1 << 13

var errApplyBacklog = protocol.Errorf(protocol.Code_OVERLOADED,
	"more than %d committed entries of the group wait to be applied", maxLeaderApplyBacklog)

var errCommitsStalled = protocol.Errorf(protocol.Code_UNAVAILABLE,
	"the leader has committed nothing for %s; it needs all voters, or a quorum of them and of the witnesses",
	requestTimeoutTicks*tickInterval)

var errDeadlinePassed = protocol.Errorf(protocol.Code_OVERLOADED, "the proposal's deadline passed while it was queued")

type proposal struct {
	group       *group
	data        []byte
	done        func(result any, err error)
	tick        int64
	deadline    time.Time
	index, term uint64 // set once the proposal is in the log
}

// Propose replicates data, which must not be empty and must not change until done
// is called. It never blocks. done is called once, possibly before Propose returns,
// and must not block. It receives the result of StateMachine.Apply, or a
// *protocol.Error; only after OUTCOME_UNKNOWN can the entry still be applied.
func (h *Host) Propose(groupID protocol.GroupID, data []byte, done func(result any, err error)) {
	h.ProposeBefore(groupID, data, time.Time{}, done)
}

// ProposeBefore is Propose with a deadline, which may be zero. If the entry is ever applied,
// it precedes every entry that is proposed after the deadline and is applied.
func (h *Host) ProposeBefore(
	groupID protocol.GroupID, data []byte, deadline time.Time, done func(result any, err error),
) {
	if len(data) == 0 || len(data) > MaxProposalBytes {
		done(
			nil,
			protocol.Errorf(
				protocol.Code_INVALID_ARGUMENT, "proposal has %d bytes, expected 1 to %d", len(data), MaxProposalBytes,
			),
		)
		return
	}
	p := proposal{
		group: h.getElectedGroup(groupID), data: data, done: done, tick: h.tickCount.Load(), deadline: deadline,
	}
	count := h.pendingProposalCount.Add(1)
	totalBytes := h.pendingProposalBytes.Add(int64(len(data)))
	if (count > maxPendingProposalCount) || (totalBytes > maxPendingProposalBytes) {
		h.completeProposal(p, nil, errTooManyProposals)
		return
	}
	if p.group == nil {
		h.redirectProposal(groupID, p)
		return
	}
	isQueued := h.inbox.addProposal(p)
	if !isQueued {
		h.completeProposal(p, nil, errStopped)
	}
}

// redirectProposal refuses p. It counts as pending until then, which bounds the data that held refusals retain.
func (h *Host) redirectProposal(groupID protocol.GroupID, p proposal) {
	h.redirectRequest(groupID, func(err error) { h.completeProposal(p, nil, err) })
}

// ProposeAndWait is the blocking form of Propose. If ctx ends first it returns
// OUTCOME_UNKNOWN, and data must never be modified.
func (h *Host) ProposeAndWait(ctx context.Context, groupID protocol.GroupID, data []byte) (any, error) {
	return h.ProposeBeforeAndWait(ctx, groupID, data, time.Time{})
}

// ProposeBeforeAndWait is ProposeAndWait with the deadline of ProposeBefore.
func (h *Host) ProposeBeforeAndWait(
	ctx context.Context, groupID protocol.GroupID, data []byte, deadline time.Time,
) (any, error) {
	var result any
	completed := make(chan error, 1)
	h.ProposeBefore(groupID, data, deadline, func(applied any, err error) {
		result = applied
		completed <- err
	})
	select {
	case err := <-completed:
		return result, err
	case <-ctx.Done():
		return nil, newOutcomeUnknownError(groupID, context.Cause(ctx).Error())
	}
}

func newOutcomeUnknownError(groupID protocol.GroupID, reason string) error {
	return protocol.Errorf(
		protocol.Code_OUTCOME_UNKNOWN, "proposal to group %d may or may not be applied: %s", groupID, reason,
	)
}

func (h *Host) completeProposal(p proposal, result any, err error) {
	h.pendingProposalCount.Add(-1)
	h.pendingProposalBytes.Add(-int64(len(p.data)))
	p.done(result, err)
}

// proposeQueued gives all of g's queued proposals to Raft in one message, and
// reports whether it accepted any. They are the last entries of the next Ready.
func (l *eventLoop) proposeQueued(g *group) bool {
	l.rejectLateProposals(g)
	if len(g.queuedProposals) == 0 {
		return false
	}
	if l.log.UnsealedBytes() > maxUnsealedBytes {
		l.rejectQueuedProposals(g, errLogBacklog)
		return false
	}
	if g.log.HardState().Commit > g.appliedIndex.Load()+maxLeaderApplyBacklog {
		l.rejectQueuedProposals(g, errApplyBacklog)
		return false
	}
	// Proposals that time out stay in the log, which would otherwise grow for as long as the witnesses are silent.
	if (g.leadership != nil) && (g.leadership.stalledTicks > requestTimeoutTicks) {
		l.rejectQueuedProposals(g, errCommitsStalled)
		return false
	}
	storage := make([]raftpb.Entry, len(g.queuedProposals))
	entries := make([]*raftpb.Entry, len(g.queuedProposals))
	for i, p := range g.queuedProposals {
		storage[i].Data, entries[i] = p.data, &storage[i]
	}
	if g.node.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &g.ReplicaID, Entries: entries}) == nil {
		return true
	}
	if !g.redirects.isHolding {
		// The published view lacks a step-down in this iteration.
		l.rejectQueuedProposals(g, newNotLeaderError(g.GroupID, g.node.BasicStatus().Lead))
		return false
	}
	for _, p := range g.queuedProposals {
		l.host.redirectProposal(g.GroupID, p)
	}
	g.queuedProposals = nil
	return false
}

// rejectLateProposals runs on the goroutine that orders the log, so no later proposal can overtake one that passes.
func (l *eventLoop) rejectLateProposals(g *group) {
	g.queuedProposals = slices.DeleteFunc(g.queuedProposals, func(p proposal) bool {
		// Round(0) compares by the wall clock, which counts a suspension of the machine.
		isLate := !p.deadline.IsZero() && (min(time.Until(p.deadline), time.Until(p.deadline.Round(0))) <= 0)
		if isLate {
			l.host.completeProposal(p, nil, errDeadlinePassed)
		}
		return isLate
	})
}

// recordProposals notes the indexes that the accepted proposals received.
func (g *group) recordProposals(term uint64) {
	firstIndex := g.log.GetLastIndex() + 1 - uint64(len(g.queuedProposals))
	for i, p := range g.queuedProposals {
		p.index = firstIndex + uint64(i)
		p.term = term
		g.proposals = append(g.proposals, p)
	}
	g.queuedProposals = resetSlice(g.queuedProposals)
}

func (l *eventLoop) rejectQueuedProposals(g *group, err error) {
	for _, p := range g.queuedProposals {
		l.host.completeProposal(p, nil, err)
	}
	g.queuedProposals = nil
}

// takeProposals removes the first count proposals that are in the log.
func (g *group) takeProposals(count int) []proposal {
	taken := g.proposals[:count:count]
	g.proposals = g.proposals[count:]
	if len(g.proposals) == 0 {
		g.proposals = nil
	}
	return taken
}

func (l *eventLoop) abandonProposals(g *group, count int, reason string) {
	for _, p := range g.takeProposals(count) {
		l.host.completeProposal(p, nil, newOutcomeUnknownError(g.GroupID, reason))
	}
}

func (l *eventLoop) expireProposals(g *group) {
	const reason = "it timed out"
	count := 0
	for count < len(g.proposals) && l.tickCount-g.proposals[count].tick > requestTimeoutTicks {
		count++
	}
	l.abandonProposals(g, count, reason)
	for _, task := range g.applyTasks {
		if len(task.proposals) > 0 && l.tickCount-task.proposals[0].tick > requestTimeoutTicks {
			l.host.abandonTask(task, reason)
		}
	}
}
