package shard

import (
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
