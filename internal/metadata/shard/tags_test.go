package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func encodeTag(t *testing.T, value string) []byte {
	encoded, err := (&protocol.Tags{Tags: map[string]string{"state": value}}).MarshalVT()
	require.NoError(t, err)
	return encoded
}

func (r *replica) newTagsWrite(tags []byte) *protocol.Command {
	return newCommand("key", &protocol.SetTags{Write: &protocol.Write{Id: r.newUUID()}, Tags: tags})
}

func TestDuplicateOfTagsWriteDoesNotUndoLaterChange(t *testing.T) {
	r := newReplicaAtRevision(t, protocol.Revision3)
	r.requireSuccess(r.newPut("key"))
	first := r.newTagsWrite(encodeTag(t, "first"))
	r.requireSuccess(first)
	r.requireSuccess(r.newTagsWrite(encodeTag(t, "second")))
	r.requireOutcome(protocol.OutcomeKind_OUTCOME_KIND_COMMITTED, first)
	require.Equal(t, encodeTag(t, "second"), r.lookUpRange("key", 0, 0).Object.Tags)
}

func TestTagsWriteIsRefusedIfMalformedOrMakesImmutable(t *testing.T) {
	r := newReplicaAtRevision(t, protocol.Revision3)
	r.requireSuccess(r.newPut("key"))
	r.requireRefusal(protocol.Code_INVALID_ARGUMENT, r.newTagsWrite([]byte{0xff}))
	command := r.newTagsWrite(encodeTag(t, "first"))
	command.GetSetTags().MakesImmutable = true
	r.requireRefusal(protocol.Code_INVALID_ARGUMENT, command)
	r.requireRefusal(protocol.Code_INVALID_ARGUMENT, newCommand("key", &protocol.SetTags{Write: &protocol.Write{}}))
}

func TestRevision2IgnoresTagsWriteAndTagsSourceVersion(t *testing.T) {
	r := newReplicaAtRevision(t, protocol.Revision2)
	tagged := r.newPut("key")
	tagged.GetCommit().Object.Tags = encodeTag(t, "first")
	version := r.requireSuccess(tagged).Outcome.Version
	r.requireRefusal(protocol.Code_PRECONDITION_FAILED, r.newTagsWrite(encodeTag(t, "second")))
	replacement := r.newPut("key")
	replacement.GetCommit().TagsSourceVersion = version
	r.requireSuccess(replacement)
	require.Empty(t, r.lookUpRange("key", 0, 0).Object.Tags)
}

func TestCommitInheritsTagsOnlyFromItsSourceVersion(t *testing.T) {
	r := newReplicaAtRevision(t, protocol.Revision3)
	version := r.requireSuccess(r.newPut("key")).Outcome.Version
	r.requireSuccess(r.newTagsWrite(encodeTag(t, "latest")))
	for _, expectedValue := range []string{"latest", "copied"} {
		command := r.newPut("key")
		command.GetCommit().Object.Tags = encodeTag(t, "copied")
		command.GetCommit().TagsSourceVersion = version
		r.requireSuccess(command)
		require.Equal(t, encodeTag(t, expectedValue), r.lookUpRange("key", 0, 0).Object.Tags)
	}
}
