package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func newRecordChunk(owner string, filesHash, intentIndex uint64) *protocol.Command {
	record := &protocol.CommitRecord{Checksum: make([]byte, recordChecksumSize), ChunkCount: 1, FilesHash: filesHash}
	chunk := &protocol.CommitRecordChunk{Record: record, Data: []byte("content"), IntentIndex: intentIndex}
	command := addRunUpload(newCommand(testRunPrefix, &protocol.RenewRunUpload{RecordChunk: chunk}))
	command.RunUpload.OwnerKeyId = owner
	return command
}

func TestCommitRecordsOfAPrefixAgreeAndEndWithItsManifest(t *testing.T) {
	r := newReplica(t)
	intentIndex := r.requireSuccess(newCommand(manifestKey, &protocol.OpenIntent{})).IntentIndex
	r.stageMembers("run/a")
	r.requireRefusal(protocol.Code_NOT_FOUND, newRecordChunk("owner", 1, intentIndex+1))
	runUploadID := r.requireSuccess(newRecordChunk("owner", 1, intentIndex)).RunUploadId
	r.requireRefusal(protocol.Code_PRECONDITION_FAILED, newRecordChunk("other", 2, intentIndex))
	r.requireSuccess(newRecordChunk("other", 1, intentIndex))
	r.requireRefusal(protocol.Code_PRECONDITION_FAILED, newRecordChunk("owner", 2, intentIndex))

	r.requireMemberOutcomes(r.newCommitMembers("run/a"), kindCommitted)
	require.Equal(t, runUploadID, r.renewRunUpload(), "the record outlives the last member")
	r.requireOutcome(kindCommitted, r.newManifestPut(intentIndex))
	require.Greater(t, r.renewRunUpload(), runUploadID)
	for _, key := range []string{"run/a", manifestKey} {
		r.requireOutcome(kindCommitted, r.newDelete(key))
	}
	r.requireNoLeak()
}

func TestRunUploadHasStageTimeoutWhileEveryCommandAsksForIt(t *testing.T) {
	for name, test := range map[string]struct {
		revision           uint32
		isExtended, isKept bool
	}{
		"idle":              {revision: protocol.Revision5},
		"extended":          {revision: protocol.Revision5, isExtended: true, isKept: true},
		"previous revision": {revision: protocol.Revision4, isKept: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newReplicaAtRevision(t, test.revision)
			stage := func(key string) *protocol.Stripe {
				command := r.newStagePack(key)
				command.RunUpload.UsesStageTimeout = true
				r.requireSuccess(command)
				return command.GetPack().Stripe
			}
			stripe := stage("run/a")
			if test.isExtended {
				r.renewRunUpload()
			}
			stage("run/b")
			r.advanceTime(2 * testStageTimeoutMs)
			if test.isKept {
				r.requireVerdict(verdictKeep, stripe)
				r.advanceTime(2 * testMultipartMs)
			}
			r.requireVerdict(verdictDead, stripe)
			r.requireNoLeak()
		})
	}
}

func TestCommitRecordIsRetriedUntilTheLeaderHasItsRevision(t *testing.T) {
	command := newRecordChunk("owner", 1, 1)
	command.BucketId, command.Revision = 1, protocol.Revision4
	require.Equal(t, protocol.Code_STALE_MAP, protocol.GetCode(ValidateCommand(command)))
}

func TestAbortWithAChecksumRemovesOnlyThatCommitRecord(t *testing.T) {
	r := newReplica(t)
	intentIndex := r.requireSuccess(newCommand(manifestKey, &protocol.OpenIntent{})).IntentIndex
	r.stageMembers("run/a")
	r.requireSuccess(newRecordChunk("owner", 1, intentIndex))
	abortRecord := func(checksum []byte) {
		r.requireSuccess(addRunUpload(newCommand(testRunPrefix, &protocol.AbortRunUpload{RecordChecksum: checksum})))
	}
	abortRecord([]byte("of another record"))
	r.requireRefusal(protocol.Code_PRECONDITION_FAILED, newRecordChunk("other", 2, intentIndex))
	abortRecord(make([]byte, recordChecksumSize))
	r.requireSuccess(newRecordChunk("other", 2, intentIndex))
	r.requireMemberOutcomes(r.newCommitMembers("run/a"), kindCommitted)
}

