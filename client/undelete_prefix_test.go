package client_test

import (
	"bytes"
	"path/filepath"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// generateNestedRun has a file that only shares a manifest's name.
func generateNestedRun() fstest.MapFS {
	return fstest.MapFS{
		"a":                 {Data: testutil.GenerateBytes(smallSize)},
		"b":                 {Data: []byte("file b")},
		"sub/manifest.json": {Data: []byte("no manifest")},
		"z":                 {Data: []byte("file z")},
	}
}

func (f *fixture) publishFiles(bucketName, prefix string, files fstest.MapFS) client.RunInfo {
	run, err := f.store.Publish(f.ctx, writeRun(f.t, files), bucketName, prefix, client.PublishOptions{})
	require.NoError(f.t, err)
	return run
}

func (f *fixture) deletePrefix(bucketName, prefix string) {
	_, err := f.store.DeletePrefix(f.ctx, bucketName, prefix, client.DeletePrefixOptions{})
	require.NoError(f.t, err)
}

// undeletePrefix returns the restored keys in the order of their restoration.
func (f *fixture) undeletePrefix(bucketName, prefix string) (keys []string, err error) {
	options := client.UndeletePrefixOptions{OnRestored: func(info client.ObjectInfo) { keys = append(keys, info.Key) }}
	restored, err := f.store.UndeletePrefix(f.ctx, bucketName, prefix, options)
	require.Len(f.t, keys, restored.ObjectCount)
	return keys, err
}

func (f *fixture) verifyStoredRun(bucketName, prefix string) error {
	_, err := f.store.Verify(f.ctx, bucketName, prefix, client.VerifyOptions{})
	return err
}

func TestUndeletePrefixRestoresRunsOfWriteOnceBucket(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		const archive = "archive"
		options := client.BucketOptions{IsWriteOnce: true, Retention: time.Hour}
		require.NoError(t, f.store.CreateBucket(f.ctx, archive, options))
		for _, prefix := range []string{"2026/1", "2026/2", "2026/20"} {
			f.publishFiles(archive, prefix, generateNestedRun())
		}
		f.deletePrefix(archive, "2026")

		planned, err := f.store.UndeletePrefix(f.ctx, archive, "2026", client.UndeletePrefixOptions{IsDryRun: true})
		require.NoError(t, err)
		require.Equal(t, 15, planned.ObjectCount)
		keys, err := f.undeletePrefix(archive, "2026/2")
		require.NoError(t, err)
		require.Equal(t, []string{"2026/2/sub/manifest.json", "2026/2/manifest.json"}, keys[3:])
		keys, err = f.undeletePrefix(archive, "")
		require.NoError(t, err)
		require.Len(t, keys, 10)
		for _, prefix := range []string{"2026/1", "2026/2", "2026/20"} {
			require.NoError(t, f.verifyStoredRun(archive, prefix))
		}
	})
}

func TestOverwrittenFilesAreDownloadedAndRestoredFromRetainedVersions(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		files := generateNestedRun()
		run := f.publishFiles(bucket, "run", files)
		f.setRetention(time.Hour)
		for _, key := range []string{"run/a", "run/b", "run/z"} {
			require.NoError(t, f.deleteKey(key))
		}
		// Only a read shows that these two differ from the published file.
		f.putMultipart("run/a", bytes.Repeat([]byte{1}, smallSize))
		f.putMultipart("run/a", bytes.Repeat([]byte{2}, smallSize))
		_, err := f.store.Put(f.ctx, bucket, "run/b", bytes.NewReader(nil), client.PutOptions{IsImmutable: true})
		require.NoError(t, err)
		f.requireDownload("run", files)
		require.ErrorIs(t, f.verifyStoredRun(bucket, "run"), client.ErrVerificationFailed)

		require.NoError(t, f.deleteKey("run/manifest.json"))
		directory := filepath.Join(t.TempDir(), "run")
		options := client.DownloadOptions{ManifestVersionID: run.ManifestInfo.VersionID}
		_, err = f.store.Download(f.ctx, bucket, "run", directory, options)
		require.NoError(t, err)
		requireRun(t, files, directory)

		keys, err := f.undeletePrefix(bucket, "run")
		require.NoError(t, err)
		require.ElementsMatch(t, []string{"run/a", "run/b", "run/z", "run/manifest.json"}, keys)
		require.NoError(t, f.verifyStoredRun(bucket, "run"))
	})
}

