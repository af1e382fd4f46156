package multiraft

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// maxInlineCallbacks run on the goroutine that released them; more go to the workers.
	maxInlineCallbacks = 16
	callbackChunkSize  = 64
)

var (
	errTooManyReads = protocol.Errorf(protocol.Code_OVERLOADED, "this server has %d reads pending", maxPendingReadCount)
	errReadTimeout  = protocol.Errorf(protocol.Code_UNAVAILABLE, "the read timed out at the Raft leader")
)

// groupReads is a group's part of the readTracker.
type groupReads struct {
	// queued and queuedRowReads have not joined a round yet.
	queued         []func(error)
	queuedRowReads []func(error)
	// confirmed wait for the applier.
	confirmed []*readBatch
	// probe is not guarded by the mutex.
	probe readProbe
}

// readBatch is the reads of one group in one round.
type readBatch struct {
	group     *group
	callbacks []func(error) // nil once the batch has left its round
	// The first rowReadCount callbacks do not wait for index.
	rowReadCount int
	// view and index were read after every one of the reads had arrived.
	view        *groupView
	index       uint64
	tick        int64
	confirmedBy []uint64
	// unverifiedIDs holds those of confirmedBy whose stores were unverified.
	unverifiedIDs []uint64
	// isWitnessed means that the witnesses have confirmed a sole voter.
	isWitnessed bool
}

// newReadBatch returns a batch without callbacks, for the reads of g that have already arrived.
func newReadBatch(g *group, tick int64) readBatch {
	// The view is loaded first, because a leader stores its first readIndex before its view.
	view := g.view.Load()
	return readBatch{group: g, view: view, index: g.readIndex.Load(), tick: tick}
}

// completion is the outcome of some reads, to be delivered outside the mutex.
type completion struct {
	callback func(error)
	err      error
}

// readTracker holds the pending reads. It runs on its callers' goroutines, not on the event loop.
type readTracker struct {
	host   *Host
	chunks chan []completion
	// slowRoundCount counts the consecutive rounds above slowRoundLatency.
	slowRoundCount    atomic.Int64
	lastFastRoundTick atomic.Int64

	mutex        sync.Mutex
	isStopped    bool
	pendingCount int
	queuedGroups []*group
	// applyingGroups are the groups whose reads.confirmed is not empty.
	applyingGroups map[*group]bool
	completions    []completion
	confirmation   confirmationState
}

func (r *readTracker) initialize(h *Host) {
	r.host = h
	r.applyingGroups = map[*group]bool{}
	r.chunks = make(chan []completion, maxPendingReadCount/maxInlineCallbacks)
	r.confirmation.initialize()
}

// ConfirmRead calls done(nil) once the database reflects every entry of the group
// that any replica had applied before the call, and so every acknowledged proposal.
// Only the leader confirms reads. It never blocks. done is called once, possibly
// before ConfirmRead returns; it may read the database but must not block.
// RemoveGroup does not wait for done, so a reader must check afterwards that the replica was not removed.
func (h *Host) ConfirmRead(groupID protocol.GroupID, done func(err error)) {
	h.queueRead(groupID, false, done)
}

// ConfirmRowRead is ConfirmRead without the wait for the applier. The database then reflects every entry that a leader
// had applied before the call, but the state machine may not have published the last ones. So it suffices for a read
// of rows, in a group that only its leader reads. In any other group it equals ConfirmRead.
//
// It also does during a backlog of entries to apply. Readers would otherwise see no delay, and keep the processors
// from the appliers throughout an overload.
func (h *Host) ConfirmRowRead(groupID protocol.GroupID, done func(err error)) {
	h.queueRead(groupID, !h.IsCatchingUp(), done)
}

// AllowsProvisionalRead reports whether this host is the established leader of a group whose reads need a round.
// Rows that the caller then reads are valid only if a ConfirmRowRead that it starts afterwards succeeds within the
// same leadership. It is false unless Options.AllowsFollowerLag selects the group. docs/internals/reads.md has the
// proof.
func (h *Host) AllowsProvisionalRead(groupID protocol.GroupID) bool {
	g := h.getGroup(groupID)
	if (g == nil) || !g.allowsFollowerLag || h.hasProbeTimedOut(g) {
		return false
	}
	batch := readBatch{group: g, view: g.view.Load()}
	return batch.view.isLeader && (g.announcedTerm.Load() == batch.view.term) && !h.isConfirmed(&batch)
}

func (h *Host) queueRead(groupID protocol.GroupID, isRowRead bool, done func(err error)) {
	g := h.getGroup(groupID)
	if h.hasProbeTimedOut(g) {
		done(newNotLeaderError(groupID, raft.None))
		return
	}
	if (g == nil) || !g.view.Load().isElected {
		h.redirectRequest(groupID, done)
		return
	}
	var err error
	r := &h.reads
	r.mutex.Lock()
	switch {
	case r.isStopped:
		err = errStopped
	case r.pendingCount >= maxPendingReadCount:
		err = errTooManyReads
	default:
		r.pendingCount++
		if len(g.reads.queued)+len(g.reads.queuedRowReads) == 0 {
			r.queuedGroups = append(r.queuedGroups, g)
		}
		if isRowRead && g.allowsFollowerLag {
			g.reads.queuedRowReads = append(g.reads.queuedRowReads, done)
		} else {
			g.reads.queued = append(g.reads.queued, done)
		}
		r.startRound()
	}
	r.unlockAndDeliver(true)
	if err != nil {
		done(err)
	}
}

