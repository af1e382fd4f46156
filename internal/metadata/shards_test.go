package metadata

import (
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
)

// A store that replaced a quarantined one has no genesis. Its shards must still share one budget of cached rows.
func TestRowCacheIsDividedAmongShardsWithoutGenesis(t *testing.T) {
	const shardCount = 256
	router := routing.New(routing.Options{Network: simnet.New().Host("metadata")})
	defer router.Close()
	router.Install(&protocol.ClusterMap{Epoch: 1, Settings: &protocol.Settings{ShardCount: shardCount}})
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer db.Close()

	server := &Server{options: Options{Router: router}, changeLogs: newChangeLogs(0)}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for shardID := range protocol.ShardID(shardCount) {
		require.NoError(t, server.newStateMachine(shardID, nil).Load(db))
	}
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(64<<20))
}
