package shard

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A run upload holds members: files that are durable, but that no lookup sees. See journal/publish-until.md.
//
// Invariant: a staged span or upload belongs to exactly one member row. The entry that deletes the row either gives
// the content to a version or releases it. No reader has seen it, so its release needs no read lease.

// memberReleaseTag, with a bucket ID, takes the place of the part ID in the release of a run upload.
const (
	memberReleaseTag  = 'M'
	memberReleaseSize = 5
)

// validateRunUpload checks Command.run_upload, for the operations that read it.
func validateRunUpload(command *protocol.Command) error {
	name := command.RunUpload
	switch operation := command.Operation.(type) {
	case *protocol.Command_StagePack, *protocol.Command_CommitMembers, *protocol.Command_RenewRunUpload,
		*protocol.Command_AbortRunUpload:
	case *protocol.Command_CreateUpload:
		if !createsMember(command) {
			return nil
		}
		if operation.CreateUpload.GetUpload().GetIsMultipart() {
			return newInvalidError("the upload of a member has is_multipart")
		}
	default:
		return nil
	}
	if command.Revision < protocol.Revision4 {
		return newInvalidError("a run upload needs v0.5.0 on every metadata server")
	}
	keys := []string{command.Key}
	for _, member := range command.GetPack().GetMembers() {
		keys = append(keys, member.GetKey())
	}
	for _, key := range keys {
		if !strings.HasSuffix(name.GetPrefix(), "/") || !strings.HasPrefix(key, name.Prefix) {
			return newInvalidError(
				"run upload has prefix %.100q, expected one that ends with a slash and begins %.100q",
				name.GetPrefix(), key)
		}
	}
	return cmp.Or(
		validateLength("owner_key_id", len(name.OwnerKeyId), protocol.MaxKeyBytes), validateRecordCommand(command),
	)
}

// createsMember requires a CreateUpload. Earlier replicas ignore its run_upload.
func createsMember(command *protocol.Command) bool {
	return (command.RunUpload != nil) && (command.Revision >= protocol.Revision4)
}

