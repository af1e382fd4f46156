package shard

import (
	"cmp"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// isProbe reports a commit without content. It returns the recorded outcome or
// records a failed precondition; otherwise its outcome has kind UNRECORDED.
func isProbe(commit *protocol.Commit) bool {
	return commit.Object.Size > 0 && commit.Stripe == nil && len(commit.UploadId) == 0 && len(commit.InlineData) == 0
}

// getVersion returns the current version of a key, or nil.
func (r *reader) getVersion(bucketID protocol.BucketID, key string) *row.Version {
	version := &row.Version{}
	if !r.getRow(r.makeVersionKey(bucketID, key), version) {
		return nil
	}
	return version
}

// commitContent connects decideCommit to the staged content of a commit.
type commitContent struct {
	// check fences the content. It is not called for a write that has an outcome.
	check func() *protocol.Error
	// accept makes version, which has its object, the owner of the content. It is nil for a probe.
	accept func(version *row.Version)
}

func (t *transaction) applyCommit(commit *protocol.Commit) *protocol.Error {
	var completion *completion
	content := commitContent{check: func() (err *protocol.Error) {
		completion, err = t.checkContent(commit)
		return err
	}}
	if !isProbe(commit) {
		content.accept = func(version *row.Version) { t.acceptContent(commit, completion, version) }
	}
	err := t.decideCommit(commit, content)
	outcome := t.result.Outcome
	isDecided := (err == nil) && (outcome.Kind != protocol.OutcomeKind_OUTCOME_KIND_UNRECORDED)
	if isDecided && (outcome.Version != t.index) {
		t.releaseStagedContent(commit)
	}
	return err
}

// decideCommit holds the rules of a put of the command's key, wherever its content is. It sets the result's outcome,
// and has called content.accept if that has the version t.index. Otherwise the content stays with the caller.
func (t *transaction) decideCommit(commit *protocol.Commit, content commitContent) *protocol.Error {
	write := t.locateWrite(t.command.BucketId, t.command.Key, commit.Write)
	fingerprint := computeFingerprint(commit.Object, commit.Condition)
	isDecided, err := t.replayOutcome(write, fingerprint)
	if err != nil {
		return err
	} else if isDecided {
		t.result.IsReplayed = true
		current := t.getVersion(t.command.BucketId, t.command.Key).GetObject()
		t.result.IsImmutable = current.GetIsImmutable() && (current.Version == t.result.Outcome.GetVersion())
		return nil
	}
	err = t.checkBucket()
	if err == nil {
		err = content.check()
	}
	if err != nil {
		return err
	}
	var previous *row.Version
	if !t.hasOnlyNewKeys {
		previous = t.getVersion(t.command.BucketId, t.command.Key)
	}
	isConditionMet := t.meetsCondition(commit.Condition, previous.GetObject())
	isViolation, uncompared := t.matchRequiredContent(previous, commit)
	switch {
	case isConditionMet && (previous != nil) && t.command.IsCreateOnly && (t.getRevision() >= protocol.Revision2):
		refusal := t.addReceipt(newFailedOutcome(previous), commit)
		refusal.LacksWriteGrant = true
		t.recordOutcome(write, fingerprint, refusal)
	case !isConditionMet || isViolation:
		outcome := t.addReceipt(newFailedOutcome(previous), commit)
		outcome.ViolatesImmutability = isConditionMet && (t.getRevision() >= protocol.Revision2)
		t.recordOutcome(write, fingerprint, outcome)
	case uncompared != nil:
		t.result.Outcome = &protocol.Outcome{RequiredContent: uncompared}
	case content.accept == nil:
		t.result.Outcome = &protocol.Outcome{PreviousVersion: previous.GetObject().GetVersion()}
	default:
		if previous.GetObject().GetIsImmutable() && (t.getRevision() >= protocol.Revision2) {
			commit.Object.IsImmutable = true
			// The content is the same, and a client of v0.2.0 sends no CRC.
			commit.Object.Crc64 = cmp.Or(commit.Object.Crc64, previous.Object.Crc64)
		}
		if t.getRevision() >= protocol.Revision2 {
			commit.Object.IsDeleteMarker = false
			t.extendHistory(previous, commit.Object)
		}
		t.result.IsImmutable = commit.Object.IsImmutable
		t.inheritTags(previous, commit)
		t.inheritRunEvidence(previous.GetObject(), commit)
		version := t.newVersion(commit)
		content.accept(version)
		t.replaceVersion(previous, version)
		t.recordOutcome(write, fingerprint, t.addReceipt(t.newCommittedOutcome(previous, commit.Object), commit))
	}
	return nil
}

// addReceipt returns outcome with the commit's receipt. Replicas of revision 0 record none.
func (t *transaction) addReceipt(outcome *protocol.Outcome, commit *protocol.Commit) *protocol.Outcome {
	if t.command.Revision >= protocol.Revision1 {
		outcome.Receipt = commit.Receipt
	}
	return outcome
}

// checkContent fences a commit. For an upload it returns the parts to install.
func (t *transaction) checkContent(commit *protocol.Commit) (*completion, *protocol.Error) {
	if commit.Stripe != nil {
		return nil, t.fenceAttempt(commit.Stripe.AttemptId, commit.Stripe.DiskIds)
	}
	if len(commit.UploadId) > 0 {
		return t.checkCompletion(commit)
	}
	return nil, nil
}

// newVersion returns the row of a committed object, without staged content.
func (t *transaction) newVersion(commit *protocol.Commit) *row.Version {
	object := commit.Object
	object.Version = t.index
	object.ModifiedUnixMs = t.getEventUnixMs()
	object.WriteId = commit.Write.Id
	if t.getRevision() >= protocol.Revision4 {
		object.OriginVersion = 0
	}
	return &row.Version{Object: object, InlineData: commit.InlineData, ModifiedMs: t.newTimeStamp()}
}

// acceptContent makes version the owner of the commit's staged data.
func (t *transaction) acceptContent(commit *protocol.Commit, completion *completion, version *row.Version) {
	version.Stripe = commit.Stripe
	if commit.Span != nil {
		version.Span = protocol.ResolveStagedSpan(commit.Stripe, commit.Span)
	}
	if commit.Stripe != nil {
		t.saveAttempt(&row.Attempt{Stripe: commit.Stripe, Key: t.command.Key})
	}
	if completion != nil {
		t.completeUpload(completion, version)
	}
}

// releaseStagedContent frees the data of a commit whose write is decided. Data
// that a version owns is not affected, and a multipart upload can be committed again.
func (t *transaction) releaseStagedContent(commit *protocol.Commit) {
	if commit.Stripe != nil {
		t.abortAttempt(commit.Stripe.AttemptId)
	}
	if len(commit.UploadId) > 0 {
		upload := t.getUpload(t.command.BucketId, t.command.Key, commit.UploadId)
		if (upload != nil) && !upload.Upload.IsMultipart && (t.checkUploadOwner(upload) == nil) {
			t.abortUpload(t.command.BucketId, upload)
		}
	}
}

func (t *transaction) applyDelete(deletion *protocol.Delete) *protocol.Error {
	return t.decideWrite(computeFingerprint(nil, deletion.Condition), func(previous *row.Version) *protocol.Outcome {
		if !t.meetsCondition(deletion.Condition, previous.GetObject()) {
			return newFailedOutcome(previous)
		}
		isFenced := (deletion.Condition != nil) && (deletion.Condition.IfRenewalIndex != nil)
		marker := t.addDeleteMarker(previous, isFenced && (t.getRevision() >= protocol.Revision3))
		if previous != nil {
			t.removeCurrent(previous)
		}
		return t.newCommittedOutcome(previous, marker)
	})
}

func (t *transaction) removeCurrent(current *row.Version) {
	t.replaceVersion(current, nil)
	if t.command.IsWriteOnce {
		t.saveTombstone(current)
	}
}

// replaceVersion changes the command's key from previous to next. Either may be nil.
func (t *transaction) replaceVersion(previous, next *row.Version) {
	previousObject := previous.GetObject()
	if (t.getRevision() >= protocol.Revision3) && mayLackSuccession(previous, t.state.ClockUnixMs) {
		previousObject = t.inferSuccession(t.command.BucketId, t.command.Key, previousObject)
	}
	t.recordSuccession(previousObject, next.GetObject())
	key := t.makeVersionKey(t.command.BucketId, t.command.Key)
	if next == nil {
		t.deleteRow(key)
	} else {
		t.markRunCommit(previous.GetObject(), next.Object)
		t.setRow(key, next)
		t.changedKeys = append(t.changedKeys, ChangedKey{
			BucketID: t.command.BucketId, Key: t.command.Key, Version: t.index, Object: next.Object,
		})
	}
	if previous != nil {
		t.retireVersion(t.command.BucketId, t.command.Key, previous)
	}
	t.updateManifestIndex(next.GetObject())
	t.updateCounters(previous.GetObject(), next.GetObject())
}

func newFailedOutcome(previous *row.Version) *protocol.Outcome {
	return &protocol.Outcome{
		Kind: protocol.OutcomeKind_OUTCOME_KIND_PRECONDITION_FAILED, PreviousVersion: previous.GetObject().GetVersion(),
	}
}

// newCommittedOutcome describes a write that has added or removed subject, which may be nil.
func (t *transaction) newCommittedOutcome(previous *row.Version, subject *protocol.Object) *protocol.Outcome {
	outcome := &protocol.Outcome{
		Kind:            protocol.OutcomeKind_OUTCOME_KIND_COMMITTED,
		Version:         t.index,
		PreviousVersion: previous.GetObject().GetVersion(),
		ModifiedUnixMs:  t.getEventUnixMs(),
	}
	if t.getRevision() >= protocol.Revision2 {
		outcome.VersionId = subject.GetVersionId()
		outcome.IsDeleteMarker = subject.GetIsDeleteMarker()
	}
	return outcome
}
