package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestHistoryTimesAscendAfterLeaderWithFastClock(t *testing.T) {
	r := newReplica(t)
	r.setPolicy(versioningEnabled, 0)
	r.putObject("key")
	commitWithOffset := func(command *protocol.Command, offsetMs int64) int64 {
		r.leaderSkewMs = offsetMs
		return r.requireOutcome(kindCommitted, command).ModifiedUnixMs
	}
	fastUnixMs := commitWithOffset(r.newDelete("key"), 1000)
	for index, command := range []*protocol.Command{r.newPut("key"), r.newDelete("key"), r.newUndelete("key", 0)} {
		expectedUnixMs := fastUnixMs + int64(index) + 1
		require.Equal(t, expectedUnixMs, commitWithOffset(command, 0))
		require.Equal(t, expectedUnixMs, r.listVersions("")[0].Object.ModifiedUnixMs)
	}

	commitWithOffset(r.newDelete("key"), 2*maxEventLeadMs)
	require.Equal(t, r.nowUnixMs, commitWithOffset(r.newPut("key"), 0))
}
