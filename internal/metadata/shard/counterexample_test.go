package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Each test replays the interleaving that breaks the protocol when one rule is left out.

func TestUploadRenewalExemptsNoAttemptFromHorizon(t *testing.T) {
	r := newReplica(t)
	uploadID := r.createUpload("key", false)
	stripe := r.newStripe("key")
	r.requireSuccess(newAbortAttempt(stripe.AttemptId))
	r.renewDuring(pastRetentionMs, uploadID, nil)
	require.Empty(t, r.dumpRows(tableState, tableUploads, tableStageTimers), "the abort record has expired")
	r.requireRefusal(
		protocol.Code_ATTEMPT_EXPIRED,
		newCommand("key", &protocol.AttachAttempt{UploadId: uploadID, PartId: r.newUUID(), Stripe: stripe}),
	)
}

func TestUploadRenewalExemptsNoWriteFromHorizon(t *testing.T) {
	r := newReplica(t)
	first := r.newPut("key")
	uploadID := r.createUpload("key", false)
	r.requireOutcome(kindCommitted, first)
	part, _ := r.uploadPart(uploadID, 1, 1)
	r.renewDuring(pastRetentionMs, uploadID, nil)
	second := r.newCompletion("key", uploadID, part)
	second.GetCommit().Write = first.GetCommit().Write
	r.requireRefusal(protocol.Code_WRITE_ID_EXPIRED, second)
}

func TestResolveBelowHorizonReportsUnknown(t *testing.T) {
	r := newReplica(t)
	put := r.newPut("key")
	r.requireOutcome(kindCommitted, put)
	r.advanceTime(pastRetentionMs)
	r.leaderSkewMs = -testYearMs
	r.requireRefusal(protocol.Code_WRITE_ID_EXPIRED, newResolve(put))
	_, err := r.shard.GetOutcome(r.db, &protocol.GetOutcomeRequest{
		BucketId: testBucketID, Key: "key", Write: put.GetCommit().Write,
	})
	require.Equal(t, protocol.Code_WRITE_ID_EXPIRED, protocol.GetCode(err))
}

func TestOutcomeExpiresByIssueTimeNotByRecordAge(t *testing.T) {
	r := newReplica(t)
	r.nowUnixMs += testRetentionMs
	put := r.newPut("key")
	r.nowUnixMs -= testRetentionMs
	first := r.requireOutcome(kindCommitted, put)
	r.advanceTime(pastRetentionMs)
	require.Equal(t, first.Version, r.requireOutcome(kindCommitted, r.restagePut(put)).Version)
}

func TestReplacedCopyOutlivesReadLease(t *testing.T) {
	r := newReplica(t)
	stripe, _ := r.putObject("key")
	r.requireSuccess(r.newReplace(stripe, 4))
	r.advanceTime(testLeaseMs)
	r.requireVerdict(verdictKeep, stripe, r.lookUpStripe())
	require.Empty(t, r.drainDeletes())
	r.advanceTime(pastLeaseMs - testLeaseMs)
	require.Equal(t, listCopies(stripe)[:1], r.drainDeletes())
	require.Equal(t, verdictDead, r.getVerdict(listCopies(stripe)[0]))
	r.requireVerdict(verdictKeep, r.lookUpStripe())
}

func TestSupersededVersionOutlivesReadLease(t *testing.T) {
	r := newReplica(t)
	stripe, _ := r.putObject("key")
	r.putObject("key")
	// All of the first tick's time may have passed before the overwrite.
	r.advanceTime(MaxTickElapsedMs + testLeaseMs)
	r.requireVerdict(verdictKeep, stripe)
	r.advanceTime(pastLeaseMs - testLeaseMs)
	r.requireVerdict(verdictDead, stripe)
	require.Equal(t, listCopies(stripe), r.drainDeletes())
}

func TestClaimedCommitTimeShortensNoReadLease(t *testing.T) {
	r := newReplica(t)
	stripe, _ := r.putObject("key")
	r.putObject("key")
	// Both latencies may have passed before the overwrite was applied.
	for range 2 {
		tick := r.newTick(0)
		tick.GetTick().CommitMs = testLeaseMs
		r.nowUnixMs += testLeaseMs
		r.requireSuccess(tick)
	}
	require.GreaterOrEqual(t, r.shard.GetStats().ShardTimeMs, uint64(2*testLeaseMs))
	r.advanceTime(MaxTickElapsedMs + testLeaseMs)
	r.requireVerdict(verdictKeep, stripe)
	r.advanceTime(pastLeaseMs - testLeaseMs)
	r.requireVerdict(verdictDead, stripe)
}

