package metadata_test

import (
	"path/filepath"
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
	// Through a tunnel, the follower would renew its lease.
	runSimulation(t, simcluster.RefuseTunnels, func(t *testing.T, f *fixture) {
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

// callAsNode makes one call with a node's credentials.
func (f *fixture) callAsNode(node *simcluster.Node, method protocol.Method, message, response rpc.Message) error {
	clientConfig := f.NewClientConfig("other-node")
	clientConfig.AccessKey = protocol.NodeKeyID
	clientConfig.SecretKey = node.Config.NodeSecrets[0]
	router, err := config.Client(clientConfig).NewRouter(nil)
	require.NoError(f.t, err)
	defer router.Close()
	request := rpc.Request{Method: method, Message: message, Response: response}
	_, err = router.Pool().Call(f.newContext(5*time.Second), node.Config.Address, request)
	return err
}

func TestNodeWithUnreadableWitnessFileReportsNoLowerCount(t *testing.T) {
	for name, isTransient := range map[string]bool{"transient": true, "permanent": false} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				const path = simcluster.DataDirectory + "/agent/witness"
				f.putObjects()
				time.Sleep(5 * time.Second)
				node := f.GetNode("storage-1")
				request := &protocol.GetWitnessRequest{StoreId: f.refreshView().NodeByName("metadata-1").StoreId}
				readCount := func() (uint64, error) {
					var response protocol.GetWitnessResponse
					err := f.callAsNode(node, protocol.Method_GET_WITNESS, request, &response)
					return response.Count, err
				}
				powerOffNodes(f.listMetadataNodes())
				expectedCount, err := readCount()
				require.NoError(t, err)
				require.NotZero(t, expectedCount)
				require.NoError(t, node.Shutdown())
				contents, err := filesystem.ReadFile(node.GetFileSystem(), path)
				require.NoError(t, err)
				require.NoError(t, node.GetFileSystem().DamageSector(path, 0))
				f.startNodes(node)
				time.Sleep(10 * time.Second)
				_, err = readCount()
				require.ErrorContains(t, err, "cannot read the sync counts")

				if isTransient {
					require.NoError(t, filesystem.ReplaceFile(node.GetFileSystem(), path, contents))
				} else {
					f.startNodes(f.listMetadataNodes()...)
				}
				time.Sleep(20 * time.Second)
				count, err := readCount()
				require.NoError(t, err)
				require.GreaterOrEqual(t, count, expectedCount)
				_, err = filesystem.ReadFile(node.GetFileSystem(), path)
				require.NoError(t, err)
			})
		})
	}
}

func TestNodeWithUnreadableWitnessFileReportsNoCountOfStoppedServer(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		time.Sleep(5 * time.Second)
		servers := f.listMetadataNodes()
		view := f.refreshView()
		node := f.GetNode("storage-1")
		queryWitness := func(server *simcluster.Node) error {
			request := &protocol.GetWitnessRequest{StoreId: view.NodeByName(server.Config.Name).StoreId}
			return f.callAsNode(node, protocol.Method_GET_WITNESS, request, new(protocol.GetWitnessResponse))
		}
		// The next control leader has heard no count of servers[0].
		powerOffNodes(servers)
		f.startNodes(servers[1:]...)
		require.NoError(t, node.Shutdown())
		damageFiles(t, node, "/agent/", "witness")
		f.startNodes(node)
		time.Sleep(20 * time.Second)
		require.NoError(t, queryWitness(servers[1]))
		require.ErrorContains(t, queryWitness(servers[0]), "cannot read the sync counts")

		f.startNodes(servers[0])
		time.Sleep(20 * time.Second)
		require.NoError(t, queryWitness(servers[0]))
		_, err := filesystem.ReadFile(node.GetFileSystem(), simcluster.DataDirectory+"/agent/witness")
		require.NoError(t, err)
	})
}

