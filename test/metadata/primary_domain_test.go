package metadata_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/metadata/recovery"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// twoDomainLayout is a 2+2 cluster. Each character of its strings is the rack of one server.
type twoDomainLayout struct {
	storageRacks, metadataRacks string
	// usesZones makes each rack a zone, and sets no max_fragments_per_rack.
	usesZones bool
}

func (l twoDomainLayout) configure(options *simcluster.Options) {
	useCoding(2, 2)(options)
	options.StorageCount = len(l.storageRacks)
	options.MetadataCount = len(l.metadataRacks)
	if !l.usesZones {
		options.Settings.MaxFragmentsPerRack = 2
	}
	racksByRole := map[string]string{config.RoleStorage: l.storageRacks, config.RoleMetadata: l.metadataRacks}
	options.ConfigureServer = func(server *config.Server) {
		server.Rack = racksByRole[server.Role][:1]
		racksByRole[server.Role] = racksByRole[server.Role][1:]
		if l.usesZones {
			server.Zone = server.Rack
		}
	}
}

func (f *fixture) listNodesInRack(rack string) []*simcluster.Node {
	return slices.DeleteFunc(f.ListNodes(""), func(node *simcluster.Node) bool { return node.Config.Rack != rack })
}

func (f *fixture) requirePrimaryRack(expectedRack string) {
	f.t.Helper()
	status, err := admin.WaitUntilHealthy(f.newContext(10*time.Minute), f.router)
	require.NoError(f.t, err)
	require.Equal(f.t, expectedRack, status.Survival.Rack.RequiredLabel, status.Survival.ListLines())
}

func TestReadsSurviveTheLossOfTheSecondaryDomain(t *testing.T) {
	for _, testCase := range []struct {
		layout                     twoDomainLayout
		primaryRack, secondaryRack string
	}{
		{twoDomainLayout{storageRacks: "abababab", metadataRacks: "aba"}, "a", "b"},
		{twoDomainLayout{storageRacks: "abababababababab", metadataRacks: "bab"}, "b", "a"},
		{twoDomainLayout{storageRacks: "abababab", metadataRacks: "abab"}, "a", "b"},
		{twoDomainLayout{storageRacks: "abababb", metadataRacks: "ababab"}, "b", "a"},
		{twoDomainLayout{storageRacks: "abababa", metadataRacks: "abc"}, "a", "b"},
		{twoDomainLayout{storageRacks: "abababab", metadataRacks: "ababab", usesZones: true}, "a", "b"},
	} {
		t.Run(fmt.Sprint(testCase.layout), func(t *testing.T) {
			runSimulation(t, testCase.layout.configure, func(_ *testing.T, f *fixture) {
				f.putObjects()
				secondaryNodes := f.listNodesInRack(testCase.secondaryRack)
				// The second loss follows the moves of an outage that has outlasted repair_delay.
				for range 2 {
					f.requirePrimaryRack(testCase.primaryRack)
					powerOffNodes(secondaryNodes)
					time.Sleep(10 * time.Second)
					f.requireContents()

					powerOffNodes(f.listNodesInRack(testCase.primaryRack))
					f.startNodes(f.listNodesInRack(testCase.primaryRack)...)
					f.requireContents()
					time.Sleep(f.refreshView().Settings().RepairDelay() + 10*time.Second)
					f.startNodes(secondaryNodes...)
				}
			})
		})
	}
}

// The primary rack alone has committed the put. One of its metadata servers and one of its witnesses forget that.
func TestOldDisksInThePrimaryDomainLoseNoCommit(t *testing.T) {
	layout := twoDomainLayout{storageRacks: "abababab", metadataRacks: "aba"}
	runSimulation(t, layout.configure, func(t *testing.T, f *fixture) {
		f.requirePrimaryRack("a")
		metadataNodes := f.listMetadataNodes()
		storageNodes := f.ListNodes(config.RoleStorage)
		powerOffNodes(f.listNodesInRack("b"))
		time.Sleep(10 * time.Second)
		rollBackVoter := f.prepareRollback(metadataNodes[0])
		rollBackWitness := f.prepareRollback(storageNodes[0])
		f.putObject("latest", 100)
		powerOffNodes(f.listNodesInRack("a"))
		f.startNodes(append(f.listNodesInRack("b"), storageNodes[2])...)
		rollBackWitness()
		rollBackVoter()
		time.Sleep(20 * time.Second)
		_, err := f.NewClient("reader").Stat(f.newContext(30*time.Second), bucketName, "latest")
		require.ErrorIs(t, err, client.ErrUnavailable)

		f.startNodes(metadataNodes[2], storageNodes[4], storageNodes[6])
		time.Sleep(time.Minute)
		f.requireContents()
	})
}

func TestRecoveryAfterThePrimaryDomainIsDestroyed(t *testing.T) {
	layout := twoDomainLayout{storageRacks: "abababab", metadataRacks: "aba"}
	runSimulation(t, layout.configure, func(t *testing.T, f *fixture) {
		f.requirePrimaryRack("a")
		f.putObjects()
		time.Sleep(10 * time.Second)
		powerOffNodes(f.listNodesInRack("a"))
		time.Sleep(time.Minute)
		f.emptyNodes(f.listNodesInRack("a")...)
		time.Sleep(10 * time.Second)
		require.ErrorContains(t, f.recoverGroups(nil), "--accept-unverified-writes")
		options := f.newRecoveryOptions(nil)
		defer options.Router.Close()
		options.AcceptsUnverifiedWrites = true
		require.NoError(t, recovery.RecoverGroups(f.newContext(10*time.Minute), options))
		f.requireContents()
	})
}
