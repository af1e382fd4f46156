package metadata_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
)

// halfQuorumLayout has a third rack for the metadata majority.
var halfQuorumLayout = twoDomainLayout{storageRacks: "aaaabbbb", metadataRacks: "abc"}

func (f *fixture) waitForHalfQuorum() {
	f.t.Helper()
	status, err := admin.WaitUntilHealthy(f.newContext(10*time.Minute), f.router)
	require.NoError(f.t, err)
	require.True(f.t, status.Survival.Rack.KeepsReads, status.Survival.ListLines())
	require.True(f.t, f.refreshView().GetWitnessGroup().HasHalfQuorum)
}

func TestReadsSurviveTheLossOfEitherOfTwoStorageDomains(t *testing.T) {
	for _, layout := range []twoDomainLayout{
		halfQuorumLayout,
		{storageRacks: "abababababab", metadataRacks: "xyz"},
		{storageRacks: "abababab", metadataRacks: "abcabc", usesZones: true},
	} {
		t.Run(fmt.Sprint(layout), func(t *testing.T) {
			runSimulation(t, layout.configure, func(_ *testing.T, f *fixture) {
				f.putObjects()
				for _, rack := range []string{"a", "b"} {
					f.waitForHalfQuorum()
					lostNodes := append(f.listNodesInRack(rack), f.listNodesInRack("x")...)
					powerOffNodes(lostNodes)
					time.Sleep(time.Minute)
					f.putObject("inline-"+rack, 100)
					f.requireContents()
					f.startNodes(lostNodes...)
				}
			})
		})
	}
}

// The first failure ends the half quorum, and moves the quorum to the rack that is still complete.
func TestReadsSurviveTheGradualLossOfEitherOfTwoRacks(t *testing.T) {
	for _, interval := range []time.Duration{time.Second, 2 * time.Second, 5 * time.Second} {
		t.Run(interval.String(), func(t *testing.T) {
			runSimulation(t, halfQuorumLayout.configure, func(_ *testing.T, f *fixture) {
				f.putObjects()
				for _, rack := range []string{"a", "b"} {
					f.waitForHalfQuorum()
					for _, node := range f.listNodesInRack(rack) {
						node.PowerOff()
						time.Sleep(interval)
					}
					time.Sleep(10 * time.Second)
					f.requireContents()
					f.startNodes(f.listNodesInRack(rack)...)
				}
			})
		})
	}
}

// Racks a and c have committed the put. The server of c and the only running witness of a forget that.
func TestHalfQuorumAndOneOldWitnessPassNoOldDisk(t *testing.T) {
	runSimulation(t, halfQuorumLayout.configure, func(t *testing.T, f *fixture) {
		f.waitForHalfQuorum()
		storageNodes := f.ListNodes(config.RoleStorage)
		powerOffNodes(f.listNodesInRack("b"))
		time.Sleep(10 * time.Second)
		rollBack := f.prepareRollback(storageNodes[0], f.listMetadataNodes()[2])
		f.putObject("latest", 100)
		powerOffNodes(append(f.listNodesInRack("a"), f.listNodesInRack("c")...))
		f.startNodes(f.listNodesInRack("b")...)
		rollBack()
		time.Sleep(20 * time.Second)
		require.ErrorIs(t, f.statLatestKey(), client.ErrUnavailable)

		f.startNodes(storageNodes[1])
		time.Sleep(20 * time.Second)
		require.ErrorIs(t, f.statLatestKey(), client.ErrUnavailable)

		f.startNodes(f.listMetadataNodes()[0], storageNodes[2], storageNodes[3])
		time.Sleep(time.Minute)
		f.requireContents()
	})
}

// Rack a could renew the lease of the replaced generation.
func TestRecoveryNeedsBothRacksOfAHalfQuorum(t *testing.T) {
	runSimulation(t, halfQuorumLayout.configure, func(t *testing.T, f *fixture) {
		f.putObjects()
		f.waitForHalfQuorum()
		backup := f.copyMetadata()
		storageNodes := f.ListNodes(config.RoleStorage)
		powerOffNodes(append(f.listMetadataNodes(), storageNodes[:3]...))
		f.emptyNodes(f.listMetadataNodes()...)
		time.Sleep(5 * time.Second)
		require.ErrorContains(t, f.recoverGroups(backup), "a majority quorum of the witnesses")

		f.startNodes(storageNodes[0])
		time.Sleep(5 * time.Second)
		require.NoError(t, f.recoverGroups(backup))
		f.requireContents()
	})
}

func TestEmptyServersReplaceADestroyedRackOfAHalfQuorum(t *testing.T) {
	runSimulation(t, halfQuorumLayout.configure, func(_ *testing.T, f *fixture) {
		f.putObjects()
		f.waitForHalfQuorum()
		powerOffNodes(f.listNodesInRack("a"))
		time.Sleep(time.Minute)
		f.emptyNodes(f.listNodesInRack("a")...)
		time.Sleep(2 * time.Minute)
		f.requireContents()

		restarted := f.listMetadataNodes()[:2]
		powerOffNodes(f.listMetadataNodes())
		f.startNodes(restarted...)
		f.requireContents()
		f.putObjects()
	})
}
