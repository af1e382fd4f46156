//go:build known

package metadata_test

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func TestKnownIssueLossOfOneOfTwoRacksStopsEveryCall(t *testing.T) {
	configure := func(options *simcluster.Options) {
		useCoding(2, 2)(options)
		options.StorageCount = 8
		options.Settings.MaxFragmentsPerRack = 2
		serverCounts := map[string]int{}
		options.ConfigureServer = func(server *config.Server) {
			server.Rack = []string{"rack-0", "rack-1"}[serverCounts[server.Role]%2]
			serverCounts[server.Role]++
		}
	}
	runSimulation(t, configure, func(_ *testing.T, f *fixture) {
		f.putObjects()
		isInFirstRack := func(node *simcluster.Node) bool { return node.Config.Rack == "rack-0" }
		powerOffNodes(slices.DeleteFunc(f.ListNodes(config.RoleStorage), isInFirstRack))
		f.requireKnownOutage()
	})
}

func TestKnownIssueReadOnlyWitnessesAllowNoElection(t *testing.T) {
	runSimulation(t, nil, func(_ *testing.T, f *fixture) {
		f.putObjects()
		for _, node := range f.ListNodes(config.RoleStorage) {
			node.GetFileSystem().SetFaultHook(func(operation filesystem.Operation, _ string) error {
				if (operation == filesystem.OperationCreate) || (operation == filesystem.OperationWrite) {
					return syscall.EROFS
				}
				return nil
			})
		}
		time.Sleep(10 * time.Second)
		f.requireContents()
		leader := f.GetLeader(f.computeShardID("key-0"))
		leader.PowerOff()
		f.requireKnownOutage()
		f.startNodes(leader)
		time.Sleep(time.Minute)
		f.requireContents()
	})
}

func TestKnownIssueMovedMetadataServerFindsNoMovedWitness(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		time.Sleep(10 * time.Second)
		f.changeStorageAddresses()
		nodes, addresses := f.moveMetadataServers(1)
		stopped := nodes[2]
		f.startNodes(slices.Delete(nodes, 2, 3)...)
		clientConfig := f.NewClientConfig("client")
		clientConfig.MetadataAddresses = addresses
		var err error
		f.store, err = client.New(clientConfig)
		require.NoError(t, err)
		defer f.store.Close()
		f.requireKnownOutage()
		f.startNodes(stopped)
		time.Sleep(time.Minute)
		f.requireContents()
	})
}
