package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func (r *replica) lookUpAsReader(key string) *protocol.Object {
	request := &protocol.LookupRequest{BucketId: testBucketID, Key: key, ReaderId: 1}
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
