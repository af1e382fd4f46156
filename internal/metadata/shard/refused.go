package shard

import (
	"cmp"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// refusedContentID marks a row of tableReleases whose value is a refused stripe. A content ID is a log index, never 0.
const refusedContentID = 0

// releaseRefusedFragments runs after each command. If the command names the fragments of a dead attempt, it queues
// their deletion. A client chooses the attempt and the disks, but every copy of a dead attempt's fragments is dead.
func (t *transaction) releaseRefusedFragments() {
	if t.getRevision() < protocol.Revision1 {
		return
	}
	stripe := cmp.Or(t.command.GetCommit().GetStripe(), t.command.GetAttachAttempt().GetStripe())
	stripe = cmp.Or(stripe, t.command.GetReplaceStripe().GetStripe())
	replace := t.command.GetReplaceFragments()
	isAccepted := t.result.Error == nil && (t.result.Outcome == nil || t.result.Outcome.Version == t.index)
	switch {
	case isAccepted:
	case stripe != nil:
		t.releaseRefusedStripe(stripe)
	case replace != nil && t.hasDeadRow(replace.AttemptId):
		for index, fragmentIndex := range replace.FragmentIndexes {
			fragmentID := protocol.NewFragmentID(protocol.AttemptID(replace.AttemptId), int(fragmentIndex))
			t.queueDelete(replace.DiskIds[index], fragmentID[:])
		}
	}
}

// releaseRefusedStripe writes one row. The next tick merges such rows into one
// queue row per disk, so a contended key does not write k+m rows for each loser.
func (t *transaction) releaseRefusedStripe(stripe *protocol.Stripe) {
	// After any other refusal that leaves the attempt pending, a retry of the same command may succeed.
	switch t.result.Error.GetCode() {
	case protocol.Code_WRITE_ID_CONFLICT, protocol.Code_UPLOAD_NOT_FOUND, protocol.Code_INVALID_PART:
		t.abortAttempt(stripe.AttemptId)
	}
	if t.hasDeadRow(stripe.AttemptId) {
		locations := &protocol.Stripe{AttemptId: stripe.AttemptId, DiskIds: stripe.DiskIds}
		t.setRow(t.makeReleaseKey(refusedContentID), locations)
	}
}
