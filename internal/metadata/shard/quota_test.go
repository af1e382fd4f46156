package shard

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const kindRefused = protocol.OutcomeKind_OUTCOME_KIND_ABORTED

// addQuotaExcess returns command as a leader proposes it for a full bucket.
func addQuotaExcess(command *protocol.Command) *protocol.Command {
	command = command.CloneVT()
	command.QuotaExcess = &protocol.QuotaExcess{QuotaBytes: 1, UsedBytes: 1, AddedBytes: command.CountAddedBytes()}
	return command
}

// checkStagedBytes compares the counter of the test bucket with its parts and members, and returns it.
func (r *replica) checkStagedBytes() uint64 { return r.checkStagedBytesSince(protocol.Revision4) }

// checkStagedBytesSince lets an upload count fewer bytes than its parts if the shard began below Revision4.
func (r *replica) checkStagedBytesSince(firstRevision uint32) uint64 {
	r.t.Helper()
	rows := &reader{keyspace: r.shard.keyPrefix, source: r.db}
	var expectedBytes uint64
	for key, value := range rows.scanPrefix(rows.makeKey(tableUploads)) {
		upload := &row.Upload{}
		rows.decodeRow(key, value, upload)
		require.EqualValues(r.t, testBucketID, binary.BigEndian.Uint32(rows.trimTable(key)))
		var attachedBytes uint64
		for key, value := range rows.scanPrefix(rows.makeContentKey(upload.ContentId, sectionParts)) {
			part := &row.Part{}
			rows.decodeRow(key, value, part)
			attachedBytes += part.AttachedBytes
		}
		if firstRevision < protocol.Revision4 {
			attachedBytes = min(attachedBytes, upload.StagedBytes)
		}
		expectedBytes += attachedBytes
	}
	for key, value := range rows.scanPrefix(rows.makeKey(tableMembers)) {
		member := &row.Member{}
		rows.decodeRow(key, value, member)
		expectedBytes += member.Content.GetSize()
	}
	require.NoError(r.t, rows.err)
	usages, err := r.shard.ReadUsage(r.db, testBucketID, testBucketID)
	require.NoError(r.t, err)
	require.Equal(r.t, expectedBytes, usages[testBucketID].GetStagedBytes())
	return expectedBytes
}

func TestQuotaRefusalIsFinal(t *testing.T) {
	r := newReplica(t)
	put := r.newPut("key")
	require.NotNil(t, r.requireOutcome(kindRefused, addQuotaExcess(put)).QuotaExcess)
	r.requireVerdict(verdictDead, put.GetCommit().Stripe)
	// A delayed duplicate may find room.
	r.requireOutcome(kindRefused, put)
	r.requireOutcome(kindRefused, r.restagePut(put))

	pack := r.newCommitPack("a", "b")
	r.requireMemberOutcomes(addQuotaExcess(pack), kindRefused, kindRefused)
	r.requireMemberOutcomes(r.restagePack(pack), kindRefused, kindRefused)
	require.Zero(t, r.shard.GetStats().ObjectCount)
	r.requireNoLeak()
}

func TestQuotaRefusesNoDuplicateOfAnAcceptedCommand(t *testing.T) {
	r := newReplica(t)
	attach := r.newAttach("upload", r.createUpload("upload", true), r.newUUID(), 0)
	for _, command := range []*protocol.Command{
		r.newPut("key"), r.newCommitPack("a", "b"), attach, r.newStagePack("run/a"),
		newCreateUpload("key", r.newUUID(), false),
	} {
		first := r.requireSuccess(command)
		repeated := r.requireSuccess(addQuotaExcess(command))
		require.True(t, first.Outcome.EqualVT(repeated.Outcome))
		for index, member := range first.MemberResults {
			require.True(t, member.Outcome.EqualVT(repeated.MemberResults[index].Outcome))
		}
	}
	r.checkStagedBytes()
}

func TestQuotaRefusesStagingAndReleasesItsStripe(t *testing.T) {
	r := newReplica(t)
	attach := r.newAttach("key", r.createUpload("key", true), r.newUUID(), 0)
	staging := r.newStagePack("run/a", "run/b")
	for _, command := range []*protocol.Command{attach, staging, newCreateUpload("key", r.newUUID(), false)} {
		r.requireRefusal(protocol.Code_QUOTA_EXCEEDED, addQuotaExcess(command))
	}
	require.Zero(t, r.checkStagedBytes())
	r.advanceTime(MaxTickElapsedMs)
	require.ElementsMatch(t, listCopies(attach.GetAttachAttempt().Stripe, staging.GetPack().Stripe), r.drainDeletes())
}

