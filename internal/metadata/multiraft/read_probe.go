package multiraft

// Reads need no event loop, but only that loop learns of a new leader. While it is blocked, probes find the groups
// whose reads would never complete. They only cause refusals, so they cannot affect safety.

import "sync/atomic"

// ProbeTimeoutPollCount is the number of calls of ProbeReads after which an unanswered probe times out.
const ProbeTimeoutPollCount = 4

// readProbe is a group's probe, of which at most one is pending.
type readProbe struct {
	isPending atomic.Bool
	// pollCount is the age of the pending probe. Only ProbeReads accesses it.
	pollCount int
	// refusalEndTick is the tick that follows the probe's timeout, or 0.
	refusalEndTick atomic.Int64
}

// ProbeReads is called periodically, by one goroutine, while the event loop is blocked. It returns the number of groups
// that this host led at the last tick, and of those whose probe has timed out. The latter refuse reads until the probe
// is answered or the loop ticks.
func (h *Host) ProbeReads() (electedCount, timeoutCount int) {
	if !h.beginTask() {
		return 0, 0
	}
	defer h.tasks.Done()
	h.reads.resendRounds()
	for groupID, g := range *h.groups.Load() {
		if g.view.Load().isElected {
			electedCount++
		}
		probe := &g.reads.probe
		probe.pollCount++
		wasPending := probe.isPending.Swap(true)
		if !wasPending {
			probe.pollCount = 0
			probe.refusalEndTick.Store(0)
			h.queueRead(groupID, true, func(error) { probe.isPending.Store(false) })
		} else if probe.pollCount >= ProbeTimeoutPollCount {
			probe.refusalEndTick.Store(h.tickCount.Load() + 1)
			timeoutCount++
		}
	}
	return electedCount, timeoutCount
}

// hasProbeTimedOut is false if g is nil.
func (h *Host) hasProbeTimedOut(g *group) bool {
	return (g != nil) && g.reads.probe.isPending.Load() && (h.tickCount.Load() < g.reads.probe.refusalEndTick.Load())
}

// resendRounds replaces the retransmissions of retryRounds, which needs ticks.
func (r *readTracker) resendRounds() {
	r.mutex.Lock()
	for _, round := range r.confirmation.rounds {
		r.sendRound(round, selectAllPeers)
	}
	r.mutex.Unlock()
	r.completeDecidedRounds()
}
