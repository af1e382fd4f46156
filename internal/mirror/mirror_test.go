package mirror_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/mirror"
)

func TestMirroredRunIsARun(t *testing.T) {
	runWithEachTarget(t, func(t *testing.T, source, target *site) {
		files := map[string]string{"empty": "", "large": generateContent(9 << 20), "manifest.json": "{}", "a +%/µ": ""}
		for index := range 30 {
			files[fmt.Sprintf("tiles/image.t%d", index)] = generateContent(5000 + index)
		}
		directory := writeDirectory(t, files)
		require.NoError(t, os.Symlink("large", filepath.Join(directory, "link")))
		_, err := source.Publish(t.Context(), directory, bucket, "42", client.PublishOptions{})
		require.NoError(t, err)
		source.putText("420/other", "outside the prefix")

		status := requireCatchUp(source, target, mirror.Options{Prefix: "42"})
		require.EqualValues(t, len(files)+1, status.CopiedObjectCount)
		require.EqualValues(t, 1, status.CopiedRunCount)
		require.Len(t, target.listKeys(), len(files)+1)
		target.requireRun("42", directory)
		manifest, err := source.readText("42/manifest.json")
		require.NoError(t, err)
		target.requireText("42/manifest.json", manifest)
		watch, err := target.Watch(t.Context(), bucket, client.WatchOptions{RunsOnly: true})
		require.NoError(t, err)
		defer watch.Close()
		manifests, err := watch.ReadObjects(t.Context())
		require.NoError(t, err)
		require.Equal(t, "42/manifest.json", manifests[0].Key)
		require.Zero(t, requireCatchUp(source, target, mirror.Options{Prefix: "42/"}).CopiedObjectCount)
		if target.usesS3 {
			return
		}
		versions := map[uint64]bool{}
		for entry, err := range target.List(t.Context(), bucket, client.ListOptions{}) {
			require.NoError(t, err)
			require.True(t, entry.IsImmutable, entry.Key)
			versions[entry.Version] = true
		}
		require.Less(t, len(versions), 10, "the small files share log entries")
	})
}

func TestListingsOfS3StoreHideNoObject(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		target.usesS3 = true
		files := map[string]string{}
		for index := range 1100 {
			files[fmt.Sprintf("%04d", index)] = "1"
		}
		directory := source.publishFiles("42", files)
		requireCatchUp(source, target, mirror.Options{})
		// These keys are on the first and the second page.
		for _, key := range []string{"42/0500", "42/1050", "42/manifest.json"} {
			target.deleteKey(key)
		}
		target.putText("42/1051", "2")
		requireConflicts(source, target, mirror.Options{}, "42/1051", "42/manifest.json")
		status := requireCatchUp(source, target, mirror.Options{ReplacesConflicts: true})
		require.EqualValues(t, 2, status.CopiedObjectCount)
		target.requireRun("42", directory)
	})
}

func TestMirrorKeepsMetadataAndFollowsTags(t *testing.T) {
	runWithEachTarget(t, func(t *testing.T, source, target *site) {
		options := client.PutOptions{
			UserMetadata:   map[string]string{"sample": "5 µl"},
			SystemMetadata: map[string]string{"Content-Type": "text/plain"}, Tags: map[string]string{"study": "a b"},
		}
		_, err := source.Put(t.Context(), bucket, "small", strings.NewReader("text"), options)
		require.NoError(t, err)
		options.UserMetadata["long"] = strings.Repeat("x", 1000)
		_, err = source.Put(t.Context(), bucket, "unpackable", strings.NewReader("text"), options)
		require.NoError(t, err)
		requireCatchUp(source, target, mirror.Options{})
		for _, key := range []string{"small", "unpackable"} {
			info, err := target.Stat(t.Context(), bucket, key)
			require.NoError(t, err)
			require.Equal(t, "5 µl", info.UserMetadata["sample"])
			require.Equal(t, "text/plain", info.SystemMetadata["Content-Type"])
			require.Equal(t, options.Tags, info.Tags)
		}
		require.NoError(t, source.SetTags(t.Context(), bucket, "small", map[string]string{"study": "c"}))
		require.Zero(t, requireCatchUp(source, target, mirror.Options{}).CopiedObjectCount)
		info, err := target.Stat(t.Context(), bucket, "small")
		require.NoError(t, err)
		require.Equal(t, map[string]string{"study": "c"}, info.Tags)
	})
}

