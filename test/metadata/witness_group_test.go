package metadata_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/ballot"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/witness"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// fencedStoreID belongs to no server. fencedCount has start number 1.
const (
	fencedStoreID = 77
	fencedCount   = 1<<40 + 5
)

// useSixteenStorageServers provides a replacement for each of the eight witnesses.
func useSixteenStorageServers(options *simcluster.Options) { options.StorageCount = 16 }

// listWitnessNodes returns the members of the witness group, outgoing ones included.
func (f *fixture) listWitnessNodes() (nodes []*simcluster.Node) {
	for _, node := range f.refreshView().ListWitnessMembers() {
		nodes = append(nodes, f.GetNode(node.Name))
	}
	return nodes
}

// newWitnessClient returns a client that has the present map, and cannot reach a metadata server for a later one.
func (f *fixture) newWitnessClient(host string) *witness.Client {
	for _, node := range f.listMetadataNodes() {
		f.Network.Block(host, node.Config.Name)
	}
	router := f.NewNodeRouter(host)
	_, err := router.Refresh(f.newContext(time.Second))
	require.Error(f.t, err)
	router.Install(f.refreshView().Delta(0))
	return witness.NewClient(router)
}

func (f *fixture) recordCount(witnesses *witness.Client, count uint64) (isRefused bool) {
	f.t.Helper()
	refusedIDs, err := witnesses.RecordCounts(f.t.Context(), map[uint64]uint64{fencedStoreID: count})
	require.NoError(f.t, err)
	return slices.Contains(refusedIDs, fencedStoreID)
}

// requireFence requires that fencedCount is recorded, and that its start number is the latest.
func (f *fixture) requireFence(witnesses *witness.Client) {
	f.t.Helper()
	startNumber, recordedCount, err := witnesses.FenceStore(f.t.Context(), fencedStoreID, 0, false)
	require.NoError(f.t, err)
	require.EqualValues(f.t, 2, startNumber)
	require.EqualValues(f.t, fencedCount, recordedCount)
}

func (f *fixture) waitForReplacement(removed ...*simcluster.Node) {
	f.t.Helper()
	f.WaitUntil(20*time.Second, func() error {
		isRemoved := func(node *simcluster.Node) bool { return slices.Contains(removed, node) }
		if slices.ContainsFunc(f.listWitnessNodes(), isRemoved) {
			return errors.New("the node is still a witness")
		}
		return nil
	})
}

// powerOffNodesInTurn stops many storage servers without the loss of the witnesses' quorum.
func (f *fixture) powerOffNodesInTurn(nodes []*simcluster.Node) {
	for pair := range slices.Chunk(nodes, 2) {
		powerOffNodes(pair)
		time.Sleep(10 * time.Second)
	}
}

func TestFenceReturnsRecordedCountAndRefusesEarlierStarts(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		witnesses := f.newWitnessClient("caller")
		members := f.listWitnessNodes()
		powerOffNodes(f.listMetadataNodes())
		powerOffNodes(members[:2])
		startTime := time.Now()
		require.False(t, f.recordCount(witnesses, fencedCount))
		require.Less(t, time.Since(startTime), time.Second, "the call has waited for a silent member")

		// Only member 3 is in both quorums and remembers the count.
		powerOffNodes(members[2:])
		members[2].ReplaceDisk(filesystem.NewMemory())
		f.startNodes(members[:4]...)
		time.Sleep(10 * time.Second)
		f.requireFence(witnesses)
		require.True(t, f.recordCount(witnesses, fencedCount+1))
		require.False(t, f.recordCount(witnesses, 2<<40))

		members[0].Kill()
		_, err := witnesses.RecordCounts(t.Context(), map[uint64]uint64{fencedStoreID: 2<<40 + 1})
		require.ErrorContains(t, err, members[0].Config.Name)
	})
}

func TestConcurrentFencesGetDistinctStartNumbers(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.Network.SetDefaultDelay(time.Millisecond)
		var callers []*witness.Client
		for index := range 5 {
			callers = append(callers, f.newWitnessClient(fmt.Sprint("caller-", index)))
		}
		startNumbers := make([]uint64, len(callers))
		var calls sync.WaitGroup
		for index, witnesses := range callers {
			calls.Go(func() {
				var err error
				startNumbers[index], _, err = witnesses.FenceStore(t.Context(), fencedStoreID, 10, false)
				assert.NoError(t, err)
			})
		}
		calls.Wait()
		slices.Sort(startNumbers)
		require.GreaterOrEqual(t, startNumbers[0], uint64(10))
		require.Len(t, slices.Compact(startNumbers), len(callers))
	})
}

func TestWitnessStateSurvivesReplacementOfAllMembers(t *testing.T) {
	runSimulation(t, useSixteenStorageServers, func(t *testing.T, f *fixture) {
		members := f.listWitnessNodes()
		require.Len(t, members, 8)
		require.False(t, f.recordCount(f.newWitnessClient("caller"), fencedCount))
		f.powerOffNodesInTurn(members)
		require.Len(t, f.listWitnessNodes(), 8)
		f.requireFence(f.newWitnessClient("successor"))
	})
}

