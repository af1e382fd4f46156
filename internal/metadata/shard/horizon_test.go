package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// newPutWithSkew returns a put from a client whose clock is ahead by skewMs.
func (r *replica) newPutWithSkew(skewMs int64) *protocol.Command {
	r.nowUnixMs += skewMs
	defer func() { r.nowUnixMs -= skewMs }()
	return r.newPut("key")
}

func TestUUIDv8CommitsOnceWithinRetentionWhateverTheClocks(t *testing.T) {
	skews := rapid.SampledFrom([]int64{0, testRetentionMs - 1000, 1000 - testRetentionMs, testYearMs, -testYearMs})
	rapid.Check(t, func(t *rapid.T) {
		r := newReplica(t)
		advanceWithSkew := func(maxDurationMs uint64) {
			r.leaderSkewMs = skews.Draw(t, "leaderSkewMs")
			r.isClockUnconfirmed = rapid.Bool().Draw(t, "isClockUnconfirmed")
			r.advanceTime(maxDurationMs - rapid.Uint64Max(maxDurationMs).Draw(t, "shortfallMs"))
		}
		advanceWithSkew(3 * testRetentionMs)
		write := r.newWriteV8()
		versions := map[uint64]bool{}
		const tryCount = 6
		for range tryCount {
			put := r.newPut("key")
			write.IssuedUnixMs = r.nowUnixMs + skews.Draw(t, "clientSkewMs")
			put.GetCommit().Write = write
			outcome := r.apply(put).Outcome
			if outcome != nil {
				versions[outcome.Version] = true
			}
			advanceWithSkew(testRetentionMs / (tryCount - 1))
		}
		require.LessOrEqual(t, len(versions), 1)
	})
}

func TestUnconfirmedClockRefusesNoWriteAndDelaysNoExpiry(t *testing.T) {
	for _, skewMs := range []int64{testYearMs, -testYearMs} {
		r := newReplica(t)
		r.leaderSkewMs = skewMs
		r.isClockUnconfirmed = true
		for range 4 {
			r.apply(newAbortAttempt(r.newPutWithSkew(skewMs).GetCommit().Stripe.AttemptId))
			r.putObject("key")
			r.advanceTime(pastRetentionMs)
			require.Equal(t, r.nowUnixMs-pastRetentionMs+1, r.shard.GetStats().HorizonUnixMs)
		}
	}
}

func TestUnconfirmedClockMakesFutureIDRetryable(t *testing.T) {
	r := newReplica(t)
	r.isClockUnconfirmed = true
	r.requireRefusal(protocol.Code_UNAVAILABLE, r.newPutWithSkew(2*maxFutureMs))
}

func TestConfirmedClockBehindDoesNotLowerHorizon(t *testing.T) {
	r := newReplica(t)
	put := r.newPut("key")
	r.requireOutcome(kindCommitted, put)
	for _, r.leaderSkewMs = range []int64{0, -testYearMs} {
		r.advanceTime(pastRetentionMs)
	}
	r.requireRefusal(protocol.Code_WRITE_ID_EXPIRED, r.restagePut(put))
}

func TestHorizonKeepsAdvancingAfterUpgrade(t *testing.T) {
	r := newReplicaAtRevision(t, protocol.Revision0)
	for _, r.revision = range []uint32{protocol.Revision0, protocol.Revision1} {
		const trimIntervalMs = testRetentionMs / 8
		for range 2 * testRetentionMs / trimIntervalMs {
			r.putObject("key")
			r.advanceTime(trimIntervalMs)
			if r.revision == protocol.Revision1 {
				require.InDelta(t, r.nowUnixMs-testRetentionMs, r.shard.GetStats().HorizonUnixMs, trimIntervalMs)
			}
		}
	}
}

// moveHorizonAhead lets a leader's clock that is ahead by skewMs move the horizon as far, and corrects that clock.
// It returns a committed put whose outcome the horizon has dropped.
func (r *replica) moveHorizonAhead(skewMs int64) *protocol.Command {
	r.leaderSkewMs = skewMs
	put := r.newPutWithSkew(skewMs)
	r.requireOutcome(kindCommitted, put)
	r.advanceTime(4 * testRetentionMs)
	r.leaderSkewMs = 0
	require.Greater(r.t, r.shard.GetStats().HorizonUnixMs, r.nowUnixMs+maxFutureMs)
	return put
}

func TestHorizonInTheFutureRevivesNoID(t *testing.T) {
	const skewMs = 5 * maxFutureMs / 2
	r := newReplicaAtRevision(t, protocol.Revision0)
	collected := r.newPutWithSkew(skewMs).GetCommit().Stripe
	committed := r.moveHorizonAhead(skewMs)
	r.requireVerdict(verdictDead, collected)

	r.revision = protocol.Revision1
	r.advanceTime(skewMs - maxFutureMs)
	r.requireRefusal(protocol.Code_WRITE_ID_EXPIRED, r.restagePut(committed))
	r.requireVerdict(verdictDead, collected)
	r.advanceTime(maxFutureMs)
	r.putObject("key")
}

func TestRepairProceedsWithHorizonInTheFuture(t *testing.T) {
	for revision := range protocol.LatestRevision + 1 {
		r := newReplicaAtRevision(t, revision)
		stripe := r.moveHorizonAhead(testYearMs).GetCommit().Stripe
		r.revision = protocol.LatestRevision
		r.applyTick(0)
		// Package repair issues no attempt below the horizon.
		replace := r.newReplace(stripe, 4)
		copy(replace.GetReplaceFragments().AttemptId, rowKey{}.addUnixMilli(r.shard.GetStats().HorizonUnixMs))
		r.requireSuccess(replace)
	}
}

func TestUnconfirmedClockCannotBackdateVersion(t *testing.T) {
	r := newReplica(t)
	r.applyTick(0)
	expectedUnixMs := r.nowUnixMs
	put := r.newPut("key")
	r.isClockUnconfirmed = true
	r.leaderSkewMs = -testYearMs
	require.Equal(t, expectedUnixMs, r.requireSuccess(put).Outcome.ModifiedUnixMs)
	require.Equal(t, expectedUnixMs, r.lookUpRange("key", 0, 0).Object.ModifiedUnixMs)
}
