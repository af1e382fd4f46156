package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestUndeleteChangesNoEntryOfTheHistory(t *testing.T) {
	r := newReplica(t)
	r.setPolicy(versioningEnabled, 0)
	r.putObject("key")
	_, sourceID := r.putObject("key")
	r.requireOutcome(kindCommitted, r.newDelete("key"))
	r.advanceTime(MaxTickElapsedMs)
	expected := r.listVersions("")
	expected[0].IsLatest = false

	outcome := r.requireOutcome(kindCommitted, r.newUndelete("key", 0))

	listed := r.listVersions("")
	require.Len(t, listed, len(expected)+1)
	for index, entry := range listed[1:] {
		require.True(t, expected[index].EqualVT(entry), "entry %v, expected %v", entry, expected[index])
	}
	require.Equal(t, sourceID, outcome.SourceVersionId)
	require.Equal(t, outcome.Version, outcome.VersionId)
	require.Equal(t, outcome.VersionId, listed[0].Object.VersionId)
	require.Greater(t, listed[0].Object.ModifiedUnixMs, listed[1].Object.ModifiedUnixMs)
	// There is nothing left to undo.
	require.False(t, r.requireOutcome(kindFailed, r.newUndelete("key", sourceID)).IsVersionMissing)
}

func TestUndeletedVersionAndItsSourceEachKeepTheFragments(t *testing.T) {
	for name, removesSource := range map[string]bool{"source": true, "undeleted version": false} {
		t.Run(name, func(t *testing.T) {
			r := newReplica(t)
			r.setPolicy(versioningEnabled, 0)
			stripe, firstID := r.putObject("key")
			r.requireOutcome(kindCommitted, r.newDelete("key"))
			lastID := r.requireOutcome(kindCommitted, r.newUndelete("key", 0)).VersionId
			if !removesSource {
				firstID, lastID = lastID, firstID
			}

			r.requireOutcome(kindCommitted, r.newDeleteVersion("key", firstID))
			r.advanceTime(2 * pastLeaseMs)
			r.requireVerdict(verdictKeep, stripe)

			r.requireOutcome(kindCommitted, r.newDeleteVersion("key", lastID))
			r.advanceTime(2 * pastLeaseMs)
			r.requireVerdict(verdictDead, stripe)
		})
	}
}

func TestUndeleteBelowRevision4MovesTheVersion(t *testing.T) {
	r := newReplicaAtRevision(t, protocol.Revision3)
	r.setPolicy(versioningEnabled, 0)
	_, versionID := r.putObject("key")
	r.requireOutcome(kindCommitted, r.newDelete("key"))
	outcome := r.requireOutcome(kindCommitted, r.newUndelete("key", 0))
	require.Equal(t, versionID, outcome.VersionId)
	require.Zero(t, outcome.SourceVersionId)
	require.Len(t, r.listVersions(""), 2)
}

func TestUndeleteOverImmutableVersionNeedsMoreThanEqualCRCs(t *testing.T) {
	for revision, expectedKind := range map[uint32]protocol.OutcomeKind{
		protocol.Revision4: kindCommitted, protocol.Revision5: kindFailed,
	} {
		r := newReplicaAtRevision(t, revision)
		r.setPolicy(versioningEnabled, 0)
		commitParts := func(checksum string, isImmutable bool) (versionID uint64) {
			uploadID := r.createUpload("key", true)
			first, _ := r.uploadPart(uploadID, 1, 2)
			second, _ := r.uploadPart(uploadID, 2, 1)
			completion := r.newCompletion("key", uploadID, first, second)
			object := completion.GetCommit().Object
			object.Checksum, object.Crc64, object.IsImmutable = []byte(checksum), 7, isImmutable
			return r.requireOutcome(kindCommitted, completion).VersionId
		}
		otherID, equalID := commitParts("other", false), commitParts("final", false)
		commitParts("final", true)
		r.requireOutcome(kindCommitted, r.newUndelete("key", equalID))
		outcome := r.requireOutcome(expectedKind, r.newUndelete("key", otherID))
		require.Equal(t, expectedKind == kindFailed, outcome.ViolatesImmutability)
	}
}