func TestMirrorCopiesRunOfMultipartObjects(t *testing.T) {
	runWithEachTarget(t, func(t *testing.T, source, target *site) {
		ctx := t.Context()
		upload, err := source.CreateUpload(ctx, bucket, "42/reads", client.UploadOptions{})
		require.NoError(t, err)
		var parts []client.PartInfo
		for index, content := range []string{"first ", "second"} {
			staged, err := source.StagePart(
				ctx, bucket, upload.Key, upload.UploadID, index+1, strings.NewReader(content), client.PartOptions{})
			require.NoError(t, err)
			part, err := staged.Finish(ctx, client.CommitOptions{})
			require.NoError(t, err)
			parts = append(parts, part)
		}
		_, err = source.CompleteUpload(ctx, bucket, upload.Key, upload.UploadID, parts, client.CompleteOptions{})
		require.NoError(t, err)
		requireCatchUp(source, target, mirror.Options{})
		_, err = source.PublishInPlace(ctx, bucket, "42", client.PublishInPlaceOptions{})
		require.NoError(t, err)
		require.EqualValues(t, 1, requireCatchUp(source, target, mirror.Options{}).CopiedObjectCount)
		target.requireRun("42", writeDirectory(t, map[string]string{"reads": "first second"}))

		// The copy was mutable when it was written, and now belongs to a run.
		source.removeRun("42")
		source.putText("42/reads", "other")
		requireConflicts(source, target, mirror.Options{ReplacesConflicts: true}, "42/reads")
		target.requireText("42/reads", "first second")
	})
}

func TestIncompleteRunGetsNoManifest(t *testing.T) {
	runWithEachTarget(t, func(t *testing.T, source, target *site) {
		files := map[string]string{"a": "1", "b": "2"}
		directory := source.publishFiles("42", files)
		manifest, err := source.readText("42/manifest.json")
		require.NoError(t, err)
		source.putText("latest/manifest.json", manifest)
		source.deleteKey("42/b")
		status, err := catchUp(source, target, mirror.Options{})
		require.ErrorContains(t, err, `1 of its 2 files are absent or differ, such as "b"`)
		require.EqualValues(t, 1, status.FailureCount)
		require.Equal(t, []string{"42/a", "latest/manifest.json"}, target.listKeys())

		source.publishFiles("42", files)
		requireCatchUp(source, target, mirror.Options{})
		target.requireRun("42", directory)
	})
}

func TestMirrorCopiesNestedRuns(t *testing.T) {
	runWithEachTarget(t, func(t *testing.T, source, target *site) {
		inner := source.publishFiles("42/inner", map[string]string{"a": "1", "b": "2"})
		manifest, err := source.readText("42/inner/manifest.json")
		require.NoError(t, err)
		outer := source.publishFiles("42", map[string]string{
			"inner/a": "1", "inner/b": "2", "inner/manifest.json": manifest,
			"partial/a": "1", "partial/manifest.json": manifest,
		})
		require.EqualValues(t, 2, requireCatchUp(source, target, mirror.Options{}).CopiedRunCount)
		target.requireRun("42", outer)
		target.requireRun("42/inner", inner)

		source.removeRun("42")
		options := mirror.Options{DeleteDelay: time.Second, StateDirectory: t.TempDir()}
		requireCatchUp(source, target, options)
		time.Sleep(time.Second)
		requireCatchUp(source, target, options)
		require.Empty(t, target.listKeys())
	})
}

func TestRunReplacesFileOfUnfinishedPublish(t *testing.T) {
	runWithEachTarget(t, func(t *testing.T, source, target *site) {
		options := client.PutOptions{IsImmutable: true}
		_, err := source.Put(t.Context(), bucket, "7/a", strings.NewReader("old"), options)
		require.NoError(t, err)
		requireCatchUp(source, target, mirror.Options{})
		source.removeRun("7")
		directory := source.publishFiles("7", map[string]string{"a": "new"})
		requireCatchUp(source, target, mirror.Options{})
		target.requireRun("7", directory)
	})
}

