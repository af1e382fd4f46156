package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestKeysWithEqualScopeHaveSeparateOutcomes(t *testing.T) {
	const key = "seq-1/run-0042/manifest.json"
	const otherKey = "seq-2/collision/0bgd14n6e2im1c89f2tz1xj1fwjk3ivnfbnkrf42w0hy88yi2u1srz955425kzra0000000830787030"
	require.Equal(t, rowKey{}.addScope(testBucketID, key), rowKey{}.addScope(testBucketID, otherKey))
	r := newReplica(t)
	for _, write := range []*protocol.Write{r.newWrite(), r.newWriteV8()} {
		_, version := r.putObject(key)
		r.requireOutcome(kindCommitted, newCommand(otherKey, &protocol.Delete{Write: write}))
		outcome := r.requireOutcome(kindCommitted, newCommand(key, &protocol.Delete{Write: write}))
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
