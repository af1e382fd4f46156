package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// newFollowerReport returns the report of a following backup that holds the replica's present state.
func (r *replica) newFollowerReport() *protocol.Command {
	shardTimeMs := r.shard.GetStats().ShardTimeMs
	return newCommand("", &protocol.RecordBackup{UnixMs: r.nowUnixMs, IsFollowing: true, ShardTimeMs: shardTimeMs})
}

func TestGarbageWaitsOnlyForTheCopyThatRefersToIt(t *testing.T) {
	r := newReplica(t)
	uncopied, _ := r.putObject("key")
	copied, _ := r.putObject("key")
	r.advanceTime(1010)
	staleReport := r.newFollowerReport()
	r.requireSuccess(staleReport)
	r.putObject("key")

	r.advanceTime(pastLeaseMs)
	r.requireVerdict(verdictDead, uncopied)
	r.requireVerdict(verdictKeep, copied)

	r.requireSuccess(r.newFollowerReport())
	r.requireSuccess(staleReport)
	require.Equal(t, r.nowUnixMs, r.shard.GetStats().BackupUnixMs)
	r.applyTick(1)
	r.requireVerdict(verdictDead, copied)
}

func TestGarbageWaitsForAStoppedBackupUntilItsDeadlineOrARecovery(t *testing.T) {
	for name, endWait := range map[string]func(*replica){
		"deadline": func(r *replica) { r.applyTick(1) },
		"recovery": func(r *replica) { require.NoError(r.t, r.shard.RecordRecovery(r.db, nil, r.nowUnixMs)) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newReplica(t)
			copied, _ := r.putObject("key")
			r.requireSuccess(r.newFollowerReport())
			r.putObject("key")
			r.advanceTime(MaxBackupLagMs - 1)
			r.requireVerdict(verdictKeep, copied)

			endWait(r)
			r.applyTick(0)
			r.requireVerdict(verdictDead, copied)
		})
	}
}

func TestAbortedUploadDoesNotWaitForABackup(t *testing.T) {
	r := newReplica(t)
	_, stripes := r.uploadPart(r.createUpload("key", false), 1, 2)
	r.requireSuccess(r.newFollowerReport())
	r.advanceTime(2 * testStageTimeoutMs)
	require.True(t, r.shard.GetStats().IsFollowedByBackup)
	r.requireVerdict(verdictDead, stripes...)
}

func TestRecordBackupNeedsRevision2(t *testing.T) {
	r := newReplicaAtRevision(t, protocol.Revision1)
	r.requireRefusal(protocol.Code_INVALID_ARGUMENT, r.newFollowerReport())
}