// The starts fill several pages, and belong to no shard of the cluster, so no leader saves them again.
func TestTermStartsSurviveFormationAndReplacementOfAllMembers(t *testing.T) {
	var allowsGroup atomic.Bool
	configure := func(options *simcluster.Options) {
		useSixteenStorageServers(options)
		delayWitnessGroup(&allowsGroup)(options)
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		const firstShardID, shardCount = 100, 40
		starts := witness.TermStartSet{}
		for shardID := protocol.ShardID(firstShardID); shardID < firstShardID+shardCount; shardID++ {
			for term := range uint64(protocol.MaxTermStarts) {
				starts[shardID] = append(starts[shardID], &protocol.TermStart{Term: 1<<40 + term, Index: 1 << 50})
			}
		}
		require.Greater(t, len(starts.ListPages(0)), 2)
		earlyStarts := witness.TermStartSet{firstShardID: starts[firstShardID]}
		// Only half of the servers get the early starts.
		failTermStartSaves(f.listWitnessNodes()[8:])
		require.NoError(t, f.newWitnessClient("early").SaveTermStarts(t.Context(), earlyStarts))
		f.clearStorageFaults()
		allowsGroup.Store(true)
		time.Sleep(10 * time.Second)
		delete(starts, firstShardID)
		require.NoError(t, f.newWitnessClient("late").SaveTermStarts(t.Context(), starts))
		f.powerOffNodesInTurn(f.listWitnessNodes())

		pool := f.NewNodeRouter(operatorHost).Pool()
		address := f.listWitnessNodes()[0].Config.Address
		for shardID := protocol.ShardID(firstShardID); shardID < firstShardID+shardCount; shardID++ {
			saved := new(protocol.SavedTermStarts)
			_, err := pool.Call(t.Context(), address, rpc.Request{
				Method: protocol.Method_MERGE_TERM_STARTS, Response: saved,
				Message: &protocol.TermStarts{GenesisId: f.router.View().GenesisID(), GroupId: shardID},
			})
			require.NoError(t, err)
			require.Len(t, saved.Starts, protocol.MaxTermStarts, "shard %d", shardID)
		}
	})
}

// The former members have lost power, and cannot fetch the map again.
func TestFormerWitnessesRedirectAStaleCaller(t *testing.T) {
	runSimulation(t, useSixteenStorageServers, func(t *testing.T, f *fixture) {
		members := f.listWitnessNodes()
		staleCaller := f.newWitnessClient("caller")
		require.False(t, f.recordCount(staleCaller, fencedCount))
		for _, member := range members {
			require.NoError(t, admin.DrainNode(t.Context(), f.router, member.Config.Name))
		}
		f.waitForReplacement(members...)
		powerOffNodes(members)
		f.requireFence(f.newWitnessClient("successor"))
		powerOffNodes(f.listMetadataNodes())
		f.startNodes(members...)
		require.True(t, f.recordCount(staleCaller, fencedCount+1))
	})
}

func TestWitnessesThatAreEmptiedInTurnLoseNothing(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		require.False(t, f.recordCount(f.newWitnessClient("caller"), fencedCount))
		for _, member := range f.listWitnessNodes() {
			member.ReplaceDisk(filesystem.NewMemory())
			f.startNodes(member)
			time.Sleep(15 * time.Second)
		}
		f.requireFence(f.newWitnessClient("successor"))
	})
}

func TestWitnessWithAHungDiskIsReplaced(t *testing.T) {
	runSimulation(t, useSixteenStorageServers, func(t *testing.T, f *fixture) {
		member := f.listWitnessNodes()[0]
		resumed := make(chan struct{})
		defer close(resumed)
		member.GetFileSystem().SetFaultHook(func(operation filesystem.Operation, path string) error {
			if (operation == filesystem.OperationSync) && (path == "/data/agent/recorded-counts") {
				<-resumed
			}
			return nil
		})
		require.False(t, f.recordCount(f.newWitnessClient("caller"), fencedCount))
		f.waitForReplacement(member)
	})
}

func TestWitnessesAreSpreadOverRacks(t *testing.T) {
	configure := func(options *simcluster.Options) {
		useSixteenStorageServers(options)
		storageCount := 0
		options.ConfigureServer = func(server *config.Server) {
			if server.Role == config.RoleStorage {
				server.Rack = fmt.Sprint("rack-", storageCount/4)
				storageCount++
			}
		}
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		rackCounts := map[string]int{}
		for _, member := range f.listWitnessNodes() {
			rackCounts[member.Config.Rack]++
		}
		require.Equal(t, map[string]int{"rack-0": 2, "rack-1": 2, "rack-2": 2, "rack-3": 2}, rackCounts)
	})
}

