package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func (r *replica) lookUpAsReader(key string) *protocol.Object {
	request := &protocol.LookupRequest{BucketId: testBucketID, Key: key, Guard: &protocol.GuardedLookup{ReaderId: 1}}
	response, err := r.shard.LookupCached(request)
	require.NoError(r.t, err)
	if response == nil {
		response, err = r.shard.Lookup(r.db, request)
		require.NoError(r.t, err)
	}
	return response.Object
}

func TestOverwriteBelowRevision3IsReportedToReaders(t *testing.T) {
	r := newReplicaAtRevision(t, protocol.Revision2)
	r.putObject("created")
	r.putObject("key")
	createdUnixMs := r.nowUnixMs
	r.advanceTime(1000)
	newOverwrite := func() *protocol.Command {
		put := r.newPut("key")
		put.GetCommit().Write = r.newWriteV8()
		put.GetCommit().Object.Checksum[0]++
		return put
	}
	changedUnixMs := r.requireOutcome(kindCommitted, newOverwrite()).ModifiedUnixMs
	requireSuccession := func() {
		t.Helper()
		object := r.lookUpAsReader("key")
		require.Equal(t, changedUnixMs, object.ContentChangedUnixMs)
		require.LessOrEqual(t, getFirstVersionUnixMs(object), createdUnixMs)
		require.Zero(t, r.lookUpAsReader("created").ContentChangedUnixMs)
	}
	r.revision = protocol.Revision3
	r.advanceTime(1000)
	requireSuccession()

	// A rewrite of the same bytes inherits the times.
	r.requireOutcome(kindCommitted, newOverwrite())
	r.putObject("created")
	requireSuccession()
}

func (r *replica) countRemovals() int { return len(r.dumpRows()) - len(r.dumpRows(tableRemovals)) }

func TestRemovalOutlastsReadSessionsAndThenExpires(t *testing.T) {
	r := newReplica(t)
	r.putObject("key")
	r.putObject("equal")
	createdUnixMs := r.nowUnixMs
	r.advanceTime(removalPeriodMs - r.shard.state.ShardTimeMs - 1)
	r.requireOutcome(kindCommitted, r.newDelete("key"))
	r.requireOutcome(kindCommitted, r.newDelete("equal"))
	r.advanceTime(maxSessionAgeMs)
	r.reload()

	put := r.newPut("key")
	put.GetCommit().Object.Checksum[0]++
	changedUnixMs := r.requireOutcome(kindCommitted, put).ModifiedUnixMs
	require.Equal(t, createdUnixMs, r.lookUpAsReader("key").FirstVersionUnixMs)
	require.Equal(t, changedUnixMs, r.lookUpAsReader("key").ContentChangedUnixMs)
	for _, key := range []string{"equal", "created"} {
		r.putObject(key)
		require.Zero(t, r.lookUpAsReader(key).ContentChangedUnixMs, key)
	}

	require.Equal(t, 2, r.countRemovals())
	r.advanceTime(1)
	require.Zero(t, r.countRemovals())
	require.Zero(t, r.shard.state.RemovalEndPeriod)
}

func TestRemovalIsNotRecordedBelowRevision4(t *testing.T) {
	r := newReplicaAtRevision(t, protocol.Revision3)
	r.putObject("key")
	r.requireOutcome(kindCommitted, r.newDelete("key"))
	require.Zero(t, r.countRemovals())
	require.Zero(t, r.shard.state.RemovalEndPeriod)
}

func TestUnrecordedRemovalIsReportedUntilItsReadSessionsHaveExpired(t *testing.T) {
	for _, hasRemoval := range []bool{true, false} {
		r := newReplicaAtRevision(t, protocol.Revision3)
		r.putObject("key")
		if hasRemoval {
			r.requireOutcome(kindCommitted, r.newDelete("key"))
		}
		require.True(t, r.shard.GetStats().MayLackRemovals)
		r.revision = protocol.Revision4
		r.advanceTime(maxSessionAgeMs - 1)
		r.reload()
		require.Equal(t, hasRemoval, r.shard.GetStats().MayLackRemovals)
		r.advanceTime(1)
		require.False(t, r.shard.GetStats().MayLackRemovals)
	}
}

func TestRemovalBelowRevision3IsReportedToo(t *testing.T) {
	r := newReplicaAtRevision(t, protocol.Revision2)
	r.putObject("key")
	r.requireOutcome(kindCommitted, r.newDelete("key"))
	r.revision = protocol.Revision3
	r.advanceTime(60_000)
	r.revision = protocol.Revision4
	r.advanceTime(1)
	require.True(t, r.shard.GetStats().MayLackRemovals)
}
