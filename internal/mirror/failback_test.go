package mirror_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/metadata/recovery"
	"github.com/curlew-genomics/cpstore/internal/mirror"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func (s *site) undeleteVersion(key string, versionID client.VersionID) {
	s.t.Helper()
	_, err := s.Undelete(s.t.Context(), bucket, key, client.UndeleteOptions{VersionID: versionID})
	require.NoError(s.t, err)
}

func TestFailbackReportsEachChangeAtSecondSite(t *testing.T) {
	runWithSites(t, func(t *testing.T, siteA, siteB *site) {
		siteA.retainVersions()
		keys := []string{"described", "promoted", "undeleted"}
		for _, key := range keys {
			siteA.putText(key, "right")
		}
		requireCatchUp(siteA, siteB, mirror.Options{})
		rightID := siteB.statKey("undeleted").VersionID
		siteA.putText("promoted", "wrong")
		siteA.putText("undeleted", "wrong")
		requireCatchUp(siteA, siteB, mirror.Options{})

		metadata := map[string]string{"consent": "withdrawn"}
		siteB.putWithOptions("described", "right", client.PutOptions{UserMetadata: metadata})
		siteB.undeleteVersion("undeleted", rightID)
		_, err := siteB.DeleteVersion(t.Context(), bucket, "promoted", siteB.statKey("promoted").VersionID,
			client.DeleteVersionOptions{BypassesRetention: true})
		require.NoError(t, err)
		requireConflicts(siteA, siteB, mirror.Options{AdoptsEqualObjects: true}, keys...)
		requireConflicts(siteB, siteA, mirror.Options{}, keys...)
		requireCatchUp(siteB, siteA, mirror.Options{ReplacesConflicts: true})
		requireCatchUp(siteA, siteB, mirror.Options{AdoptsEqualObjects: true})
		for _, s := range []*site{siteA, siteB} {
			require.Equal(t, metadata, s.statKey("described").UserMetadata)
			s.requireText("promoted", "right")
			s.requireText("undeleted", "right")
		}
	})
}

func TestUndeleteAfterFailbackIsMirrored(t *testing.T) {
	runWithSites(t, func(_ *testing.T, siteB, siteA *site) {
		siteB.retainVersions()
		siteB.putText("key", "right")
		requireCatchUp(siteB, siteA, mirror.Options{})
		requireCatchUp(siteA, siteB, mirror.Options{AdoptsEqualObjects: true})
		rightID := siteA.statKey("key").VersionID
		siteA.putText("key", "wrong")
		requireCatchUp(siteA, siteB, mirror.Options{})
		siteA.undeleteVersion("key", rightID)
		requireCatchUp(siteA, siteB, mirror.Options{})
		siteB.requireText("key", "right")
	})
}

func TestFailbackRestoresWhatWasLostAndNotWhatWasDeleted(t *testing.T) {
	runWithSites(t, func(t *testing.T, siteA, siteB *site) {
		siteA.publishFiles("41", map[string]string{"a": "1"})
		siteA.putText("repeated", "1")
		requireCatchUp(siteA, siteB, mirror.Options{})
		siteA.removeRun("41")
		requireConflicts(siteB, siteA, mirror.Options{}, "41/a", "41/manifest.json")

		restore := siteA.recoverFromBackup()
		siteA.putText("lost", "1")
		siteA.putText("repeated", "1")
		requireCatchUp(siteA, siteB, mirror.Options{})
		restore()
		// The fragments of this version may have been reclaimed.
		recoveredVersion := siteA.statKey("repeated").Version
		requireConflicts(siteB, siteA, mirror.Options{}, "41/a", "41/manifest.json")
		require.Equal(t, []string{"lost", "repeated"}, siteA.listKeys())
		require.Greater(t, siteA.statKey("repeated").Version, recoveredVersion)
		requireCatchUp(siteB, siteA, mirror.Options{ReplacesConflicts: true})
		siteA.requireRun("41", "")
	})
}

