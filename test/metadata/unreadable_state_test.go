package metadata_test

import (
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

const cachedMapPath = simcluster.DataDirectory + "/agent/cluster-map"

// startWithReadErrors starts a stopped node while each read of a path that contains pathPart fails.
func startWithReadErrors(node *simcluster.Node, pathPart string) error {
	node.GetFileSystem().SetFaultHook(func(operation filesystem.Operation, path string) error {
		if (operation == filesystem.OperationRead) && strings.Contains(path, pathPart) {
			return syscall.EIO
		}
		return nil
	})
	defer node.GetFileSystem().SetFaultHook(nil)
	return node.Start()
}

func TestUnreadableCachedMapIsReplacedOnlyByConfirmedMap(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		// Without the sync counts of a heartbeat, a node cannot identify its cluster, and accepts no map.
		time.Sleep(5 * time.Second)
		node := f.GetNode("storage-1")
		require.NoError(t, node.Shutdown())
		require.NoError(t, node.GetFileSystem().DamageSector(cachedMapPath, 0))
		for _, server := range f.listMetadataNodes()[1:] {
			server.Kill()
		}
		for range 2 {
			require.ErrorContains(t, node.Start(), "remove the file")
		}

		f.startNodes(f.listMetadataNodes()...)
		time.Sleep(10 * time.Second)
		f.startNodes(node)
		f.WaitUntilReady()
		_, err := filesystem.ReadFile(node.GetFileSystem(), cachedMapPath)
		require.NoError(t, err)
	})
}

// The replaced majority still has a control leader, whose map lacks the recovery that the node has saved.
func TestUnreadableCachedMapIsNotReplacedByMapOfReplacedGeneration(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		time.Sleep(5 * time.Second)
		leader := f.GetLeader(protocol.ControlGroupID)
		metadataNames := append(listHostNames(leader), listHostNames(f.listOtherMetadataNodes(leader)...)...)
		storageNames := listHostNames(f.ListNodes(config.RoleStorage)...)
		replacedNames := slices.Concat(metadataNames[:2], []string{"stale"})
		recoveredNames := slices.Concat(metadataNames[2:], storageNames[1:], []string{operatorHost, "client"})
		// The follower's lease ends first, since a transfer to it would leave no leader without the witnesses.
		f.separateHosts(metadataNames[1:2], slices.Concat(recoveredNames, storageNames[:1]))
		time.Sleep(10 * time.Second)
		f.separateHosts(replacedNames, slices.Concat(recoveredNames, storageNames[:1]))
		// The node misses the recovery's ballot, because it would accept no map with a ballot file.
		node := f.GetNode(storageNames[0])
		require.NoError(t, node.Shutdown())
		require.NoError(t, f.recoverGroups(nil))
		f.startNodes(node)
		time.Sleep(10 * time.Second)
		require.NoError(t, node.Shutdown())
		// A transfer between the witnesses has told it of the ballot.
		require.NoError(t, node.GetFileSystem().RemoveAll(simcluster.DataDirectory+"/agent/ballot"))
		require.NoError(t, node.GetFileSystem().DamageSector(cachedMapPath, 0))

		// The node changes sides. The stall keeps the recovered map from reaching the replaced servers meanwhile.
		for _, name := range replacedNames {
			f.Network.Stall(name)
		}
		f.Network.Heal()
		f.separateHosts(slices.Concat(replacedNames, storageNames[:1]), recoveredNames)
		for _, name := range replacedNames {
			f.Network.Resume(name)
		}
		staleView, err := f.NewRouter("stale").Refresh(f.newContext(5 * time.Second))
		require.NoError(t, err)
		require.False(t, staleView.HasRecoveryAfter(0))
		require.ErrorIs(t, node.Start(), syscall.EIO)

		f.Network.Heal()
		time.Sleep(10 * time.Second)
		f.startNodes(node)
		_, err = filesystem.ReadFile(node.GetFileSystem(), cachedMapPath)
		require.NoError(t, err)
	})
}

func TestUnreadableCachedMapIsNotReplacedByMapOfOtherGenesis(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		time.Sleep(5 * time.Second)
		node := f.GetNode("storage-1")
		originalFileSystem := node.GetFileSystem()
		nodes := append(f.listMetadataNodes(), node)
		powerOffNodes(nodes)
		for _, emptied := range nodes {
			emptied.ReplaceDisk(filesystem.NewMemory())
		}
		f.startNodes(nodes...)
		time.Sleep(30 * time.Second)
		require.NoError(t, node.Shutdown())
		node.ReplaceDisk(originalFileSystem)
		require.ErrorIs(t, startWithReadErrors(node, cachedMapPath), syscall.EIO)
	})
}

