package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/rangeset"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func (r *replica) findPack(packID []byte) *PackRecord {
	pack, err := r.shard.FindPack(r.db, protocol.AttemptID(packID))
	require.NoError(r.t, err)
	return pack
}

// newRewrite moves the live ranges of a pack of the key "key" to a 1+1 stripe on disks 4 and 5.
func (r *replica) newRewrite(packID []byte) *protocol.Command {
	pack := r.findPack(packID)
	return r.newRewriteOfRanges(pack, pack.LiveRanges.Intersect(pack.StoredRanges))
}

func (r *replica) newRewriteOfRanges(pack *PackRecord, ranges rangeset.Set) *protocol.Command {
	attemptID := r.newAttemptID("key")
	copy(attemptID[unixMilliSize:], pack.ID[unixMilliSize:][:8])
	command := newCommand("", &protocol.ReplaceStripe{
		PackId: pack.ID[:], ExpectedAttemptId: pack.Stripe.AttemptId, Ranges: ranges,
		Stripe: &protocol.Stripe{
			AttemptId: attemptID, Size: ranges.CountBytes(), DataFragmentCount: 1, HeaderSize: 10,
			DiskIds: []protocol.DiskID{4, 5}, Checksums: []uint64{4, 5},
		},
	})
	command.ObjectLayout = protocol.ObjectLayout2
	return command
}

func (r *replica) rewritePack(packID []byte) *protocol.Stripe {
	rewrite := r.newRewrite(packID)
	r.requireSuccess(rewrite)
	return rewrite.GetReplaceStripe().Stripe
}

func (r *replica) locateSpan(span *protocol.Span) *protocol.LocatedSpan {
	located, err := runSnapshotQuery(r.shard, r.db, func(snapshot *reader) (*protocol.LocatedSpan, error) {
		return snapshot.locateSpan(span), nil
	})
	require.NoError(r.t, err)
	return located
}

func (r *replica) listSparsePacks() []SparsePack {
	packs, _, err := r.shard.ScanSparsePacks(r.db, nil, 100)
	require.NoError(r.t, err)
	return packs
}

func TestRewriteMovesLiveSpansAndKeepsOldStripeForOneLease(t *testing.T) {
	r := newReplica(t)
	first, spans := r.putMembers(4)
	r.deleteMembers(0, 2)
	r.advanceTime(pastLeaseMs)
	require.EqualValues(t, 2*testSpanSize, r.listSparsePacks()[0].DeadBytes)

	rewrite := r.newRewrite(first.AttemptId)
	second := rewrite.GetReplaceStripe().Stripe
	r.requireSuccess(rewrite)
	r.requireSuccess(rewrite)
	require.Empty(t, r.listSparsePacks())
	require.Nil(t, r.findPack(second.AttemptId), "a rewritten stripe is no pack of its own")
	for position, span := range []*protocol.Span{spans[1], spans[3]} {
		require.Equal(t, second.AttemptId, r.locateSpan(span).Stripe.AttemptId)
		require.EqualValues(t, position*testSpanSize, r.locateSpan(span).StripeOffset)
	}
	r.advanceTime(testLeaseMs)
	r.requireVerdict(verdictKeep, first, second)
	r.advanceTime(pastLeaseMs - testLeaseMs)
	require.ElementsMatch(t, listCopies(first), r.drainDeletes())

	r.deleteMembers(1)
	r.advanceTime(pastLeaseMs)
	third := r.rewritePack(first.AttemptId)
	require.Zero(t, r.locateSpan(spans[3]).StripeOffset)
	r.requireSuccess(rewrite)
	r.deleteMembers(3)
	r.advanceTime(pastLeaseMs)
	require.ElementsMatch(t, listCopies(second, third), r.drainDeletes())
	r.requireNoPackRows()
}

func TestRewriteCannotDropSpanBeforeItsLeaseEnds(t *testing.T) {
	r := newReplica(t)
	first, _ := r.putMembers(2)
	r.deleteMembers(0)
	r.advanceTime(testLeaseMs)
	for _, mayDrop := range []bool{false, true} {
		rewrite := r.newRewriteOfRanges(r.findPack(first.AttemptId), rangeset.New(testSpanSize, testSpanSize))
		rewrite.GetReplaceStripe().MayDropLiveRanges = mayDrop
		r.requireRefusal(protocol.Code_PRECONDITION_FAILED, rewrite)
		r.applyTick(0)
		require.ElementsMatch(t, listCopies(rewrite.GetReplaceStripe().Stripe), r.drainDeletes())
	}
}

func TestSecondOfTwoRewritesIsRefused(t *testing.T) {
	r := newReplica(t)
	first, _ := r.putMembers(2)
	late := r.newRewrite(first.AttemptId)
	r.rewritePack(first.AttemptId)
	r.requireRefusal(protocol.Code_PRECONDITION_FAILED, late)
	r.requireVerdict(verdictDead, late.GetReplaceStripe().Stripe)
}