func TestOtherContentIsReportedAndKept(t *testing.T) {
	runWithEachTarget(t, func(t *testing.T, source, target *site) {
		source.putText("changed", "1")
		source.putText("updated", "1")
		requireCatchUp(source, target, mirror.Options{})
		// Such tools as s3fs keep the metadata of a file that they modify.
		copied, err := target.Stat(t.Context(), bucket, "changed")
		require.NoError(t, err)
		options := client.PutOptions{UserMetadata: copied.UserMetadata}
		_, err = target.Put(t.Context(), bucket, "changed", strings.NewReader("x"), options)
		require.NoError(t, err)
		target.putText("42/a", "x")
		target.putText("equal", "2")
		for _, key := range []string{"changed", "equal", "updated"} {
			source.putText(key, "2")
		}
		directory := source.publishFiles("42", map[string]string{"a": "2"})

		requireConflicts(source, target, mirror.Options{}, "42/a", "42/manifest.json", "changed")
		require.Equal(t, []string{"42/a", "changed", "equal", "updated"}, target.listKeys())
		target.requireText("changed", "x")
		target.requireText("updated", "2")

		requireCatchUp(source, target, mirror.Options{ReplacesConflicts: true})
		target.requireText("changed", "2")
		target.requireRun("42", directory)
	})
}

func TestDeletesNeedRequestAndDelay(t *testing.T) {
	runWithEachTarget(t, func(t *testing.T, source, target *site) {
		first := source.publishFiles("42", map[string]string{"a": "1", "b": "1"})
		damaged := source.publishFiles("43", map[string]string{"a": "1"})
		source.putText("deleted", "1")
		source.putText("restored", "1")
		requireCatchUp(source, target, mirror.Options{})
		target.putText("foreign", "1")
		allKeys := target.listKeys()
		source.removeRun("42")
		second := source.publishFiles("42", map[string]string{"a": "2"})
		for _, key := range []string{"43/a", "deleted", "restored"} {
			source.deleteKey(key)
		}
		time.Sleep(time.Minute)
		requireConflicts(source, target, mirror.Options{}, "42/a", "42/manifest.json")
		options := mirror.Options{DeleteDelay: time.Minute, StateDirectory: t.TempDir()}
		requireConflicts(source, target, options, "42/a", "42/manifest.json")
		time.Sleep(50 * time.Second)
		requireConflicts(source, target, options, "42/a", "42/manifest.json")
		require.Equal(t, allKeys, target.listKeys())
		target.requireRun("42", first)

		source.putText("restored", "1")
		time.Sleep(10 * time.Second)
		requireCatchUp(source, target, options)
		expected := []string{"42/a", "42/manifest.json", "43/a", "43/manifest.json", "foreign", "restored"}
		require.Equal(t, expected, target.listKeys())
		target.requireRun("42", second)
		target.requireRun("43", damaged)
	})
}

func TestRecreatedSourceBucketDeletesNothing(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		source.putText("key", "1")
		requireCatchUp(source, target, mirror.Options{})
		source.deleteKey("key")
		require.NoError(t, source.DeleteBucket(t.Context(), bucket))
		require.NoError(t, source.CreateBucket(t.Context(), bucket, client.BucketOptions{}))
		startFollower("mirror", source, target, mirror.Options{DeleteDelay: time.Second})
		source.putText("later", "1")
		target.waitForText("later", "1")
		time.Sleep(10 * time.Second)
		target.requireText("key", "1")
	})
}

func TestCreateGrantAndWriteOnceBucketSuffice(t *testing.T) {
	runWithEachTarget(t, func(t *testing.T, source, target *site) {
		require.NoError(t, target.CreateBucket(t.Context(), bucket, client.BucketOptions{IsWriteOnce: true}))
		grants := []admin.Grant{{Bucket: bucket, Prefix: "lab/", CanRead: true, CanCreate: true}}
		key, err := admin.CreateKey(t.Context(), target.NewRouter("admin"), "mirror", false, grants)
		require.NoError(t, err)
		target.accessKey, target.secretKey = key.ID, key.Secret
		directory := source.publishFiles("lab/42", map[string]string{"a": "1", "b/c": generateContent(2 << 20)})
		source.putText("lab/changed", "1")
		source.putText("lab/repeated", "1")
		// The mirror's key may not abort this upload.
		_, err = target.CreateUpload(t.Context(), bucket, "lab/42/manifest.json", client.UploadOptions{})
		require.NoError(t, err)
		options := mirror.Options{Prefix: "lab"}
		requireCatchUp(source, target, options)
		target.requireRun("lab/42", directory)
		source.putText("lab/changed", "2")
		source.putText("lab/repeated", "1")
		requireConflicts(source, target, options, "lab/changed")
	})
}

