package metadata_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func hasQuarantinedDatabase(node *simcluster.Node) bool {
	_, err := node.GetFileSystem().Stat(simcluster.DataDirectory + "/quarantine/raft/state")
	return err == nil
}

// removeRaftLogs stops nodes, and makes their next start quarantine their stores.
// A file stands for a larger database, whose reserve would be a smaller share of the disk.
func (f *fixture) removeRaftLogs(nodes ...*simcluster.Node) {
	for _, node := range nodes {
		require.NoError(f.t, node.Shutdown())
		require.NoError(f.t, node.GetFileSystem().RemoveAll(simcluster.DataDirectory+"/store/raft/log"))
		const fillerPath = simcluster.DataDirectory + "/store/raft/state/filler"
		require.NoError(f.t, filesystem.ReplaceFile(node.GetFileSystem(), fillerPath, make([]byte, 64<<20)))
	}
}

func TestQuarantinedStoreIsKeptWhileThereIsSpace(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		node := f.listMetadataNodes()[0]
		storeID := f.getStoreID(node)
		f.removeRaftLogs(node)
		f.startNodes(node)
		f.waitForNewStore(node, storeID)
		time.Sleep(10 * time.Second)
		require.True(t, hasQuarantinedDatabase(node))
	})
}

func TestQuarantinedStoreIsDeletedIfItsSuccessorNeedsSpace(t *testing.T) {
	runSimulation(t, configureShortTimers, func(t *testing.T, f *fixture) {
		f.putInlineObjects(3000)
		nodes := f.listMetadataNodes()
		f.removeRaftLogs(nodes[0])
		f.setFreeBytes(8<<20, nodes[0])
		f.startNodes(nodes[0])
		f.requireHealthWithin(3 * time.Minute)
		require.False(t, hasQuarantinedDatabase(nodes[0]))
		require.True(t, hasQuarantine(nodes[0]))
		nodes[1].PowerOff()
		f.requireContents()
	})
}

// fillDiskBesideQuarantine leaves node with less than its reserve, for long enough that it would delete the store.
func (f *fixture) fillDiskBesideQuarantine(node *simcluster.Node) {
	require.True(f.t, hasQuarantinedDatabase(node))
	f.setFreeBytes(2<<20, node)
	time.Sleep(time.Minute)
}

func TestQuarantinedStoreIsKeptWhileAGroupHasNoLeader(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		nodes := f.listMetadataNodes()
		storeID := f.getStoreID(nodes[0])
		f.removeRaftLogs(nodes[0])
		f.startNodes(nodes[0])
		f.waitForNewStore(nodes[0], storeID)
		nodes[1].PowerOff()
		nodes[2].PowerOff()
		f.fillDiskBesideQuarantine(nodes[0])
		require.True(t, hasQuarantinedDatabase(nodes[0]))

		f.startNodes(nodes[1:]...)
		time.Sleep(time.Minute)
		require.False(t, hasQuarantinedDatabase(nodes[0]))
	})
}

func TestQuarantinedStoreIsKeptAfterARecovery(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		time.Sleep(time.Second)
		nodes := f.listMetadataNodes()[:2]
		f.removeRaftLogs(nodes...)
		f.startNodes(nodes...)
		f.recoverDiscardingDamagedReplicas(nil)
		f.WaitUntilReady()
		_, err := admin.ConfirmRecovery(f.newContext(time.Minute), f.router, false)
		require.NoError(t, err)
		f.fillDiskBesideQuarantine(nodes[0])
		require.True(t, hasQuarantinedDatabase(nodes[0]))
	})
}

func countQuarantinedDatabases(t *testing.T, node *simcluster.Node) (count int) {
	names, err := node.GetFileSystem().List(simcluster.DataDirectory)
	require.NoError(t, err)
	for _, name := range names {
		_, err := node.GetFileSystem().Stat(simcluster.DataDirectory + "/" + name + "/raft/state")
		if (err == nil) && strings.HasPrefix(name, "quarantine") {
			count++
		}
	}
	return count
}

// The first store predates a recovery, so it may have the last copy of a commit. The next two are redundant.
func TestEarlierQuarantinedStoreIsDeletedOnlyIfRedundant(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		time.Sleep(time.Second)
		nodes := f.listMetadataNodes()[:2]
		f.removeRaftLogs(nodes...)
		f.startNodes(nodes...)
		f.recoverDiscardingDamagedReplicas(nil)
		f.WaitUntilReady()
		_, err := admin.ConfirmRecovery(f.newContext(time.Minute), f.router, false)
		require.NoError(t, err)
		for range 2 {
			f.requireHealthWithin(3 * time.Minute)
			storeID := f.getStoreID(nodes[0])
			f.removeRaftLogs(nodes[0])
			f.startNodes(nodes[0])
			f.waitForNewStore(nodes[0], storeID)
		}
		require.Equal(t, 3, countQuarantinedDatabases(t, nodes[0]))
		f.fillDiskBesideQuarantine(nodes[0])
		require.False(t, hasQuarantinedDatabase(nodes[0]))
		require.Equal(t, 1, countQuarantinedDatabases(t, nodes[0]))
	})
}
