package client_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

func TestUndeleteWithRunCheckRacesWithRemoval(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setRetention(time.Hour)
		f.Network.SetDefaultDelay(time.Millisecond)
		for delay := time.Duration(0); delay < 40*time.Millisecond; delay += 2 * time.Millisecond {
			prefix := delay.String()
			key := f.publishFiles(bucket, prefix, newTwoFileRun()).ManifestInfo.Key
			require.NoError(t, f.deleteKey(key))
			var removal sync.WaitGroup
			removal.Go(func() {
				time.Sleep(delay)
				_, err := f.store.DeletePrefix(f.ctx, bucket, prefix, client.DeletePrefixOptions{})
				if err != nil {
					assert.ErrorIs(t, err, client.ErrPreconditionFailed)
				}
			})
			time.Sleep(10 * time.Millisecond)
			_, err := f.store.UndeleteWithRunCheck(f.ctx, bucket, key, client.UndeleteOptions{})
			removal.Wait()
			if err != nil {
				require.ErrorIs(t, err, client.ErrRunIncomplete)
			}
			if f.verifyStoredRun(bucket, prefix) != nil {
				f.requireAbsent(key)
			}
		}
	})
}

func TestUndeleteWithRunCheckRestoresCopiedManifestAsFile(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		const key = "analysis/input/manifest.json"
		f.setRetention(time.Hour)
		copied := f.copyManifest("input", newRunFiles("reads", "reads"))
		f.publishFiles(bucket, "analysis", newRunFiles("input/manifest.json", copied))
		require.NoError(t, f.deleteKey(key))
		_, err := f.store.UndeleteWithRunCheck(f.ctx, bucket, key, client.UndeleteOptions{})
		require.NoError(t, err)
		require.NoError(t, f.verifyStoredRun(bucket, "analysis"))
	})
}
