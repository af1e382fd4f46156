package multiraft

// This file decides when the responses that tally.go holds go to the witnesses. One request serves all groups.

import (
	"context"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/raftlog"
)

const (
	// A quorum waits for the other voters for minUnanimityDelay, or for two log writes if those are slower.
	// See journal/old-disks.md.
	minUnanimityDelay = 5 * time.Millisecond
	// It also waits as long as the witnesses take to answer, up to maxWitnessLatencySample. A load that delays every
	// message would otherwise add requests that lose against the late voter. See journal/server-cpu.md.
	maxWitnessLatencySample   = 25 * time.Millisecond
	witnessLatencySampleCount = 4
	// The timeout of a request doubles with each failure, so that slow disks at the witnesses only delay it.
	minWitnessTimeout = time.Second
	maxWitnessTimeout = 16 * time.Second
	// witnessStallTime without a successful request makes a transfer of a leadership ignore the witnesses.
	witnessStallTime = 250 * time.Millisecond
)

// Witnesses durably keep the sync counts of the stores on other machines. Package witness documents the two calls.
type Witnesses interface {
	// Exist reports whether the cluster has witnesses. Without them, a quorum decides alone. It never blocks.
	Exist() bool
	// RecordCounts records counts by store ID, except those whose start number is fenced.
	RecordCounts(ctx context.Context, counts map[uint64]uint64) (refusedStoreIDs []uint64, err error)
	// FenceStore fences the start numbers below a new one, and returns the highest count that was recorded until then.
	FenceStore(
		ctx context.Context, storeID, minStartNumber uint64, acceptsEmptiedMembers bool,
	) (startNumber, recordedCount uint64, err error)
}

// absentWitnesses is the default of Options.Witnesses.
type absentWitnesses struct{ Witnesses }

func (absentWitnesses) Exist() bool { return false }

// witnessRequests is owned by the event loop.
type witnessRequests struct {
	// groups includes each one whose tally has a quorumIndex.
	groups []*group
	// isDue means that a group may have waited long enough.
	isDue        bool
	isTimerArmed bool
	isInFlight   bool
	// firstSendTime is that of the first request since the last successful one, or zero.
	firstSendTime time.Time
	failureCount  int
	// meanLatency is a moving average over the successful requests.
	meanLatency time.Duration
}

// witnessedResponse is a response as it was when a request left.
type witnessedResponse struct {
	response                  *response
	storeID, index, syncCount uint64
}

func (w *witnessRequests) isStalled(now time.Time) bool {
	return !w.firstSendTime.IsZero() && (now.Sub(w.firstSendTime) >= witnessStallTime)
}

func (l *eventLoop) getUnanimityDelay() time.Duration {
	return max(minUnanimityDelay, 2*l.host.GetSyncDuration(), l.witnessRequests.meanLatency)
}

// awaitWitnesses schedules a request for g, whose tally has a quorumIndex.
func (l *eventLoop) awaitWitnesses(g *group) {
	w := &l.witnessRequests
	if !g.awaitsWitnesses {
		g.awaitsWitnesses = true
		w.groups = append(w.groups, g)
	}
	w.isDue = w.isDue || !w.isTimerArmed || l.isUnanimityUnlikely(g)
}

// isUnanimityUnlikely is true if a voter is down or degraded, or lacks what the others have already decided.
func (l *eventLoop) isUnanimityUnlikely(g *group) bool {
	return !g.configuration.isUnanimous(func(replicaID uint64) bool {
		isDegradedPeer := (replicaID != g.ReplicaID) && l.isOnDegradedHost(replicaID)
		return l.isReplicaLive(g, replicaID) && !isDegradedPeer && (g.tally.getIndex(replicaID) >= g.getDecidedIndex())
	})
}

// startWitnessRequest sends the held responses of all groups, once those of one group are due.
func (l *eventLoop) startWitnessRequest() {
	w := &l.witnessRequests
	if !w.isDue || w.isInFlight {
		return
	}
	w.isDue = false
	w.groups = slices.DeleteFunc(w.groups, func(g *group) bool {
		g.awaitsWitnesses = g.isTallyCurrent() && (g.tally.quorumIndex > 0)
		return !g.awaitsWitnesses
	})
	if len(w.groups) == 0 {
		return
	}
	delay := l.getUnanimityDelay()
	remainingDelay := delay
	for _, g := range w.groups {
		remainingDelay = min(remainingDelay, delay-l.wakeTime.Sub(g.tally.quorumTime))
	}
	if (remainingDelay <= 0) || slices.ContainsFunc(w.groups, l.isUnanimityUnlikely) {
		l.sendWitnessRequest()
	} else if !w.isTimerArmed {
		w.isTimerArmed = true
		time.AfterFunc(remainingDelay, func() {
			l.host.inbox.addCommand(func() { w.isTimerArmed, w.isDue = false, true })
		})
	}
}