// WaitForRead is the blocking form of ConfirmRead.
func (h *Host) WaitForRead(ctx context.Context, groupID protocol.GroupID) error {
	completed := make(chan error, 1)
	h.ConfirmRead(groupID, func(err error) { completed <- err })
	select {
	case err := <-completed:
		return err
	case <-ctx.Done():
		return protocol.Errorf(
			protocol.Code_UNAVAILABLE, "read of group %d was not confirmed: %v", groupID, context.Cause(ctx),
		)
	}
}

// completeLocked schedules the callbacks of batch for unlockAndDeliver.
func (r *readTracker) completeLocked(batch *readBatch, err error) {
	for _, callback := range batch.callbacks {
		r.completions = append(r.completions, completion{callback, err})
	}
	batch.callbacks = nil
}

// redirectLocked schedules the refusal of batch for unlockAndDeliver.
func (r *readTracker) redirectLocked(batch *readBatch) {
	groupID := batch.group.GroupID
	for _, callback := range batch.callbacks {
		redirect := func(error) { r.host.redirectRequest(groupID, callback) }
		r.completions = append(r.completions, completion{callback: redirect})
	}
	batch.callbacks = nil
}

// awaitApplyLocked takes over a batch whose leadership is confirmed.
func (r *readTracker) awaitApplyLocked(batch *readBatch) {
	g := batch.group
	if (g.appliedIndex.Load() >= batch.index) || (batch.rowReadCount == len(batch.callbacks)) {
		r.completeLocked(batch, nil)
		return
	}
	r.completeLocked(&readBatch{callbacks: batch.callbacks[:batch.rowReadCount]}, nil)
	batch.callbacks = batch.callbacks[batch.rowReadCount:]
	g.reads.confirmed = append(g.reads.confirmed, &readBatch{
		group: g, callbacks: batch.callbacks, index: batch.index, tick: batch.tick,
	})
	r.applyingGroups[g] = true
	batch.callbacks = nil
}

// completeConfirmedLocked completes, with err, the confirmed reads of g that match.
func (r *readTracker) completeConfirmedLocked(g *group, err error, matches func(*readBatch) bool) {
	g.reads.confirmed = slices.DeleteFunc(g.reads.confirmed, func(batch *readBatch) bool {
		if matches(batch) {
			r.completeLocked(batch, err)
		}
		return batch.callbacks == nil
	})
	if len(g.reads.confirmed) == 0 {
		delete(r.applyingGroups, g)
	}
}

// releaseApplied completes the reads that waited for tasks.
func (r *readTracker) releaseApplied(tasks []*applyTask) {
	r.mutex.Lock()
	for _, task := range tasks {
		g := task.group
		if len(g.reads.confirmed) > 0 {
			r.completeConfirmedLocked(g, nil, func(batch *readBatch) bool {
				return batch.index <= g.appliedIndex.Load()
			})
		}
	}
	r.unlockAndDeliver(true)
}

// abandonGroup fails the confirmed reads of a group that this host no longer leads.
// The unconfirmed ones fail with the next response or tick.
func (r *readTracker) abandonGroup(g *group) {
	r.mutex.Lock()
	if len(g.reads.confirmed) > 0 {
		r.completeConfirmedLocked(g, newNotLeaderError(g.GroupID, g.view.Load().leaderID), func(*readBatch) bool {
			return true
		})
	}
	r.unlockAndDeliver(false)
}

func (r *readTracker) tick(tickCount int64) {
	r.mutex.Lock()
	r.retryRounds(tickCount)
	for g := range r.applyingGroups {
		r.completeConfirmedLocked(g, errReadTimeout, func(batch *readBatch) bool {
			return (tickCount-batch.tick > requestTimeoutTicks) && !g.hasApplyProgress.Load()
		})
	}
	r.unlockAndDeliver(false)
}

// stop fails all pending reads. No group may have an elected view any more.
func (r *readTracker) stop() {
	r.mutex.Lock()
	r.isStopped = true
	r.retryRounds(r.host.tickCount.Load())
	for g := range r.applyingGroups {
		r.completeConfirmedLocked(g, errStopped, func(*readBatch) bool { return true })
	}
	close(r.chunks)
	r.unlockAndDeliver(false)
}

// unlockAndDeliver releases the mutex and has the scheduled callbacks called.
func (r *readTracker) unlockAndDeliver(mayRunInline bool) {
	completions := r.completions
	r.completions = nil
	for len(completions) > 0 && !r.isStopped && (!mayRunInline || len(completions) > maxInlineCallbacks) &&
		len(r.chunks) < cap(r.chunks) {
		count := min(len(completions), callbackChunkSize)
		r.chunks <- completions[:count]
		completions = completions[count:]
	}
	r.pendingCount -= len(completions)
	r.mutex.Unlock()
	runCompletions(completions)
}

func runCompletions(completions []completion) {
	for _, c := range completions {
		c.callback(c.err)
	}
}

// runCallbacks is a goroutine that delivers chunks of completions.
func (r *readTracker) runCallbacks() {
	for chunk := range r.chunks {
		runCompletions(chunk)
		r.mutex.Lock()
		r.pendingCount -= len(chunk)
		r.mutex.Unlock()
	}
}