// prepareBallot makes members promise a ballot, and returns the request.
func (f *fixture) prepareBallot(members ...*simcluster.Node) *protocol.BallotRequest {
	view := f.refreshView()
	request := &protocol.BallotRequest{GenesisId: view.GenesisID(), MapEpoch: view.Epoch(), Ballot: 7}
	for _, member := range members {
		err := f.callAsNode(member, protocol.Method_PREPARE_BALLOT, request, new(protocol.BallotResponse))
		require.NoError(f.t, err)
	}
	return request
}

// The proposer's request to the other members may still be in transit.
func TestReadErrorMakesNoWitnessForgetItsPromise(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		node := f.listWitnessNodes()[0]
		request := f.prepareBallot(node)
		require.NoError(t, node.Shutdown())
		require.ErrorContains(t, startWithReadErrors(node, "/agent/ballot"), "remove the file")

		f.startNodes(node)
		request.MapEpoch = f.refreshView().Epoch()
		var response protocol.BallotResponse
		require.NoError(t, f.callAsNode(node, protocol.Method_PREPARE_BALLOT, request, &response))
		require.GreaterOrEqual(t, response.ConflictingBallot, request.Ballot)
	})
}

func TestUnreadableMapIsReplacedOnlyOnceBallotIsClosed(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		members := f.listWitnessNodes()
		f.prepareBallot(members...)
		node := members[0]
		require.NoError(t, node.Shutdown())
		require.NoError(t, node.GetFileSystem().DamageSector(cachedMapPath, 0))
		require.ErrorContains(t, node.Start(), "open ballot")

		// The control group closes the ballot with a higher one.
		time.Sleep(30 * time.Second)
		f.startNodes(node)
		f.WaitUntilReady()
	})
}

func TestUnreadableTermStartsAreTransferredAgain(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		const path = simcluster.DataDirectory + "/agent/term-starts"
		time.Sleep(10 * time.Second)
		request := &protocol.TermStarts{GenesisId: f.refreshView().GenesisID()}
		node := f.listWitnessNodes()[0]
		powerOffNodes(f.listMetadataNodes())
		require.NoError(t, node.Shutdown())
		require.NoError(t, node.GetFileSystem().DamageSector(path, 0))
		f.startNodes(node)
		time.Sleep(time.Second)
		var response protocol.SavedTermStarts
		err := f.callAsNode(node, protocol.Method_MERGE_TERM_STARTS, request, &response)
		require.ErrorContains(t, err, "it is kept")

		f.startNodes(f.listMetadataNodes()...)
		time.Sleep(30 * time.Second)
		require.NoError(t, f.callAsNode(node, protocol.Method_MERGE_TERM_STARTS, request, &response))
		require.False(t, response.IsIncomplete)
	})
}

func TestTransientReadErrorOnAllWitnessesDiscardsNoTermStarts(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		time.Sleep(10 * time.Second)
		members := f.listWitnessNodes()
		servers := f.listMetadataNodes()
		powerOffNodes(slices.Concat(servers, members))
		for _, member := range members {
			member.GetFileSystem().SetFaultHook(func(operation filesystem.Operation, path string) error {
				if (operation == filesystem.OperationRead) && strings.HasSuffix(path, "/term-starts") {
					return syscall.EIO
				}
				return nil
			})
		}
		// Without the third voter, the servers need witnesses that have their state.
		f.startNodes(slices.Concat(members, servers[1:])...)
		time.Sleep(10 * time.Second)
		for _, member := range members {
			member.GetFileSystem().SetFaultHook(nil)
		}
		time.Sleep(30 * time.Second)
		f.requireContents()
		require.False(t, f.refreshView().GetWitnessGroup().HasLostTermStarts)
	})
}

