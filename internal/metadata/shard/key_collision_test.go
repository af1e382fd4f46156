package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// These keys have the same XXH3-64.
const (
	victimKey    = "seq-1/run-0042/manifest.json"
	collidingKey = "seq-2/collision/0bgd14n6e2im1c89f2tz1xj1fwjk3ivnfbnkrf42w0hy88yi2u1srz955425kzra0000000830787030"
)

func TestKeysWithEqualScopeHaveSeparateOutcomes(t *testing.T) {
	require.Equal(t, rowKey{}.addScope(testBucketID, victimKey), rowKey{}.addScope(testBucketID, collidingKey))
	r := newReplica(t)
	for _, write := range []*protocol.Write{r.newWrite(), r.newWriteV8()} {
		_, version := r.putObject(victimKey)
		r.requireOutcome(kindCommitted, newCommand(collidingKey, &protocol.Delete{Write: write}))
		outcome := r.requireOutcome(kindCommitted, newCommand(victimKey, &protocol.Delete{Write: write}))
		require.Equal(t, version, outcome.PreviousVersion)
	}
}

func TestOutcomeFromBeforeRevision3IsReplayed(t *testing.T) {
	r := newReplicaAtRevision(t, protocol.Revision2)
	writes := []*protocol.Write{r.newWrite(), r.newWriteV8()}
	for _, write := range writes {
		r.requireOutcome(kindCommitted, newCommand("key", &protocol.Delete{Write: write}))
	}
	r.revision = protocol.Revision3
	r.putObject("key")
	for _, write := range writes {
		outcome := r.requireOutcome(kindCommitted, newCommand("key", &protocol.Delete{Write: write}))
		require.Zero(t, outcome.PreviousVersion)
	}
}

func TestKeysWithEqualScopeHaveSeparateClosedUploads(t *testing.T) {
	r := newReplica(t)
	uploadID := r.newUUID()
	abort := &protocol.AbortUpload{UploadId: uploadID}
	r.requireRefusal(protocol.Code_UPLOAD_NOT_FOUND, newCommand(collidingKey, abort))
	r.requireSuccess(newCreateUpload(victimKey, uploadID, true))
	r.requireSuccess(newCommand(victimKey, abort))
	r.requireRefusal(protocol.Code_UPLOAD_NOT_FOUND, newCommand(collidingKey, abort))
	r.requireRefusal(protocol.Code_UPLOAD_NOT_FOUND, newCreateUpload(victimKey, uploadID, true))
}

func TestUploadClosedBeforeRevision3StaysClosed(t *testing.T) {
	r := newReplicaAtRevision(t, protocol.Revision2)
	uploadID := r.createUpload("key", true)
	abort := &protocol.AbortUpload{UploadId: uploadID}
	r.requireSuccess(newCommand("key", abort))
	r.revision = protocol.Revision3
	r.requireRefusal(protocol.Code_UPLOAD_NOT_FOUND, newCreateUpload("key", uploadID, true))
	r.requireSuccess(newCommand("key", abort))
}
