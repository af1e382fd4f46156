package shard

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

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

func TestIdleTickVisitsNoBucketWithoutRetainedRows(t *testing.T) {
	r := newReplica(t)
	r.setPolicy(versioningDisabled, shortRetentionMs)
	r.putObject("key")
	r.requireOutcome(kindCommitted, r.newDelete("key"))
	require.Len(t, r.shard.retainingBucketIDs, 1)
	r.advanceTime(shortRetentionMs + 3*MaxTickElapsedMs)
	r.applyTick(0)
	require.Empty(t, r.shard.retainingBucketIDs)

	var lookupCount int
	r.shard.getBucket = func(protocol.BucketID) *protocol.Bucket {
		lookupCount++
		return r.bucket
	}
	require.Empty(t, r.shard.ListOutdatedPolicies(1))
	require.Empty(t, r.shard.ListOutdatedPolicies(1))
	require.Equal(t, 1, lookupCount)
	r.setPolicy(versioningDisabled, longRetentionMs)
	for range 2 {
		require.Equal(t, []protocol.BucketID{testBucketID}, r.shard.ListOutdatedPolicies(2))
	}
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
	require.Equal(t, []protocol.BucketID{testBucketID}, r.shard.ListOutdatedPolicies(1))
	r.applyTick(0)
	require.Empty(t, r.shard.ListOutdatedPolicies(1))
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

// The model gives each retired version a lifetime. Only a policy without keeps_earlier_lifetimes may shorten that.
func TestUnforcedPolicyShortensNoRetainedVersion(t *testing.T) {
	type retiredVersion struct{ ageMs, minLifetimeMs uint64 }
	lifetimes := rapid.SampledFrom([]uint64{0, shortRetentionMs, 10_000, longRetentionMs})
	rapid.Check(t, func(t *rapid.T) {
		r := newReplica(t)
		var lifetimeMs uint64
		versions := map[string]*retiredVersion{}
		keyCount := 0
		countVersions := func(key string) int {
			return len(slices.DeleteFunc(r.listVersions(key), func(entry *protocol.ListEntry) bool {
				return entry.Object.IsDeleteMarker
			}))
		}
		t.Repeat(map[string]func(*rapid.T){
			"retire": func(*rapid.T) {
				keyCount++
				key := fmt.Sprint(keyCount, "/")
				r.putObject(key)
				r.requireOutcome(kindCommitted, r.newDelete(key))
				versions[key] = &retiredVersion{minLifetimeMs: lifetimeMs}
			},
			"set policy": func(t *rapid.T) {
				lifetimeMs = lifetimes.Draw(t, "lifetimeMs")
				r.setPolicy(versioningDisabled, lifetimeMs)
				r.bucket.RetentionPolicy.KeepsEarlierLifetimes = rapid.Uint8Max(3).Draw(t, "mode") > 0
				sync := &protocol.SyncBucket{ExpiresVersions: true}
				r.requireSuccess(&protocol.Command{
					BucketId: testBucketID, Operation: &protocol.Command_SyncBucket{SyncBucket: sync},
				})
				for _, version := range versions {
					if !r.bucket.RetentionPolicy.KeepsEarlierLifetimes {
						version.minLifetimeMs = min(version.minLifetimeMs, lifetimeMs)
					}
				}
			},
			"wait": func(t *rapid.T) {
				elapsedMs := rapid.Uint64Range(1, 12_000).Draw(t, "elapsedMs")
				r.advanceTime(elapsedMs)
				for _, version := range versions {
					version.ageMs += elapsedMs
				}
			},
			"": func(t *rapid.T) {
				for key, version := range versions {
					if version.ageMs < version.minLifetimeMs {
						require.Equal(t, 1, countVersions(key), key)
					} else if version.ageMs > longRetentionMs+2*MaxTickElapsedMs {
						require.Zero(t, countVersions(key), key)
					}
				}
			},
		})
	})
}

func TestEarlierLifetimeCoversOnlyEarlierVersionsUntilAPolicyIsForced(t *testing.T) {
	r := newReplica(t)
	retireKey := func(key string) {
		r.putObject(key)
		r.requireOutcome(kindCommitted, r.newDelete(key))
	}
	r.setPolicy(versioningEnabled, 0)
	retireKey("earlier")
	r.setPolicy(versioningEnabled, shortRetentionMs)
	r.bucket.RetentionPolicy.KeepsEarlierLifetimes = true
	r.advanceTime(2 * MaxTickElapsedMs)
	r.putObject("other")
	r.advanceTime(MaxTickElapsedMs)
	retireKey("later")
	r.advanceTime(longRetentionMs)
	require.Len(t, r.listVersions("earlier"), 2)
	require.Empty(t, r.listVersions("later"))

	r.setPolicy(versioningEnabled, shortRetentionMs)
	r.advanceTime(2 * MaxTickElapsedMs)
	require.Empty(t, r.listVersions("earlier"))
}
