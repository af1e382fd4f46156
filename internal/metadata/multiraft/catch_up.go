package multiraft

import "time"

// A new leader answers nothing until it has applied its whole log. A host that returns from an outage stores the
// missed entries much faster than it applies them, so its replicas look healthy seconds before they could lead.
const (
	// maxApplyDelay is the age of a dispatched entry from which a host counts as catching up.
	maxApplyDelay = 200 * time.Millisecond
	// maxUndispatchedEntryCount exceeds what a group appends during one round trip and one announcement delay.
	maxUndispatchedEntryCount = 4096
	// catchUpRetentionTicks bridges the gaps between the runs of entries.
	catchUpRetentionTicks = 20
)

// detectApplyBacklog is called once per tick for each running group.
func (l *eventLoop) detectApplyBacklog(g *group) {
	isDelayed := (len(g.applyTasks) > 0) && (l.wakeTime.Sub(g.applyTasks[0].dispatchTime) > maxApplyDelay)
	if isDelayed || (g.log.GetLastIndex() > g.dispatchedIndex+maxUndispatchedEntryCount) {
		l.host.catchUpEndTick.Store(l.tickCount + catchUpRetentionTicks)
	}
}

// IsCatchingUp reports whether this host has recently had a backlog of entries to apply, and should get no more load.
func (h *Host) IsCatchingUp() bool { return h.tickCount.Load() < h.catchUpEndTick.Load() }