// After a partial recovery, the manifest's own version is not lost either, and the check of the runs removes it.
func TestManifestOfLostFilesIsKeptAndRestored(t *testing.T) {
	runWithSites(t, func(_ *testing.T, siteA, siteB *site) {
		restore := siteA.recoverFromBackup()
		directory := siteA.publishFiles("42", map[string]string{"a": "1"})
		manifest := siteA.requireAnyText("42/manifest.json")
		requireCatchUp(siteA, siteB, mirror.Options{})
		siteB.deleteKey("42/manifest.json")
		restore()
		options := client.PutOptions{SystemMetadata: map[string]string{"Content-Type": "application/json"}}
		siteA.putWithOptions("42/manifest.json", manifest, options)
		requireCatchUp(siteA, siteB, mirror.Options{})
		siteA.deleteKey("42/manifest.json")

		mirrorDeletes(siteA, siteB)
		siteB.requireRun("42", directory)
		requireCatchUp(siteB, siteA, mirror.Options{})
		siteA.requireRun("42", directory)
	})
}

func TestWriteAfterRecoveryReplacesNoLostVersion(t *testing.T) {
	runWithEachTarget(t, func(t *testing.T, siteA, siteB *site) {
		siteA.putText("intact", "1")
		restore := siteA.recoverFromBackup()
		siteA.putText("lost", "1")
		siteA.putText("restored", "1")
		requireCatchUp(siteA, siteB, mirror.Options{})
		restore()
		siteA.putText("intact", "2")
		siteA.putText("lost", "2")
		requireConflicts(siteA, siteB, mirror.Options{}, "lost")
		siteB.requireText("intact", "2")
		siteB.requireText("lost", "1")
		requireCatchUp(siteA, siteB, mirror.Options{ReplacesConflicts: true})
		siteB.requireText("lost", "2")
		if siteB.usesS3 {
			return
		}

		// Once both sites have a version again, it is mirrored like any other.
		requireCatchUp(siteB, siteA, mirror.Options{})
		requireCatchUp(siteA, siteB, mirror.Options{})
		require.Zero(t, requireCatchUp(siteB, siteA, mirror.Options{}).CopiedObjectCount)
		siteA.putText("restored", "2")
		requireCatchUp(siteA, siteB, mirror.Options{})
		siteB.requireText("restored", "2")
	})
}

func TestFailbackRestoresContentThatWasReclaimedBeforeRecovery(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates a read lease and the timeout of a read")
	}
	runWithSites(t, func(t *testing.T, siteA, siteB *site) {
		content := generateContent(1 << 20)
		siteA.putText("intact", content)
		intactBytes := siteA.MeasureStorageBytes()
		siteA.putText("reclaimed", content)
		requireCatchUp(siteA, siteB, mirror.Options{})
		siteA.restoreWithoutFragments(intactBytes+int64(len(content))/4, "reclaimed")
		require.EqualValues(t, 1, requireCatchUp(siteB, siteA, mirror.Options{}).CopiedObjectCount)
		siteA.requireText("reclaimed", content)
	})
}

func TestFailbackWritesNoNestedManifestBesideLaterVersionOfItsFile(t *testing.T) {
	runWithSites(t, func(t *testing.T, siteA, siteB *site) {
		siteA.putText("project/1/a", "1")
		requireCatchUp(siteA, siteB, mirror.Options{})
		siteA.putText("project/1/a", "2")
		siteB.publishInPlace("project/1")
		siteB.publishInPlace("project")
		_, _ = catchUp(siteB, siteA, mirror.Options{})
		require.Equal(t, []string{"project/1/a"}, siteA.listKeys())
		requireConflicts(siteB, siteA, mirror.Options{}, "project/1/manifest.json", "project/manifest.json")
		siteA.requireText("project/1/a", "2")

		siteA.deleteKey("project/1/a")
		requireCatchUp(siteB, siteA, mirror.Options{ReplacesConflicts: true})
		siteA.requireRun("project/1", "")
		siteA.requireRun("project", "")
	})
}

