package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
)

func TestRowCachesUseAtLeastHalfOfTheirLimit(t *testing.T) {
	const limitBytes = multiraft.DefaultBlockCacheBytes / 2
	server := &Server{}
	for _, shardCount := range []int{1, 12, 256} {
		for replicaCount := 1; replicaCount <= shardCount; replicaCount++ {
			rowCount := server.computeCachedRowCount(replicaCount, shardCount)
			totalBytes := replicaCount * rowCount * shard.MaxCachedRowBytes
			require.LessOrEqual(t, totalBytes, limitBytes, "%d of %d shards", replicaCount, shardCount)
			require.Greater(t, totalBytes, limitBytes/2, "%d of %d shards", replicaCount, shardCount)
		}
	}
}
