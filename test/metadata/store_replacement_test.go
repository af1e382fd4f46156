package metadata_test

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/node"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

const (
	otherHost    = "other-machine"
	otherAddress = otherHost + ":7400"
)

// runOnOtherHost runs a node for a minute, and returns its failure, if any.
func (f *fixture) runOnOtherHost(nodeConfig config.Node, disk *filesystem.Memory, network rpc.Network) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	return node.Run(ctx, nodeConfig, node.Environment{
		FS: disk, Network: network, WallClock: time.Now, Logger: slog.New(slog.DiscardHandler),
	})
}

// unbindableNetwork fails to listen after a delay that suffices for a registration.
type unbindableNetwork struct{ rpc.Network }

func (unbindableNetwork) Listen(string) (net.Listener, error) {
	time.Sleep(10 * time.Second)
	return nil, net.ErrClosed
}

func TestFailedStartRegistersNothing(t *testing.T) {
	for _, role := range []string{config.RoleMetadata, config.RoleStorage} {
		t.Run(role, func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				nodeConfig := f.ListNodes(role)[0].Config
				startID := f.refreshView().NodeByName(nodeConfig.Name).StartId
				network := unbindableNetwork{f.Network.Host(otherHost)}
				err := f.runOnOtherHost(nodeConfig, filesystem.NewMemory(), network)
				require.ErrorIs(t, err, net.ErrClosed)
				require.Equal(t, startID, f.refreshView().NodeByName(nodeConfig.Name).StartId)
			})
		})
	}
}

func TestOtherMachineDoesNotTakeOverName(t *testing.T) {
	for name, testCase := range map[string]struct {
		hasPreviousDisk, hasOwnAddress, isSuccessorStopped bool
		expectedError                                      string
	}{
		"empty disk":                    {},
		"empty disk, own address":       {hasOwnAddress: true},
		"empty disk, stopped server":    {isSuccessorStopped: true},
		"previous disk":                 {hasPreviousDisk: true},
		"previous disk, stopped server": {hasPreviousDisk: true, isSuccessorStopped: true},
		"previous disk, own address, stopped server": {
			hasPreviousDisk: true, hasOwnAddress: true, isSuccessorStopped: true, expectedError: "now runs at",
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				f.putObjects()
				server := f.listMetadataNodes()[0]
				previousStoreID := f.getStoreID(server)
				disk := removeDisks([]*simcluster.Node{server})[0]
				f.startNodes(server)
				f.waitForNewStore(server, previousStoreID)
				storeID := f.getStoreID(server)

				otherConfig := server.Config
				otherConfig.ListenAddress = otherAddress
				if testCase.hasOwnAddress {
					otherConfig.Address = otherAddress
				}
				if !testCase.hasPreviousDisk {
					disk = filesystem.NewMemory()
				}
				if testCase.isSuccessorStopped {
					server.Kill()
				}
				err := f.runOnOtherHost(otherConfig, disk, f.Network.Host(otherHost))
				require.Equal(t, storeID, f.getStoreID(server))
				if testCase.expectedError == "" {
					require.NoError(t, err)
				} else {
					require.ErrorContains(t, err, testCase.expectedError)
				}
				f.startNodes(server)
				f.WaitUntilReady()
				require.False(t, hasQuarantine(server))
				f.requireContents()
			})
		})
	}
}

func configureSeparateShard(options *simcluster.Options) {
	options.MetadataCount = 6
	options.Settings.ShardCount = 1
}

// replaceShardMajority registers empty stores in place of two replicas of shard 0. It returns their nodes and disks.
func (f *fixture) replaceShardMajority() (nodes []*simcluster.Node, disks []*filesystem.Memory) {
	nodes = f.listReplicaNodes(0)[:2]
	storeID := f.getStoreID(nodes[0])
	disks = removeDisks(nodes)
	time.Sleep(10 * time.Second)
	f.startNodes(nodes...)
	time.Sleep(time.Minute)
	require.NotEqual(f.t, storeID, f.getStoreID(nodes[0]))
	return nodes, disks
}

func TestReplacedStoresReturnWithTheirReplicas(t *testing.T) {
	runSimulation(t, configureSeparateShard, func(t *testing.T, f *fixture) {
		f.putObjects()
		storeID := f.getStoreID(f.listReplicaNodes(0)[0])
		nodes, disks := f.replaceShardMajority()

		f.restartWithDisks(nodes, disks)
		f.requireContents()
		f.WaitUntilReady()
		require.False(t, slices.ContainsFunc(nodes, hasQuarantine))
		require.Equal(t, storeID, f.getStoreID(nodes[0]))
	})
}

func TestReplacedStoresServeAndRestartWithoutControlGroup(t *testing.T) {
	runSimulation(t, configureSeparateShard, func(_ *testing.T, f *fixture) {
		f.putObjects()
		nodes, disks := f.replaceShardMajority()
		powerOffNodes(f.listReplicaNodes(protocol.ControlGroupID))

		f.restartWithDisks(nodes, disks)
		f.requireContents()
		powerOffNodes(nodes)
		f.startNodes(nodes...)
		f.requireContents()
	})
}

func TestReplacedStoreIsCheckedForRollback(t *testing.T) {
	runSimulation(t, configureSeparateShard, func(t *testing.T, f *fixture) {
		outdatedDisk := f.listReplicaNodes(0)[0].GetFileSystem().Clone()
		f.putObjects()
		time.Sleep(5 * time.Second)
		nodes, disks := f.replaceShardMajority()

		f.restartWithDisks(nodes, []*filesystem.Memory{outdatedDisk, disks[1]})
		f.requireContents()
		f.WaitUntilReady()
		require.True(t, hasQuarantine(nodes[0]))
	})
}
