package multiraft

// A store is unverified from each start or interruption until the witnesses have shown that it has every response
// which they have recorded. Meanwhile it takes part only in unanimous decisions.
// See docs/internals/formats/raft.md#old-disks.

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/raftlog"
)

// ErrRolledBack reports that the store lacks log writes on which a decision may rest. It must never vote again.
var ErrRolledBack = errors.New("the store was rolled back")

const (
	// unverifiedCount is the sync count in the batches of an unverified store.
	unverifiedCount = 0
	// countRecordInterval is the time after which an idle store finds that its start number is fenced.
	countRecordInterval = 2 * time.Second
	// minFailureLogInterval separates the log records of a verification whose error keeps changing.
	minFailureLogInterval = 10 * time.Second
)

// verification is the state of a store's verification.
type verification struct {
	// The store is verified while both are equal. requiredCount starts at 1.
	requiredCount, passedCount atomic.Uint64
	// isFenced means that the witnesses have refused the present start number, which proves that a copy has run.
	isFenced atomic.Bool
	// required wakes verifyStore.
	required chan struct{}
}

// RequireVerification makes the store unverified, because a copy of it may have run. It never blocks.
func (h *Host) RequireVerification() {
	h.verification.requiredCount.Add(1)
	async.Notify(h.verification.required)
}

// IsVerified reports whether the store's responses count in a quorum that is not unanimous. It never blocks.
func (h *Host) IsVerified() bool {
	return (h.verification.passedCount.Load() == h.verification.requiredCount.Load()) || !h.options.Witnesses.Exist()
}

// getAnnouncedCount returns the sync count for a response that is sent now.
func (h *Host) getAnnouncedCount() uint64 {
	if !h.IsVerified() {
		return unverifiedCount
	}
	return h.syncCount.Load()
}

// freezeUnverifiedCount precedes each log write, which would otherwise hide as much of a rollback.
func (l *eventLoop) freezeUnverifiedCount() {
	if !l.host.IsVerified() && !l.isSavingStartNumber {
		l.log.FreezeStoreCount()
	}
}

// runVerifications is a goroutine that runs from Start on.
func (h *Host) runVerifications() {
	var loggedText string
	var loggedTime time.Time
	for failureCount := 0; h.ctx.Err() == nil; {
		var err error
		delay := countRecordInterval
		switch {
		case !h.IsVerified():
			err = h.verifyStore(computeWitnessTimeout(failureCount))
		case h.options.Witnesses.Exist():
			_, _ = h.recordCounts(map[uint64]uint64{h.storeID: h.SyncCount()}, minWitnessTimeout) // It is repeated.
		default:
			delay = tickInterval
		}
		switch {
		case errors.Is(err, ErrRolledBack):
			h.fail(err)
		case err != nil:
			isNewCause := (err.Error() != loggedText) && (time.Since(loggedTime) >= minFailureLogInterval)
			if (failureCount == 0) || isNewCause {
				loggedText, loggedTime = err.Error(), time.Now()
				h.options.Logger.Warn("the store counts only in unanimous decisions until the witnesses verify it",
					"error", err)
			}
			failureCount++
			delay = 2 * tickInterval
		default:
			failureCount = 0
		}
		select {
		case <-h.verification.required:
		case <-time.After(delay):
		case <-h.ctx.Done():
		}
	}
}

// verifyStore fences the store's earlier start numbers, so that no response which it may have forgotten is recorded
// after the comparison. It then continues under a new one.
func (h *Host) verifyStore(timeout time.Duration) error {
	requiredCount := h.verification.requiredCount.Load()
	// A sole voter that has passed once relies on emptied witnesses anyway, since they record its counts.
	// A refusal would be permanent, because only its own commits can complete them.
	acceptsEmptied := (h.verification.passedCount.Load() > 0) && !h.verification.isFenced.Load() &&
		h.isSoleVoterOfAnyGroup()
	ctx, cancel := context.WithTimeout(h.ctx, timeout)
	defer cancel()
	minStartNumber := raftlog.GetStartNumber(h.SyncCount()) + 1
	startNumber, recordedCount, err := h.options.Witnesses.FenceStore(ctx, h.storeID, minStartNumber, acceptsEmptied)
	h.noteWitnessResult(err)
	if err != nil {
		return err
	}
	syncCount := h.SyncCount()
	if recordedCount > syncCount {
		return fmt.Errorf("%w: its sync count is %#x, and the witnesses have recorded %#x",
			ErrRolledBack, syncCount, recordedCount)
	}
	err = h.saveStartNumber(startNumber)
	if err != nil {
		return err
	}
	h.verification.isFenced.Store(false)
	h.verification.passedCount.Store(requiredCount)
	h.inbox.addCommand(h.loop.finishVerification)
	return nil
}

// isSoleVoterOfAnyGroup is false if the host has stopped.
func (h *Host) isSoleVoterOfAnyGroup() bool {
	var isSoleVoter bool
	err := h.runInLoop(func() error {
		for _, g := range *h.groups.Load() {
			isSoleVoter = isSoleVoter || ((g.node != nil) && g.configuration.isSoleVoter(g.ReplicaID))
		}
		return nil
	})
	return (err == nil) && isSoleVoter
}

func (h *Host) saveStartNumber(startNumber uint64) error {
	result := make(chan error, 1)
	h.inbox.addCommand(func() {
		l := h.loop
		l.isSavingStartNumber = true
		l.log.SetStartNumber(startNumber)
		l.runAfterSync(l.log.RequiredCount(), syncWaiter{result: result})
	})
	return h.waitForResult(result)
}

// finishVerification lets the groups count this store's own responses.
func (l *eventLoop) finishVerification() {
	l.isSavingStartNumber = false
	for _, g := range *l.host.groups.Load() {
		l.markDirty(g)
	}
	l.host.reads.completeDecidedRounds()
}
