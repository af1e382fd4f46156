package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func (r *replica) requireMarkCount(expectedCount int) {
	r.t.Helper()
	r.reload()
	records, _, err := r.shard.ScanConcentratedStripes(r.db, nil, MaxStripeMarks)
	require.NoError(r.t, err)
	require.Len(r.t, records, expectedCount)
	require.EqualValues(r.t, expectedCount, r.shard.GetStats().ConcentratedStripeCount)
}

func newMark(stripe *protocol.Stripe, isConcentrated bool) *protocol.Command {
	mark := &protocol.StripeMark{AttemptId: stripe.AttemptId, DiskIds: stripe.DiskIds, IsConcentrated: isConcentrated}
	return newCommand("", &protocol.MarkStripes{Marks: []*protocol.StripeMark{mark}})
}

func TestMarkFollowsTheLatestPlacementOfItsStripe(t *testing.T) {
	r := newReplica(t)
	put := r.newPut("key")
	put.IsConcentrated = true
	r.requireSuccess(put)
	r.requireMarkCount(1)

	original := r.lookUpStripe()
	r.requireSuccess(r.newReplace(original, 20))
	r.requireMarkCount(0)
	r.requireSuccess(newMark(original, true))
	r.requireMarkCount(0)

	moved := r.lookUpStripe()
	replace := r.newReplace(moved, 21)
	replace.IsConcentrated = true
	r.requireSuccess(replace)
	r.requireSuccess(newMark(moved, false))
	r.advanceTime(3_600_000)
	r.requireMarkCount(1)

	r.requireSuccess(r.newDelete("key"))
	r.requireNoLeak()
	r.requireMarkCount(0)
}

func TestMarksOfAnEarlierMapAreRefused(t *testing.T) {
	r := newReplica(t)
	stripe, _ := r.putObject("key")
	r.requireSuccess(newMark(stripe, true))
	r.requireSuccess(newCommand("", &protocol.FenceDisks{MinPlacementEpoch: 5}))
	r.requireRefusal(protocol.Code_STALE_MAP, newMark(stripe, false))
	r.requireMarkCount(1)
}
