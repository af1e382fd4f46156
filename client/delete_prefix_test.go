package client_test

import (
	"context"
	"fmt"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
)

func TestDeletePrefixDeletesAllManifestsFirst(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		run := generateRun()
		delete(run, "index/manifest.json")
		prefixes := []string{"project/1", "project/2"}
		for _, prefix := range prefixes {
			_, err := f.publishRun(writeRun(t, run), prefix)
			require.NoError(t, err)
		}
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		options := client.DeletePrefixOptions{Progress: func(progress client.Progress) {
			if progress.DoneFileCount == len(prefixes) {
				cancel()
			}
		}}
		_, err := f.store.DeletePrefix(ctx, bucket, "project", options)
		require.ErrorIs(t, err, context.Canceled)
		for _, prefix := range prefixes {
			f.requireAbsent(prefix + "/manifest.json")
		}

		deleted, err := f.store.DeletePrefix(f.ctx, bucket, "project/", client.DeletePrefixOptions{})
		require.NoError(t, err)
		require.Equal(t, len(prefixes)*len(run), deleted.ObjectCount)
		require.NoError(t, f.store.DeleteBucket(f.ctx, bucket))
	})
}

func TestDeletePrefixDeletesManifestBeforeNestedManifestFiles(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		// These files precede the manifest in a listing, and exceed the number of deletes in flight.
		run := fstest.MapFS{}
		for index := range 600 {
			run[fmt.Sprintf("Analysis/%d/manifest.json", index)] = &fstest.MapFile{}
		}
		_, err := f.publishRun(writeRun(t, run), "run")
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		options := client.DeletePrefixOptions{Progress: func(progress client.Progress) {
			if progress.DoneFileCount > 0 {
				cancel()
			}
		}}
		_, err = f.store.DeletePrefix(ctx, bucket, "run", options)
		require.ErrorIs(t, err, context.Canceled)
		f.requireAbsent("run/manifest.json")
	})
}

func TestDeletePrefixTakesFiveRoundTripsAtAnyDepth(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		const roundTripTime = 40 * time.Millisecond
		run := fstest.MapFS{}
		for index := range 40 {
			run[fmt.Sprintf("Data/L%d/C%d/tile", index%4, index)] = &fstest.MapFile{}
		}
		_, err := f.publishRun(writeRun(t, run), "site/sequencer/run")
		require.NoError(t, err)
		for _, node := range f.ListNodes(config.RoleMetadata) {
			f.Network.SetDelay("client", node.Config.Name, roundTripTime)
		}
		startTime := time.Now()
		deleted, err := f.store.DeletePrefix(f.ctx, bucket, "site/sequencer/run", client.DeletePrefixOptions{})
		require.NoError(t, err)
		require.Equal(t, len(run)+1, deleted.ObjectCount)
		// The map, the listing, the fences, the manifest and the files.
		require.LessOrEqual(t, int(time.Since(startTime)/roundTripTime), 5)
	})
}
