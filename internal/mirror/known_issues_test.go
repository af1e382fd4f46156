//go:build known

package mirror_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/mirror"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestKnownIssueLatePutWithoutDeleteDelayCreatesDeletedKey(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		target.usesS3 = true
		source.putText("key", "1")
		p := newPause()
		target.pauseRequests(map[string]*pause{"PUT /runs/key": p})
		runPausedMirror(source, target, mirror.Options{}, p, func() { overwriteAndDeleteKey(source, target) })
		testutil.RequireKnownIssue(t, slices.Contains(target.listKeys(), "key"), "the deleted key has returned")
	})
}

// The gateway checks If-Match, so the other object has the same content. MinIO would delete any.
func TestKnownIssueLateDeleteRemovesObjectOfAnotherWriter(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		target.usesS3 = true
		source.putText("key", "1")
		requireCatchUp(source, target, mirror.Options{})
		copied, err := target.Stat(t.Context(), bucket, "key")
		require.NoError(t, err)
		source.deleteKey("key")
		pauseDelete(source, target, "key", func() {
			options := client.PutOptions{ETag: copied.ETag}
			_, err := target.Put(t.Context(), bucket, "key", strings.NewReader("1"), options)
			require.NoError(t, err)
		})
		testutil.RequireKnownIssue(t, len(target.listKeys()) == 0, "the other writer's object is deleted")
	})
}

func TestKnownIssueLateDeleteRemovesFileOfRestoredRun(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		target.usesS3 = true
		files := map[string]string{"a": "1"}
		// Only a replacement has the ETag of a later one.
		source.putText("42/a", "0")
		requireCatchUp(source, target, mirror.Options{})
		source.putText("42/a", "1")
		requireCatchUp(source, target, mirror.Options{})
		source.removeRun("42")
		pauseDelete(source, target, "42/a", func() {
			source.publishFiles("42", files)
			requireCatchUp(source, target, mirror.Options{})
			// Otherwise the sweep would copy the file again, just after its delete.
			source.deleteKey("42/a")
		})
		hasOnlyManifest := slices.Equal(target.listKeys(), []string{"42/manifest.json"})
		testutil.RequireKnownIssue(t, hasOnlyManifest, "the run lacks its file")
	})
}

// MinIO needs no such object: it accepts the completion on the absent key, and so restores a deleted one.
func TestKnownIssuePausedSweepLeavesUploadOfOlderVersion(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		overwrite := delayOverwriteBeyondDelete(source, target)
		defer overwrite.finishSweep()
		options := client.PutOptions{ETag: overwrite.deletedETag}
		_, err := target.Put(t.Context(), bucket, "key", strings.NewReader("a"), options)
		require.NoError(t, err)
		overwrite.complete()
		content, _ := target.readText("key")
		testutil.RequireKnownIssue(t, content == "b", "the key has a version that the source has deleted")
	})
}

func TestKnownIssueChangedS3CopyOfEarlierReleaseCountsAsMirrored(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		target.usesS3 = true
		source.putText("key", "1")
		requireCatchUp(source, target, mirror.Options{})
		metadata := map[string]string{"cpstore-mirror": target.statKey("key").UserMetadata["cpstore-mirror"]}
		target.putWithOptions("key", "x", client.PutOptions{UserMetadata: metadata})
		_, err := catchUp(source, target, mirror.Options{})
		testutil.RequireKnownIssue(t, err == nil, "the mirror has caught up, and the copy has other content")
	})
}

func TestKnownIssueMirrorReplacesVersionThatS3StoreHasRestored(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		target.usesS3 = true
		source.putText("key", "right")
		requireCatchUp(source, target, mirror.Options{})
		target.retainVersions()
		rightID := target.statKey("key").VersionID
		source.putText("key", "wrong")
		requireCatchUp(source, target, mirror.Options{})
		target.undeleteVersion("key", rightID)
		_, _ = catchUp(source, target, mirror.Options{})
		testutil.RequireKnownIssue(t, target.requireAnyText("key") == "wrong", "the undelete is undone")
	})
}