func TestUndeletePrefixSkipsFilesOfEarlierRun(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setRetention(time.Hour)
		f.publishFiles(bucket, "run", generateNestedRun())
		f.deletePrefix(bucket, "run")
		time.Sleep(time.Second)
		f.publishFiles(bucket, "run", fstest.MapFS{"a": {Data: []byte("second run")}})
		f.putData("run/notes", nil)
		f.deletePrefix(bucket, "run")

		keys, err := f.undeletePrefix(bucket, "run")
		require.NoError(t, err)
		require.ElementsMatch(t, []string{"run/a", "run/notes", "run/manifest.json"}, keys)
		f.requireContent("run/a", []byte("second run"))
	})
}

func TestUndeletePrefixReplacesLaterRunOnlyByCompleteOne(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setVersioning(client.VersioningEnabled)
		files := generateNestedRun()
		first := f.publishFiles(bucket, "run", files)
		f.deletePrefix(bucket, "run")
		second := f.publishFiles(bucket, "run", fstest.MapFS{"a": {Data: []byte("2")}, "b": {Data: []byte("2")}})

		options := client.UndeletePrefixOptions{ManifestVersionID: first.ManifestInfo.VersionID}
		_, err := f.store.UndeletePrefix(f.ctx, bucket, "run", options)
		require.NoError(t, err)
		f.requireDownload("run", files)

		f.deleteVersion("run/a", client.VersionID(second.Manifest.Files[0].Version))
		options.ManifestVersionID = second.ManifestInfo.VersionID
		_, err = f.store.UndeletePrefix(f.ctx, bucket, "run", options)
		require.ErrorIs(t, err, client.ErrNotFound)
		require.NoError(t, f.verifyStoredRun(bucket, "run"))
	})
}

func TestUndeletePrefixPublishesNoRunWithExpiredFile(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setRetention(10 * time.Second)
		for _, prefix := range []string{"all/1", "all/2", "all/3"} {
			f.publishFiles(bucket, prefix, generateNestedRun())
		}
		require.NoError(t, f.deleteKey("all/1/z"))
		require.NoError(t, f.deleteKey("all/3/sub/manifest.json"))
		time.Sleep(15 * time.Second)
		f.deletePrefix(bucket, "all")

		_, err := f.undeletePrefix(bucket, "all")
		require.ErrorIs(t, err, client.ErrNotFound)
		require.ErrorContains(t, err, "all/1/z")
		require.ErrorContains(t, err, "all/3/sub/manifest.json")
		f.requireAbsent("all/1/manifest.json")
		f.requireAbsent("all/3/manifest.json")
		f.requireContent("all/1/b", []byte("file b"))
		require.NoError(t, f.verifyStoredRun(bucket, "all/2"))
	})
}

func TestUndeletePrefixPublishesNoManifestOverOtherMultipartContent(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.publishFiles(bucket, "run", generateNestedRun())
		require.NoError(t, f.deleteKey("run/a"))
		time.Sleep(time.Second)
		f.putMultipart("run/a", bytes.Repeat([]byte{1}, smallSize))
		f.setRetention(time.Hour)
		f.deletePrefix(bucket, "run")

		_, err := f.undeletePrefix(bucket, "run")
		require.ErrorIs(t, err, client.ErrNotFound)
		require.ErrorContains(t, err, "run/a")
		_, err = f.store.Stat(f.ctx, bucket, "run/manifest.json")
		require.ErrorIs(t, err, client.ErrNotFound)
	})
}
