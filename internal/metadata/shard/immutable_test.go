package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func (r *replica) newPutWithChecksum(key, checksum string) *protocol.Command {
	put := r.newPut(key)
	put.GetCommit().Object.Checksum = []byte(checksum)
	return put
}

func TestWriteOnceKeyNeverHoldsSecondContent(t *testing.T) {
	r := newReplica(t)
	r.isWriteOnce = true
	r.requireOutcome(kindCommitted, r.newDelete("key"))
	for range 2 {
		put := r.newPutWithChecksum("key", "first")
		r.requireOutcome(kindCommitted, put)
		r.requireOutcome(kindCommitted, put)
		r.requireOutcome(kindCommitted, r.newPutWithChecksum("key", "first"))
		r.requireOutcome(kindFailed, r.newPutWithChecksum("key", "second"))
		r.requireOutcome(kindCommitted, r.newDelete("key"))
		r.requireNoLeak()
		r.requireOutcome(kindFailed, r.newPutWithChecksum("key", "second"))
	}
}

// At Revision1 a replica must decide as v0.2.0 does, which stores is_immutable as an unknown field.
func TestImmutabilityStartsAtRevision2(t *testing.T) {
	r := newReplicaAtRevision(t, protocol.Revision1)
	for _, key := range []string{"kept", "overwritten"} {
		put := r.newPutWithChecksum(key, "first")
		put.GetCommit().Object.IsImmutable = true
		r.requireOutcome(kindCommitted, put)
	}
	version := r.requireOutcome(kindCommitted, r.newPutWithChecksum("overwritten", "second")).Version
	r.requireSuccess(newCommand("overwritten", &protocol.SetTags{Version: version, MakesImmutable: true}))

	r.revision = protocol.Revision2
	require.True(t, r.requireOutcome(kindFailed, r.newPutWithChecksum("kept", "third")).ViolatesImmutability)
	r.requireOutcome(kindCommitted, r.newPutWithChecksum("overwritten", "third"))
	// A leader with an old map does not lift the protection.
	r.revision = protocol.Revision1
	r.requireOutcome(kindFailed, r.newPutWithChecksum("kept", "third"))
}

func TestIdenticalPutWithoutCRCKeepsThatOfImmutableVersion(t *testing.T) {
	r := newReplica(t)
	put := r.newPut("key")
	put.GetCommit().Object.IsImmutable = true
	put.GetCommit().Object.Crc64 = 7
	r.requireOutcome(kindCommitted, put)
	r.putObject("key")
	require.EqualValues(t, 7, r.lookUpRange("key", 0, 0).Object.Crc64)
}

func TestTombstoneOfRevision1MatchesNoContent(t *testing.T) {
	r := newReplicaAtRevision(t, protocol.Revision1)
	r.isWriteOnce = true
	r.putObject("key")
	require.False(t, r.requireOutcome(kindFailed, r.newPut("key")).ViolatesImmutability)
	r.requireOutcome(kindCommitted, r.newDelete("key"))

	r.revision = protocol.Revision2
	r.requireOutcome(kindFailed, r.newPut("key"))
	emptyObject := &protocol.Object{Checksum: []byte("empty")}
	r.requireOutcome(kindFailed, newCommand("key", &protocol.Commit{Write: r.newWrite(), Object: emptyObject}))
}

func TestEqualCRCNeedsComparison(t *testing.T) {
	r := newReplicaAtRevision(t, protocol.Revision2)
	r.isWriteOnce = true
	newCompletion := func(checksum string, comparison *protocol.Comparison) *protocol.Command {
		uploadID := r.createUpload("key", true)
		first, _ := r.uploadPart(uploadID, 1, 2)
		second, _ := r.uploadPart(uploadID, 2, 1)
		completion := r.newCompletion("key", uploadID, first, second)
		completion.GetCommit().Object.Checksum = []byte(checksum)
		completion.GetCommit().Object.Crc64 = 7
		completion.GetCommit().Comparison = comparison
		return completion
	}
	r.requireOutcome(kindCommitted, newCompletion("a", &protocol.Comparison{}))
	r.requireOutcome(kindCommitted, newCompletion("b", &protocol.Comparison{}))
	r.requireOutcome(kindCommitted, r.newDelete("key"))

	r.revision = protocol.Revision3
	r.requireOutcome(kindFailed, newCompletion("c", &protocol.Comparison{})) // The tombstone has no part sizes.
	r.requireOutcome(kindCommitted, newCompletion("c", nil))                 // A client of v0.3.0.
	required := []byte("c")
	for _, checksum := range []string{"over a version", "over a tombstone"} {
		r.requireOutcome(kindFailed, newCompletion(checksum, &protocol.Comparison{RequiredChecksum: required}))
		completion := newCompletion(checksum, &protocol.Comparison{RequiredChecksum: []byte("a"), IsEqual: true})
		undecided := r.requireOutcome(protocol.OutcomeKind_OUTCOME_KIND_UNRECORDED, completion).RequiredContent
		require.Equal(t, required, undecided.Checksum)
		require.Equal(t, []uint64{2 * testStripeSize, testStripeSize}, undecided.PartSizes)
		completion.GetCommit().Comparison.RequiredChecksum = required
		r.requireOutcome(kindCommitted, completion)
		r.requireOutcome(kindCommitted, r.newDelete("key"))
		required = []byte(checksum)
	}
}
