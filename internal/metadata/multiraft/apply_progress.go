package multiraft

import "github.com/curlew-genomics/cpstore/internal/protocol"

// A request that waits behind committed entries does not time out while the appliers work them off. Its entry would
// still be applied, and its retry would lengthen the backlog until no request ended in time. It also keeps its part
// of maxPendingProposalCount or maxPendingReadCount, so the excess is refused. This affects no safety rule.

// updateApplyProgress is called once per Raft tick. It reports whether g has entries that wait for working appliers.
func (l *eventLoop) updateApplyProgress(g *group) (hasProgress bool) {
	startTick := g.applyStartTick.Load()
	isStuck := (startTick != 0) && (l.tickCount-startTick > requestTimeoutTicks)
	hasRecentBatch := l.tickCount-l.host.applyEndTick.Load() <= requestTimeoutTicks
	hasBacklog := g.log.HardState().Commit > g.appliedIndex.Load()
	hasProgress = hasBacklog && hasRecentBatch && !isStuck && !l.isDatabaseStalled()
	g.hasApplyProgress.Store(hasProgress)
	return hasProgress
}

// HasApplyProgress reports whether the appliers are behind but work, and the group has entries that wait for them.
func (h *Host) HasApplyProgress(groupID protocol.GroupID) bool {
	g := h.getGroup(groupID)
	return (g != nil) && g.hasApplyProgress.Load() && h.IsCatchingUp()
}
