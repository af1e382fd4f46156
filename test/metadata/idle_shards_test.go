package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// One server leads 256 shards, so each idle one ticks in every eighth round.
func TestIdleShardsTickRarelyAndLoseNoTime(t *testing.T) {
	const shardCount = 256
	configure := func(options *simcluster.Options) {
		options.MetadataCount = 1
		options.Settings.ReplicaCount = 1
		options.Settings.ShardCount = shardCount
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		const appliedMetric = "cpstore_raft_applied_entries_total"
		time.Sleep(10 * time.Second)
		startCount := f.sumMetric(appliedMetric)
		time.Sleep(32 * time.Second)
		require.InDelta(t, 5*shardCount, f.sumMetric(appliedMetric)-startCount, shardCount)

		f.putObject("key", stripedSize)
		time.Sleep(5 * time.Second)
		f.putObject("key", stripedSize)
		// Each of these commands follows skipped ticks.
		for endTime := time.Now().Add(readLease - 10*time.Second); time.Now().Before(endTime); {
			time.Sleep(5 * time.Second)
			f.putObject("key", stripedSize)
		}
		require.Zero(t, f.sumMetric(deletedMetric))
		time.Sleep(time.Minute)
		require.Positive(t, f.sumMetric(deletedMetric))
	})
}

// A drain makes repair propose a fence in every shard.
func TestIdleShardsLoseNoTimeToRepairCommands(t *testing.T) {
	const shardCount = 256
	configure := func(options *simcluster.Options) {
		options.MetadataCount = 1
		options.Settings.ReplicaCount = 1
		options.Settings.ShardCount = shardCount
		options.StorageCount = 7
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		startTime := time.Now()
		readMeanLag := func() (lag time.Duration) {
			for shardID := range protocol.ShardID(shardCount) {
				var response protocol.ReadBackupLogResponse
				require.NoError(t, f.router.CallGroup(t.Context(), shardID, rpc.Request{
					Method: protocol.Method_READ_BACKUP_LOG, Response: &response,
					Message: &protocol.ReadBackupLogRequest{GenesisId: f.router.View().GenesisID(), GroupId: shardID},
				}))
				lag += time.Since(startTime) - time.Duration(response.Latest.ShardTimeMs)*time.Millisecond
			}
			return lag / shardCount
		}
		time.Sleep(20 * time.Second)
		earlierLag := readMeanLag()
		f.drainByForce(f.GetNode("storage-1"))
		time.Sleep(32 * time.Second)
		require.Less(t, readMeanLag()-earlierLag, 500*time.Millisecond)
	})
}
