package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func (r *replica) newExpiry(key string, minAgeMs uint64) *protocol.Command {
	command := r.newDelete(key)
	command.MinAgeMs = minAgeMs
	return command
}

func TestUnstampedVersionKeepsItsAgeAndIgnoresLaterJumps(t *testing.T) {
	const minAgeMs = 30_000
	r := newReplicaAtRevision(t, protocol.Revision2)
	r.putObject("old")
	r.advanceTime(minAgeMs)
	r.putObject("young")
	require.Nil(t, r.shard.state.AgeOrigin)

	r.revision = protocol.Revision3
	r.leaderSkewMs = testYearMs
	r.requireRefusal(protocol.Code_NOT_FOUND, r.newExpiry("old", minAgeMs))
	r.advanceTime(2 * MaxTickElapsedMs)
	r.reload()
	r.requireOutcome(kindCommitted, r.newExpiry("old", minAgeMs))
	r.advanceTime(minAgeMs - 2*MaxTickElapsedMs)
	r.requireRefusal(protocol.Code_NOT_FOUND, r.newExpiry("young", minAgeMs))
	r.advanceTime(MaxTickElapsedMs)
	r.requireOutcome(kindCommitted, r.newExpiry("young", minAgeMs))
}