// A program at site B passes the SystemMetadata of Stat to its write, and keeps the size.
func TestWriteWithSystemMetadataOfCopyHasNoStamp(t *testing.T) {
	runWithSites(t, func(_ *testing.T, siteA, siteB *site) {
		keys := []string{"changed", "described", "uploaded"}
		for _, key := range keys {
			siteA.putText(key, "1")
		}
		requireCatchUp(siteA, siteB, mirror.Options{})
		siteB.putWithOptions("changed", "2", client.PutOptions{SystemMetadata: siteB.statKey("changed").SystemMetadata})
		siteB.putWithOptions("described", "1", client.PutOptions{
			SystemMetadata: siteB.statKey("described").SystemMetadata, UserMetadata: map[string]string{"qc": "failed"},
		})
		uploadOptions := client.UploadOptions{SystemMetadata: siteB.statKey("uploaded").SystemMetadata}
		siteB.putInParts("uploaded", uploadOptions, "2")
		requireConflicts(siteB, siteA, mirror.Options{}, keys...)
		requireConflicts(siteA, siteB, mirror.Options{}, keys...)
		siteA.putText("changed", "3")
		requireConflicts(siteA, siteB, mirror.Options{}, keys...)
		siteB.requireText("changed", "2")
	})
}

func TestWriteAfterTwoRecoveriesReplacesNoLostVersion(t *testing.T) {
	runWithSites(t, func(_ *testing.T, source, target *site) {
		source.putText("intact", "1")
		restore := source.recoverFromBackup()
		source.putText("lost", "1")
		requireCatchUp(source, target, mirror.Options{})
		restore()
		source.putText("between", "1")
		requireCatchUp(source, target, mirror.Options{})
		source.recoverFromBackup()()
		for _, key := range []string{"between", "intact", "lost"} {
			source.putText(key, "2")
		}
		requireConflicts(source, target, mirror.Options{}, "lost")
		target.requireText("between", "2")
		target.requireText("intact", "2")
		target.requireText("lost", "1")
	})
}

// The manifest lists versions of site B, which are all below the first index of A's new generation.
func TestRunThatWasFailedBackIsDeletedLikeAnyOther(t *testing.T) {
	runWithSites(t, func(t *testing.T, siteA, siteB *site) {
		requireCatchUp(siteA, siteB, mirror.Options{})
		siteA.recoverFromBackup()()
		siteB.publishFiles("42", map[string]string{"a": "1"})
		requireCatchUp(siteB, siteA, mirror.Options{})
		requireCatchUp(siteA, siteB, mirror.Options{AdoptsEqualObjects: true})
		siteA.removeRun("42")
		mirrorDeletes(siteA, siteB)
		require.Empty(t, siteB.listKeys())
	})
}

// Only the manifest's share runs, so it must take the other files over.
func TestFailbackWritesNoManifestBesideReclaimedFiles(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates a read lease and the timeouts of reads")
	}
	runWithSites(t, func(_ *testing.T, siteA, siteB *site) {
		files := map[string]string{}
		for index := range 8 {
			files[fmt.Sprint("tile-", index)] = generateContent(100_000)
		}
		emptyBytes := siteA.MeasureStorageBytes()
		siteA.publishFiles("42", files)
		siteA.deleteKey("42/manifest.json")
		restore := siteA.recoverFromBackup()
		siteA.removeRun("42")
		siteA.waitForStorageBytes(emptyBytes + 400_000)
		directory := siteA.publishFiles("42", files)
		requireCatchUp(siteA, siteB, mirror.Options{})
		restore()
		const shareCount = 64
		shareIndex := int(xxh3.HashString("42/manifest.json") % shareCount)
		requireCatchUp(siteB, siteA, mirror.Options{ShareIndex: shareIndex, ShareCount: shareCount})
		siteA.requireRun("42", directory)
	})
}

// restoreWithoutFragments removes the keys and waits for their space, and then restores a backup that has them.
func (s *site) restoreWithoutFragments(maxStorageBytes int64, keys ...string) {
	restore := s.recoverFromBackup()
	for _, key := range keys {
		s.deleteKey(key)
	}
	s.waitForStorageBytes(maxStorageBytes)
	restore()
}

func (s *site) waitForStorageBytes(maxBytes int64) {
	s.WaitUntil(10*time.Minute, func() error {
		if s.MeasureStorageBytes() > maxBytes {
			return errors.New("the fragments are not reclaimed")
		}
		return nil
	})
}

