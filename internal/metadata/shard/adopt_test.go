package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/rangeset"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// newAdoption repeats a rewrite of ranges, and a move of its fragment 1 to disk 6.
func (r *replica) newAdoption(packID []byte, ranges rangeset.Set) *protocol.Command {
	pack := r.findPack(packID)
	stripe := r.newRewriteOfRanges(pack, ranges).GetReplaceStripe().Stripe
	movedID := r.newRewriteOfRanges(pack, ranges).GetReplaceStripe().Stripe.AttemptId
	stripe = RelocateFragments(stripe, &protocol.ReplaceFragments{
		AttemptId: movedID, FragmentIndexes: []uint32{1}, DiskIds: []protocol.DiskID{6},
	})
	return newCommand("", &protocol.AdoptStripe{Expected: pack.Stripe, Stripe: stripe, PackId: packID, Ranges: ranges})
}

func TestAdoptionAcceptsTheAttemptsOfLostEntries(t *testing.T) {
	r := newReplica(t)
	first, spans := r.putMembers(2)
	adoption := r.newAdoption(first.AttemptId, rangeset.New(testSpanSize, testSpanSize))
	adopted := adoption.GetAdoptStripe().Stripe
	r.requireRefusal(protocol.Code_PRECONDITION_FAILED, adoption)
	r.recordRecovery()
	r.requireSuccess(newCommand("", &protocol.FenceDisks{DrainingDiskIds: []protocol.DiskID{4}}))
	r.requireSuccess(adoption)
	r.requireRefusal(protocol.Code_PRECONDITION_FAILED, adoption)

	r.advanceTime(pastLeaseMs)
	require.ElementsMatch(t, listCopies(first), r.drainDeletes())
	r.requireVerdict(verdictKeep, adopted)
	require.Nil(t, r.locateSpan(spans[0]))
	require.True(t, HasSameLocations(adopted, r.locateSpan(spans[1]).Stripe))
	require.True(t, HasSameLocations(first, r.findPack(first.AttemptId).Displaced.Stripe))

	r.deleteMembers(0, 1)
	r.advanceTime(pastLeaseMs)
	require.ElementsMatch(t, listCopies(adopted), r.drainDeletes())
	r.requireNoPackRows()
}

func TestAdoptionAcceptsNoDeadAttempt(t *testing.T) {
	for name, selectAttempt := range map[string]func(*protocol.Stripe) []byte{
		"rewrite": func(stripe *protocol.Stripe) []byte { return stripe.AttemptId },
		"move":    func(stripe *protocol.Stripe) []byte { return stripe.Replacements[0].AttemptId },
	} {
		t.Run(name, func(t *testing.T) {
			r := newReplica(t)
			first, _ := r.putMembers(2)
			adoption := r.newAdoption(first.AttemptId, rangeset.New(0, first.Size))
			r.requireSuccess(newAbortAttempt(selectAttempt(adoption.GetAdoptStripe().Stripe)))
			r.recordRecovery()
			r.requireRefusal(protocol.Code_ATTEMPT_EXPIRED, adoption)
			r.advanceTime(pastLeaseMs)
			require.Empty(t, r.drainDeletes())
		})
	}
}

func TestAdoptionLetsFragmentsExchangeTheirDisks(t *testing.T) {
	r := newReplica(t)
	stripe, _ := r.putObject("key")
	exchanged := stripe
	for index, diskID := range []protocol.DiskID{stripe.DiskIds[1], stripe.DiskIds[0]} {
		exchanged = RelocateFragments(exchanged, &protocol.ReplaceFragments{
			AttemptId:       r.newReplace(stripe, 4).GetReplaceFragments().AttemptId,
			FragmentIndexes: []uint32{uint32(index)}, DiskIds: []protocol.DiskID{diskID},
		})
	}
	r.recordRecovery()
	r.requireSuccess(newCommand("", &protocol.AdoptStripe{Expected: stripe, Stripe: exchanged}))
	r.advanceTime(pastLeaseMs)
	r.requireVerdict(verdictKeep, exchanged)
	require.ElementsMatch(t, listCopies(stripe)[:2], r.drainDeletes())
}