func validateCommitMembers(pack *protocol.CommitPack) error {
	for _, member := range pack.Members {
		hasContent := (pack.Stripe != nil) || (member.Span != nil) || (len(member.InlineData) > 0)
		if hasContent || (member.Object.PartCount > 0) {
			return newInvalidError("the commit of member %.100q has content or part_count, expected neither",
				member.Key)
		}
		if len(member.Parts) > 0 {
			err := validateCommitParts(&protocol.Commit{Object: member.Object, Parts: member.Parts})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (p keyspace) makeRunUploadKey(bucketID protocol.BucketID, name *protocol.RunUploadName) rowKey {
	key := p.makeKey(tableRunUploads).addBucketID(bucketID).addEscaped(name.GetPrefix())
	return key.addByte(0).addByte(0).addString(name.GetOwnerKeyId())
}

func (p keyspace) makeMemberKey(runUploadID uint64, key string) rowKey {
	return p.makeKey(tableMembers).addUint64(runUploadID).addString(key)
}

// getRunUpload returns nil for an absent row.
func (r *reader) getRunUpload(bucketID protocol.BucketID, name *protocol.RunUploadName) *row.RunUpload {
	runUpload := &row.RunUpload{}
	if !r.getRow(r.makeRunUploadKey(bucketID, name), runUpload) {
		return nil
	}
	return runUpload
}

// getMember returns nil for an absent row.
func (r *reader) getMember(runUploadID uint64, key string) *row.Member {
	member := &row.Member{}
	if !r.getRow(r.makeMemberKey(runUploadID, key), member) {
		return nil
	}
	return member
}

// findRunUpload returns the command's run upload, or nil. It closes one from before a deletion of the bucket.
func (t *transaction) findRunUpload() *row.RunUpload {
	runUpload := t.getRunUpload(t.command.BucketId, t.command.RunUpload)
	if (runUpload != nil) && (runUpload.Id < t.getSealState().deletionIndex) {
		t.closeRunUpload(t.command.BucketId, runUpload)
		return nil
	}
	return runUpload
}

// renewRunUpload creates the command's run upload if it is absent, and returns its ID. It requires checkBucket.
func (t *transaction) renewRunUpload() uint64 {
	bucketID := t.command.BucketId
	name := t.command.RunUpload
	usesStageTimeout := name.UsesStageTimeout && (t.getRevision() >= protocol.Revision5)
	runUpload := t.findRunUpload()
	if runUpload == nil {
		runUpload = &row.RunUpload{Name: name, Id: t.index, CreatedUnixMs: t.command.LeaderUnixMs}
		runUpload.UsesStageTimeout = usesStageTimeout
		timer := &row.Timer{BucketId: bucketID, RunUpload: name, RunUploadId: t.index}
		t.startTimer(selectTimerQueue(runUpload), t.state.ShardTimeMs, t.index, timer)
	}
	runUpload.UsesStageTimeout = runUpload.UsesStageTimeout && usesStageTimeout
	if t.command.GetRenewRunUpload().GetPreparesCommit() && (t.getRevision() >= protocol.Revision5) {
		runUpload.PreparedIndex = t.index
	}
	runUpload.LastActiveMs = t.state.ShardTimeMs
	runUpload.ActiveUnixMs = t.command.LeaderUnixMs
	t.setRow(t.makeRunUploadKey(bucketID, name), runUpload)
	t.result.RunUploadId = runUpload.Id
	return runUpload.Id
}

func selectTimerQueue(runUpload *row.RunUpload) queue {
	if runUpload.UsesStageTimeout && (runUpload.PreparedIndex == 0) {
		return queueStageTimers
	}
	return queueMultipartTimers
}

// closeRunUpload hides the members at once, since no later run upload has the same ID. Ticks then release them.
func (t *transaction) closeRunUpload(bucketID protocol.BucketID, runUpload *row.RunUpload) {
	t.deleteRow(t.makeRunUploadKey(bucketID, runUpload.Name))
	t.releaseCommitRecord(bucketID, runUpload)
	suffix := rowKey{memberReleaseTag}.addBucketID(bucketID)
	t.queueRelease(runUpload.Id, suffix)
	if runUpload.HasRecordChunks {
		t.queueRelease(runUpload.Id|recordChunkFlag, suffix)
	}
}

// closeRunUploads closes the run uploads below rows that were created before endIndex.
func (t *transaction) closeRunUploads(rows rowKey, endIndex uint64) {
	for key, value := range t.scanPrefix(rows) {
		runUpload := &row.RunUpload{}
		if t.decodeRow(key, value, runUpload) && (runUpload.Id < endIndex) {
			t.closeRunUpload(protocol.BucketID(binary.BigEndian.Uint32(t.trimTable(key))), runUpload)
		}
	}
}

// expireRunUploadTimer closes the timer's run upload if it has been idle since before activeSinceMs.
// A timer moves to the other queue if the timeout has changed.
func (t *transaction) expireRunUploadTimer(queue queue, timer *row.Timer, activeSinceMs uint64) {
	runUpload := t.getRunUpload(timer.BucketId, timer.RunUpload)
	switch {
	case runUpload.GetId() != timer.RunUploadId:
	case queue != selectTimerQueue(runUpload):
		// The cursor of that queue may have passed LastActiveMs.
		t.startTimer(selectTimerQueue(runUpload), t.state.ShardTimeMs, runUpload.Id, timer)
	case runUpload.LastActiveMs >= activeSinceMs:
		t.startTimer(queue, runUpload.LastActiveMs, runUpload.Id, timer)
	default:
		t.closeRunUpload(timer.BucketId, runUpload)
	}
}

func (t *transaction) applyRenewRunUpload(renewal *protocol.RenewRunUpload) *protocol.Error {
	err := t.checkBucket()
	if err != nil {
		return err
	}
	if (renewal.RecordChunk != nil) && (t.getRevision() >= protocol.Revision5) {
		return t.addRecordChunk(renewal.RecordChunk)
	}
	runUploadID := t.renewRunUpload()
	for _, key := range renewal.DroppedKeys {
		t.dropMember(t.command.BucketId, runUploadID, key)
	}
	return nil
}

func (t *transaction) applyAbortRunUpload() *protocol.Error {
	err := t.checkBucket()
	if err != nil {
		return err
	}
	runUpload := t.findRunUpload()
	abort := t.command.GetAbortRunUpload()
	checksum := abort.GetRecordChecksum()
	isRevision5 := t.getRevision() >= protocol.Revision5
	switch {
	case runUpload == nil:
	case isRevision5 && (abort.LastActiveMs != nil) && (*abort.LastActiveMs != runUpload.LastActiveMs):
	case (len(checksum) == 0) || !isRevision5:
		t.closeRunUpload(t.command.BucketId, runUpload)
	case bytes.Equal(checksum, runUpload.CommitRecord.GetChecksum()):
		t.releaseCommitRecord(t.command.BucketId, runUpload)
		runUpload.CommitRecord = nil
		t.setRow(t.makeRunUploadKey(t.command.BucketId, runUpload.Name), runUpload)
	}
	return nil
}

// dropMember deletes a member, if it exists, and releases its content. It returns its cost as releaseSpan does.
func (t *transaction) dropMember(bucketID protocol.BucketID, runUploadID uint64, key string) (cost int) {
	member := t.getMember(runUploadID, key)
	if member == nil {
		return 0
	}
	t.deleteRow(t.makeMemberKey(runUploadID, key))
	if len(member.UploadId) == 0 {
		return t.releaseSpan(member.Span)
	}
	upload := t.getUpload(bucketID, key, member.UploadId)
	if upload != nil {
		t.closeUpload(bucketID, upload.Upload, &row.ClosedUpload{IsAborted: true})
		// processReleases may be the caller, and its cursor may pass every row with this entry's index.
		t.setBytes(t.makeKey(tableReleases).addUint64(t.index+1).addUint64(upload.ContentId), nil)
	}
	return 0
}

// mayHaveEarlierMembers is false for a run upload that this entry has created.
func (t *transaction) mayHaveEarlierMembers(runUploadID uint64) bool {
	return (runUploadID != t.index) || t.usesPointReads
}

// replaceMember must not be called twice for one key in an entry.
func (t *transaction) replaceMember(runUploadID uint64, key string, member *row.Member) {
	if t.mayHaveEarlierMembers(runUploadID) {
		t.dropMember(t.command.BucketId, runUploadID, key)
	}
	if (t.getRevision() >= protocol.Revision5) && !t.command.RunUpload.SupportsCommitRecords {
		member.UnrecordedIndex = t.index
	}
	t.setRow(t.makeMemberKey(runUploadID, key), member)
}

// releaseMembers processes the release of a run upload, whose key ends with suffix, and reports whether it is complete.
func (t *transaction) releaseMembers(runUploadID uint64, suffix []byte, budget *int) bool {
	bucketID := protocol.BucketID(binary.BigEndian.Uint32(suffix[1:]))
	rows := t.makeMemberKey(runUploadID, "")
	for key := range t.scanRange(slices.Concat(rows, t.state.ReleasePosition), rows.computeEnd()) {
		if *budget <= 0 {
			t.state.ReleasePosition = slices.Clone(key[len(rows):])
			return false
		}
		*budget -= 1 + t.dropMember(bucketID, runUploadID, string(key[len(rows):]))
	}
	t.state.ReleasePosition = nil
	return true
}

// applyStagePack replaces the members of the pack's keys.
func (t *transaction) applyStagePack(pack *protocol.CommitPack) *protocol.Error {
	stripe := pack.Stripe
	err := t.checkBucket()
	if err != nil {
		return err
	}
	if stripe != nil {
		if t.findPack(stripe.AttemptId) != nil {
			// The first entry has bound the spans, and they may have died or been committed since.
			t.renewRunUpload()
			return nil
		}
		err = t.fenceAttempt(stripe.AttemptId, stripe.DiskIds)
		if err != nil {
			t.releaseRefusedStripe(stripe)
			return err
		}
		bindSpans(stripe, pack.Members)
		t.saveAttempt(&row.Attempt{Stripe: stripe})
	}
	runUploadID := t.renewRunUpload()
	if t.mayHaveEarlierMembers(runUploadID) {
		t.openMemberCursor(func(key string) rowKey { return t.makeMemberKey(runUploadID, key) })
	}
	for _, member := range pack.Members {
		content := &protocol.Object{Size: member.Object.Size, Checksum: member.Object.Checksum}
		content.Crc64 = member.Object.Crc64
		t.replaceMember(runUploadID, member.Key,
			&row.Member{Content: content, InlineData: member.InlineData, Span: member.Span})
	}
	return nil
}

// applyCommitMembers commits each key with the content of its member.
func (t *transaction) applyCommitMembers(pack *protocol.CommitPack) *protocol.Error {
	runUpload := t.findRunUpload()
	runUploadID := runUpload.GetId()
	t.openMemberCursor(func(key string) rowKey { return t.makeMemberKey(runUploadID, key) })
	t.detectNewKeys()
	lastCommittedKey := ""
	for index, named := range pack.Members {
		result := t.applyMember(index, func() *protocol.Error {
			return t.commitMember(t.getMember(runUploadID, named.Key), named.Parts)
		})
		if result.Outcome.GetVersion() == t.index {
			t.deleteRow(t.makeMemberKey(runUploadID, named.Key))
			lastCommittedKey = named.Key
		}
	}
	isClosable := (lastCommittedKey != "") && (runUpload != nil) && (t.getRevision() >= protocol.Revision5)
	if isClosable && !runUpload.HasRecordChunks && !t.hasMembers(runUploadID, lastCommittedKey) {
		// That spares the publisher an AbortRunUpload, and leaves nothing to release.
		t.deleteRow(t.makeRunUploadKey(t.command.BucketId, runUpload.Name))
		t.result.RunUploadId = runUploadID
	}
	return t.findBatchError()
}

// hasMembers searches from firstKey first, since the deleted rows of earlier commits precede that.
func (r *reader) hasMembers(runUploadID uint64, firstKey string) bool {
	rows, middle := r.makeMemberKey(runUploadID, ""), r.makeMemberKey(runUploadID, firstKey)
	for _, bounds := range [][2]rowKey{{middle, rows.computeEnd()}, {rows, middle}} {
		for range r.scanRange(bounds[0], bounds[1]) {
			return true
		}
	}
	return false
}

// commitMember applies the command's Commit, which has no content, with that of member. member may be nil.
// Staging commands arrive in any order, and from several processes. So the commit names the content that it expects:
// by the checksum of its object or, for an upload, by parts.
func (t *transaction) commitMember(member *row.Member, parts []*protocol.Part) *protocol.Error {
	commit := t.command.GetCommit()
	if (len(parts) > 0) && (len(member.GetUploadId()) > 0) {
		commit.UploadId = member.UploadId
		commit.Parts = parts
		err := t.applyCommit(commit)
		if (err.GetCode() == protocol.Code_UPLOAD_NOT_FOUND) || (err.GetCode() == protocol.Code_INVALID_PART) {
			return newMemberNotFoundError(t.command.Key)
		}
		return err
	}
	checkMember := func() *protocol.Error {
		content := member.GetContent()
		if (content == nil) || (content.Size != commit.Object.Size) ||
			!bytes.Equal(content.Checksum, commit.Object.Checksum) {
			return newMemberNotFoundError(t.command.Key)
		}
		commit.Object.Crc64 = content.Crc64
		return nil
	}
	acceptMember := func(version *row.Version) {
		version.InlineData = member.InlineData
		version.Span = member.Span
	}
	return t.decideCommit(commit, commitContent{check: checkMember, accept: acceptMember})
}

func newMemberNotFoundError(key string) *protocol.Error {
	return protocol.Errorf(protocol.Code_NOT_FOUND, "the run upload holds no member %.100q with that content", key)
}
