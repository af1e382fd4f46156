package shard

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// These are the shard's parts of the protocol of package runfence. An intent is identified by a log index, and
// Object.renewal_index only grows, so a condition on either that has failed once fails for good.

// maxIntentHolderCount bounds the nonzero elements of Intent.holder_ids.
const maxIntentHolderCount = 64

func validateRunCommand(command *protocol.Command) error {
	if command.Revision < protocol.Revision3 {
		return newInvalidError("intents, renewals and fences need v0.4.0 on every metadata server")
	}
	hashCount := len(command.GetOpenIntent().GetDirectories().GetHashes())
	if hashCount > protocol.MaxDirectoryHashCount {
		return newInvalidError("the intent has %d directory hashes, the limit is %d",
			hashCount, protocol.MaxDirectoryHashCount)
	}
	subdirectoryBytes := len(command.GetFenceManifest().GetSubdirectory())
	if subdirectoryBytes > protocol.MaxKeyBytes {
		return newInvalidError("the fence's subdirectory has %d bytes, the limit is %d",
			subdirectoryBytes, protocol.MaxKeyBytes)
	}
	return nil
}

func (p keyspace) makeIntentKey(bucketID protocol.BucketID, key string) rowKey {
	return p.makeKey(tableIntents).addBucketID(bucketID).addString(key)
}

// getIntent returns the open intent of the command's key, or nil. One from before a deletion of the bucket is void.
func (t *transaction) getIntent() *row.Intent {
	intent := &row.Intent{}
	isFound := t.getRow(t.makeIntentKey(t.command.BucketId, t.command.Key), intent)
	if !isFound || (intent.Index < t.getSealState().deletionIndex) {
		return nil
	}
	return intent
}

func (t *transaction) deleteIntent() { t.deleteRow(t.makeIntentKey(t.command.BucketId, t.command.Key)) }

func (t *transaction) applyOpenIntent() *protocol.Error {
	err := t.checkBucket()
	if err != nil {
		return err
	}
	directories := t.command.GetOpenIntent().GetDirectories()
	sourceID := t.command.GetOpenIntent().GetSourceId()
	intent := t.getIntent()
	claimedID := cmp.Or(intent.GetSourceId(), sourceID)
	// The objects of an interrupted publisher are an incomplete run.
	keepsIdleClaim := (sourceID == protocol.InPlaceSourceID) && (t.getRevision() >= protocol.Revision5)
	if t.isClaimIdle(intent) && !keepsIdleClaim {
		claimedID = sourceID
	}
	if (sourceID != 0) && (sourceID != claimedID) {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"source %x has claimed the intent, and the command has source_id %x", claimedID, sourceID)
	}
	// A new index keeps the previous source from recording a commit of members that the next one replaces.
	isTakeover := (intent.GetSourceId() != 0) && (intent.SourceId != claimedID)
	if (intent == nil) || (isTakeover && (t.getRevision() >= protocol.Revision5)) {
		intent = &row.Intent{Index: t.index, Directories: cmp.Or(intent.GetDirectories(), directories)}
		timer := &row.Timer{BucketId: t.command.BucketId, Key: t.command.Key, IntentIndex: t.index}
		t.startTimer(queueStageTimers, t.state.ShardTimeMs, t.index, timer)
	}
	intent.Directories = protocol.MergeDirectorySets(intent.Directories, directories)
	intent.SourceId = claimedID
	if (t.getRevision() >= protocol.Revision4) && (sourceID == claimedID) {
		intent.ClaimTimeoutMs = t.command.GetOpenIntent().GetClaimTimeoutMs()
	}
	addIntentHolder(intent, t.command.GetOpenIntent().GetHolderId())
	intent.LastActiveMs = t.state.ShardTimeMs
	t.setRow(t.makeIntentKey(t.command.BucketId, t.command.Key), intent)
	t.result.IntentIndex = intent.Index
	return nil
}

// isClaimIdle reports whether the claim of intent, which may be nil, has timed out. The intent stays open.
func (t *transaction) isClaimIdle(intent *row.Intent) bool {
	timeoutMs := intent.GetClaimTimeoutMs()
	return (timeoutMs != 0) && (t.state.ShardTimeMs-intent.LastActiveMs > timeoutMs)
}

func addIntentHolder(intent *row.Intent, holderID uint64) {
	switch {
	case slices.Contains(intent.HolderIds, holderID):
	case len(intent.HolderIds) < maxIntentHolderCount:
		intent.HolderIds = append(intent.HolderIds, holderID)
	case !slices.Contains(intent.HolderIds, 0):
		intent.HolderIds = append(intent.HolderIds, 0)
	}
}

