package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/metadata/readsession"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func (r *replica) countRemovals() int { return len(r.dumpRows()) - len(r.dumpRows(tableRemovals)) }

func TestRemovalOutlastsReadSessionsAndThenExpires(t *testing.T) {
	r := newReplica(t)
	r.putObject("key")
	createdUnixMs := r.nowUnixMs
	r.advanceTime(removalPeriodMs - r.shard.state.ShardTimeMs - 1)
	removedUnixMs := r.requireOutcome(kindCommitted, r.newDelete("key")).ModifiedUnixMs
	r.advanceTime(uint64(readsession.IdleTimeout.Milliseconds()))
	r.reload()

	put := r.newPut("key")
	put.GetCommit().Object.Checksum[0]++
	r.requireOutcome(kindCommitted, put)
	object := r.lookUpRange("key", 0, 0).Object
	require.Equal(t, createdUnixMs, object.FirstVersionUnixMs)
	require.Equal(t, removedUnixMs, object.ContentChangedUnixMs)

	r.advanceTime(removalPeriodMs)
	require.Zero(t, r.countRemovals())
}

func TestRemovalIsNotRecordedBelowRevision3(t *testing.T) {
	r := newReplicaAtRevision(t, protocol.Revision2)
	r.putObject("key")
	r.requireOutcome(kindCommitted, r.newDelete("key"))
	require.Zero(t, r.countRemovals())
}
