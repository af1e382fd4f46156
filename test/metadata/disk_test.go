package metadata_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func hasQuarantine(node *simcluster.Node) bool {
	_, err := node.GetFileSystem().Stat(simcluster.DataDirectory + "/quarantine")
	return err == nil
}

// waitForNewStore waits until a node has registered another store than previousStoreID, and that one votes everywhere.
func (f *fixture) waitForNewStore(node *simcluster.Node, previousStoreID uint64) {
	f.t.Helper()
	f.WaitUntil(time.Minute, func() error {
		view := f.refreshView()
		for _, group := range view.Groups() {
			for _, replica := range group.Replicas {
				if replica.StoreId == previousStoreID {
					return fmt.Errorf("group %d still lists the previous store of %s", group.Id, node.Config.Name)
				}
			}
		}
		return nil
	})
	f.WaitUntilReady()
}

// damageCases returns, for the file system of a running server, the one that it restarts with later.
var damageCases = map[string]func(t *testing.T, node *simcluster.Node) func() *filesystem.Memory{
	"emptied": func(*testing.T, *simcluster.Node) func() *filesystem.Memory { return filesystem.NewMemory },
	"rolled back": func(_ *testing.T, node *simcluster.Node) func() *filesystem.Memory {
		return node.GetFileSystem().Clone().Clone
	},
	"corrupt record": func(t *testing.T, node *simcluster.Node) func() *filesystem.Memory {
		return func() *filesystem.Memory {
			fileSystem := node.GetFileSystem().Clone()
			require.NoError(
				t,
				filesystem.ReplaceFile(
					fileSystem, simcluster.DataDirectory+"/store/membership.json", []byte("damaged contents"),
				),
			)
			return fileSystem
		}
	},
	"lost log": func(t *testing.T, node *simcluster.Node) func() *filesystem.Memory {
		return func() *filesystem.Memory {
			fileSystem := node.GetFileSystem().Clone()
			require.NoError(t, fileSystem.RemoveAll(simcluster.DataDirectory+"/store/raft/log"))
			return fileSystem
		}
	},
}

// Each server in turn, so the last round has no store of the genesis left. The first one leads the control group.
func TestDamagedServerRejoinsUnderNewStore(t *testing.T) {
	for name, prepareDamage := range damageCases {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				first := f.GetLeader(protocol.ControlGroupID)
				for _, node := range append(
					[]*simcluster.Node{first}, append(f.listOtherMetadataNodes(first), first)...,
				) {
					storeID := f.getStoreID(node)
					applyDamage := prepareDamage(t, node)
					f.putObjects()
					node.ReplaceDisk(applyDamage())
					f.startNodes(node)
					f.waitForNewStore(node, storeID)
					require.Equal(t, name != "emptied", hasQuarantine(node))
					f.requireContents()
				}
			})
		})
	}
}

// The damaged server and a lagging one are a majority that lacks acknowledged writes. They must not serve.
func TestDamagedServerDoesNotVote(t *testing.T) {
	for name, prepareDamage := range damageCases {
		for damagedIndex := range 2 { // The first server is the one that forms the genesis.
			t.Run(fmt.Sprintf("%s server %d", name, damagedIndex+1), func(t *testing.T) {
				runSimulation(t, nil, func(t *testing.T, f *fixture) {
					damaged := f.listMetadataNodes()[damagedIndex]
					others := f.listOtherMetadataNodes(damaged)
					lagging := others[0]
					upToDate := others[1]
					f.putObjects()
					storeID := f.getStoreID(damaged)
					applyDamage := prepareDamage(t, damaged)
					f.Network.Isolate(lagging.Config.Name)
					f.putObjects()
					time.Sleep(5 * time.Second) // Heartbeats carry the sync count to the storage servers.

					upToDate.PowerOff()
					damaged.ReplaceDisk(applyDamage())
					f.Network.Heal()
					f.startNodes(damaged)
					_, err := f.store.Stat(f.newContext(time.Minute), bucketName, "key-0")
					require.ErrorIs(t, err, client.ErrUnavailable)

					f.startNodes(upToDate)
					f.requireContents()
					f.waitForNewStore(damaged, storeID)
				})
			})
		}
	}
}

func TestEmptiedMajorityFormsNoSecondCluster(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		nodes := f.listMetadataNodes()
		nodes[2].PowerOff()
		for _, node := range nodes[:2] {
			node.ReplaceDisk(filesystem.NewMemory())
		}
		for _, starting := range [][]*simcluster.Node{nodes[:2], nodes[2:]} {
			f.startNodes(starting...)
			_, err := f.NewClient("new-client").Stat(f.newContext(time.Minute), bucketName, "key-0")
			require.ErrorIs(t, err, client.ErrUnavailable)
		}
	})
}

// The old disk's map lists co-voters that have all been replaced since, and that witnessed nothing.
func TestRollbackIsDetectedAfterCoVotersWereEmptied(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		node := f.listMetadataNodes()[0]
		storeID := f.getStoreID(node)
		oldDisk := node.GetFileSystem().Clone()
		for _, other := range f.listOtherMetadataNodes(node) {
			otherStoreID := f.getStoreID(other)
			other.ReplaceDisk(filesystem.NewMemory())
			f.startNodes(other)
			f.waitForNewStore(other, otherStoreID)
		}
		f.putObjects()
		node.ReplaceDisk(oldDisk)
		f.startNodes(node)
		f.waitForNewStore(node, storeID)
		require.True(t, hasQuarantine(node))
		f.requireContents()
	})
}

func TestFiveReplicasSurviveTwoDamagedServers(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.MetadataCount = 5
		options.Settings.ReplicaCount = 5
	}
	runSimulation(t, configure, func(_ *testing.T, f *fixture) {
		nodes := f.listMetadataNodes()
		emptiedStoreID := f.getStoreID(nodes[0])
		oldStoreID := f.getStoreID(nodes[1])
		time.Sleep(time.Second) // An unverified store announces no sync count.
		oldDisk := nodes[1].GetFileSystem().Clone()
		f.putObjects()
		nodes[0].ReplaceDisk(filesystem.NewMemory())
		nodes[1].ReplaceDisk(oldDisk)
		f.startNodes(nodes[:2]...)
		f.waitForNewStore(nodes[0], emptiedStoreID)
		f.waitForNewStore(nodes[1], oldStoreID)
		nodes[2].PowerOff()
		nodes[3].PowerOff()
		f.requireContents()
	})
}