// This follows "Failover and failback" in docs/guide/mirror.md.
func TestFailoverAndFailback(t *testing.T) {
	runWithSites(t, func(t *testing.T, siteA, siteB *site) {
		mirrored := siteA.publishFiles("41", map[string]string{"a": "1"})
		for _, key := range []string{"changed-at-a", "changed-at-b", "changed-at-both"} {
			siteA.putText(key, "1")
		}
		_, stop := startFollower("mirror", siteA, siteB, mirror.Options{})
		time.Sleep(10 * time.Second)
		stop()
		siteA.putText("changed-at-a", "a")
		siteA.putText("changed-at-both", "a")

		siteB.requireRun("41", mirrored)
		published := siteB.publishFiles("42", map[string]string{"a": "2"})
		siteB.putText("changed-at-b", "b")
		siteB.putText("changed-at-both", "b")

		requireConflicts(siteB, siteA, mirror.Options{}, "changed-at-b", "changed-at-both")
		siteA.requireRun("42", published)
		siteA.requireText("changed-at-both", "a")
		status := requireCatchUp(siteB, siteA, mirror.Options{ReplacesConflicts: true})
		require.EqualValues(t, 2, status.CopiedObjectCount)
		siteA.requireText("changed-at-a", "a")
		siteA.requireText("changed-at-both", "b")

		requireCatchUp(siteA, siteB, mirror.Options{AdoptsEqualObjects: true})
		siteB.requireText("changed-at-a", "a")
		siteA.putText("changed-at-b", "later")
		requireCatchUp(siteA, siteB, mirror.Options{})
		siteB.requireText("changed-at-b", "later")
	})
}

func TestRunPublishedAtBothSitesIsNoConflict(t *testing.T) {
	runWithSites(t, func(t *testing.T, siteA, siteB *site) {
		requireCatchUp(siteA, siteB, mirror.Options{})
		for range 20 {
			siteA.putText("42/a", "1") // The sites assign different versions.
		}
		directory := siteA.publishFiles("42", map[string]string{"a": "1"})
		_, err := siteB.Publish(t.Context(), directory, bucket, "42", client.PublishOptions{})
		require.NoError(t, err)
		manifestA, errA := siteA.readText("42/manifest.json")
		manifestB, errB := siteB.readText("42/manifest.json")
		require.NoError(t, errA)
		require.NoError(t, errB)
		require.NotEqual(t, manifestA, manifestB)
		requireCatchUp(siteB, siteA, mirror.Options{})
		requireCatchUp(siteA, siteB, mirror.Options{AdoptsEqualObjects: true})

		siteA.publishFiles("43", map[string]string{"a": "1"})
		siteB.publishFiles("43", map[string]string{"b": "1"})
		for version, s := range []*site{siteA, siteB} {
			content := strings.NewReader(fmt.Sprintf(`{"name":"app","version":%d,"files":[]}`, version))
			options := client.PutOptions{
				IsImmutable: true, SystemMetadata: map[string]string{"Content-Type": "application/json"},
			}
			_, err := s.Put(t.Context(), bucket, "app/manifest.json", content, options)
			require.NoError(t, err)
		}
		requireConflicts(siteB, siteA, mirror.Options{}, "43/manifest.json", "app/manifest.json")
	})
}

func TestRunPublishedAgainUnchangedStaysAtTarget(t *testing.T) {
	runWithEachTarget(t, func(t *testing.T, source, target *site) {
		options := mirror.Options{DeleteDelay: time.Second, StateDirectory: t.TempDir()}
		directory := source.publishFiles("42", map[string]string{"a": "1"})
		requireCatchUp(source, target, options)
		source.removeRun("42")
		_, err := source.Publish(t.Context(), directory, bucket, "42", client.PublishOptions{})
		require.NoError(t, err)
		source.deleteKey("42/a")
		for range 2 {
			requireCatchUp(source, target, options)
			time.Sleep(time.Second)
		}
		target.requireRun("42", directory)
	})
}

func TestSharesCopyEachKeyOnce(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		files := map[string]string{}
		for index := range 40 {
			files[fmt.Sprint(index)] = fmt.Sprint(index)
		}
		directory := source.publishFiles("42", files)
		var processes sync.WaitGroup
		var statuses [2]mirror.Status
		var results [2]error
		for index := range statuses {
			m, closeAll := newMirror("mirror", source, target, mirror.Options{ShareIndex: index, ShareCount: 2})
			defer closeAll()
			processes.Go(func() {
				results[index] = m.CatchUp(t.Context())
				statuses[index] = m.GetStatus()
			})
		}
		processes.Wait()
		for index, status := range statuses {
			require.NoError(t, results[index])
			require.Greater(t, status.CopiedObjectCount, int64(10))
		}
		require.EqualValues(t, len(files)+1, statuses[0].CopiedObjectCount+statuses[1].CopiedObjectCount)
		target.requireRun("42", directory)

		// The owner of the manifest takes over the files of a share that does not run.
		target.removeRun("42")
		requireCatchUp(source, target, mirror.Options{ShareIndex: int(statuses[1].CopiedRunCount), ShareCount: 2})
		target.requireRun("42", directory)
	})
}

