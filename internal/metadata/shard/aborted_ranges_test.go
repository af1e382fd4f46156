package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// abortOnFullDisk stages and aborts putCount puts, 10 ms apart.
func (r *replica) abortOnFullDisk(putCount int) (puts []*protocol.Command) {
	for range putCount {
		put := r.newPut("key")
		abort := newAbortAttempt(put.GetCommit().Stripe.AttemptId)
		abort.GetAbortAttempts().IsDiskFull = true
		r.requireSuccess(abort)
		r.applyTick(10)
		puts = append(puts, put)
	}
	return puts
}

func TestAbortsOnAFullDiskAddNoRows(t *testing.T) {
	r := newReplica(t)
	puts := r.abortOnFullDisk(50)
	accepted, _ := r.putObject("accepted")
	rowCount := len(r.dumpRows())
	puts = append(puts, r.abortOnFullDisk(50)...)
	require.Len(t, r.dumpRows(), rowCount)
	require.Len(t, r.shard.state.AbortedRanges, maxAbortedRangeCount)

	r.reload()
	r.requireVerdict(protocol.Verdict_VERDICT_KEEP, accepted)
	for _, put := range puts {
		r.requireVerdict(protocol.Verdict_VERDICT_DEAD, put.GetCommit().Stripe)
		r.requireRefusal(protocol.Code_ATTEMPT_EXPIRED, put)
	}
	r.requireOutcome(kindCommitted, r.restagePut(puts[0]))

	r.advanceTime(3 * testRetentionMs)
	r.requireVerdict(protocol.Verdict_VERDICT_DEAD, puts[99].GetCommit().Stripe)
}

func TestAbortsUnderAWrongClockDoNotFenceThePresent(t *testing.T) {
	const jumpMs = 365 * 86_400_000
	r := newReplica(t)
	r.abortOnFullDisk(20)
	r.nowUnixMs += jumpMs
	r.abortOnFullDisk(20)
	r.nowUnixMs -= jumpMs
	r.abortOnFullDisk(20)
	r.putObject("key")
}
