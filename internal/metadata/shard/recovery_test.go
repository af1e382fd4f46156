package shard

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func (r *replica) recordRecovery() {
	r.advanceTime(1000)
	require.NoError(r.t, r.shard.RecordRecovery(r.db, nil, r.nowUnixMs))
	r.reload()
}

// A lost entry may have aborted the attempt, whose fragments would then be deleted.
func TestRecoveredShardRefusesEarlierAttemptsOfClients(t *testing.T) {
	r := newReplica(t)
	stripe, _ := r.putObject("key")
	lostMove := r.newReplace(stripe, 4)
	put := r.newPut("other")
	r.recordRecovery()

	r.requireRefusal(protocol.Code_ATTEMPT_EXPIRED, put)
	r.requireOutcome(protocol.OutcomeKind_OUTCOME_KIND_COMMITTED, r.restagePut(put))
	r.requireSuccess(lostMove)
}

// A lost entry may have aborted the upload or replaced the part, and deleted their fragments.
func TestRecoveredShardDiscardsUploadedParts(t *testing.T) {
	r := newReplica(t)
	// The release of this upload advances the queue's cursor.
	r.requireSuccess(newCommand("key", &protocol.AbortUpload{UploadId: r.createUpload("key", true)}))
	putID := r.createUpload("key", false)
	putPart, putStripes := r.uploadPart(putID, 1, 2)
	multipartID := r.createUpload("key", true)
	finished, finishedStripes := r.uploadPart(multipartID, 1, 2)
	unfinished, unfinishedStripes := r.attachPart(multipartID, 2, 1)
	r.recordRecovery()
	r.recordRecovery()

	r.requireRefusal(protocol.Code_UPLOAD_NOT_FOUND, r.newCompletion("key", putID, putPart))
	r.requireRefusal(protocol.Code_INVALID_PART, newFinishPart("key", multipartID, finished))
	r.requireRefusal(protocol.Code_INVALID_PART, newFinishPart("key", multipartID, unfinished))
	r.requireRefusal(protocol.Code_INVALID_PART, r.newCompletion("key", multipartID, finished))
	repeated, repeatedStripes := r.uploadPart(multipartID, 1, 2)
	r.requireOutcome(kindCommitted, r.newCompletion("key", multipartID, repeated))

	r.advanceTime(pastRetentionMs)
	discardedStripes := slices.Concat(putStripes, finishedStripes, unfinishedStripes)
	require.ElementsMatch(t, listCopies(discardedStripes...), r.drainDeletes())
	r.requireVerdict(verdictKeep, repeatedStripes...)
	r.requireOutcome(kindCommitted, r.newDelete("key"))
	r.requireNoLeak()
}

func TestRecoveredShardAbortsIntents(t *testing.T) {
	r := newReplica(t)
	intentIndex := r.openIntent()
	r.recordRecovery()
	r.requireOutcome(kindFailed, r.newManifestPut(intentIndex))
	r.requireOutcome(kindCommitted, r.newManifestPut(r.openIntent()))
}

func TestRecoveredShardResolvesOnlyLaterWritesAsAborted(t *testing.T) {
	r := newReplica(t)
	earlier := r.newPut("key")
	r.nowUnixMs += maxFutureMs
	fromFastClock := r.newPut("key")
	r.nowUnixMs -= maxFutureMs
	r.recordRecovery()
	r.requireRefusal(protocol.Code_WRITE_ID_EXPIRED, newResolve(earlier))
	r.requireRefusal(protocol.Code_WRITE_ID_EXPIRED, newResolve(fromFastClock))

	r.nowUnixMs += maxFutureMs + 1
	r.requireOutcome(protocol.OutcomeKind_OUTCOME_KIND_ABORTED, newResolve(r.newPut("key")))
	withIdempotencyKey := r.newPut("key")
	withIdempotencyKey.GetCommit().Write = r.newWriteV8()
	r.requireRefusal(protocol.Code_WRITE_ID_EXPIRED, newResolve(withIdempotencyKey))
}

func TestSearchAfterARecoveryBeginsAtTheHorizonOfTheFirstCopy(t *testing.T) {
	r := newReplica(t)
	r.putObject("key")
	r.advanceTime(2 * testRetentionMs)
	r.recordRecovery()
	expectedUnixMs := r.shard.GetStats().HorizonUnixMs
	require.Positive(t, expectedUnixMs)
	require.Equal(t, expectedUnixMs, r.shard.GetStats().RecoveryHorizonUnixMs)

	r.putObject("key")
	r.advanceTime(2 * testRetentionMs)
	r.recordRecovery()
	require.Greater(t, r.shard.GetStats().HorizonUnixMs, expectedUnixMs)
	require.Equal(t, expectedUnixMs, r.shard.GetStats().RecoveryHorizonUnixMs)
}

// A backup of v0.3.0 is restored at Revision2, whose entries take versioning for the longer retention.
func TestRecoveryAppliesNewerRetentionAtRevision2(t *testing.T) {
	r := newReplicaAtRevision(t, protocol.Revision2)
	r.setPolicy(versioningEnabled, 0)
	_, version := r.putObject("key")
	r.setPolicy(versioningEnabled, longRetentionMs)
	policy := r.bucket.RetentionPolicy
	policy.MarkRecovered(policy, policy.Epoch+10)
	policy.Epoch = policy.RecoveryEpoch

	require.NoError(t, r.shard.RecordRecovery(r.db, []*protocol.Bucket{r.bucket}, r.nowUnixMs))
	r.reload()

	require.True(t, r.requireOutcome(kindFailed, r.newDeleteVersion("key", version)).ViolatesRetention)
}

func TestRecoveredShardRecordsRefusalWithoutReportingAbort(t *testing.T) {
	r := newReplica(t)
	put := r.newPut("key")
	r.recordRecovery()
	write := put.GetWrite()
	for _, receipt := range []string{"first", "second"} {
		refusal := newCommand("key", &protocol.ResolveWrite{Write: write, Receipt: []byte(receipt)})
		outcome := r.requireOutcome(protocol.OutcomeKind_OUTCOME_KIND_ABORTED, refusal)
		require.Equal(t, "first", string(outcome.Receipt))
	}
	r.requireOutcome(protocol.OutcomeKind_OUTCOME_KIND_ABORTED, r.restagePut(put))

	// A lost entry may have committed an earlier try.
	r.requireRefusal(protocol.Code_WRITE_ID_EXPIRED, newCommand("key", &protocol.ResolveWrite{Write: write}))
	request := &protocol.GetOutcomeRequest{BucketId: put.BucketId, Key: "key", Write: write}
	outcome, err := r.shard.GetOutcome(r.db, request)
	require.NoError(t, err)
	require.Zero(t, outcome.Kind)
}