// releaseIntent removes holderID, or every holder if that is 0, and aborts the intent if none remains.
func (t *transaction) releaseIntent(intent *row.Intent, holderID uint64) {
	if (holderID == 0) || slices.Equal(intent.HolderIds, []uint64{holderID}) {
		t.deleteIntent()
		return
	}
	intent.HolderIds = slices.DeleteFunc(intent.HolderIds, func(id uint64) bool { return id == holderID })
	t.setRow(t.makeIntentKey(t.command.BucketId, t.command.Key), intent)
}

// expireIntentTimer aborts the timer's intent if it has been idle since before activeSinceMs.
func (t *transaction) expireIntentTimer(timer *row.Timer, activeSinceMs uint64) {
	key := t.makeIntentKey(timer.BucketId, timer.Key)
	intent := &row.Intent{}
	switch {
	case !t.getRow(key, intent) || (intent.Index != timer.IntentIndex):
	case intent.LastActiveMs >= activeSinceMs:
		t.startTimer(queueStageTimers, intent.LastActiveMs, intent.Index, timer)
	default:
		t.deleteRow(key)
	}
}

func (t *transaction) applyFenceManifest(request *protocol.FenceManifest) *protocol.Error {
	err := t.checkBucket()
	if err != nil {
		return err
	}
	intent := t.getIntent()
	hasIntent := (intent != nil) && intent.Directories.HoldsDirectory(request.Subdirectory)
	if hasIntent && !request.KeepsIntent {
		t.releaseIntent(intent, request.HolderId)
	}
	t.result.Fence = newFenceResult(t.getVersion(t.command.BucketId, t.command.Key).GetObject())
	t.result.Fence.HasIntent = hasIntent && request.KeepsIntent
	t.result.Fence.IsClaimIdle = t.isClaimIdle(intent)
	return nil
}

// newFenceResult describes a key without an intent. current is nil for an absent key.
func newFenceResult(current *protocol.Object) *protocol.FenceResult {
	return &protocol.FenceResult{
		Version: current.GetVersion(), RenewalIndex: current.GetRenewalIndex(),
		ModifiedUnixMs: current.GetModifiedUnixMs(),
	}
}

// ReadFence returns the result of every FenceManifest of key, unless it sets HasIntent. It reads one snapshot,
// since a commit replaces the intent by the manifest.
func (s *Shard) ReadFence(db *pebble.DB, bucketID protocol.BucketID, key string) (*protocol.FenceResult, error) {
	return runSnapshotQuery(s, db, func(r *reader) (*protocol.FenceResult, error) {
		result := newFenceResult(r.getVersion(bucketID, key).GetObject())
		result.HasIntent = r.getRow(r.makeIntentKey(bucketID, key), nil)
		_, err := s.checkQueriedBucket(bucketID)
		return result, err
	})
}

func (t *transaction) applyRenewVersion(request *protocol.RenewVersion) *protocol.Error {
	current := t.getVersion(t.command.BucketId, t.command.Key)
	if current == nil {
		return cmp.Or(t.checkBucket(), newAbsentKeyError(t.command.Key))
	}
	if current.Object.Version != request.Version {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"key has version %d, expected %d", current.Object.Version, request.Version)
	}
	object := current.Object
	isRevision5 := t.getRevision() >= protocol.Revision5
	if isRevision5 {
		t.recordRunEvidence(object, request)
	}
	if !isRevision5 || (request.ManifestWait != protocol.ManifestWait_MANIFEST_WAIT_END) {
		object.RenewalIndex = t.index
		object.IsImmutable = object.IsImmutable || request.MakesImmutable
	}
	t.setRow(t.makeVersionKey(t.command.BucketId, t.command.Key), current)
	return nil
}

// recordRunEvidence applies the fields of Revision5 of a renewal, before that makes object immutable.
func (t *transaction) recordRunEvidence(object *protocol.Object, request *protocol.RenewVersion) {
	if (object.PartCount > 0) && (len(request.ContentChecksum) == len(object.Checksum)) {
		object.ContentChecksum = request.ContentChecksum
	}
	if request.MarksRunCommit && runfence.IsManifestKey(t.command.Key) {
		object.IsRunCommit = new(true)
	}
	switch request.ManifestWait {
	case protocol.ManifestWait_MANIFEST_WAIT_BEGIN:
		object.AwaitsManifest = object.AwaitsManifest || !object.IsImmutable
	case protocol.ManifestWait_MANIFEST_WAIT_END:
		object.AwaitsManifest = false
	case protocol.ManifestWait_MANIFEST_WAIT_UNCHANGED:
	}
}

