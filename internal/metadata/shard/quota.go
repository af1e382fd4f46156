package shard

import (
	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// The leader finds that a command exceeds its bucket's quota, and the shard refuses it. So a duplicate of an accepted
// command still succeeds, and a refused commit is decided for good. See journal/bucket-quotas.md.

// getQuotaExcess returns nil if the quota has room for the command. A leader of v0.4.0 passes on a client's field.
func (t *transaction) getQuotaExcess() *protocol.QuotaExcess {
	if t.command.Revision < protocol.Revision4 {
		return nil
	}
	return t.command.QuotaExcess
}

// checkQuota precedes the staging of bytes. It aborts their stripe, which may be nil, if it refuses them.
func (t *transaction) checkQuota(stripe *protocol.Stripe) *protocol.Error {
	excess := t.getQuotaExcess()
	if excess == nil {
		return nil
	}
	if stripe != nil {
		t.abortAttempt(stripe.AttemptId)
	}
	return protocol.Errorf(protocol.Code_QUOTA_EXCEEDED, "%s", excess.Describe())
}

// exceedsQuota reports whether the quota refuses the replacement of previous, which may be nil, by next.
func (t *transaction) exceedsQuota(previous *row.Version, next *protocol.Object) bool {
	if t.getQuotaExcess() == nil {
		return false
	}
	freedBytes := previous.GetObject().GetSize()
	if t.getRetentionPolicy(t.command.BucketId).RetainsVersions() {
		freedBytes = 0
	}
	return next.Size > freedBytes
}

// recordQuotaRefusal aborts a write.
func (t *transaction) recordQuotaRefusal(write writeRecord, commit *protocol.Commit) {
	var fingerprint uint64
	if t.mayHaveLostOutcome(write) {
		fingerprint = uncertainAbortFingerprint
	}
	outcome := &protocol.Outcome{Kind: protocol.OutcomeKind_OUTCOME_KIND_ABORTED, QuotaExcess: t.getQuotaExcess()}
	t.recordOutcome(write, fingerprint, t.addReceipt(outcome, commit))
}

// addStagedBytes counts content that an upload or a member of the command's bucket has received.
func (t *transaction) addStagedBytes(addedBytes uint64) {
	if addedBytes > 0 {
		t.updateBucket(t.command.BucketId, func(bucket *row.Bucket) { bucket.StagedBytes += addedBytes })
	}
}

// subtractStagedBytes undoes addStagedBytes, once the content is committed or discarded.
func (t *transaction) subtractStagedBytes(bucketID protocol.BucketID, removedBytes uint64) {
	if removedBytes > 0 {
		t.updateBucket(bucketID, func(bucket *row.Bucket) {
			bucket.StagedBytes -= min(removedBytes, bucket.StagedBytes)
		})
	}
}