func TestRewriteIsFenced(t *testing.T) {
	for name, fence := range map[string]func(*replica, *protocol.Command){
		"abort": func(r *replica, rewrite *protocol.Command) {
			r.requireSuccess(newAbortAttempt(rewrite.GetReplaceStripe().Stripe.AttemptId))
		},
		"drain": func(r *replica, _ *protocol.Command) {
			r.requireSuccess(newCommand("", &protocol.FenceDisks{DrainingDiskIds: []protocol.DiskID{5}}))
		},
		"recovery": func(r *replica, _ *protocol.Command) {
			r.applyTick(1)
			r.recordRecovery()
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newReplica(t)
			first, _ := r.putMembers(2)
			rewrite := r.newRewrite(first.AttemptId)
			fence(r, rewrite)
			r.requireRefusal(protocol.Code_ATTEMPT_EXPIRED, rewrite)
		})
	}
}

func TestRewriteNeedsObjectLayout2(t *testing.T) {
	r := newReplica(t)
	first, _ := r.putObject("key")
	rewrite := r.newRewrite(first.AttemptId)
	rewrite.Revision = protocol.Revision4
	require.NoError(t, ValidateCommand(rewrite))
	rewrite.ObjectLayout = protocol.ObjectLayout1
	require.ErrorContains(t, ValidateCommand(rewrite), "object layout 1")
}

func TestSpanThatDiesDuringRewriteIsReturnedByTheNext(t *testing.T) {
	r := newReplica(t)
	first, _ := r.putMembers(3)
	r.deleteMembers(0)
	r.advanceTime(pastLeaseMs)
	rewrite := r.newRewrite(first.AttemptId)
	r.deleteMembers(1)
	r.advanceTime(pastLeaseMs)
	r.requireSuccess(rewrite)
	require.EqualValues(t, testSpanSize, r.listSparsePacks()[0].DeadBytes)
	require.EqualValues(t, testSpanSize, r.rewritePack(first.AttemptId).Size)
}

func TestRewriteOfDeletedPackIsRefused(t *testing.T) {
	r := newReplica(t)
	first, _ := r.putMembers(1)
	r.deleteMembers(0)
	r.advanceTime(testLeaseMs)
	rewrite := r.newRewrite(first.AttemptId)
	r.advanceTime(pastLeaseMs)
	r.requireRefusal(protocol.Code_PRECONDITION_FAILED, rewrite)
	r.requireNoPackRows()
}

func TestGarbageRowWithOldStripeReleasesTheRewrittenOne(t *testing.T) {
	r := newReplica(t)
	first, _ := r.putObject("key")
	r.requireOutcome(kindCommitted, r.newDelete("key"))
	r.advanceTime(testLeaseMs)
	second := r.rewritePack(first.AttemptId)
	r.advanceTime(pastLeaseMs)
	require.ElementsMatch(t, listCopies(first, second), r.drainDeletes())
	r.requireNoPackRows()
}

func TestNoVersionEmbedsRetiredStripe(t *testing.T) {
	for _, isRetained := range []bool{false, true} {
		r := newReplica(t)
		r.setPolicy(versioningDisabled, longRetentionMs)
		first, _ := r.putObject("key")
		if isRetained {
			r.requireOutcome(kindCommitted, r.newDelete("key"))
		}
		second := r.rewritePack(first.AttemptId)
		if isRetained {
			r.requireOutcome(kindCommitted, r.newUndelete("key", 0))
		}
		r.advanceTime(longRetentionMs + 2*pastLeaseMs)
		require.ElementsMatch(t, listCopies(first), r.drainDeletes())
		r.runTransaction(func(transaction *transaction) {
			version := transaction.getVersion(testBucketID, "key")
			require.Nil(t, version.Stripe)
			require.Equal(t, second.AttemptId, transaction.locateSpan(version.ResolveSpan()).Stripe.AttemptId)
		})

		r.requireOutcome(kindCommitted, r.newDelete("key"))
		r.advanceTime(longRetentionMs + 2*pastLeaseMs)
		require.ElementsMatch(t, listCopies(second), r.drainDeletes())
		r.requireNoPackRows()
	}
}

func TestDeathOfSpanThatAnAdoptionLostSparesItsNeighbour(t *testing.T) {
	r := newReplica(t)
	first, spans := r.putMembers(2)
	r.recordRecovery()
	r.applyTick(1)
	adoption := r.newRewriteOfRanges(r.findPack(first.AttemptId), rangeset.New(testSpanSize, testSpanSize))
	adoption.GetReplaceStripe().MayDropLiveRanges = true
	r.requireSuccess(adoption)
	require.Nil(t, r.locateSpan(spans[0]))

	r.deleteMembers(0)
	r.advanceTime(pastLeaseMs)
	require.ElementsMatch(t, listCopies(first), r.drainDeletes())
	require.NotNil(t, r.locateSpan(spans[1]))
	require.Empty(t, r.listSparsePacks())

	r.deleteMembers(1)
	r.advanceTime(pastLeaseMs)
	r.requireNoPackRows()
}

func TestOnlyRefusedMemberMarksItsPackAsAborted(t *testing.T) {
	r := newReplica(t)
	pack := r.newCommitPack("aborted", "deleted", "kept")
	pack.GetCommitPack().Members[0].Condition = &protocol.Condition{IfExists: true}
	r.requireMemberOutcomes(pack, kindFailed, kindCommitted, kindCommitted)
	require.True(t, r.listSparsePacks()[0].HasAbortedSpan)

	r.rewritePack(pack.GetCommitPack().Stripe.AttemptId)
	r.requireOutcome(kindCommitted, r.newDelete("deleted"))
	r.advanceTime(pastLeaseMs)
	require.False(t, r.listSparsePacks()[0].HasAbortedSpan)
}
