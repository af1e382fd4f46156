package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const testMinAgeMs = 30_000

func (r *replica) newExpiry(key string) *protocol.Command {
	command := r.newDelete(key)
	command.MinAgeMs = testMinAgeMs
	return command
}

func TestUnstampedVersionKeepsItsAgeAndIgnoresLaterJumps(t *testing.T) {
	r := newReplicaAtRevision(t, protocol.Revision2)
	r.putObject("old")
	r.advanceTime(testMinAgeMs)
	r.putObject("young")
	require.Nil(t, r.shard.state.AgeOrigin)

	r.revision = protocol.Revision3
	r.leaderSkewMs = testYearMs
	r.requireRefusal(protocol.Code_NOT_FOUND, r.newExpiry("old"))
	r.advanceTime(2 * MaxTickElapsedMs)
	r.reload()
	r.requireOutcome(kindCommitted, r.newExpiry("old"))
	r.advanceTime(testMinAgeMs - 2*MaxTickElapsedMs)
	r.requireRefusal(protocol.Code_NOT_FOUND, r.newExpiry("young"))
	r.advanceTime(MaxTickElapsedMs)
	r.requireOutcome(kindCommitted, r.newExpiry("young"))
}
