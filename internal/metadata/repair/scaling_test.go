package repair_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/stripe/checksum"
	"github.com/curlew-genomics/cpstore/internal/stripe/erasure"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

var (
	scalingServerCount   = flag.Int("servers", 48, "storage servers in this file's tests")
	scalingFragmentCount = flag.Int("fragments", 20, "lost fragments in TestRepairUsesEveryServersRate")
	scalingFragmentBytes = flag.Int("fragment-bytes", 3<<20, "fragment size in TestRepairUsesEveryServersRate")
)

// putMirroredObject commits data as a 1+1 stripe on two disks.
func (f *fixture) putMirroredObject(key string, data []byte, diskIDs ...protocol.DiskID) {
	view := f.router.View()
	bucketID := view.BucketByName(bucket).Id
	attemptID := protocol.NewAttemptID(bucketID, protocol.HashKey(bucketID, key), time.Now())
	stripe := &protocol.Stripe{AttemptId: attemptID[:], Size: uint32(len(data)), DataFragmentCount: 1, DiskIds: diskIDs}
	fragments, scratch := erasure.Encode(data, 1, 1, func(int, int, []byte) {})
	defer scratch.Release()
	for index, diskID := range diskIDs {
		id := stripe.FragmentID(index)
		write := &protocol.WriteFragmentRequest{DiskId: diskID, FragmentId: id[:]}
		write.ChecksumSeed = checksum.ComputeSeed(attemptID, index)
		write.ChecksumTable = checksum.AppendTable(nil, write.ChecksumSeed, fragments[index])
		stripe.Checksums = append(stripe.Checksums, checksum.HashTable(write.ChecksumTable))
		_, err := f.router.Pool().Call(f.t.Context(), view.NodeByDisk(diskID).Address, rpc.Request{
			Method: protocol.Method_WRITE_FRAGMENT, Message: write, Payload: fragments[index : index+1],
		})
		require.NoError(f.t, err)
	}
	writeID := protocol.NewUUIDv7(time.Now())
	commit := &protocol.Commit{
		Write: &protocol.Write{Id: writeID[:]}, Object: &protocol.Object{Size: uint64(len(data))}, Stripe: stripe,
	}
	request := &protocol.ProposeRequest{
		ShardId: attemptID.ShardID(view.Settings().ShardCount),
		Command: &protocol.Command{BucketId: bucketID, Key: key, Operation: &protocol.Command_Commit{Commit: commit}},
	}
	err := f.router.CallGroup(f.t.Context(), request.ShardId, rpc.Request{
		Method: protocol.Method_PROPOSE, Message: request,
	})
	require.NoError(f.t, err)
}

// Each metadata server knows only its own rebuilds. If those that chose the same target waited for its repair_rate,
// the last ones would arrive in bursts, one fragment's time apart, while the other servers were idle.
func TestRepairUsesEveryServersRate(t *testing.T) {
	const rateBytes = 1 << 20
	configure := func(options *simcluster.Options) {
		options.StorageCount = *scalingServerCount
		options.MetadataCount = max(*scalingServerCount/8, 3)
		options.Settings.ShardCount = uint32(2 * options.MetadataCount)
		options.Settings.DataFragments = 1
		options.Settings.ParityFragments = 1
		options.Settings.RepairRate = rateBytes
		options.Settings.ObjectLayout = protocol.ObjectLayout1 // putMirroredObject does not encrypt.
	}
	runWithCluster(t, configure, func(t *testing.T, f *fixture) {
		view, err := f.router.Refresh(t.Context())
		require.NoError(t, err)
		data := testutil.GenerateBytes(*scalingFragmentBytes)
		survivorCount := *scalingServerCount - 1
		for index := range *scalingFragmentCount {
			f.putMirroredObject(fmt.Sprint("mirrored-", index), data, 1, protocol.DiskID(2+index%survivorCount))
		}
		f.Network.SetDefaultDelay(time.Millisecond)
		name := view.NodeByDisk(1).Name
		expectedCount := *scalingFragmentCount + f.countReferences(name)
		f.GetNode(name).Kill()
		f.waitForStatus(time.Minute, isDegraded)
		require.NoError(t, admin.DrainNode(t.Context(), f.router, name))
		startTime := time.Now()
		for f.sumRepairMetric("fragments") < expectedCount {
			time.Sleep(100 * time.Millisecond)
			require.Less(t, time.Since(startTime), 10*time.Minute)
		}
		// An idle server may stage MaxFragmentBytes at once.
		shareBytes := (*scalingFragmentCount + survivorCount - 1) / survivorCount * len(data)
		minSeconds := max(float64(shareBytes-protocol.MaxFragmentBytes)/rateBytes, 0)
		t.Logf("the repair took %s; equal shares take %.1f s", time.Since(startTime), minSeconds)
		require.Less(t, time.Since(startTime).Seconds(), minSeconds+1.8)
	})
}

// Random placement always leaves some of many nearly empty disks beyond rebalanceThreshold.
func TestAddedServerDoesNotKeepNearlyEmptyClusterRebalancing(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates a large cluster")
	}
	const cycleCount, cycleInterval = 12, 10 * time.Second
	serverCount := *scalingServerCount
	keyCount := 4 * serverCount
	configure := func(options *simcluster.Options) {
		options.StorageCount = serverCount
		options.Settings.RepairDelay.Duration = cycleInterval
		options.Settings.ReadLease.Duration = 5 * time.Second
	}
	runWithCluster(t, configure, func(t *testing.T, f *fixture) {
		const objectBytes = 256 << 10
		for index := range keyCount {
			f.putObject(fmt.Sprint("overwritten-", index), objectBytes)
		}
		added := f.AddNode(config.RoleStorage)
		time.Sleep(4 * cycleInterval)
		require.Positive(t, f.countReferences(added.Config.Name))
		for cycle := range cycleCount {
			for index := cycle % 4; index < keyCount; index += 4 {
				f.putObject(fmt.Sprint("overwritten-", index), objectBytes)
			}
			time.Sleep(cycleInterval)
		}
		fragmentsPerDisk := 6 * len(f.objects) / serverCount
		movedCount := f.sumRepairMetric("fragments")
		t.Logf("moved %d fragments; a disk's share is %d", movedCount, fragmentsPerDisk)
		require.Less(t, movedCount, 3*fragmentsPerDisk)
	})
}