func TestExtendReadReturnsPresentLocations(t *testing.T) {
	r := newReplica(t)
	stripe, version := r.putObject("key")
	r.requireSuccess(r.newReplace(stripe, 4))
	r.advanceTime(pastLeaseMs)
	moved := r.requireSuccess(newExtendRead("key", version)).Lookup.Stripes[0]
	require.Equal(t, []protocol.DiskID{4, 2, 3}, moved.DiskIds)

	r.putObject("key")
	r.requireSuccess(r.newReplace(moved, 5))
	moved = r.requireSuccess(newExtendRead("key", version)).Lookup.Stripes[0]
	require.Equal(t, []protocol.DiskID{5, 2, 3}, moved.DiskIds)
	r.requireVerdict(verdictKeep, moved)
}

func TestExtendReadRefusesDeadAndReclaimedVersions(t *testing.T) {
	r := newReplica(t)
	_, version := r.putObject("key")
	r.putObject("key")
	for len(r.shard.GetStats().DeleteQueues) == 0 {
		r.applyTick(10)
	}
	r.requireRefusal(protocol.Code_READ_LEASE_EXPIRED, newExtendRead("key", version))
	r.drainDeletes()
	r.advanceTime(pastRetentionMs)
	r.requireRefusal(protocol.Code_READ_LEASE_EXPIRED, newExtendRead("key", version))
}

func TestExtendReadPostponesGarbageCollection(t *testing.T) {
	r := newReplica(t)
	stripe, version := r.putObject("key")
	r.requireOutcome(kindCommitted, r.newDelete("key"))
	for range 20 {
		r.advanceTime(testLeaseMs)
		r.requireVerdict(verdictKeep, stripe)
		r.requireSuccess(newExtendRead("key", version))
	}
	r.requireRefusal(protocol.Code_READ_LEASE_EXPIRED, newExtendRead("other key", version))
	require.Equal(t, listCopies(stripe), r.requireNoLeak())
}

func TestReplaceMatchesFragmentIDAndDisk(t *testing.T) {
	r := newReplica(t)
	stripe, _ := r.putObject("key")
	first := r.newReplace(stripe, 4)
	delayed := r.newReplace(stripe, 5)
	r.requireSuccess(first)
	r.requireSuccess(r.newReplace(r.lookUpStripe(), 1))
	current := r.lookUpStripe()
	require.Equal(t, stripe.DiskIds, current.DiskIds)
	r.requireSuccess(first)
	r.advanceTime(pastLeaseMs)
	r.drainDeletes()
	r.requireRefusal(protocol.Code_ATTEMPT_EXPIRED, first)
	r.requireRefusal(protocol.Code_PRECONDITION_FAILED, delayed)
	require.True(t, HasSameLocations(current, r.lookUpStripe()))
	r.requireVerdict(verdictKeep, current)
}

func TestTimeAloneDoesNotMakeAttemptDead(t *testing.T) {
	r := newReplica(t)
	put := r.newPut("key")
	r.advanceTime(3 * testStageTimeoutMs)
	r.requireVerdict(verdictPending, put.GetCommit().Stripe)
	r.requireOutcome(kindCommitted, put)
	r.requireVerdict(verdictKeep, put.GetCommit().Stripe)
}

func TestCommitAfterAbortIsRefused(t *testing.T) {
	r := newReplica(t)
	put := r.newPut("key")
	r.requireSuccess(newAbortAttempt(put.GetCommit().Stripe.AttemptId))
	r.requireVerdict(verdictDead, put.GetCommit().Stripe)
	r.requireRefusal(protocol.Code_ATTEMPT_EXPIRED, put)
	r.reload()
	r.requireRefusal(protocol.Code_ATTEMPT_EXPIRED, put)
	require.Nil(t, r.lookUpRange("key", 0, 0))
	r.requireOutcome(kindCommitted, r.restagePut(put))
}

