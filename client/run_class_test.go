package client_test

import (
	"bytes"
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/client/watcher"
)

func TestDeferredRunIsReportedAgainOnceItIsComplete(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		files := newRunFiles("a", "1", "b", "2")
		f.publishFiles(bucket, "incomplete", files)
		f.publishFiles(bucket, "whole", files)
		require.NoError(t, f.deleteKey("incomplete/b"))
		options := client.WatchOptions{RunsOnly: true, CursorFile: filepath.Join(t.TempDir(), "cursor")}
		first := f.startWatcher(options)
		for handledCount := 0; handledCount < 2; {
			manifests, err := first.ReadObjects(f.ctx)
			require.NoError(t, err)
			for index, manifest := range manifests {
				err := watcher.DeferIncompleteRun(f.ctx, first, manifest)
				require.Equal(t, manifest.Key == "whole/manifest.json", err == nil, "%s: %v", manifest.Key, err)
				require.NoError(t, first.SavePartialCursor(index+1))
				handledCount++
			}
		}
		require.Empty(t, f.readKeys(first))
		require.Equal(t, []string{"incomplete/manifest.json"}, f.readKeys(f.startWatcher(options)))

		f.publishFiles(bucket, "incomplete", files)
		require.Equal(t, []string{"incomplete/manifest.json"}, f.readKeys(first))
	})
}

func TestUndeleteRestoresRunInPlaceWithASavedManifest(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setRetention(time.Hour)
		f.publishSmallRun("input")
		saved, err := io.ReadAll(f.openObject("input/manifest.json", client.GetOptions{}))
		require.NoError(t, err)
		f.putData("result/calls", nil)
		f.putJSON("result/inputs/manifest.json", saved)
		_, err = f.store.PublishInPlace(f.ctx, bucket, "result", client.PublishInPlaceOptions{})
		require.NoError(t, err)
		f.deletePrefix(bucket, "result")
		keys, err := f.undeletePrefix(bucket, "result")
		require.NoError(t, err)
		require.Equal(t, []string{"result/calls", "result/inputs/manifest.json", "result/manifest.json"}, keys)

		require.NoError(t, f.deleteKey("result/inputs/manifest.json"))
		_, err = f.store.UndeleteWithRunCheck(f.ctx, bucket, "result/inputs/manifest.json", client.UndeleteOptions{})
		require.NoError(t, err)
	})
}

func TestUndeleteReportsFilesWhoseManifestHasExpired(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setRetention(time.Minute)
		f.publishFiles(bucket, "run", newRunFiles("expired", "1", "lane/retained", "2"))
		_, err := f.store.Put(f.ctx, bucket, "run/notes", bytes.NewReader(nil), client.PutOptions{})
		require.NoError(t, err)
		require.NoError(t, f.deleteKey("run/manifest.json"))
		require.NoError(t, f.deleteKey("run/expired"))
		f.deletePrefix(bucket, "run/lane")
		// A part of a run may be restored on purpose.
		_, err = f.undeletePrefix(bucket, "run/lane")
		require.NoError(t, err)

		time.Sleep(2 * time.Minute)
		f.deletePrefix(bucket, "run")
		for _, expectedKeys := range [][]string{{"run/lane/retained", "run/notes"}, nil} {
			keys, err := f.undeletePrefix(bucket, "run")
			require.ElementsMatch(t, expectedKeys, keys)
			require.ErrorIs(t, err, client.ErrNotFound)
			require.ErrorContains(t, err, "run/lane/retained")
			require.NotContains(t, err.Error(), "run/notes")
		}
	})
}