func (l *eventLoop) sendWitnessRequest() {
	h := l.host
	w := &l.witnessRequests
	var responses []witnessedResponse
	counts := map[uint64]uint64{}
	for _, g := range w.groups {
		for _, r := range g.tally.responses {
			if r.getWitnessableIndex() > r.safeIndex {
				responses = append(responses, witnessedResponse{r, r.storeID, r.index, r.syncCount})
				counts[r.storeID] = max(counts[r.storeID], r.syncCount)
			}
		}
	}
	w.isInFlight = true
	if w.firstSendTime.IsZero() {
		w.firstSendTime = l.wakeTime
	}
	timeout := computeWitnessTimeout(w.failureCount)
	h.tasks.Go(func() {
		startTime := time.Now()
		refusedStoreIDs, err := h.recordCounts(counts, timeout)
		latency := time.Since(startTime)
		h.metrics.witnessSeconds.Observe(latency.Seconds())
		if err != nil {
			_ = async.Sleep(h.ctx, tickInterval) // The command is dropped if the host has stopped.
			h.inbox.addCommand(func() { l.failWitnessRequest(err) })
			return
		}
		for _, storeID := range refusedStoreIDs {
			delete(counts, storeID)
		}
		h.inbox.addCommand(func() {
			w.meanLatency += (min(latency, maxWitnessLatencySample) - w.meanLatency) / witnessLatencySampleCount
			l.finishWitnessRequest(responses, counts)
		})
	})
}

func computeWitnessTimeout(failureCount int) time.Duration {
	return min(minWitnessTimeout<<min(failureCount, 8), maxWitnessTimeout)
}

// recordCounts verifies this store again if the witnesses refuse its present start number.
func (h *Host) recordCounts(counts map[uint64]uint64, timeout time.Duration) (refusedStoreIDs []uint64, err error) {
	if len(counts) == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(h.ctx, timeout)
	defer cancel()
	refusedStoreIDs, err = h.options.Witnesses.RecordCounts(ctx, counts)
	h.noteWitnessResult(err)
	isCurrent := raftlog.GetStartNumber(counts[h.storeID]) == raftlog.GetStartNumber(h.getAnnouncedCount())
	if slices.Contains(refusedStoreIDs, h.storeID) && isCurrent {
		h.verification.isFenced.Store(true)
		h.RequireVerification()
	}
	return refusedStoreIDs, err
}

func (h *Host) noteWitnessResult(err error) {
	if err == nil {
		h.witnessFailure.Store(nil)
	} else {
		h.witnessFailure.Store(&err)
	}
}

func (l *eventLoop) failWitnessRequest(err error) {
	w := &l.witnessRequests
	if w.failureCount == 0 {
		l.host.options.Logger.Warn("groups with a late voter cannot commit until the witnesses answer", "error", err)
	}
	w.failureCount++
	w.isInFlight, w.isDue = false, true
}

// finishWitnessRequest releases the responses that recordedCounts cover. The others count only for unanimity, until
// their replicas repeat them under a new start number.
func (l *eventLoop) finishWitnessRequest(responses []witnessedResponse, recordedCounts map[uint64]uint64) {
	for _, sent := range responses {
		r := sent.response
		recordedCount, isRecorded := recordedCounts[sent.storeID]
		if isRecorded && (raftlog.GetStartNumber(recordedCount) == raftlog.GetStartNumber(sent.syncCount)) {
			r.safeIndex = max(r.safeIndex, sent.index)
		} else if r.syncCount == sent.syncCount {
			r.syncCount = unverifiedCount
		}
	}
	w := &l.witnessRequests
	for _, g := range w.groups {
		if g.tally != nil {
			g.tally.quorumIndex = 0
		}
		l.markDirty(g)
	}
	w.failureCount, w.firstSendTime = 0, time.Time{}
	w.isInFlight, w.isDue = false, true
}
