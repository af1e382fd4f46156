package client_test

import (
	"context"
	"sync"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestDownloadReadsFileThatIsUndeletedMeanwhile(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setRetention(time.Hour)
		files := newRunFiles("reads", "reads")
		run := f.publishAndDelete("run", files)
		store := f.newInterceptedClient(protocol.Method_LIST_VERSIONS, "run/reads", func() {
			_, err := f.undeletePrefix(bucket, "run")
			assert.NoError(t, err)
		})
		directory := t.TempDir()
		options := client.DownloadOptions{ManifestVersionID: run.ManifestInfo.VersionID}
		_, err := store.Download(f.ctx, bucket, "run", directory, options)
		require.NoError(t, err)
		requireRun(t, files, directory)
	})
}

func TestDownloadResumesWithinARetainedFile(t *testing.T) {
	const fileBytes = 8 << 20
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setRetention(time.Hour)
		files := fstest.MapFS{"reads": {Data: testutil.GenerateBytes(fileBytes)}}
		run := f.publishAndDelete("run", files)
		directory := t.TempDir()
		ctx, report := f.cancelAfterBytes(fileBytes / 2)
		options := client.DownloadOptions{ManifestVersionID: run.ManifestInfo.VersionID, Progress: report}
		_, err := f.store.Download(ctx, bucket, "run", directory, options)
		require.ErrorIs(t, err, context.Canceled)

		store, counter := f.newCountedClient()
		options.Progress = nil
		_, err = store.Download(f.ctx, bucket, "run", directory, options)
		require.NoError(t, err)
		requireRun(t, files, directory)
		require.Less(t, counter.receivedBytes.Load(), int64(fileBytes/2+fileBytes/16))
	})
}

func TestDownloadResumesAfterExpiredReadLease(t *testing.T) {
	const fileBytes = 8 << 20
	runInConfiguredCluster(t, setShortReadLease, func(t *testing.T, f *fixture) {
		files := fstest.MapFS{"reads": {Data: testutil.GenerateBytes(fileBytes)}}
		f.publishFiles(bucket, "run", files)
		var pause sync.Once
		options := client.DownloadOptions{Progress: func(progress client.Progress) {
			if progress.DoneBytes == 0 {
				return
			}
			pause.Do(func() {
				f.Network.Isolate("reader")
				f.putData("run/reads", files["reads"].Data)
				time.Sleep(15 * shortReadLease)
				f.Network.Heal()
			})
		}}
		directory := t.TempDir()
		_, err := f.newClient("reader", client.WithMemoryLimit(0)).Download(f.ctx, bucket, "run", directory, options)
		require.ErrorIs(t, err, client.ErrReadLeaseExpired)

		store, counter := f.newCountedClient()
		_, err = store.Download(f.ctx, bucket, "run", directory, client.DownloadOptions{})
		require.NoError(t, err)
		requireRun(t, files, directory)
		require.Less(t, counter.receivedBytes.Load(), int64(fileBytes))
	})
}
