package metadata_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func TestMetadataServersChangeAddressesAtOnce(t *testing.T) {
	for _, movedCount := range []int{2, 3} {
		t.Run(fmt.Sprint(movedCount, " of 3"), func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) { changeMetadataAddresses(t, f, movedCount) })
		})
	}
}

func configureSingleMetadataServer(options *simcluster.Options) {
	options.MetadataCount = 1
	options.Settings.ReplicaCount = 1
}

func (f *fixture) changeStorageAddresses() {
	for _, node := range f.ListNodes(config.RoleStorage) {
		node.Config.Address = node.Config.Name + ":7999"
		node.Config.ListenAddress = node.Config.Address
	}
}

func TestAllServersChangeAddressesWithSingleReplica(t *testing.T) {
	runSimulation(t, configureSingleMetadataServer, func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second) // The storage servers save a sync count.
		f.changeStorageAddresses()
		changeMetadataAddresses(t, f, 1)
	})
}

func TestEmptyServersAtNewAddressesAreNoWitnesses(t *testing.T) {
	runSimulation(t, configureSingleMetadataServer, func(t *testing.T, f *fixture) {
		powerOffNodes(f.ListNodes(""))
		f.changeStorageAddresses()
		for _, node := range f.ListNodes(config.RoleStorage) {
			node.ReplaceDisk(filesystem.NewMemory())
		}
		f.startNodes(f.ListNodes("")...)
		time.Sleep(time.Minute)
		require.False(t, f.GetNode("metadata-1").GetRunning().IsReady())
	})
}

// moveMetadataServers stops every server, and changes the addresses of the first metadata servers.
func (f *fixture) moveMetadataServers(movedCount int) (nodes []*simcluster.Node, addresses []string) {
	nodes = append(f.listMetadataNodes(), f.ListNodes(config.RoleStorage)...)
	powerOffNodes(nodes)
	for index, node := range f.listMetadataNodes() {
		if index < movedCount {
			node.Config.Address = node.Config.Name + ":7999"
			node.Config.ListenAddress = node.Config.Address
		}
		addresses = append(addresses, node.Config.Address)
	}
	for _, node := range nodes {
		node.Config.MetadataAddresses = addresses
	}
	return nodes, addresses
}

func changeMetadataAddresses(t *testing.T, f *fixture, movedCount int) {
	f.putObjects()
	nodes, addresses := f.moveMetadataServers(movedCount)
	f.startNodes(nodes...)

	clientConfig := f.NewClientConfig("client")
	clientConfig.MetadataAddresses = addresses
	router, err := config.Client(clientConfig).NewRouter(nil)
	require.NoError(t, err)
	defer router.Close()
	_, err = admin.WaitUntilHealthy(f.newContext(time.Minute), router)
	require.NoError(t, err)
	for _, node := range f.listMetadataNodes() {
		require.Equal(t, node.Config.Address, router.View().NodeByName(node.Config.Name).Address)
	}
	f.store, err = client.New(clientConfig)
	require.NoError(t, err)
	defer f.store.Close()
	f.requireContents()
	f.putObjects()
}

// The storage server is cut off during the recovery, and recover sends its map to no gateway.
func TestRunningNodesFindMetadataServersThatARestoreHasMoved(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.StorageCount = 8
		options.GatewayCount = 1
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		backup := f.copyMetadata()
		nodes := f.listMetadataNodes()
		powerOffNodes(nodes)
		f.Network.Isolate("storage-8")
		var addresses []string
		for _, node := range nodes {
			node.Config.Address = node.Config.Name + ":7999"
			node.Config.ListenAddress = node.Config.Address
			addresses = append(addresses, node.Config.Address)
		}
		for _, node := range nodes {
			node.Config.MetadataAddresses = addresses
		}
		f.emptyNodes(nodes...)
		time.Sleep(5 * time.Second)
		require.NoError(t, f.recoverGroups(backup))
		f.Network.Heal()
		time.Sleep(time.Minute)

		status, err := admin.GetStatus(t.Context(), f.NewNodeRouter("operator"))
		require.NoError(t, err)
		require.Zero(t, status.DownNodeCount)
	})
}

func TestMovedMetadataServerFindsMovedWitnessesWhileAnotherIsDown(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		time.Sleep(10 * time.Second)
		f.changeStorageAddresses()
		nodes, addresses := f.moveMetadataServers(1)
		f.startNodes(slices.Delete(nodes, 2, 3)...)
		clientConfig := f.NewClientConfig("client")
		clientConfig.MetadataAddresses = addresses
		var err error
		f.store, err = client.New(clientConfig)
		require.NoError(t, err)
		defer f.store.Close()
		f.requireContents()
		f.putObjects()
	})
}
