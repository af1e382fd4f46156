//go:build known

package metadata_test

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// The lost rack may have the only record that the restarted server has an old disk.
func TestKnownIssueOneOfTwoRacksVerifiesNoMetadataServer(t *testing.T) {
	runSimulation(t, twoDomainLayout{storageRacks: "abababab", metadataRacks: "abc"}.configure,
		func(_ *testing.T, f *fixture) {
			f.putObjects()
			powerOffNodes(append(f.listNodesInRack("a"), f.listNodesInRack("c")...))
			f.startNodes(f.listNodesInRack("c")...)
			f.requireKnownOutage()
		})
}

func TestKnownIssueLossOfPrimaryRacksStorageServersStopsEveryCall(t *testing.T) {
	runSimulation(t, twoDomainLayout{storageRacks: "aaaabbbb", metadataRacks: "aba"}.configure,
		func(_ *testing.T, f *fixture) {
			f.putObjects()
			powerOffNodes(f.ListNodes(config.RoleStorage)[:4])
			f.requireKnownOutage()
		})
}

// Quorums of m + 1 witnesses could share only one member.
func TestKnownIssueLossOfOneOfTwoSmallRacksStopsEveryCall(t *testing.T) {
	runSimulation(t, twoDomainLayout{storageRacks: "ababab", metadataRacks: "aba"}.configure,
		func(_ *testing.T, f *fixture) {
			f.putObjects()
			powerOffNodes(f.listNodesInRack("b"))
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

func TestKnownIssueOneOfTwoRacksVerifiesNoInterruptedMetadataServer(t *testing.T) {
	runSimulation(t, halfQuorumLayout.configure, func(_ *testing.T, f *fixture) {
		f.putObjects()
		f.waitForHalfQuorum()
		powerOffNodes(f.listNodesInRack("a"))
		time.Sleep(10 * time.Second)
		f.requireContents()
		f.Network.Isolate(f.listNodesInRack("c")[0].Config.Name)
		time.Sleep(3 * time.Second)
		f.Network.Heal()
		f.requireKnownOutage()

		f.startNodes(f.listNodesInRack("a")...)
		time.Sleep(time.Minute)
		f.requireContents()
	})
}

func TestKnownIssueControlLeaderWithoutLinksToWitnessesConfirmsNoChange(t *testing.T) {
	runSimulation(t, configureOneShardWithTunnels, func(t *testing.T, f *fixture) {
		time.Sleep(20 * time.Second)
		nodes := f.listMetadataNodes()
		storageNames := listHostNames(f.ListNodes(config.RoleStorage)...)
		f.separateHosts(listHostNames(nodes[1]), storageNames[:3])
		f.separateHosts(listHostNames(nodes[2]), storageNames[3:])
		nodes[0].PowerOff()
		time.Sleep(40 * time.Second)
		f.putObject("key", 100)
		update := client.BucketUpdate{Retention: new(time.Hour)}
		err := f.store.UpdateBucket(f.newContext(time.Minute), bucketName, update)
		t.Log(err)
		testutil.RequireKnownIssue(t, errors.Is(err, client.ErrOutcomeUnknown), "a change of a bucket is not confirmed")
	})
}