func TestCommitOfAttemptBelowHorizonIsRefused(t *testing.T) {
	r := newReplica(t)
	put := r.newPut("key")
	r.requireSuccess(newAbortAttempt(put.GetCommit().Stripe.AttemptId))
	r.requireNoLeak()
	put.GetCommit().Write = r.newWrite()
	r.requireRefusal(protocol.Code_ATTEMPT_EXPIRED, put)
	r.requireVerdict(verdictDead, put.GetCommit().Stripe)
}

func TestAcceptedAttemptOutlivesHorizonAndAbort(t *testing.T) {
	r := newReplica(t)
	stripe, _ := r.putObject("key")
	r.requireSuccess(newAbortAttempt(stripe.AttemptId))
	r.advanceTime(pastRetentionMs)
	require.Greater(t, r.shard.GetStats().HorizonUnixMs, decodeUnixMilli(stripe.AttemptId))
	r.requireSuccess(newAbortAttempt(stripe.AttemptId))
	r.requireVerdict(verdictKeep, stripe)
}

func TestReplaceCannotReuseFragmentID(t *testing.T) {
	r := newReplica(t)
	stripe, _ := r.putObject("key")
	require.Equal(t, verdictDead, r.getVerdict(fragmentCopy{4, stripe.FragmentID(0)}), "a hedged copy")
	replace := r.newReplace(stripe, 4)
	replace.GetReplaceFragments().AttemptId = stripe.AttemptId
	r.requireRefusal(protocol.Code_INVALID_ARGUMENT, replace)
}

func TestReplaceAfterAbortIsRefused(t *testing.T) {
	r := newReplica(t)
	stripe, _ := r.putObject("key")
	replace := r.newReplace(stripe, 4)
	r.requireSuccess(newAbortAttempt(replace.GetReplaceFragments().AttemptId))
	r.requireRefusal(protocol.Code_ATTEMPT_EXPIRED, replace)
	require.True(t, HasSameLocations(stripe, r.lookUpStripe()))
}

func TestCommitOfWriteBelowHorizonIsRefused(t *testing.T) {
	r := newReplica(t)
	for _, write := range []*protocol.Write{r.newWrite(), r.newWriteV8()} {
		put := r.newPut("key")
		put.GetCommit().Write = write
		r.apply(put)
		r.advanceTime(pastRetentionMs)
		r.requireRefusal(protocol.Code_WRITE_ID_EXPIRED, r.restagePut(put))
	}
}

func TestRetryReturnsRecordedCommit(t *testing.T) {
	r := newReplica(t)
	put := r.newPut("key")
	first := r.requireOutcome(kindCommitted, put)
	retry := r.restagePut(put)
	for _, duplicate := range []*protocol.Command{retry, put, newResolve(put)} {
		require.True(t, first.EqualVT(r.requireOutcome(kindCommitted, duplicate)))
	}
	require.Equal(t, first.Version, r.lookUpRange("key", 0, 0).Object.Version)
	r.requireVerdict(verdictKeep, put.GetCommit().Stripe)
	r.requireVerdict(verdictDead, retry.GetCommit().Stripe)
}

func TestRetryReturnsRecordedPreconditionFailure(t *testing.T) {
	r := newReplica(t)
	r.putObject("key")
	put := r.newPut("key")
	put.GetCommit().Condition = &protocol.Condition{IfAbsent: true}
	r.requireOutcome(kindFailed, put)
	r.requireVerdict(verdictDead, put.GetCommit().Stripe)
	r.requireOutcome(kindCommitted, r.newDelete("key"))
	r.requireOutcome(kindFailed, r.restagePut(put))
}

func TestResolveFencesLateCommit(t *testing.T) {
	r := newReplica(t)
	put := r.newPut("key")
	r.requireOutcome(kindAborted, newResolve(put))
	r.requireOutcome(kindAborted, put)
	require.Nil(t, r.lookUpRange("key", 0, 0))
}

func TestConditionIsEvaluatedInLog(t *testing.T) {
	r := newReplica(t)
	_, version := r.putObject("key")
	var entries [][]byte
	for range 2 {
		put := r.newPut("key")
		put.GetCommit().Condition = &protocol.Condition{IfVersion: version}
		entries = append(entries, r.encodeCommand(put))
	}
	results := r.applyEntries(entries...)
	require.Equal(t, kindCommitted, results[0].Outcome.Kind)
	require.Equal(t, kindFailed, results[1].Outcome.Kind)
	require.Equal(t, results[0].Outcome.Version, results[1].Outcome.PreviousVersion)
}
