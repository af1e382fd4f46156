package shard

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const manifestKey = "run/manifest.json"

func (r *replica) openIntent() uint64 {
	return r.requireSuccess(newCommand(manifestKey, &protocol.OpenIntent{})).IntentIndex
}

func (r *replica) fenceManifest(keepsIntent bool) *protocol.FenceResult {
	return r.requireSuccess(newCommand(manifestKey, &protocol.FenceManifest{KeepsIntent: keepsIntent})).Fence
}

func (r *replica) newManifestPut(intentIndex uint64) *protocol.Command {
	put := r.newPut(manifestKey)
	put.GetCommit().Condition = &protocol.Condition{IfIntentIndex: intentIndex}
	return put
}

func TestFenceAbortsIntentForGood(t *testing.T) {
	r := newReplica(t)
	aborted := r.openIntent()
	require.Equal(t, aborted, r.openIntent())
	require.True(t, r.fenceManifest(true).HasIntent)
	require.False(t, r.fenceManifest(false).HasIntent)
	reopened := r.openIntent()
	r.requireOutcome(kindFailed, r.newManifestPut(aborted))

	put := r.newManifestPut(reopened)
	version := r.requireOutcome(kindCommitted, put).Version
	require.False(t, r.fenceManifest(true).HasIntent)
	require.Equal(t, version, r.fenceManifest(false).Version)
	require.Equal(t, version, r.requireOutcome(kindCommitted, put).Version, "a retry keeps its outcome")
}

func TestIdleIntentTimesOut(t *testing.T) {
	r := newReplica(t)
	index := r.openIntent()
	for range 4 {
		r.advanceTime(testStageTimeoutMs / 2)
		require.Equal(t, index, r.openIntent())
	}
	r.advanceTime(pastRetentionMs)
	r.requireNoLeak()
	r.requireOutcome(kindFailed, r.newManifestPut(index))
}

func TestIntentIsRequiredOnceTheShardHasRevision3(t *testing.T) {
	r := newReplicaAtRevision(t, protocol.Revision2)
	r.requireRefusal(protocol.Code_INVALID_ARGUMENT, newCommand(manifestKey, &protocol.FenceManifest{}))
	r.requireOutcome(kindCommitted, r.newManifestPut(math.MaxUint64))
	r.revision = protocol.Revision3
	r.fenceManifest(false)
	// The next leader has an old map.
	r.revision = protocol.Revision2
	r.requireOutcome(kindFailed, r.newManifestPut(math.MaxUint64))
}

func TestRenewalFailsEarlierDeletesAndKeepsTheVersion(t *testing.T) {
	r := newReplica(t)
	_, version := r.putObject(manifestKey)
	newDelete := func() *protocol.Command {
		deletion := r.newDelete(manifestKey)
		renewalIndex := r.fenceManifest(false).RenewalIndex
		deletion.GetDelete().Condition = &protocol.Condition{IfVersion: version, IfRenewalIndex: &renewalIndex}
		return deletion
	}
	for range 2 {
		earlier := newDelete()
		r.requireSuccess(newCommand(manifestKey, &protocol.RenewVersion{Version: version}))
		r.requireOutcome(kindFailed, earlier)
	}
	r.requireRefusal(protocol.Code_PRECONDITION_FAILED, newCommand(manifestKey, &protocol.RenewVersion{Version: 1}))
	r.requireOutcome(kindCommitted, newDelete())
	r.requireRefusal(protocol.Code_NOT_FOUND, newCommand(manifestKey, &protocol.RenewVersion{Version: version}))
}

func TestExpiryUnderEarlierRulesIsRefused(t *testing.T) {
	r := newReplica(t)
	r.putObject("key")
	for _, epoch := range []uint64{10, 5} {
		r.requireSuccess(newCommand("", &protocol.SyncBucket{MinBucketEpoch: epoch}))
	}
	r.reload()
	deletion := r.newDelete("key")
	deletion.ExpiryEpoch = 9
	r.requireRefusal(protocol.Code_PRECONDITION_FAILED, deletion)
	deletion.ExpiryEpoch = 10
	r.requireOutcome(kindCommitted, deletion)
}

