package metadata_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// The leader's disk loses its last 5 s, and the only other holder of those entries starts 10 s later.
func TestRolledBackDiskDoesNotVoteWhileCoVoterStartsLate(t *testing.T) {
	rollBackLeaderDisk(t, func(*fixture) {})
}

func TestWitnessedCountsSurvivePowerLossOfAllStorageServers(t *testing.T) {
	rollBackLeaderDisk(t, func(f *fixture) {
		powerOffNodes(f.ListNodes(config.RoleStorage))
		f.startNodes(f.ListNodes(config.RoleStorage)...)
	})
}

// rollBackLeaderDisk calls injectFault while all metadata servers are down.
func rollBackLeaderDisk(t *testing.T, injectFault func(*fixture)) {
	configure := func(options *simcluster.Options) { options.Settings.ShardCount = 1 }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.putObject("latest", 100)
		time.Sleep(30 * time.Second)
		leader := f.GetLeader(0)
		followers := f.listOtherMetadataNodes(leader)
		followers[0].Kill()
		snapshot := leader.GetFileSystem().Clone()
		f.putObject("latest", 200)
		time.Sleep(5 * time.Second)
		followers[1].Kill()
		leader.ReplaceDisk(snapshot)
		injectFault(f)
		f.startNodes(leader, followers[0])
		time.Sleep(10 * time.Second)
		require.True(t, hasQuarantine(leader), "the rollback is detected without the co-voter")
		f.startNodes(followers[1])
		time.Sleep(time.Minute)
		f.requireContents()
	})
}

// Three of the four witnesses must answer. Only two are up, both on old disks, but the map lists one of them at two
// nodes' addresses.
func TestWitnessIsCountedOnceAfterAddressReuse(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.StorageCount = 4
		options.Settings.ShardCount = 1
		options.Settings.DataFragments = 1
		options.Settings.ParityFragments = 1
	}
	for _, isAddressReused := range []bool{false, true} {
		t.Run(fmt.Sprint("isAddressReused=", isAddressReused), func(t *testing.T) {
			runSimulation(t, configure, func(t *testing.T, f *fixture) {
				f.putObject("latest", 100)
				moved := f.GetNode("storage-1")
				f.GetNode("storage-2").Kill()
				moved.Kill()
				if isAddressReused {
					moved.Config.Address = f.GetNode("storage-2").Config.Address
					moved.Config.ListenAddress = moved.Config.Address
				}
				f.startNodes(moved)
				time.Sleep(30 * time.Second)
				require.Equal(t, moved.Config.Address, f.refreshView().NodeByName("storage-1").Address)
				f.GetNode("metadata-3").Kill()
				time.Sleep(5 * time.Second)
				rollBack := f.prepareRollback(f.GetNode("metadata-1"), moved, f.GetNode("storage-3"))
				f.putObject("latest", 200)
				time.Sleep(3 * time.Minute)
				for _, name := range []string{"metadata-2", "storage-4"} {
					f.GetNode(name).Kill()
				}
				rollBack()
				f.startNodes(f.GetNode("metadata-3"))
				time.Sleep(time.Minute)
				_, err := f.NewClient("reader").Stat(t.Context(), bucketName, "latest")
				require.ErrorIs(t, err, client.ErrUnavailable, "no running server holds the latest version")
			})
		})
	}
}

// A recovered store is the only voter of every group, so no election protects against its rollback.
// Two of its eight witnesses answer, and both have been down since before the recovery.
func TestRolledBackRecoveredStoreNeedsAMajorityOfWitnesses(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObject("latest", 100)
		time.Sleep(30 * time.Second)
		nodes := f.listMetadataNodes()
		storageNodes := f.ListNodes(config.RoleStorage)
		powerOffNodes(nodes)
		storageNodes[0].Kill()
		nodes[1].ReplaceDisk(filesystem.NewMemory())
		nodes[2].ReplaceDisk(filesystem.NewMemory())
		f.startNodes(nodes[0])
		require.NoError(t, f.recoverGroups(nil))
		nodes[0].Kill()
		snapshot := nodes[0].GetFileSystem().Clone()
		f.startNodes(nodes[0], nodes[1])
		f.putObject("latest", 200)
		time.Sleep(3 * time.Minute)

		powerOffNodes(storageNodes[1:])
		nodes[1].Kill()
		nodes[0].ReplaceDisk(snapshot)
		f.startNodes(nodes[0], nodes[2], storageNodes[0])
		time.Sleep(time.Minute)
		_, err := f.NewClient("reader").Stat(t.Context(), bucketName, "latest")
		require.ErrorIs(t, err, client.ErrUnavailable, "no running server holds the latest version")
		f.startNodes(storageNodes[1])
		time.Sleep(10 * time.Second)
		require.True(t, hasQuarantine(nodes[0]))
	})
}