// inheritRunEvidence replaces what the sender of commit has set in the fields of Revision5. The replacement of
// an immutable version has its bytes, as after a change of metadata, and so keeps them. previous may be nil.
func (t *transaction) inheritRunEvidence(previous *protocol.Object, commit *protocol.Commit) {
	if t.getRevision() < protocol.Revision5 {
		return
	}
	object := commit.Object
	object.ContentChecksum = nil
	object.AwaitsManifest = previous.GetAwaitsManifest()
	object.InheritsManifestType = previous.GetIsImmutable() && runfence.IsManifestKey(t.command.Key) &&
		previous.HasManifestType()
	if !previous.GetIsImmutable() || (object.PartCount == 0) {
		return
	}
	// Without a comparison, only the CRCs may have agreed.
	if (commit.Comparison != nil) || previous.HasSameChecksum(object) {
		object.ContentChecksum = previous.ContentChecksum
		if previous.PartCount == 0 {
			object.ContentChecksum = previous.Checksum
		}
	}
}

// meetsCondition is Condition.IsMet for the command's key, with the fields of Revision3. Below that revision they
// hold, since the shard has applied no fence and no renewal. Both arguments may be nil.
func (t *transaction) meetsCondition(condition *protocol.Condition, current *protocol.Object) bool {
	if (condition != nil) && (t.getRevision() >= protocol.Revision3) {
		if (condition.IfRenewalIndex != nil) && (*condition.IfRenewalIndex != current.GetRenewalIndex()) {
			return false
		}
		if (condition.IfIntentIndex != 0) && (condition.IfIntentIndex != t.getIntent().GetIndex()) {
			return false
		}
		if t.mayBeRemovedSince(condition.IfNotRemovedSince) {
			return false
		}
		if condition.IfHistoryKept && t.destroysVersion(current) {
			return false
		}
	}
	return condition.IsMet(current)
}

// requiresIntent reports whether the command is a Commit or an Undelete on the condition of an intent.
func (t *transaction) requiresIntent() bool {
	condition := cmp.Or(t.command.GetCommit().GetCondition(), t.command.GetUndelete().GetCondition())
	return condition.GetIfIntentIndex() != 0
}

// markRunCommit sets Object.is_run_commit of a version that becomes current, whatever the sender or its history says.
// previous is the version that it replaces, or nil.
func (t *transaction) markRunCommit(previous, object *protocol.Object) {
	if t.getRevision() < protocol.Revision4 {
		return
	}
	isSourceMarked := object.GetIsRunCommit()
	object.IsRunCommit = nil
	if !runfence.IsManifestKey(t.command.Key) {
		return
	}
	// The intent orders the undelete of an ordinary file against removals, but does not make it a run.
	isUndelete := (t.getRevision() >= protocol.Revision5) && (t.command.GetUndelete() != nil)
	if isUndelete && !isSourceMarked && !object.HasManifestType() {
		object.IsRunCommit = new(false)
		return
	}
	// The key has held these bytes ever since the run's commit.
	isInherited := (t.getRevision() >= protocol.Revision5) && (t.command.GetCommit() != nil) &&
		previous.GetIsImmutable() && previous.GetIsRunCommit()
	object.IsRunCommit = new(t.requiresIntent() || isInherited)
}

// closeCommittedIntent follows the command's operation.
func (t *transaction) closeCommittedIntent() {
	isCommitted := t.result.Outcome.GetVersion() == t.index
	if t.requiresIntent() && isCommitted && (t.getRevision() >= protocol.Revision3) {
		t.deleteIntent()
		t.closeRecordedRunUploads()
	}
}

// applySyncBucket stops the passes over lifecycle rules that predate a change of the bucket.
func (t *transaction) applySyncBucket(request *protocol.SyncBucket) {
	epoch := request.GetMinBucketEpoch()
	if (t.getRevision() >= protocol.Revision3) && (epoch > t.buckets[t.command.BucketId].GetMinExpiryEpoch()) {
		t.updateBucket(t.command.BucketId, func(bucket *row.Bucket) { bucket.MinExpiryEpoch = epoch })
	}
}

// checkExpiryEpoch precedes the command's operation.
func (t *transaction) checkExpiryEpoch() *protocol.Error {
	if (t.command.ExpiryEpoch == 0) || (t.getRevision() < protocol.Revision3) {
		return nil
	}
	return t.command.CheckExpiryEpoch(t.buckets[t.command.BucketId].GetMinExpiryEpoch())
}
