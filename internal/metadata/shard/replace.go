package shard

import (
	"bytes"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// RelocateFragments returns a copy of stripe with the locations that replace assigns.
func RelocateFragments(stripe *protocol.Stripe, replace *protocol.ReplaceFragments) *protocol.Stripe {
	stripe = stripe.CloneVT()
	stripe.Replacements = slices.DeleteFunc(stripe.Replacements, func(replacement *protocol.Replacement) bool {
		return slices.Contains(replace.FragmentIndexes, replacement.FragmentIndex)
	})
	for index, fragmentIndex := range replace.FragmentIndexes {
		stripe.DiskIds[fragmentIndex] = replace.DiskIds[index]
		stripe.Replacements = append(
			stripe.Replacements, &protocol.Replacement{FragmentIndex: fragmentIndex, AttemptId: replace.AttemptId},
		)
	}
	return stripe
}

// HasSameLocations reports whether two valid stripes name the same fragment IDs on the same disks.
func HasSameLocations(first, second *protocol.Stripe) bool {
	if !slices.Equal(first.DiskIds, second.DiskIds) {
		return false
	}
	for fragmentIndex := range first.DiskIds {
		if first.FragmentID(fragmentIndex) != second.FragmentID(fragmentIndex) {
			return false
		}
	}
	return true
}

func (t *transaction) applyReplaceFragments(replace *protocol.ReplaceFragments) *protocol.Error {
	originalID := replace.Expected.AttemptId
	if bytes.Equal(t.getAttempt(replace.AttemptId).GetOriginalAttemptId(), originalID) {
		return nil
	}
	err := t.fenceAttempt(replace.AttemptId, replace.DiskIds)
	if err != nil {
		return err
	}
	attempt := t.getAttempt(originalID)
	if attempt.GetStripe() == nil {
		t.recordDeadAttempt(replace.AttemptId)
		return protocol.Errorf(protocol.Code_NOT_FOUND, "stripe %x is not referenced", originalID)
	}
	if !HasSameLocations(attempt.Stripe, replace.Expected) {
		t.recordDeadAttempt(replace.AttemptId)
		return protocol.Errorf(
			protocol.Code_PRECONDITION_FAILED, "stripe %x no longer has the expected locations", originalID,
		)
	}
	t.relocateStripe(attempt, RelocateFragments(attempt.Stripe, replace), replace.FragmentIndexes)
	return nil
}

// relocateStripe gives attempt the descriptor relocated, and retires the present copies of retiredIndexes.
func (t *transaction) relocateStripe(attempt *row.Attempt, relocated *protocol.Stripe, retiredIndexes []uint32) {
	previous := attempt.CloneVT()
	for _, fragmentIndex := range retiredIndexes {
		fragmentID := attempt.Stripe.FragmentID(int(fragmentIndex))
		attempt.RetiredCopies = append(attempt.RetiredCopies, &row.Copy{
			FragmentId: fragmentID[:], DiskId: attempt.Stripe.DiskIds[fragmentIndex], RetiredIndex: t.index,
		})
	}
	t.queueGarbage(t.index, &row.Garbage{AttemptId: relocated.AttemptId})
	attempt.Stripe = relocated
	t.replaceAttempt(previous, attempt)
	if t.getRevision() == protocol.Revision0 {
		t.setAttemptRow(t.command.GetReplaceFragments().AttemptId, &row.Attempt{OriginalAttemptId: relocated.AttemptId})
	} else {
		t.saveRepairAttempts(previous, attempt)
	}
	if attempt.Key != "" {
		t.updateEmbeddedStripe(attempt)
	}
}

// saveRepairAttempts writes the row of each repair attempt whose referenced fragments differ between
// previous and next, two states of an original attempt's row. previous may be nil.
func (t *transaction) saveRepairAttempts(previous, next *row.Attempt) {
	for _, id := range listRepairAttempts(next) {
		entries := appendIndexEntries(nil, id, next, allPartitions)
		if slices.Equal(entries, appendIndexEntries(nil, id, previous, allPartitions)) {
			continue
		}
		repair := &row.Attempt{OriginalAttemptId: next.Stripe.AttemptId}
		for _, entry := range entries {
			fragment := &row.IndexedFragment{DiskId: entry.diskID, Hash: entry.Hash}
			repair.IndexedFragments = append(repair.IndexedFragments, fragment)
		}
		t.setAttemptRow(id[:], repair)
	}
}

// updateEmbeddedStripe updates the version row's copy of a stripe, or removes that of a retired one. The copy in a
// garbage row is expensive to find, so all present garbage is marked as stale instead.
func (t *transaction) updateEmbeddedStripe(attempt *row.Attempt) {
	bucketID := protocol.AttemptID(attempt.Stripe.AttemptId).BucketID()
	version := t.getVersion(bucketID, attempt.Key)
	if bytes.Equal(version.GetStripe().GetAttemptId(), attempt.Stripe.AttemptId) {
		t.refreshStripe(version)
		t.setRow(t.makeVersionKey(bucketID, attempt.Key), version)
	} else if t.state.StaleGarbageMs <= t.state.ShardTimeMs {
		t.state.StaleGarbageMs = t.state.ShardTimeMs + 1
		t.saveState()
	}
}

// queueRetiredCopyDeletion queues the deletion of the copies that the entry at retiredIndex replaced.
func (t *transaction) queueRetiredCopyDeletion(attemptID []byte, retiredIndex uint64) {
	attempt := t.getAttempt(attemptID)
	if attempt == nil {
		return
	}
	previous := attempt.CloneVT()
	attempt.RetiredCopies = slices.DeleteFunc(attempt.RetiredCopies, func(retired *row.Copy) bool {
		if retired.RetiredIndex == retiredIndex {
			t.queueDelete(retired.DiskId, retired.FragmentId)
		}
		return retired.RetiredIndex == retiredIndex
	})
	t.replaceAttempt(previous, attempt)
	remainingIDs := listRepairAttempts(attempt)
	for _, id := range listRepairAttempts(previous) {
		if !slices.Contains(remainingIDs, id) {
			t.dropAttempt(id[:])
		}
	}
}
