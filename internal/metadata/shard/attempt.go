package shard

import (
	"bytes"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// An attempt is accepted while it has a row in tableAttempts. Without one, it is
// dead if it has a row in tableDeadAttempts or its issue time is fenced, and pending
// otherwise. The only transitions are from pending to accepted, and to dead.

// getAttempt returns the row of an accepted attempt, or nil.
func (r *reader) getAttempt(attemptID []byte) *row.Attempt {
	attempt := &row.Attempt{}
	if !r.getRow(r.makeAttemptKey(attemptID), attempt) {
		return nil
	}
	if attempt.Stripe != nil {
		attempt.Stripe.AttemptId = slices.Clone(attemptID)
	}
	return attempt
}

// findOwner returns the row that holds the stripe of an original or a repair attempt, or nil.
func (r *reader) findOwner(attemptID []byte) *row.Attempt {
	attempt := r.getAttempt(attemptID)
	if attempt != nil && attempt.Stripe == nil {
		return r.getAttempt(attempt.OriginalAttemptId)
	}
	return attempt
}

// saveAttempt accepts an original attempt.
func (t *transaction) saveAttempt(attempt *row.Attempt) { t.replaceAttempt(nil, attempt) }

// replaceAttempt writes the row of an original attempt. previous is its present row, or nil.
func (t *transaction) replaceAttempt(previous, attempt *row.Attempt) {
	t.updateIndex(previous, attempt)
	attemptID := attempt.Stripe.AttemptId
	if !slices.Equal(previous.GetStripe().GetDiskIds(), attempt.Stripe.DiskIds) {
		t.setConcentrated(attemptID, t.command.IsConcentrated)
	}
	attempt.Stripe.AttemptId = nil
	t.setAttemptRow(attemptID, attempt)
	attempt.Stripe.AttemptId = attemptID
}

func (t *transaction) setAttemptRow(attemptID []byte, attempt *row.Attempt) {
	t.setRow(t.makeAttemptKey(attemptID), attempt)
	t.recentAttempts.addID(attemptID)
}

func (r *reader) hasDeadRow(attemptID []byte) bool {
	return r.getRow(r.makeKey(tableDeadAttempts).addBytes(attemptID), nil)
}

// isAttemptPending is the abort fence.
func (t *transaction) isAttemptPending(attemptID []byte) bool {
	if isIssueTimeFenced(t.state, decodeUnixMilli(attemptID)) {
		return false
	}
	return !t.recentAttempts.mayHaveRow(attemptID) ||
		(!t.getRow(t.makeAttemptKey(attemptID), nil) && !t.hasDeadRow(attemptID))
}

// fenceAttempt returns nil if the entry may accept an attempt that was staged on diskIDs.
func (t *transaction) fenceAttempt(attemptID []byte, diskIDs []protocol.DiskID) *protocol.Error {
	if !t.isAttemptPending(attemptID) || t.mayHaveLostAbort(attemptID) {
		return protocol.Errorf(
			protocol.Code_ATTEMPT_EXPIRED, "attempt %x was aborted, has expired or was already used", attemptID,
		)
	}
	for _, diskID := range diskIDs {
		_, isFenced := t.stats.FencedDisks[diskID]
		if isFenced {
			t.recordDeadAttempt(attemptID)
			return protocol.Errorf(
				protocol.Code_ATTEMPT_EXPIRED, "attempt %x uses disk %d, which is draining or removed", attemptID,
				diskID,
			)
		}
	}
	// The attempt stays pending, since its retry is checked against a newer map.
	if t.command.PlacementEpoch < t.state.MinPlacementEpoch {
		return protocol.Errorf(protocol.Code_STALE_MAP,
			"the placement of attempt %x was checked at epoch %d, expected at least %d",
			attemptID, t.command.PlacementEpoch, t.state.MinPlacementEpoch)
	}
	return t.checkIssueTime("attempt", attemptID, decodeUnixMilli(attemptID))
}

// abortAttempt makes a pending attempt dead. It queues no deletes, since an ID names no
// disks: the storage servers keep asking about a fragment until its verdict is final.
func (t *transaction) abortAttempt(attemptID []byte) {
	if t.isAttemptPending(attemptID) {
		t.recordDeadAttempt(attemptID)
	}
}

func (t *transaction) recordDeadAttempt(attemptID []byte) {
	if decodeUnixMilli(attemptID) >= t.state.HorizonUnixMs {
		t.setBytes(t.makeKey(tableDeadAttempts).addBytes(attemptID), nil)
		t.recentAttempts.addID(attemptID)
	}
}

// dropAttempt makes an accepted attempt dead.
func (t *transaction) dropAttempt(attemptID []byte) {
	t.deleteRow(t.makeAttemptKey(attemptID))
	t.recordDeadAttempt(attemptID)
}

func (t *transaction) queueStripeDeletion(stripe *protocol.Stripe) {
	for fragmentIndex, diskID := range stripe.DiskIds {
		fragmentID := stripe.FragmentID(fragmentIndex)
		t.queueDelete(diskID, fragmentID[:])
	}
}

// queueAttemptDeletion queues the deletion of every copy of a stripe. attempt may be nil.
// It returns the cost of the index rows that it wrote, in rows of a tick's budget.
func (t *transaction) queueAttemptDeletion(attempt *row.Attempt) (indexCost int) {
	if attempt == nil {
		return 0
	}
	previousRowCount := t.indexRowCount
	t.updateIndex(attempt, nil)
	t.queueStripeDeletion(attempt.Stripe)
	for _, retired := range attempt.RetiredCopies {
		t.queueDelete(retired.DiskId, retired.FragmentId)
	}
	for _, repairAttemptID := range listRepairAttempts(attempt) {
		t.dropAttempt(repairAttemptID[:])
	}
	t.setConcentrated(attempt.Stripe.AttemptId, false)
	t.dropAttempt(attempt.Stripe.AttemptId)
	return int(t.indexRowCount-previousRowCount) / 2
}

// listRepairAttempts returns the distinct repair attempts that staged a retained copy of the stripe.
func listRepairAttempts(attempt *row.Attempt) []protocol.AttemptID {
	var ids []protocol.AttemptID
	addID := func(encoded []byte) {
		id := protocol.AttemptID(encoded)
		if !bytes.Equal(id[:], attempt.Stripe.AttemptId) && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	for _, replacement := range attempt.Stripe.Replacements {
		addID(replacement.AttemptId)
	}
	for _, retired := range attempt.RetiredCopies {
		addID(retired.FragmentId)
	}
	return ids
}

// isCopyRetained reports whether the stripe of attempt references a copy, or readers may still use it.
func isCopyRetained(attempt *row.Attempt, diskID protocol.DiskID, fragmentID protocol.FragmentID) bool {
	stripe := attempt.GetStripe()
	fragmentIndex := fragmentID.Index()
	if fragmentIndex < len(stripe.GetDiskIds()) && stripe.DiskIds[fragmentIndex] == diskID &&
		stripe.FragmentID(fragmentIndex) == fragmentID {
		return true
	}
	return slices.ContainsFunc(attempt.GetRetiredCopies(), func(retired *row.Copy) bool {
		return retired.DiskId == diskID && protocol.FragmentID(retired.FragmentId) == fragmentID
	})
}

// GetVerdicts returns the verdict on each of a disk's fragments, all of which belong to this shard.
func (s *Shard) GetVerdicts(
	db *pebble.DB, diskID protocol.DiskID, fragmentIDs []protocol.FragmentID,
) ([]protocol.Verdict, error) {
	verdicts := make([]protocol.Verdict, len(fragmentIDs))
	cached := s.newCacheReader()
	for index := range fragmentIDs {
		if isCopyRetained(cached.findOwner(fragmentIDs[index][:protocol.AttemptIDSize]), diskID, fragmentIDs[index]) {
			verdicts[index] = protocol.Verdict_VERDICT_KEEP
		}
	}
	if !slices.Contains(verdicts, protocol.Verdict_VERDICT_PENDING) {
		return verdicts, nil
	}
	// The state comes from the same snapshot as the absence of a row, so a
	// replica whose rows are being removed answers pending, not dead.
	return runSnapshotQuery(s, db, func(r *reader) ([]protocol.Verdict, error) {
		getState := sync.OnceValue(r.readState)
		for index, verdict := range verdicts {
			if verdict == protocol.Verdict_VERDICT_PENDING {
				verdicts[index] = r.computeVerdict(diskID, fragmentIDs[index], getState)
			}
		}
		return verdicts, nil
	})
}

func (r *reader) computeVerdict(
	diskID protocol.DiskID, fragmentID protocol.FragmentID, getState func() *row.State,
) protocol.Verdict {
	attemptID := fragmentID.AttemptID()
	attempt := r.findOwner(attemptID[:])
	switch {
	case isCopyRetained(attempt, diskID, fragmentID):
		return protocol.Verdict_VERDICT_KEEP
	case attempt != nil || r.hasDeadRow(attemptID[:]) || isIssueTimeFenced(getState(), attemptID.UnixMilli()):
		return protocol.Verdict_VERDICT_DEAD
	}
	return protocol.Verdict_VERDICT_PENDING
}
