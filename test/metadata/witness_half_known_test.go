//go:build known

package metadata_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func (f *fixture) requireKnownOutage() {
	time.Sleep(time.Minute)
	_, err := f.readObject(f.t.Context(), "key-0")
	isOutage := errors.Is(err, client.ErrUnavailable)
	testutil.RequireKnownIssue(f.t, isOutage, "a get fails although at most m fragments are unavailable")
}

// The members that are down may have the only record that a restarted metadata server has an old disk.
func TestKnownIssueHalfOfTheWitnessesVerifiesNoMetadataServer(t *testing.T) {
	runSimulation(t, useCoding(2, 2), func(_ *testing.T, f *fixture) {
		f.putObjects()
		powerOffNodes(f.listWitnessNodes()[:2])
		powerOffNodes(f.listMetadataNodes())
		f.startNodes(f.listMetadataNodes()[1:]...)
		f.requireKnownOutage()
	})
}

func TestKnownIssueMinorityOfTheWitnessesServesNothing(t *testing.T) {
	runSimulation(t, useCoding(1, 2), func(_ *testing.T, f *fixture) {
		f.putObjects()
		powerOffNodes(f.listWitnessNodes()[:2])
		f.requireKnownOutage()
	})
}

// While the first rack is down, each of the others gets half of the witnesses, and has fewer than m + 2 machines.
func TestKnownIssueRackLossAfterOutageOfAnotherRack(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.StorageCount = 9
		options.Settings.MaxFragmentsPerRack = 2
		serverCounts := map[string]int{}
		options.ConfigureServer = func(server *config.Server) {
			server.Rack = fmt.Sprint("rack-", serverCounts[server.Role]%3)
			serverCounts[server.Role]++
		}
	}
	runSimulation(t, configure, func(_ *testing.T, f *fixture) {
		f.putObjects()
		racks := map[string][]*simcluster.Node{}
		for _, node := range f.ListNodes(config.RoleStorage) {
			racks[node.Config.Rack] = append(racks[node.Config.Rack], node)
		}
		powerOffNodes(racks["rack-0"])
		time.Sleep(10 * time.Second)
		f.requireContents()
		powerOffNodes(racks["rack-1"])
		f.startNodes(racks["rack-0"]...)
		f.requireKnownOutage()
	})
}

// A group without the dead member would let one old copy decide.
func TestKnownIssueDeadWitnessCountsForLaterObjects(t *testing.T) {
	configure := func(options *simcluster.Options) {
		useCoding(2, 1)(options)
		options.StorageCount = 4
	}
	runSimulation(t, configure, func(_ *testing.T, f *fixture) {
		members := f.listWitnessNodes()
		f.powerOffNodesInTurn(members[:1])
		f.putObjects()
		members[1].PowerOff()
		f.requireKnownOutage()
	})
}
