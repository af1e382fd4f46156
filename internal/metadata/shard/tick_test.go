package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyATickThatFollowsATickClaimsMoreThanTheLeaseMargin(t *testing.T) {
	r := newReplica(t)
	claimTime := func(allowsIdling bool) (claimedMs uint64) {
		startMs := r.shard.GetStats().ShardTimeMs
		command := r.newTick(2 * MaxIdleTickElapsedMs)
		command.GetTick().AllowsIdling = allowsIdling
		r.requireSuccess(command)
		return r.shard.GetStats().ShardTimeMs - startMs
	}
	require.EqualValues(t, MaxTickElapsedMs, claimTime(true))
	r.reload()
	require.EqualValues(t, MaxIdleTickElapsedMs, claimTime(true))
	r.putObject("key")
	r.reload()
	require.EqualValues(t, MaxTickElapsedMs, claimTime(true))
	require.EqualValues(t, MaxIdleTickElapsedMs, claimTime(false))
	require.EqualValues(t, MaxTickElapsedMs, claimTime(false))
}
