package client_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

func TestPartialDownloadReadsAPartOfTheManifest(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		// JSON encodes "<" in 6 bytes, so few files make a large manifest.
		files, expected := fstest.MapFS{}, fstest.MapFS{}
		for index := range 1000 {
			path := fmt.Sprintf("data/lane%02d/%s%03d", index/10, strings.Repeat("<", 240), index)
			files[path] = &fstest.MapFile{Data: []byte{byte(index)}}
			if index/10 == 57 {
				expected[path] = files[path]
			}
		}
		manifest := f.publishFiles(bucket, "run", files).ManifestInfo
		download := func() (receivedBytes int64) {
			store, counter := f.newCountedClient()
			destination := filepath.Join(t.TempDir(), "input")
			_, err := store.Download(f.ctx, bucket, "run", destination, client.DownloadOptions{
				Include: []string{"data/lane57"},
			})
			require.NoError(t, err)
			requireRun(t, expected, destination)
			return counter.receivedBytes.Load()
		}
		require.Less(t, download(), manifest.Size/3)

		// The metadata of the manifest does not describe other content.
		reader := f.openObject(manifest.Key, client.GetOptions{})
		defer reader.Close()
		content := &strings.Builder{}
		content.WriteString(" ")
		_, err := reader.WriteTo(content)
		require.NoError(t, err)
		require.NoError(t, f.deleteKey(manifest.Key))
		_, err = f.store.Put(f.ctx, bucket, manifest.Key, strings.NewReader(content.String()), client.PutOptions{
			SystemMetadata: reader.Info().SystemMetadata,
		})
		require.NoError(t, err)
		require.Greater(t, download(), manifest.Size)
	})
}
