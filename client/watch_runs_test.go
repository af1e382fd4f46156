package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

// readKeys returns the keys that watcher reports within a minute.
func (f *fixture) readKeys(watcher *client.Watcher) (keys []string) {
	ctx, cancel := context.WithTimeout(f.ctx, time.Minute)
	defer cancel()
	for {
		objects, err := watcher.ReadObjects(ctx)
		if err != nil {
			require.ErrorIs(f.t, err, context.DeadlineExceeded)
			return keys
		}
		for _, object := range objects {
			keys = append(keys, object.Key)
		}
	}
}

func TestWatchOfRunsOmitsNestedManifestFiles(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		run := generateRun()
		// The nested file is a valid manifest, as is the copy of another run's.
		run["index/manifest.json"].Data = []byte(`{"format_version":1,"files":[]}`)
		directory := writeRun(t, run)
		_, err := f.publishRun(directory, "existing")
		require.NoError(t, err)
		watcher, err := f.store.Watch(f.ctx, bucket, client.WatchOptions{RunsOnly: true})
		require.NoError(t, err)
		defer watcher.Close()
		require.Equal(t, []string{"existing/manifest.json"}, f.readKeys(watcher))

		_, err = f.publishRun(directory, "2027/new")
		require.NoError(t, err)
		require.Equal(t, []string{"2027/new/manifest.json"}, f.readKeys(watcher))

		_, err = f.store.Watch(f.ctx, bucket, client.WatchOptions{RunsOnly: true, Suffix: ".bam"})
		require.ErrorIs(t, err, client.ErrInvalidArgument)
	})
}

func TestResumedWatchOfRunsOmitsRemovedRuns(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		watcher, err := f.store.Watch(f.ctx, bucket, client.WatchOptions{RunsOnly: true, SkipExisting: true})
		require.NoError(t, err)
		watcher.Close()
		f.publishSmallRun("removed")
		f.publishSmallRun("kept")
		require.NoError(t, f.deleteKey("removed/manifest.json"))
		resumed, err := f.store.Watch(f.ctx, bucket, client.WatchOptions{RunsOnly: true, Cursor: watcher.GetCursor()})
		require.NoError(t, err)
		defer resumed.Close()
		require.Equal(t, []string{"kept/manifest.json"}, f.readKeys(resumed))
	})
}
