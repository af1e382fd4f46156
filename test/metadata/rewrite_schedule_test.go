package metadata_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const rewrittenPacksMetric = "cpstore_metadata_repair_rewritten_packs_total"

func TestAbortedFileOfPackIsReclaimedDuringRepair(t *testing.T) {
	configure := func(options *simcluster.Options) {
		configureOnePack(options)
		options.Settings.RepairDelay.Duration = 10 * time.Second
		options.Settings.RepairRate = 128 << 10
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.putFullStripes("old-", 1500)
		f.GetNode("storage-8").Kill()
		time.Sleep(20 * time.Second)
		f.putPackWithRefusedFile(packedFileSize)
		time.Sleep(time.Minute)

		require.Equal(t, 1, f.sumMetric(rewrittenPacksMetric))
		status, err := f.GetStatus()
		require.NoError(t, err)
		require.Positive(t, status.DegradedStripeCount, "the repair has ended too early for this test")
		f.requireContents()
	})
}

// configureStripeOfMachines leaves too few storage machines for a pack's 4+2 once one is down.
func configureStripeOfMachines(options *simcluster.Options) {
	options.Settings.ShardCount = 1
	options.Settings.MinFragmentSize = 4 << 10
	options.StorageCount = 6
}

func TestAbortedFileOfPackIsReclaimedWithTooFewMachines(t *testing.T) {
	for name, test := range map[string]struct {
		outage         time.Duration
		expectedCoding string
	}{"short outage": {time.Minute, "4+2"}, "long outage": {time.Hour, "3+2"}} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, configureStripeOfMachines, func(t *testing.T, f *fixture) {
				const limit = 15 * time.Minute
				f.putPackWithRefusedFile(packedFileSize)
				stopped := f.GetNode("storage-6")
				stopped.PowerOff()
				if test.outage < limit {
					time.Sleep(test.outage)
					f.startNodes(stopped)
					time.Sleep(limit - test.outage)
				} else {
					time.Sleep(limit)
				}
				require.Equal(t, []string{test.expectedCoding}, f.listCodings("saved"))
				require.Zero(t, f.runClusterCheck().OrphanFragmentCount)
				f.requireContents()
			})
		})
	}
}

// Each term is shorter than the interval between two passes.
func TestPackIsCompactedDespiteRestartsOfItsLeader(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.Settings.ShardCount = 1
		options.StorageCount = 8
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.publishPack()
		f.deletePackedFiles(1, packedFileCount)
		for range 20 {
			time.Sleep(time.Minute)
			leader := f.GetLeader(0)
			leader.Kill()
			f.startNodes(leader)
		}
		require.Equal(t, []string{"1+2"}, f.listCodings(formatPackedKey(0)))
		require.EqualValues(t, 3, f.runClusterCheck().FragmentCount)
		f.requireContents()
	})
}

// putPackWithRefusedFile commits a pack of two files, of which the first fails its condition.
func (f *fixture) putPackWithRefusedFile(refusedBytes int) {
	store := f.NewObjectClient("publisher")
	content := testutil.GenerateBytes(packedFileSize)
	entries := []objectio.PackEntry{{Key: "refused", Size: refusedBytes}, {Key: "saved", Size: len(content)}}
	plans, err := store.PlanPacks(f.t.Context(), bucketName, entries)
	require.NoError(f.t, err)
	pack, err := objectio.BuildPack(f.t.Context(), plans[0], func(
		_ context.Context, entry objectio.PackEntry, destination []byte, options *objectio.PutOptions,
	) (objectio.Checksum, error) {
		copy(destination, content)
		options.IfExists = entry.Key == "refused"
		return xxh3.Hash128(destination).Bytes(), nil
	})
	require.NoError(f.t, err)
	defer pack.Release()
	results, err := store.PutPack(f.t.Context(), pack)
	require.NoError(f.t, err)
	require.Error(f.t, results[0].Err)
	require.NoError(f.t, results[1].Err)
	f.contents["saved"] = content
}
