package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A leader of v0.2.0 replicates is_create_only from a client as an unknown field, and ignores it.
func TestCreateOnlyStartsAtRevision2(t *testing.T) {
	r := newReplicaAtRevision(t, protocol.Revision1)
	newCreateOnlyPut := func(key string) *protocol.Command {
		put := r.newPut(key)
		put.IsCreateOnly = true
		return put
	}
	r.putObject("key")
	r.requireOutcome(kindCommitted, newCreateOnlyPut("key"))

	r.revision = protocol.Revision2
	r.requireOutcome(kindCommitted, newCreateOnlyPut("absent"))
	refused := newCreateOnlyPut("key")
	require.True(t, r.requireOutcome(kindFailed, refused).LacksWriteGrant)
	r.requireVerdict(verdictDead, refused.GetCommit().Stripe)
}

func TestGarbageScopeComparesKeyBesidesItsHash(t *testing.T) {
	r := newReplica(t)
	r.putObject("key")
	applied := &transaction{Shard: r.shard, command: newExtendRead("key", 1)}
	hashedScope := rowKey{}.addScope(testBucketID, "key")
	require.True(t, applied.matchesScope(hashedScope), "a row of Revision1")
	require.True(t, applied.matchesScope(append(hashedScope, "key"...)))
	require.False(t, applied.matchesScope(append(hashedScope, "other"...)))
}