// damageFiles makes the first sector of each file in directory unreadable, if its name has prefix.
func damageFiles(t *testing.T, node *simcluster.Node, directory, prefix string) {
	directory = simcluster.DataDirectory + directory
	names, err := node.GetFileSystem().List(directory)
	require.NoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) })
	require.NotEmpty(t, names)
	for _, name := range names {
		require.NoError(t, node.GetFileSystem().DamageSector(directory+name, 0))
	}
}

func TestMetadataServerReplacesUnreadableAgentFiles(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		node := f.listMetadataNodes()[0]
		for _, name := range []string{"witness", "cluster-map"} {
			time.Sleep(10 * time.Second)
			require.NoError(t, node.Shutdown())
			damageFiles(t, node, "/agent/", name)
			f.startNodes(node)
			f.WaitUntilReady()
		}
		require.False(t, hasQuarantine(node))
		f.requireContents()
	})
}

func TestUnreadableStoreIsReplacedOnlyIfNoGroupNeedsIt(t *testing.T) {
	for _, path := range []string{"raft/log/", "raft/state/MANIFEST-", "raft/store.json", "membership.json"} {
		t.Run(path, func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				f.putObjects()
				nodes := f.listMetadataNodes()
				node := nodes[0]
				require.NoError(t, node.Shutdown())
				nodes[1].Kill()
				directory, prefix := filepath.Split("/store/" + path)
				damageFiles(t, node, directory, prefix)
				require.ErrorContains(t, node.Start(), "it may have the last copy of shard")
				require.False(t, hasQuarantine(node))

				f.startNodes(nodes[1], node)
				f.WaitUntilReady()
				require.True(t, hasQuarantine(node))
				f.requireContents()
			})
		})
	}
}

func TestStoreOnFailedDeviceIsKeptAndNamesRemedy(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		node := f.listMetadataNodes()[0]
		require.NoError(t, node.Shutdown())
		node.GetFileSystem().SetFaultHook(func(_ filesystem.Operation, path string) error {
			if strings.Contains(path, "/raft/log/") || strings.Contains(path, "/probe") {
				return syscall.EIO
			}
			return nil
		})
		err := node.Start()
		node.GetFileSystem().SetFaultHook(nil)
		require.ErrorIs(t, err, syscall.EIO)
		require.False(t, hasQuarantine(node))

		paths := regexp.MustCompile(`rename (\S+) to (\S+)`).FindStringSubmatch(err.Error())
		require.Len(t, paths, 3)
		require.NoError(t, node.GetFileSystem().Rename(paths[1], paths[2]))
		f.startNodes(node)
		f.WaitUntilReady()
		f.requireContents()
	})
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
		queryWitness := func(storeID uint64) error {
			request := &protocol.GetWitnessRequest{StoreId: storeID}
			return f.callAsNode(node, protocol.Method_GET_WITNESS, request, new(protocol.GetWitnessResponse))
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

func TestUnreadableBallotStopsNoServerThatHasLeftTheWitnesses(t *testing.T) {
	runSimulation(t, func(options *simcluster.Options) { options.StorageCount = 10 }, func(t *testing.T, f *fixture) {
		time.Sleep(20 * time.Second)
		node := f.listWitnessNodes()[0]
		f.prepareBallot(node)
		node.PowerOff()
		require.ErrorContains(t, startWithReadErrors(node, "/agent/ballot"), "remove the file")

		time.Sleep(time.Minute)
		require.NotContains(t, listHostNames(f.listWitnessNodes()...), node.Config.Name)
		require.NoError(t, startWithReadErrors(node, "/agent/ballot"))
		node.PowerOff()
		f.startNodes(node)
		f.waitForHealthyStatus()
	})
}

// A metadata server's promise keeps it from activating a control replica, although it is no witness.
func TestUnreadableBallotStopsMetadataServer(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		time.Sleep(20 * time.Second)
		node := f.listMetadataNodes()[0]
		f.prepareBallot(node)
		node.PowerOff()
		require.ErrorContains(t, startWithReadErrors(node, "/agent/ballot"), "remove the file")
	})
}
