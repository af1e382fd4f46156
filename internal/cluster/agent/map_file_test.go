package agent

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
)

func newLargeMap(diskCount protocol.DiskID, revision uint32) *protocol.ClusterMap {
	clusterMap := newTestMap(1)
	clusterMap.Settings.Revision = revision
	for id := range diskCount {
		disk := &protocol.Disk{Epoch: 1, Id: id + 1, Path: fmt.Sprintf("%200d", id)}
		clusterMap.Disks = append(clusterMap.Disks, disk)
	}
	return clusterMap
}

func saveDiskChange(t *testing.T, agent *Agent) {
	epoch := agent.options.Router.View().Epoch() + 1
	changed := &protocol.Disk{Epoch: epoch, Id: protocol.DiskID(epoch), Path: fmt.Sprintf("%200d", epoch)}
	agent.options.Router.Install(
		&protocol.ClusterMap{Epoch: epoch, BaseEpoch: epoch - 1, Disks: []*protocol.Disk{changed}})
	require.NoError(t, agent.saveMap())
}

func TestSmallChangeOfALargeMapIsSavedAlone(t *testing.T) {
	const changeCount = 100
	for revision, expectedMaxCount := range map[uint32]int{protocol.Revision3: changeCount, protocol.Revision4: 3} {
		synctest.Test(t, func(t *testing.T) {
			disk := filesystem.NewMemory()
			agent, router := startNode(t, simnet.New(), disk)
			router.Install(newLargeMap(1000, revision))
			completeEpochs := map[uint64]bool{}
			for index := range changeCount {
				saveDiskChange(t, agent)
				complete := new(protocol.ClusterMap)
				_, err := agent.loadFile(mapFileName, complete)
				require.NoError(t, err)
				completeEpochs[complete.Epoch] = true
				if index%20 == 0 {
					_, restarted := startNode(t, simnet.New(), disk.CrashClone())
					require.True(t, router.View().Delta(0).EqualVT(restarted.View().Delta(0)))
				}
			}
			require.InDelta(t, expectedMaxCount, len(completeEpochs), 1)
		})
	}
}

func TestCorruptChangesDiscardTheMapAndOutdatedOnesAreIgnored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := filesystem.NewMemory()
		agent, router := startNode(t, simnet.New(), disk)
		router.Install(newLargeMap(1000, protocol.Revision4))
		saveDiskChange(t, agent)
		saveDiskChange(t, agent)
		path := disk.PathJoin(testDirectory, mapChangesFileName)

		damaged := disk.CrashClone()
		require.NoError(t, filesystem.ReplaceFile(damaged, path, []byte("damaged")))
		_, restarted := startNode(t, simnet.New(), damaged)
		require.Nil(t, restarted.View(), "the node has gone back to an earlier map")

		saveDiskChange(t, agent)
		require.NoError(t, agent.saveFile(mapFileName, newTestMap(9)))
		_, restarted = startNode(t, simnet.New(), disk.CrashClone())
		require.True(t, newTestMap(9).EqualVT(restarted.View().Delta(0)))
	})
}

func TestRecoveryInstallsAMapAboveTheLimitOfOtherRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New()
		_, router := startNode(t, network, filesystem.NewMemory())
		message := &protocol.InstallMapRequest{Map: newLargeMap(50_000, protocol.Revision4), ReplacesGenesis: true}
		require.Greater(t, message.SizeVT(), 2*rpc.MaxMessageBytes)
		pool := newRouter(t, network.Host("peer"), protocol.NodeKeyID).Pool()
		_, err := pool.Call(t.Context(), "node", rpc.Request{Method: protocol.Method_INSTALL_MAP, Message: message})
		require.NoError(t, err)
		require.Len(t, router.View().Disks(), 50_000)
	})
}
