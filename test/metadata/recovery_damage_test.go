package metadata_test

import (
	"bytes"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/metadata/backup"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/metadata/recovery"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// requireLossOfOnlyOneShard restarts node, which has read a bit error in the only replica of damagedKey's shard.
// source must predate all of f.contents.
func (f *fixture) requireLossOfOnlyOneShard(node *simcluster.Node, source *backup.Reader, damagedKey string) {
	f.t.Helper()
	require.ErrorIs(f.t, node.GetRunning().Err(), multiraft.ErrDamagedTable)
	require.False(f.t, hasQuarantine(node))
	node.Kill()
	f.startNodes(node)
	time.Sleep(time.Minute)
	require.ErrorContains(f.t, f.recoverGroups(source), "--discard-damaged-replicas")

	options := f.newRecoveryOptions(source)
	options.DiscardsDamagedReplicas = true
	require.NoError(f.t, recovery.RecoverGroups(f.newContext(10*time.Minute), options))
	maps.DeleteFunc(f.contents, func(key string, _ []byte) bool {
		return f.computeShardID(key) == f.computeShardID(damagedKey)
	})
	require.NotEmpty(f.t, f.contents)
	f.putObject(damagedKey, 100)
	f.requireContents()
}

func TestBitErrorOfOnlySurvivorCostsOnlyItsShard(t *testing.T) {
	for name, isReadByFence := range map[string]bool{"read after activation": false, "read by fence": true} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				const damagedKey = "inline-50"
				source := f.copyMetadata()
				f.putDistinctInlineObjects()
				f.waitForPreferredLeaders()
				time.Sleep(time.Second)
				survivor := f.GetLeader(f.computeShardID(damagedKey))
				powerOffNodes(f.listOtherMetadataNodes(survivor))
				if isReadByFence {
					// The fence applies this uncommitted entry, which reads the key's row.
					ctx := f.newContext(5 * time.Second)
					_, err := f.store.Put(ctx, bucketName, damagedKey, bytes.NewReader(nil), client.PutOptions{})
					require.Error(t, err)
				}
				require.NoError(t, survivor.Shutdown())
				flipBitInTables(t, survivor, f.contents[damagedKey])
				f.startNodes(survivor)
				time.Sleep(10 * time.Second)
				require.NoError(t, survivor.GetRunning().Err())

				require.Error(t, f.recoverGroupsWithin(2*time.Minute, source))
				f.requireLossOfOnlyOneShard(survivor, source, damagedKey)
			})
		})
	}
}

func TestBitErrorOfSingleServerCostsOnlyItsShard(t *testing.T) {
	runSimulation(t, configureSoleReplica, func(t *testing.T, f *fixture) {
		const damagedKey = "inline-50"
		source := f.copyMetadata()
		f.putDistinctInlineObjects()
		node := f.listMetadataNodes()[0]
		require.NoError(t, node.Shutdown())
		flipBitInTables(t, node, f.contents[damagedKey])
		f.startNodes(node)
		_, err := f.readObject(f.newContext(time.Minute), damagedKey)
		require.Error(t, err)
		f.requireLossOfOnlyOneShard(node, source, damagedKey)
	})
}