func TestBandwidthLimitCoversSmallAndLargeObjects(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		source.putText("large", generateContent(2<<20))
		for index := range 4 {
			source.putText(fmt.Sprint(index), generateContent(512<<10))
		}
		startTime := time.Now()
		requireCatchUp(source, target, mirror.Options{BytesPerSecond: 256 << 10})
		require.InDelta(t, 16, time.Since(startTime).Seconds(), 1.5)
	})
}

func TestLargeObjectDelaysNoRun(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		source.putText("large", generateContent(16<<20))
		source.publishFiles("42", map[string]string{"a": "1"})
		m, _ := startFollower("mirror", source, target, mirror.Options{BytesPerSecond: 256 << 10})
		time.Sleep(10 * time.Second)
		require.Equal(t, []string{"42/a", "42/manifest.json"}, target.listKeys())
		require.Greater(t, m.GetStatus().Lag, 9*time.Second)
	})
}

func TestOppositeMirrorsComeToRest(t *testing.T) {
	runWithSites(t, func(t *testing.T, siteA, siteB *site) {
		siteA.putText("key", "1")
		options := mirror.Options{AdoptsEqualObjects: true}
		requireCatchUp(siteA, siteB, options)
		requireCatchUp(siteB, siteA, options)
		require.Zero(t, requireCatchUp(siteA, siteB, options).CopiedObjectCount)
	})
}

func TestLagShowsOutageOfEitherSite(t *testing.T) {
	runWithEachTarget(t, func(t *testing.T, source, target *site) {
		m, _ := startFollower("mirror", source, target, mirror.Options{})
		for index, isolated := range []*site{source, target} {
			time.Sleep(time.Minute)
			require.Less(t, m.GetStatus().Lag, time.Second)
			isolated.Network.Isolate("mirror")
			source.putText("key", fmt.Sprint(index))
			time.Sleep(3 * time.Minute)
			require.InDelta(t, 180, m.GetStatus().Lag.Seconds(), 15)
			isolated.Network.Heal()
			target.waitForText("key", fmt.Sprint(index))
		}
	})
}

func TestMirrorRefusesItsOwnCluster(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, _ *site) {
		_, err := catchUp(source, source, mirror.Options{})
		require.ErrorIs(t, err, client.ErrInvalidArgument)
	})
}

func TestLoadTarget(t *testing.T) {
	const s3Table = "[s3]\nendpoint = 'http://127.0.0.1:1'\naccess_key = 'a'\nsecret_key = 'b'\n"
	path := filepath.Join(t.TempDir(), "target.toml")
	for text, expectedError := range map[string]string{
		s3Table:                        "",
		"cluster_id = 'c'\n" + s3Table: "both a cluster and an S3 store",
		s3Table + "bucket = 'b'":       `unknown key "s3.bucket"`,
		"[s3]\nendpoint = 'host:1'":    "expected a URL",
		"":                             "cluster_id is missing",
	} {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		_, err := mirror.LoadTarget(path, 0)
		if expectedError == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, expectedError)
		}
	}
	cluster := config.Client{ClusterID: "c", MetadataAddresses: []string{"127.0.0.1:1"}, AccessKey: "a", SecretKey: "b"}
	require.NoError(t, config.WriteFile(path, cluster))
	target, err := mirror.LoadTarget(path, 0)
	require.NoError(t, err)
	require.NoError(t, target.Close())
}

// A mount hides an immutable object that no manifest lists, unless it awaits one.
func TestPlainFileStaysVisibleUntilItsRunIsCommitted(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		source.putText("42/a", "1")
		requireCatchUp(source, target, mirror.Options{})
		source.publishInPlace("42")
		p := newPause()
		target.beforeWrite = p.waitAtKey("42/manifest.json")
		var beforeCommit client.ObjectInfo
		runPausedMirror(source, target, mirror.Options{}, p, func() { beforeCommit = target.statKey("42/a") })
		require.True(t, beforeCommit.IsImmutable && objectio.AwaitsManifest(beforeCommit))
		require.False(t, objectio.AwaitsManifest(target.statKey("42/a")))
	})
}
