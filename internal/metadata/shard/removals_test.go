package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func (r *replica) readRemovalMark() *protocol.RemovalMark {
	mark, err := runSnapshotQuery(r.shard, r.db, func(r *reader) (*protocol.RemovalMark, error) {
		return r.readRemovalMark(), nil
	})
	require.NoError(r.t, err)
	return mark
}

func (r *replica) putSinceMark(key string, mark *protocol.RemovalMark, expected protocol.OutcomeKind) {
	r.t.Helper()
	put := r.newPut(key)
	put.GetCommit().Condition = &protocol.Condition{IfAbsent: true, IfNotRemovedSince: mark}
	r.requireOutcome(expected, put)
}

func TestRemovalMarkDetectsLaterRemovalOfItsKey(t *testing.T) {
	r := newReplica(t)
	const kindFailed = protocol.OutcomeKind_OUTCOME_KIND_PRECONDITION_FAILED
	r.putObject("earlier")
	r.putObject("later")
	r.requireOutcome(kindCommitted, r.newDelete("earlier"))
	firstMark := r.readRemovalMark()
	r.requireOutcome(kindCommitted, r.newDelete("later"))
	r.reload()
	secondMark := r.readRemovalMark()

	r.advanceTime(removalPeriodMs)
	r.putSinceMark("earlier", firstMark, kindCommitted)
	r.putSinceMark("later", firstMark, kindFailed)
	r.advanceTime(removalPeriodMs)
	require.Zero(t, r.countRemovals())
	r.putSinceMark("later", firstMark, kindFailed)
	r.putSinceMark("later", secondMark, kindCommitted)
}

func TestRemovalMarkDetectsRemovalBelowRevision4(t *testing.T) {
	r := newReplicaAtRevision(t, protocol.Revision3)
	mark := r.readRemovalMark()
	r.putObject("key")
	r.requireOutcome(kindCommitted, r.newDelete("key"))
	r.revision = protocol.Revision4
	r.putSinceMark("key", mark, protocol.OutcomeKind_OUTCOME_KIND_PRECONDITION_FAILED)
	r.putSinceMark("key", r.readRemovalMark(), kindCommitted)
}

func TestLatestRemovalIsThatOfTheKeyUntilItsRowExpires(t *testing.T) {
	r := newReplica(t)
	findIndex := func(key string) uint64 {
		removal, err := runSnapshotQuery(r.shard, r.db, func(r *reader) (*protocol.Object, error) {
			return r.findLatestRemoval(testBucketID, key, r.readRemovalMark().Period), nil
		})
		require.NoError(t, err)
		return removal.GetVersion()
	}
	for range 2 {
		r.putObject("key")
		expectedIndex := r.requireOutcome(kindCommitted, r.newDelete("key")).Version
		require.Equal(t, expectedIndex, findIndex("key"))
		r.advanceTime(removalPeriodMs)
		require.Equal(t, expectedIndex, findIndex("key"))
	}
	require.Zero(t, findIndex("other"))
	r.advanceTime(removalPeriodMs)
	require.Zero(t, findIndex("key"))
}

func TestDeleteMarkerShowsLatestRemovalAfterItsRowHasExpired(t *testing.T) {
	r := newReplica(t)
	r.setPolicy(protocol.Versioning_VERSIONING_ENABLED, 10*removalPeriodMs)
	r.requireOutcome(kindCommitted, r.newPutWithChecksum("key", "first"))
	expectedIndex := r.requireOutcome(kindCommitted, r.newDelete("key")).Version
	r.advanceTime(2 * removalPeriodMs)
	require.Zero(t, r.countRemovals())
	r.putObject("key")
	removal, err := runSnapshotQuery(r.shard, r.db, func(r *reader) (*protocol.Object, error) {
		return r.findLatestRemoval(testBucketID, "key", r.readRemovalMark().Period), nil
	})
	require.NoError(t, err)
	require.Equal(t, expectedIndex, removal.GetVersion())
	require.Equal(t, "first", string(removal.GetChecksum()))
}
