package client_test

import (
	"bytes"
	"io"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

func TestPublishSetsTheContentTypeOfAnExistingManifest(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := writeRun(t, fstest.MapFS{"reads": {Data: []byte("reads")}})
		_, err := f.publishRun(directory, "source")
		require.NoError(t, err)
		manifest, err := io.ReadAll(f.openObject("source/manifest.json", client.GetOptions{}))
		require.NoError(t, err)
		const key = "copy/manifest.json"
		labels := map[string]string{"origin": "source"}
		options := client.PutOptions{UserMetadata: labels, Tags: labels}
		_, err = f.store.Put(f.ctx, bucket, key, bytes.NewReader(manifest), options)
		require.NoError(t, err)
		watcher := f.startWatcher(client.WatchOptions{RunsOnly: true, Prefix: "copy/"})

		run, err := f.publishRun(directory, "copy")
		require.NoError(t, err)
		require.Equal(t, []string{key}, f.readKeys(watcher))
		f.requireContent(key, manifest)

		_, err = f.publishRun(directory, "copy")
		require.NoError(t, err)
		stored, err := f.store.Stat(f.ctx, bucket, key)
		require.NoError(t, err)
		require.Equal(t, run.ManifestInfo.Version, stored.Version)
		require.Equal(t, labels, stored.UserMetadata)
		require.Equal(t, labels, stored.Tags)
		require.True(t, stored.IsImmutable)
	})
}

func TestPublishOverAForeignManifestFailsItsPrecondition(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := writeRun(t, fstest.MapFS{"reads": {Data: []byte("reads")}})
		foreign := []byte(`{"name": "QC report"}`)
		_, concurrentErr := f.publishWithPause(directory, "run", func() { f.putData("run/manifest.json", foreign) })
		_, existingErr := f.publishRun(directory, "run")
		for _, err := range []error{existingErr, concurrentErr} {
			require.ErrorIs(t, err, client.ErrPreconditionFailed)
			require.ErrorIs(t, err, client.ErrInvalidManifest)
			require.ErrorContains(t, err, "run/manifest.json")
		}
		f.requireContent("run/manifest.json", foreign)
	})
}