func TestQuotaAllowsAnOverwriteThatAddsNothing(t *testing.T) {
	r := newReplica(t)
	r.putObject("key")
	r.requireOutcome(kindCommitted, addQuotaExcess(r.newPut("key")))
	conditional := r.newPut("key")
	conditional.GetCommit().Condition = &protocol.Condition{IfAbsent: true}
	r.requireOutcome(protocol.OutcomeKind_OUTCOME_KIND_PRECONDITION_FAILED, addQuotaExcess(conditional))

	r.bucket = &protocol.Bucket{RetentionPolicy: &protocol.RetentionPolicy{Epoch: 1, RetentionMs: pastRetentionMs}}
	r.requireOutcome(kindRefused, addQuotaExcess(r.newPut("key")))
}

func TestQuotaRefusalLeavesALostOutcomeUnknown(t *testing.T) {
	r := newReplica(t)
	lost := r.newPut("key")
	lost.GetCommit().Stripe = nil
	lost.GetCommit().InlineData = []byte("inline")
	lost.GetCommit().Object.Size = uint64(len("inline"))
	unstaged := newResolve(r.newPut("other"))
	r.recordRecovery()
	r.requireOutcome(kindRefused, addQuotaExcess(lost))
	r.requireRefusal(protocol.Code_WRITE_ID_EXPIRED, newResolve(lost))

	refusal := unstaged.CloneVT()
	refusal.GetResolveWrite().IsRefusal = true
	r.requireOutcome(kindRefused, refusal)
	r.requireRefusal(protocol.Code_WRITE_ID_EXPIRED, unstaged)
}

// A leader of v0.4.0 passes on a field that it does not know, and its replicas ignore it.
func TestQuotaChangesNothingBelowRevision4(t *testing.T) {
	r := newReplicaAtRevision(t, protocol.Revision3)
	r.requireOutcome(kindCommitted, addQuotaExcess(r.newPut("key")))
	uploadID := r.createUpload("key", true)
	early, _ := r.uploadPart(uploadID, 1, 2)
	require.Zero(t, r.shard.buckets[testBucketID].StagedBytes)

	r.revision = protocol.Revision4
	r.uploadPart(r.createUpload("key", true), 1, 3)
	late, _ := r.uploadPart(uploadID, 2, 1)
	r.requireOutcome(kindCommitted, r.newCompletion("key", uploadID, early, late))
	require.EqualValues(t, 3*testStripeSize, r.checkStagedBytes())
}

func TestStagedBytesFollowPartsAndMembers(t *testing.T) {
	r := newReplica(t)
	uploadID := r.createUpload("key", true)
	r.uploadPart(uploadID, 1, 3)
	part, _ := r.uploadPart(uploadID, 1, 2)
	r.attachPart(uploadID, 2, 1)
	require.EqualValues(t, 3*testStripeSize, r.checkStagedBytes())
	r.renewDuring(2*testStageTimeoutMs, uploadID, nil)
	require.EqualValues(t, 2*testStripeSize, r.checkStagedBytes())

	largePart, _ := r.stageLargeMember()
	for _, change := range []func(){
		func() { r.stageMembers("run/a", "run/b", "run/c", "run/d") },
		func() { r.stageMembers("run/a") },
		func() { r.requireMemberOutcomes(r.newCommitMembers("run/a"), kindCommitted) },
		func() { r.renewRunUpload("run/b") },
		func() { r.requireMemberOutcomes(r.newLargeCommit(largePart), kindCommitted) },
		func() { r.stageLargeMember() },
		func() { r.requireOutcome(kindCommitted, r.newCompletion("key", uploadID, part)) },
		func() { r.uploadPart(r.createUpload("key", true), 1, 1) },
		r.reload,
	} {
		change()
		require.Positive(t, r.checkStagedBytes())
	}
	r.recordRecovery()
	r.advanceTime(pastLeaseMs)
	require.Zero(t, r.checkStagedBytes())
}
