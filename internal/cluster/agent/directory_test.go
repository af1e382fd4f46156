package agent

import (
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
)

func TestLostDirectoryIsRestoredWithIncompleteTermStarts(t *testing.T) {
	for failedIndex, hasFailed := 0, true; hasFailed; failedIndex++ {
		synctest.Test(t, func(t *testing.T) { hasFailed = restoreDirectoryWithFault(t, failedIndex) })
	}
}

// restoreDirectoryWithFault reports whether the restoration has reached the operation at failedIndex.
func restoreDirectoryWithFault(t *testing.T, failedIndex int) bool {
	const genesisID = 7
	isIncomplete := func(agent *Agent) bool {
		response, err := agent.handleMergeTermStarts(t.Context(), nil, &protocol.TermStarts{GenesisId: genesisID})
		require.NoError(t, err)
		return response.(*protocol.SavedTermStarts).IsIncomplete
	}
	disk := filesystem.NewMemory()
	agent, router := startNode(t, simnet.New(), disk)
	agent.Close()
	agent.options.PrepareNewDirectory = func() error { return nil }
	clusterMap := newTestMap(9)
	clusterMap.GenesisId = genesisID
	router.Install(clusterMap)
	agent.heardCounts.record([]*protocol.SyncCount{{StoreId: testStoreID, Count: 5}})
	_, err := agent.handlePrepareBallot(t.Context(), nil, &protocol.BallotRequest{GenesisId: genesisID, Ballot: 3})
	require.NoError(t, err)
	require.NoError(t, agent.recordFirstRegistration())
	require.NoError(t, agent.saveMap())
	require.NoError(t, agent.saveWitness())
	require.False(t, isIncomplete(agent))

	require.NoError(t, disk.RemoveAll(testDirectory))
	require.NoError(t, filesystem.SyncDirectory(disk, disk.PathDir(testDirectory)))
	require.True(t, isIncomplete(agent))
	operationCount := 0
	disk.SetFaultHook(func(filesystem.Operation, string) error {
		operationCount++
		if operationCount == failedIndex+1 {
			return syscall.EIO
		}
		return nil
	})
	_ = agent.saveWitness()
	disk.SetFaultHook(nil)
	require.True(t, isIncomplete(agent))
	restarted, _ := startNode(t, simnet.New(), disk.CrashClone())
	require.True(t, isIncomplete(restarted))

	require.NoError(t, agent.saveWitness())
	restarted, router = startNode(t, simnet.New(), disk.CrashClone())
	require.True(t, isIncomplete(restarted))
	require.True(t, restarted.HasOpenBallot())
	require.EqualValues(t, 9, router.View().Epoch())
	require.EqualValues(t, 5, restarted.heardCounts.getCount(testStoreID))
	return operationCount > failedIndex
}