func TestUnreadableWitnessIsKeptAndNamesRemedy(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		const path = simcluster.DataDirectory + "/agent/witness"
		node := f.GetNode("storage-1")
		require.NoError(t, node.Shutdown())
		require.NoError(t, node.GetFileSystem().DamageSector(path, 0))
		for range 2 {
			require.ErrorContains(t, node.Start(), "remove the file")
		}
		require.NoError(t, node.GetFileSystem().Remove(path))
		f.startNodes(node)
		f.WaitUntilReady()
	})
}

func TestUnreadableStoreIsKeptAndNamesRemedy(t *testing.T) {
	for name, pathPart := range map[string]string{"log": "/raft/log/", "manifest": "/MANIFEST-"} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				f.putObjects()
				node := f.listMetadataNodes()[0]
				require.NoError(t, node.Shutdown())
				err := startWithReadErrors(node, pathPart)
				require.ErrorIs(t, err, syscall.EIO)
				require.False(t, hasQuarantine(node))

				paths := regexp.MustCompile(`rename (\S+) to (\S+)`).FindStringSubmatch(err.Error())
				require.Len(t, paths, 3)
				require.NoError(t, node.GetFileSystem().Rename(paths[1], paths[2]))
				f.startNodes(node)
				f.WaitUntilReady()
				f.requireContents()
			})
		})
	}
}

func TestStorageServerStartsWithReadOnlyDataDirectory(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putFullStripes("key-", 10)
		node := f.GetNode("storage-1")
		node.Kill()
		memory := node.GetFileSystem()
		savedMap, err := filesystem.ReadFile(memory, cachedMapPath)
		require.NoError(t, err)
		lock, err := memory.Lock(simcluster.DataDirectory + "/LOCK")
		require.NoError(t, err)
		memory.SetFaultHook(refuseWrites)
		f.startNodes(node)
		time.Sleep(5 * time.Second)
		f.GetNode("storage-2").Kill()
		f.GetNode("storage-3").Kill()
		f.requireContents()

		// After a remount, the node saves nothing while another process holds the lock.
		memory.SetFaultHook(nil)
		savesMapAfterRestart := func(peerName string) bool {
			f.startNodes(f.GetNode(peerName))
			time.Sleep(15 * time.Second)
			contents, err := filesystem.ReadFile(memory, cachedMapPath)
			require.NoError(t, err)
			return string(contents) != string(savedMap)
		}
		require.False(t, savesMapAfterRestart("storage-2"))
		require.NoError(t, lock.Close())
		require.True(t, savesMapAfterRestart("storage-3"))
	})
}

func TestReadOnlyWitnessReportsNoSyncCount(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		node := f.GetNode("storage-1")
		node.Kill()
		node.GetFileSystem().SetFaultHook(refuseWrites)
		f.startNodes(node)
		clientConfig := f.NewClientConfig("other-node")
		clientConfig.AccessKey = protocol.NodeKeyID
		clientConfig.SecretKey = node.Config.NodeSecrets[0]
		router, err := config.Client(clientConfig).NewRouter(nil)
		require.NoError(t, err)
		defer router.Close()
		queryWitness := func(storeID uint64) error {
			_, err := router.Pool().Call(f.newContext(5*time.Second), "storage-1:7400", rpc.Request{
				Method: protocol.Method_GET_WITNESS, Message: &protocol.GetWitnessRequest{StoreId: storeID},
				Response: new(protocol.GetWitnessResponse),
			})
			return err
		}
		time.Sleep(5 * time.Second)
		require.NoError(t, queryWitness(0))
		require.ErrorContains(t, queryWitness(1), "read-only")

		node.GetFileSystem().SetFaultHook(nil)
		time.Sleep(5 * time.Second)
		require.NoError(t, queryWitness(1))
	})
}

func TestReadOnlyDataDirectoryStopsServerWithSeparateDisk(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		node := f.GetNode("storage-1")
		node.Kill()
		require.NoError(t, filesystem.CreateDirectory(node.GetFileSystem(), "/separate"))
		node.Config.Disks = append(node.Config.GetDiskPaths(), "/separate")
		node.GetFileSystem().SetFaultHook(func(operation filesystem.Operation, path string) error {
			if strings.HasPrefix(path, simcluster.DataDirectory) {
				return refuseWrites(operation, path)
			}
			return nil
		})
		require.ErrorIs(t, node.Start(), syscall.EROFS)
	})
}

func refuseWrites(operation filesystem.Operation, _ string) error {
	if operation != filesystem.OperationRead {
		return syscall.EROFS
	}
	return nil
}