func TestClusterServesWhileMostStorageServersAndAMetadataServerAreDown(t *testing.T) {
	runSimulation(t, useSixteenStorageServers, func(_ *testing.T, f *fixture) {
		f.putObject("inline", 100)
		members := f.listWitnessNodes()
		isRemaining := func(node *simcluster.Node) bool { return slices.Contains(members[:5], node) }
		powerOffNodes(slices.DeleteFunc(f.ListNodes(config.RoleStorage), isRemaining))
		f.listMetadataNodes()[0].PowerOff()
		time.Sleep(time.Minute)
		f.requireContents()
	})
}

// Replacements may have taken over the addresses outside the partition, where a recovery cannot notice it.
func TestMetadataServersThatReachOnlyEachOtherLoseTheLease(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObject("inline", 100)
		f.separateHosts(listHostNames(f.listMetadataNodes()...), listHostNames(f.listWitnessNodes()[:3]...))
		time.Sleep(clustermap.GenerationLease)
		_, err := f.store.Stat(t.Context(), bucketName, "inline")
		require.ErrorIs(t, err, client.ErrUnavailable)
	})
}

// The control group cannot commit the registration of the empty server until that has answered as a witness.
func TestEmptyServerAtNewAddressRestoresLostWitnessQuorum(t *testing.T) {
	runSimulation(t, useSixteenStorageServers, func(t *testing.T, f *fixture) {
		f.putObject("inline", 100)
		lost := f.listWitnessNodes()[:4]
		powerOffNodes(lost)
		time.Sleep(time.Minute)
		status, err := f.GetStatus()
		require.NoError(t, err)
		require.Equal(t, admin.LevelOutage, status.Verdict.Level)
		require.Contains(t, status.Witnesses.Outage, lost[0].Config.Name)

		f.GetLeader(protocol.ControlGroupID).PowerOff()
		status, _ = admin.DiagnoseCluster(t.Context(), f.router, time.Second, 10*time.Second)
		require.True(t, status.IsPartial)
		require.Contains(t, status.Verdict.Outages, status.Witnesses.Outage)
		require.Contains(t, status.Witnesses.Outage, lost[0].Config.Name)

		lost[0].Config.Address = lost[0].Config.Name + ":9999"
		lost[0].Config.ListenAddress = lost[0].Config.Address
		f.emptyNodes(lost[0])
		time.Sleep(time.Minute)
		f.requireContents()
		f.waitForReplacement(lost[1:]...)
	})
}

func TestBallotAndChangeOfWitnessesExcludeEachOther(t *testing.T) {
	runSimulation(t, useSixteenStorageServers, func(t *testing.T, f *fixture) {
		members := f.listWitnessNodes()
		var addresses []string
		for _, member := range members {
			addresses = append(addresses, member.Config.Address)
		}
		router := f.NewNodeRouter(operatorHost)
		view, err := router.Refresh(t.Context())
		require.NoError(t, err)
		_, err = ballot.PrepareRound(t.Context(), router.Pool(), view, addresses)
		require.NoError(t, err)
		_, err = witness.NewClient(router).TransferState(t.Context(), view)
		require.ErrorContains(t, err, "open ballot")

		// The metadata servers close the ballot.
		require.NoError(t, admin.DrainNode(t.Context(), f.router, members[0].Config.Name))
		time.Sleep(time.Minute)
		f.waitForReplacement(members[0])
		_, err = ballot.PrepareRound(t.Context(), router.Pool(), view, addresses)
		require.ErrorIs(t, err, ballot.ErrPreempted)
	})
}

// The map lists the moved server at its own address and at that of the dead one.
func TestFenceSucceedsWhileAWitnessHasTheAddressOfAnother(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		members := f.listWitnessNodes()
		dead, moved := members[0], members[1]
		dead.Kill()
		moved.Kill()
		moved.Config.Address = dead.Config.Address
		moved.Config.ListenAddress = moved.Config.Address
		f.startNodes(moved)
		time.Sleep(30 * time.Second)
		members[2].Kill()

		// In a fence, the order of the two requests to the moved server depends on the scheduler. So send one alone.
		request := &protocol.WitnessRequest{
			NodeName: dead.Config.Name, MapEpoch: f.refreshView().Epoch(),
			Counts: []*protocol.StoreCount{{StoreId: fencedStoreID, ReservedStartNumber: 100}},
		}
		_, err := f.NewNodeRouter("sender").Pool().Call(t.Context(), dead.Config.Address, rpc.Request{
			Method: protocol.Method_MERGE_COUNTS, Message: request, Response: new(protocol.WitnessResponse),
		})
		require.ErrorContains(t, err,
			fmt.Sprintf("node %q answers at the address of node %q", moved.Config.Name, dead.Config.Name))

		witnesses := f.newWitnessClient("caller")
		for expectedNumber := uint64(1); expectedNumber <= 20; expectedNumber++ {
			startNumber, _, err := witnesses.FenceStore(f.newContext(time.Minute), fencedStoreID, 0, false)
			require.NoError(t, err)
			require.Equal(t, expectedNumber, startNumber)
		}
	})
}