func TestPreparedRunUploadIsAbortedOnlyIfStillIdle(t *testing.T) {
	r := newReplica(t)
	propose := func(command *protocol.Command) {
		command.RunUpload.UsesStageTimeout = true
		r.requireSuccess(command)
	}
	listIdleCommits := func() []protocol.IdleCommit {
		commits, err := r.shard.ListIdleCommits(r.db, testStageTimeoutMs)
		require.NoError(t, err)
		return commits
	}
	abort := func(commit protocol.IdleCommit) {
		propose(addRunUpload(newCommand(testRunPrefix, &protocol.AbortRunUpload{LastActiveMs: &commit.LastActiveMs})))
	}
	staging := r.newStagePack("run/a")
	propose(staging)
	propose(addRunUpload(newCommand(testRunPrefix, &protocol.RenewRunUpload{PreparesCommit: true})))
	require.Empty(t, listIdleCommits())
	r.advanceTime(2 * testStageTimeoutMs)
	outdated := listIdleCommits()[0]
	propose(addRunUpload(newCommand(testRunPrefix, &protocol.RenewRunUpload{})))
	abort(outdated)
	r.advanceTime(2 * testStageTimeoutMs)
	r.requireVerdict(verdictKeep, staging.GetPack().Stripe)
	abort(listIdleCommits()[0])
	require.Empty(t, listIdleCommits())
	r.requireNoLeak()
}

func TestRemovalOfACommitRecordAbortsOnlyTheIntentOfItsResolver(t *testing.T) {
	removals := map[string]func() *protocol.Command{
		"abort": func() *protocol.Command { return newCommand(testRunPrefix, &protocol.AbortRunUpload{}) },
		"discard": func() *protocol.Command {
			return newCommand(testRunPrefix, &protocol.AbortRunUpload{RecordChecksum: make([]byte, recordChecksumSize)})
		},
	}
	for name, newRemoval := range removals {
		t.Run(name, func(t *testing.T) {
			for _, sourceID := range []uint64{1, protocol.CommitRecordSourceID} {
				r := newReplica(t)
				opening := newCommand(manifestKey, &protocol.OpenIntent{SourceId: sourceID})
				r.requireSuccess(newRecordChunk("owner", 1, r.requireSuccess(opening).IntentIndex))
				r.requireSuccess(addRunUpload(newRemoval()))
				require.Equal(t, sourceID == 1, r.fenceManifest(true).HasIntent)
			}
		})
	}
}

func TestCommitRecordCountFollowsTheRows(t *testing.T) {
	r := newReplica(t)
	intentIndex := r.openIntent()
	propose := func(command *protocol.Command, expectedCount int) {
		r.requireSuccess(command)
		require.EqualValues(t, expectedCount, r.shard.GetStats().CommitRecordCount)
	}
	discard := &protocol.AbortRunUpload{RecordChecksum: make([]byte, recordChecksumSize)}
	propose(newRecordChunk("other", 1, intentIndex), 1)
	propose(newRecordChunk("owner", 1, intentIndex), 2)
	propose(newRecordChunk("owner", 1, intentIndex), 2)
	propose(addRunUpload(newCommand(testRunPrefix, discard)), 1)
	propose(addRunUpload(newCommand(testRunPrefix, discard)), 1)
	propose(addRunUpload(newCommand(testRunPrefix, &protocol.AbortRunUpload{})), 1)
	propose(newRecordChunk("owner", 1, intentIndex), 2)
	propose(r.newManifestPut(intentIndex), 0)
}