func TestOnlyACommitUnderAnIntentIsMarked(t *testing.T) {
	for revision, expected := range map[uint32]*bool{protocol.Revision3: nil, protocol.Revision4: new(true)} {
		r := newReplicaAtRevision(t, revision)
		r.requireOutcome(kindCommitted, r.newManifestPut(r.openIntent()))
		require.Equal(t, expected, r.lookUpRange(manifestKey, 0, 0).Object.IsRunCommit)
	}
	r := newReplica(t)
	put := r.newPut(manifestKey)
	put.GetCommit().Object.IsRunCommit = new(true)
	r.requireOutcome(kindCommitted, put)
	require.Equal(t, new(false), r.lookUpRange(manifestKey, 0, 0).Object.IsRunCommit)
}

func TestIdleClaimPassesToAnotherSource(t *testing.T) {
	const timeoutMs = testStageTimeoutMs / 4
	newClaim := func(sourceID uint64) *protocol.Command {
		return newCommand(manifestKey, &protocol.OpenIntent{SourceId: sourceID, ClaimTimeoutMs: timeoutMs})
	}
	r := newReplica(t)
	index := r.requireSuccess(newClaim(1)).IntentIndex
	r.requireRefusal(protocol.Code_PRECONDITION_FAILED, newClaim(3))
	require.False(t, r.fenceManifest(true).IsClaimIdle)
	r.advanceTime(2 * timeoutMs)
	fence := r.fenceManifest(true)
	require.True(t, fence.IsClaimIdle)
	require.True(t, fence.HasIntent, "an expiry must still keep the files")
	r.requireRefusal(protocol.Code_PRECONDITION_FAILED, newClaim(protocol.InPlaceSourceID))
	nextIndex := r.requireSuccess(newClaim(3)).IntentIndex
	r.requireRefusal(protocol.Code_PRECONDITION_FAILED, newClaim(1))
	r.requireOutcome(protocol.OutcomeKind_OUTCOME_KIND_PRECONDITION_FAILED, r.newManifestPut(index))
	r.requireOutcome(kindCommitted, r.newManifestPut(nextIndex))

	r = newReplicaAtRevision(t, protocol.Revision4)
	index = r.requireSuccess(newClaim(1)).IntentIndex
	r.advanceTime(2 * timeoutMs)
	r.requireSuccess(newClaim(3))
	r.requireOutcome(kindCommitted, r.newManifestPut(index))

	r = newReplicaAtRevision(t, protocol.Revision3)
	r.requireSuccess(newClaim(1))
	r.advanceTime(2 * timeoutMs)
	r.requireRefusal(protocol.Code_PRECONDITION_FAILED, newClaim(3))
}

func TestRenewalRecordsEvidenceFromRevision5(t *testing.T) {
	for revision, isRecorded := range map[uint32]bool{protocol.Revision4: false, protocol.Revision5: true} {
		r := newReplicaAtRevision(t, revision)
		getObject := func() *protocol.Object { return r.lookUpRange(manifestKey, 0, 0).Object }
		r.requireOutcome(kindCommitted, r.newPut(manifestKey))
		r.requireSuccess(newCommand(manifestKey, &protocol.RenewVersion{
			Version: getObject().Version, MakesImmutable: true, MarksRunCommit: true,
			ManifestWait: protocol.ManifestWait_MANIFEST_WAIT_BEGIN,
		}))
		renewed := getObject()
		require.Equal(t, isRecorded, renewed.GetIsRunCommit())
		require.Equal(t, isRecorded, renewed.AwaitsManifest)

		r.requireSuccess(newCommand(manifestKey, &protocol.RenewVersion{
			Version: renewed.Version, ManifestWait: protocol.ManifestWait_MANIFEST_WAIT_END,
		}))
		require.False(t, getObject().AwaitsManifest)
		require.Equal(t, isRecorded, getObject().RenewalIndex == renewed.RenewalIndex)

		// The version is immutable already, so a mount has not shown it as a plain object.
		r.requireSuccess(newCommand(manifestKey, &protocol.RenewVersion{
			Version: renewed.Version, ManifestWait: protocol.ManifestWait_MANIFEST_WAIT_BEGIN,
		}))
		require.False(t, getObject().AwaitsManifest)
	}
}

func TestCommitCannotSetTheEvidenceOfRenewals(t *testing.T) {
	r := newReplica(t)
	put := r.newPut("key")
	put.GetCommit().Object.ContentChecksum = make([]byte, 16)
	put.GetCommit().Object.AwaitsManifest = true
	r.requireOutcome(kindCommitted, put)
	object := r.lookUpRange("key", 0, 0).Object
	require.Empty(t, object.ContentChecksum)
	require.False(t, object.AwaitsManifest)
}
