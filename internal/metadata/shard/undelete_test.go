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
