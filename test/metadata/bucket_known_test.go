//go:build known

package metadata_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestKnownIssueBucketWithRepeatedNameAndIDShowsLostObjects(t *testing.T) {
	runSimulation(t, configureRepeatedBucketID, func(t *testing.T, f *fixture) {
		store := f.createBucketWithLostID("private", true)
		visibleCount := 0
		for index := range lostBucketObjectCount {
			_, err := store.Stat(f.newContext(2*time.Second), "private", fmt.Sprint("key-", index))
			if err == nil {
				visibleCount++
			}
		}
		testutil.RequireKnownIssue(t, visibleCount > 0, fmt.Sprintf("a new bucket has %d objects", visibleCount))
	})
}

func TestKnownIssueClientOfEarlierClusterBlocksFirstBucket(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		f.disconnectOriginalClients()
		staleStore := f.NewClient("stale")
		_, err := staleStore.Stat(t.Context(), bucketName, "key-0")
		require.NoError(t, err)
		storageNodes := f.ListNodes(config.RoleStorage)
		powerOffNodes(storageNodes)
		f.formEmptyCluster()
		f.emptyStorageServers(0, len(storageNodes))

		store := f.NewClient("new-client")
		isBlocked := true
		for range 10 {
			_, err = staleStore.Stat(f.newContext(10*time.Second), bucketName, "key-0")
			require.Error(t, err)
			err = store.CreateBucket(f.newContext(10*time.Second), bucketName, client.BucketOptions{})
			isBlocked = isBlocked && errors.Is(err, client.ErrUnavailable)
		}
		testutil.RequireKnownIssue(t, isBlocked, "a client of another cluster blocks the first bucket")

		require.NoError(t, staleStore.Close())
		time.Sleep(time.Minute)
		require.NoError(t, store.CreateBucket(t.Context(), bucketName, client.BucketOptions{}))
	})
}
