package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// Two servers are lost, and return with a power failure after which two others and a metadata server stay down.
func TestLostWitnessesStayWithoutSuccessors(t *testing.T) {
	runSimulation(t, useCoding(4, 2), func(t *testing.T, f *fixture) {
		f.putFullStripes("key-", 2)
		storageNodes := f.ListNodes(config.RoleStorage)
		powerOffNodes(storageNodes[:2])
		time.Sleep(15 * time.Minute)
		require.Len(t, f.listWitnessNodes(), 6)

		powerOffNodes(f.ListNodes(""))
		f.startNodes(append(f.listMetadataNodes()[1:], storageNodes[:4]...)...)
		f.requireContents()
	})
}

// Without the lost servers, the group survives m further failures.
func TestLostWitnessesLeaveALargerGroup(t *testing.T) {
	configure := func(options *simcluster.Options) {
		configureOneShard(options)
		options.StorageCount = 8
	}
	runSimulation(t, configure, func(_ *testing.T, f *fixture) {
		f.putFullStripes("key-", 2)
		storageNodes := f.ListNodes(config.RoleStorage)
		powerOffNodes(storageNodes[:2])
		time.Sleep(15 * time.Minute)
		powerOffNodes(storageNodes[2:4])
		time.Sleep(10 * time.Second)
		f.requireContents()
	})
}

// The new servers send heartbeats, but a firewall keeps every connection from them.
func TestUnreachableStorageServersBecomeNoWitnesses(t *testing.T) {
	runSimulation(t, useCoding(2, 1), func(t *testing.T, f *fixture) {
		f.putObjects()
		f.listMetadataNodes()[0].PowerOff()
		for range 3 {
			added := f.AddStoppedNode(config.RoleStorage)
			added.Config.ListenAddress = added.Config.Name + ":9"
			f.startNodes(added)
		}
		for range 30 {
			time.Sleep(time.Second)
			require.Len(t, f.listWitnessNodes(), 3)
		}
		require.NotNil(t, f.refreshView().NodeByName("storage-6"))
		f.requireContents()
	})
}