func TestKnownIssueS3CopyWithChangedMetadataCountsAsMirrored(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		target.usesS3 = true
		source.putText("key", "1")
		requireCatchUp(source, target, mirror.Options{})
		copied := target.statKey("key")
		copied.UserMetadata["consent"] = "withdrawn"
		target.putWithOptions("key", "1", client.PutOptions{UserMetadata: copied.UserMetadata, ETag: copied.ETag})
		_, err := catchUp(source, target, mirror.Options{})
		testutil.RequireKnownIssue(t, err == nil, "the mirror has caught up, and the copy has other metadata")
	})
}

// startMinimalSite simulates hours in seconds.
func startMinimalSite(t *testing.T) *site {
	cluster := simcluster.Start(t, func(options *simcluster.Options) {
		options.MetadataCount, options.StorageCount = 1, 2
		options.Settings.ShardCount, options.Settings.ReplicaCount = 1, 1
		options.Settings.DataFragments, options.Settings.ParityFragments = 1, 1
	})
	return &site{Cluster: cluster, Client: cluster.NewClient("user"), t: t}
}

func TestKnownIssueExpiredRemovalRecordKeepsEarlierDelay(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		source, target := startMinimalSite(t), startMinimalSite(t)
		require.NoError(t, source.CreateBucket(t.Context(), bucket, client.BucketOptions{}))
		// It exceeds twice removalPeriodMs, for which a shard keeps the record of a removal.
		const idleDuration = 130 * time.Minute
		options := newDeleteOptions(t)
		options.DeleteDelay = idleDuration + time.Minute
		source.putText("key", "1")
		requireCatchUp(source, target, options)
		source.deleteKey("key")
		require.EqualValues(t, 1, requireCatchUp(source, target, options).PendingDeleteCount)
		source.putText("key", "1")
		time.Sleep(2 * time.Minute)
		source.deleteKey("key")
		time.Sleep(idleDuration)
		status := requireCatchUp(source, target, options)
		testutil.RequireKnownIssue(t, status.DeletedObjectCount == 1, "the delete precedes the end of DeleteDelay")
	})
}

// The second manifest lists other versions, so the checksum in its removal record is not that of the copy.
func TestKnownIssueRepublishedRunKeepsEarlierDelayBesideOtherContent(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		options := newDeleteOptions(t)
		options.DeleteDelay = 10 * time.Second
		directory := source.publishFiles("42", map[string]string{"a": "1"})
		requireCatchUp(source, target, options)
		source.removeRun("42")
		requireCatchUp(source, target, options)
		_, err := source.Publish(t.Context(), directory, bucket, "42", client.PublishOptions{})
		require.NoError(t, err)
		time.Sleep(options.DeleteDelay)
		source.removeRun("42")
		source.publishFiles("42", map[string]string{"a": "2"})
		_, _ = catchUp(source, target, options)
		isReplaced := target.requireAnyText("42/a") == "2"
		testutil.RequireKnownIssue(t, isReplaced, "the replacement precedes the end of DeleteDelay")
	})
}

func TestKnownIssueStampExceedsMetadataLimit(t *testing.T) {
	// The limits are those of a cluster and of its gateway.
	for usesS3, limitBytes := range map[bool]int{false: protocol.MaxAttributesBytes, true: 8 << 10} {
		t.Run(fmt.Sprint("usesS3=", usesS3), func(t *testing.T) {
			runWithSites(t, func(t *testing.T, source, target *site) {
				target.usesS3 = usesS3
				metadata := map[string]string{"notes": strings.Repeat("x", limitBytes-20)}
				source.putWithOptions("large", "1", client.PutOptions{UserMetadata: metadata})
				source.putText("small", "1")
				_, err := catchUp(source, target, mirror.Options{})
				isOmitted := slices.Equal(target.listKeys(), []string{"small"})
				testutil.RequireKnownIssue(t, isOmitted, "the object with large metadata has no copy")
				require.ErrorContains(t, err, "the limit is")
			})
		})
	}
}
