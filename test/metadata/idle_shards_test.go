package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
