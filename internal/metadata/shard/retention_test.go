package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestLeaderWithOldMapKeepsNewRetentionPolicy(t *testing.T) {
	r := newReplica(t)
	r.setPolicy(versioningDisabled, shortRetentionMs)
	oldPolicy := r.bucket.RetentionPolicy
	r.setPolicy(versioningDisabled, longRetentionMs)
	stripe, version := r.putObject("key")

	r.bucket.RetentionPolicy = nil
	r.requireOutcome(kindCommitted, r.newDelete("key"))
	require.True(t, r.requireOutcome(kindFailed, r.newDeleteVersion("key", version)).ViolatesRetention)
	r.bucket.RetentionPolicy = oldPolicy
	r.advanceTime(longRetentionMs)

	r.requireOutcome(kindCommitted, r.newUndelete("key", 0))
	r.advanceTime(longRetentionMs + pastLeaseMs)
	r.requireVerdict(verdictKeep, stripe)
}

func TestRetainedVersionsPreventSeal(t *testing.T) {
	r := newReplica(t)
	r.setPolicy(versioningDisabled, shortRetentionMs)
	r.putObject("key")
	r.requireOutcome(kindCommitted, r.newDelete("key"))
	r.requireRefusal(protocol.Code_BUCKET_NOT_EMPTY, newSeal(1))
	r.advanceTime(shortRetentionMs + 2*MaxTickElapsedMs)
	r.requireSuccess(newSeal(1))
}

func TestExpiryIsSpreadOverTicks(t *testing.T) {
	const versionCount = 2*maxExpiriesPerTick + 10
	r := newReplica(t)
	r.setPolicy(versioningEnabled, 0)
	for range versionCount {
		r.putObject("key")
	}
	r.requireOutcome(kindCommitted, r.newDelete("key"))
	r.advanceTime(2 * MaxTickElapsedMs)

	r.setPolicy(versioningDisabled, 0)
	require.Equal(t, []protocol.BucketID{testBucketID}, r.shard.ListOutdatedPolicies())
	r.applyTick(0)
	require.Empty(t, r.shard.ListOutdatedPolicies())
	require.True(t, r.shard.GetStats().HasMoreWork)
	require.Len(t, r.listVersions(""), versionCount+1-maxExpiriesPerTick)
	require.Len(t, r.requireNoLeak(), 3*versionCount)
}

func TestVersionIteratorOrdersKeysWithZeroBytes(t *testing.T) {
	r := newReplica(t)
	r.setPolicy(versioningEnabled, 0)
	var expected, listed []string
	for index, key := range []string{"a", "a\x00", "a\x00\x00b", "a\x01", "ab"} {
		_, first := r.putObject(key)
		command := []*protocol.Command{r.newPut(key), r.newDelete(key)}[index%2]
		second := r.requireOutcome(kindCommitted, command).VersionId
		expected = append(expected, fmt.Sprint(key, second, true), fmt.Sprint(key, first, false))
	}
	r.putObject("b")

	iterator, err := r.shard.NewVersionIterator(r.db, &protocol.ListObjectsRequest{BucketId: testBucketID, Prefix: "a"})
	require.NoError(t, err)
	for hasEntry := iterator.SeekGE(nil); hasEntry; hasEntry = iterator.Next() {
		entry := iterator.Entry()
		listed = append(listed, fmt.Sprint(entry.Key, entry.Object.VersionId, entry.IsLatest))
	}
	require.NoError(t, iterator.Close())
	require.Equal(t, expected, listed)
	require.Len(t, r.listVersions("a\x00"), 4)
}

func TestRetentionPolicyIsIgnoredBeforeRevision2(t *testing.T) {
	r := newReplicaAtRevision(t, protocol.Revision1)
	r.setPolicy(versioningEnabled, longRetentionMs)
	r.putObject("key")
	r.requireOutcome(kindCommitted, r.newDelete("key"))
	r.requireRefusal(protocol.Code_INVALID_ARGUMENT, r.newUndelete("key", 0))
	require.Empty(t, r.listVersions(""))
}

func TestPurgeRemovesRetainedVersionsOfDeletedBucket(t *testing.T) {
	r := newReplica(t)
	r.setPolicy(versioningEnabled, 0)
	r.putObject("key")
	r.putObject("key")
	r.markBucketDeleted()
	r.reopenBucket()
	r.setPolicy(versioningEnabled, 0)

	require.NoError(t, r.shard.RecordRecovery(r.db, []*protocol.Bucket{r.bucket}, 1))
	require.Empty(t, r.listVersions(""))
	require.Len(t, r.requireNoLeak(), 2*3)
}

func TestCommitMarginExpiresNoVersionWithoutTimeLimit(t *testing.T) {
	r := newReplica(t)
	r.setPolicy(versioningEnabled, 0)
	stripe, _ := r.putObject("key")
	r.requireOutcome(kindCommitted, r.newDelete("key"))
	tick := r.newTick(0)
	tick.GetTick().CommitMs = 5
	r.requireSuccess(tick)

	r.advanceTime(2 * pastLeaseMs)
	require.Len(t, r.listVersions(""), 2)
	r.requireVerdict(verdictKeep, stripe)
}
