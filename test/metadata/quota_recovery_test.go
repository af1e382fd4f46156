package metadata_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestRecoveryChecksTheRunsOfAFullBucketAndKeepsItsQuota(t *testing.T) {
	const key = "run/manifest.json"
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		view := f.refreshView()
		manifestShardID := protocol.ComputeShardID(view.BucketByName(bucketName).Id, key, view.Settings().ShardCount)
		publishAndLimit := func() {
			f.requirePublish(f.createRunDirectory(), bucketName, "run")
			update := client.BucketUpdate{QuotaBytes: new(int64(1))}
			require.NoError(t, f.store.UpdateBucket(t.Context(), bucketName, update))
		}
		isEarlier := func(shardID protocol.ShardID) bool { return shardID != manifestShardID }
		source := f.copySkewedMetadata(publishAndLimit, isEarlier)
		f.emptyNodes(f.listMetadataNodes()...)
		time.Sleep(time.Second)
		require.NoError(t, f.recoverGroups(source))
		f.WaitUntilReady()

		page, err := f.store.ListPage(t.Context(), bucketName, client.ListOptions{Prefix: key})
		require.NoError(t, err)
		require.Len(t, page.Entries, 1)
		require.Contains(t, page.Entries[0].Key, ".incomplete-")
		_, err = f.store.Put(t.Context(), bucketName, "key", strings.NewReader("content"), client.PutOptions{})
		require.ErrorIs(t, err, client.ErrQuotaExceeded)
	})
}
