package metadata

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestListingOpensOneIteratorForAllEmptyShards(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer func() { require.NoError(t, db.Close()) }()
	var reads []shardRead
	for shardID := range protocol.ShardID(16) {
		options := shard.Options{
			KeyPrefix: multiraft.KeyPrefix(shardID), GetBucket: func(protocol.BucketID) *protocol.Bucket { return nil },
		}
		reads = append(reads, shardRead{machine: shard.New(shardID, options)})
	}
	openedCount := 0
	openIterator := func(machine *shard.Shard, scope clustermap.Scope) (*scopedIterator, error) {
		openedCount++
		iterator, err := machine.NewObjectIterator(db, 1, "run/")
		return restrictIterator(iterator, "run/", scope), err
	}
	request := &protocol.ListObjectsRequest{BucketId: 1, Prefix: "run/", Limit: 10}
	response := &protocol.ListObjectsResponse{}
	yield := func() error { return nil }
	require.NoError(t, listObjects(reads, clustermap.Scope{}, openIterator, request, response, yield))
	require.Empty(t, response.Entries)
	require.Equal(t, 1, openedCount)
}