func TestFailbackRestoresReclaimedContentWithOtherTags(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates a read lease and the timeout of a read")
	}
	runWithSites(t, func(t *testing.T, siteA, siteB *site) {
		content, emptyBytes := generateContent(1<<20), siteA.MeasureStorageBytes()
		siteA.putText("mutable", content)
		siteA.publishFiles("42", map[string]string{"a": content})
		siteA.deleteKey("42/manifest.json")
		requireCatchUp(siteA, siteB, mirror.Options{})
		keys, tags := []string{"42/a", "mutable"}, map[string]string{"qc": "passed"}
		siteA.restoreWithoutFragments(emptyBytes+int64(len(content))/2, keys...)
		for _, key := range keys {
			require.NoError(t, siteB.SetTags(t.Context(), bucket, key, tags))
		}
		requireConflicts(siteB, siteA, mirror.Options{}, keys...)
		requireCatchUp(siteB, siteA, mirror.Options{ReplacesConflicts: true})
		for _, key := range keys {
			siteA.requireText(key, content)
			require.Equal(t, tags, siteA.statKey(key).Tags)
		}
	})
}

func TestFailbackWaitsOnceForManyReclaimedObjects(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates a read lease and the timeout of a read")
	}
	runWithSites(t, func(t *testing.T, siteA, siteB *site) {
		const fileCount, fileBytes = 800, 40_000
		files, keys, emptyBytes := map[string]string{}, []string{}, siteA.MeasureStorageBytes()
		for index := range fileCount {
			files[fmt.Sprint(index)] = generateContent(fileBytes)
			keys = append(keys, fmt.Sprint("42/", index))
		}
		siteA.publishFiles("42", files)
		siteA.deleteKey("42/manifest.json")
		requireCatchUp(siteA, siteB, mirror.Options{})
		siteA.restoreWithoutFragments(emptyBytes+fileCount*fileBytes/4, keys...)
		startTime := time.Now()
		require.EqualValues(t, fileCount, requireCatchUp(siteB, siteA, mirror.Options{}).CopiedObjectCount)
		require.Less(t, time.Since(startTime), 90*time.Second, "simulated time")
	})
}

// recoverLostCommit rolls a write of key back on a majority, and recovers its shard from the server that has it.
func (s *site) recoverLostCommit(key string) {
	router := s.NewNodeRouter("operator")
	view, err := router.WaitForView(s.t.Context(), 1)
	require.NoError(s.t, err)
	holder := s.GetLeader(protocol.ComputeShardID(view.BucketByName(bucket).Id, key, view.Settings().ShardCount))
	others := slices.DeleteFunc(s.ListNodes(config.RoleMetadata), func(node *simcluster.Node) bool {
		return node == holder
	})
	others[1].PowerOff()
	time.Sleep(time.Minute)
	oldDisks := map[*simcluster.Node]*filesystem.Memory{}
	for _, node := range append(s.ListNodes(config.RoleStorage), others[0]) {
		oldDisks[node] = node.GetFileSystem().Clone()
	}
	s.putText(key, "rolled back")
	time.Sleep(200 * time.Millisecond)
	s.putText(key, "rolled back too")
	holder.PowerOff()
	for node, disk := range oldDisks {
		node.ReplaceDisk(disk)
	}
	for _, node := range append(slices.Collect(maps.Keys(oldDisks)), others[1]) {
		require.NoError(s.t, node.Start())
	}
	time.Sleep(20 * time.Second)
	require.NoError(s.t, holder.Start())
	time.Sleep(20 * time.Second)
	require.NoError(s.t, recovery.RecoverGroups(s.t.Context(), recovery.Options{
		Router: router, Addresses: slices.Clone(holder.Config.MetadataAddresses),
		CheckRuns: func(context.Context, *routing.Router) error { return nil },
	}))
}

// Such a recovery does not know the index at which the two histories began to differ.
func TestFailbackAfterLostCommitsRestoresNoDeletedObject(t *testing.T) {
	runWithSites(t, func(t *testing.T, siteA, siteB *site) {
		siteA.putText("deleted", "1")
		requireCatchUp(siteA, siteB, mirror.Options{})
		siteA.recoverLostCommit("deleted")
		siteA.deleteKey("deleted")
		requireConflicts(siteB, siteA, mirror.Options{}, "deleted")
		require.Empty(t, siteA.listKeys())
		requireCatchUp(siteB, siteA, mirror.Options{ReplacesConflicts: true})
		siteA.requireText("deleted", "1")
	})
}
