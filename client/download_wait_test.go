package client_test

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// startDownload downloads the prefix "copy", and sends the error to result.
func (f *fixture) startDownload(options client.DownloadOptions) (directory string, result <-chan error) {
	directory = filepath.Join(f.t.TempDir(), "run")
	errs := make(chan error, 1)
	go func() {
		_, err := f.store.Download(f.ctx, bucket, "copy", directory, options)
		errs <- err
	}()
	return directory, errs
}

func requirePending(t *testing.T, result <-chan error) {
	t.Helper()
	select {
	case err := <-result:
		require.Fail(t, "the call has ended", "error: %v", err)
	case <-time.After(30 * time.Second):
	}
}

func TestDownloadWaitsForTheFilesOfACopiedManifest(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		run := f.publishSmallRun("source")
		var missingKeys []string
		directory, result := f.startDownload(client.DownloadOptions{
			Wait: true, OnMissingFile: func(key string) { missingKeys = append(missingKeys, key) },
		})
		f.putData("copy/log", []byte("an earlier log"))
		f.copyObject("source/manifest.json", "copy/manifest.json")
		requirePending(t, result)
		f.putMultipart("copy/lane/reads", run["lane/reads"].Data)
		requirePending(t, result)

		for _, node := range f.ListNodes(config.RoleMetadata) {
			f.Network.Block("client", node.Config.Name)
		}
		time.Sleep(2 * client.DefaultTimeout)
		f.Network.Heal()
		requirePending(t, result)

		f.copyObject("source/log", "copy/log")
		require.NoError(t, <-result)
		requireRun(t, run, directory)
		require.Len(t, missingKeys, 1)
	})
}

func TestDownloadWaitsOnlyForTheSelectedFiles(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		run := f.publishSmallRun("source")
		f.copyObject("source/manifest.json", "copy/manifest.json")
		f.copyObject("source/log", "copy/log")
		_, result := f.startDownload(client.DownloadOptions{WaitTimeout: time.Minute})
		err := <-result
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.ErrorContains(t, err, `"copy/lane/reads" was not seen`)

		directory, result := f.startDownload(client.DownloadOptions{WaitTimeout: time.Minute, Include: []string{"log"}})
		require.NoError(t, <-result)
		requireRun(t, fstest.MapFS{"log": run["log"]}, directory)
	})
}

func TestWaitingDownloadFollowsAReplacedManifest(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.publishSmallRun("source")
		f.copyObject("source/manifest.json", "copy/manifest.json")
		directory, result := f.startDownload(client.DownloadOptions{WaitTimeout: time.Hour})
		requirePending(t, result)
		require.NoError(t, f.deleteKey("copy/manifest.json"))
		requirePending(t, result)
		other := fstest.MapFS{"other": {Data: testutil.GenerateBytes(100)}}
		f.publishFiles(bucket, "copy", other)
		require.NoError(t, <-result)
		requireRun(t, other, directory)
	})
}

func TestDownloadDoesNotWaitForADeletedFile(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		run := f.publishSmallRun("copy")
		require.NoError(t, f.deleteKey("copy/log"))
		_, result := f.startDownload(client.DownloadOptions{WaitTimeout: time.Minute})
		require.ErrorIs(t, <-result, client.ErrVersionChanged, "a published run has had all its files")

		f.setRetention(time.Hour)
		f.putData("copy/log", run["log"].Data)
		require.NoError(t, f.deleteKey("copy/log"))
		f.copyObject("copy/manifest.json", "copy/manifest.json")
		directory, result := f.startDownload(client.DownloadOptions{WaitTimeout: time.Minute})
		require.NoError(t, <-result, "the file of the copy is retained")
		requireRun(t, run, directory)
	})
}

func TestWaitingDownloadLooksUpAPublishedManifestOnce(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		countLookups := func() (lookupCount float64) {
			for _, node := range f.ListNodes(config.RoleMetadata) {
				lookupCount += testutil.ReadMetric(t, node.GetRunning().Metrics(), "cpstore_metadata_lookup_seconds")
			}
			return lookupCount
		}
		// The manifest of these files is not inline.
		run := fstest.MapFS{}
		for index := range 100 {
			run[fmt.Sprintf("%0200d", index)] = &fstest.MapFile{}
		}
		f.publishFiles(bucket, "copy", run)
		countDownloadLookups := func(options client.DownloadOptions) float64 {
			previousCount := countLookups()
			directory, result := f.startDownload(options)
			require.NoError(t, <-result)
			requireRun(t, run, directory)
			return countLookups() - previousCount
		}
		// The metric omits a lookup that may wait.
		require.Equal(t, countDownloadLookups(client.DownloadOptions{})-1,
			countDownloadLookups(client.DownloadOptions{Wait: true}))
	})
}
