package metadata_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/metadata/recovery"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// damageRows stops a server, and makes its next start discard the rows of one replica.
func damageRows(t *testing.T, node *simcluster.Node, groupID protocol.GroupID) {
	require.NoError(t, node.Shutdown())
	options := &pebble.Options{
		FS: node.GetFileSystem(), DisableWAL: true, ErrorIfNotExists: true, DisableAutomaticCompactions: true,
	}
	db, err := pebble.Open(simcluster.DataDirectory+"/store/raft/state", options)
	require.NoError(t, err)
	marker := []byte("q7w3e9r1t5y8u2i6o0p4azsxdcfvgbhnjmkl")
	key := append(multiraft.KeyPrefix(groupID), 0xff)
	require.NoError(t, errors.Join(db.Set(key, marker, pebble.NoSync), db.Flush(), db.Close()))
	flipBitInTables(t, node, marker)
	require.NoError(t, multiraft.ScheduleSalvage(node.GetFileSystem(), simcluster.DataDirectory+"/store/raft"))
}

func (f *fixture) recoverWithoutDamagedReplicas() {
	options := f.newRecoveryOptions(nil)
	options.DiscardsDamagedReplicas = true
	require.NoError(f.t, recovery.RecoverGroups(f.newContext(10*time.Minute), options))
}

func TestRecoveryRefusesToDiscardLaterLogOfDamagedReplica(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		time.Sleep(time.Second)
		nodes := f.listMetadataNodes()
		nodes[2].Kill()
		// The log of nodes[0] is truncated beyond the state of nodes[2].
		key := f.makeKeyInShard("inline-", 0)
		for range 200 {
			f.putObject(key, 1000)
		}
		time.Sleep(11 * time.Minute)
		f.putObject(key, 200)
		time.Sleep(time.Second)
		nodes[1].PowerOff()
		damageRows(t, nodes[0], 0)
		f.startNodes(nodes[0], nodes[2])
		time.Sleep(time.Minute)

		require.ErrorContains(t, f.recoverGroups(nil), `shard 0 has later entries on "`+nodes[0].Config.Name)
		f.startNodes(nodes[1])
		f.requireContents()
	})
}

func TestDamagedControlReplicaDoesNotHideShards(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		time.Sleep(time.Second)
		survivor := f.listMetadataNodes()[0]
		powerOffNodes(f.listOtherMetadataNodes(survivor))
		damageRows(t, survivor, protocol.ControlGroupID)
		f.startNodes(survivor)
		time.Sleep(10 * time.Second)

		require.ErrorContains(t, f.recoverGroups(nil), "control group has later entries")
		f.recoverWithoutDamagedReplicas()
		f.requireContents()
	})
}

// divergeServer makes one server's replica of the shard lose its objects, and waits until it is in the minority.
func (f *fixture) divergeServer(node *simcluster.Node, shardID protocol.ShardID) {
	time.Sleep(time.Minute)
	require.NoError(f.t, node.Shutdown())
	deleteVersionRows(f.t, node, shardID)
	f.startNodes(node)
	time.Sleep(2 * time.Minute)
}

func TestRecoveryPrefersIntactSurvivorToDivergedOne(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.MetadataCount = 5
		options.Settings.ReplicaCount = 5
		options.Settings.ShardCount = 1
	}
	for name, divergedIndex := range map[string]int{"first": 0, "second": 1} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, configure, func(t *testing.T, f *fixture) {
				f.putObjects()
				nodes := f.listMetadataNodes()
				f.divergeServer(nodes[divergedIndex], 0)
				powerOffNodes(nodes[2:])

				require.NoError(t, f.recoverGroups(nil))
				f.requireContents()
			})
		})
	}
}

// The diverged replica never campaigns, and refuses its vote to the shorter log.
func TestRecoveryNamesDivergedSurvivorWithLaterLog(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		nodes := f.listMetadataNodes()
		shardID := f.computeShardID("key-0")
		f.divergeServer(nodes[0], shardID)
		nodes[1].Kill()
		lostKey := f.makeKeyInShard("lost-", shardID)
		f.putObject(lostKey, 100)
		delete(f.contents, lostKey)
		nodes[2].PowerOff()
		f.startNodes(nodes[1])
		time.Sleep(time.Minute)

		require.ErrorContains(t, f.recoverGroups(nil), `has later entries on "`+nodes[0].Config.Name)
		f.recoverWithoutDamagedReplicas()
		f.requireContents()
	})
}

func TestOnlySurvivorLeadsAlthoughItHasDiverged(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		nodes := f.listMetadataNodes()
		f.divergeServer(nodes[0], f.computeShardID("key-0"))
		powerOffNodes(nodes[1:])

		require.NoError(t, f.recoverGroups(nil))
		f.putObject("key-0", 100)
	})
}

func TestReplacedStoreIsKeptUntilRecoveryIsConfirmed(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		time.Sleep(time.Second)
		nodes := f.listMetadataNodes()[:2]
		disks := removeDisks(nodes)
		f.startNodes(nodes...)
		require.NoError(t, f.recoverGroups(nil))
		f.WaitUntilReady()

		returned := nodes[0]
		otherConfig := returned.Config
		otherConfig.ListenAddress = otherAddress
		err := f.runOnOtherHost(otherConfig, disks[0], f.Network.Host(otherHost))
		require.ErrorContains(t, err, "confirm-recovery")

		_, err = admin.ConfirmRecovery(f.newContext(time.Minute), f.router, false)
		require.NoError(t, err)
		returned.ReplaceDisk(disks[0])
		require.False(t, hasQuarantine(returned))
		f.startNodes(returned)
		f.WaitUntilReady()
		require.True(t, hasQuarantine(returned))
		f.requireContents()
	})
}

func TestMaintenanceDoesNotCountDivergedReplica(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		nodes := f.listMetadataNodes()
		f.divergeServer(nodes[0], f.computeShardID("key-0"))

		selector := admin.NodeSelector{Kind: "node", Label: nodes[1].Config.Name}
		_, err := admin.SetMaintenance(t.Context(), f.router, selector, time.Hour, false)
		require.ErrorContains(t, err, "would lose their majority")
		selector.Label = nodes[0].Config.Name
		_, err = admin.SetMaintenance(t.Context(), f.router, selector, time.Hour, false)
		require.NoError(t, err)
	})
}
