package metadata_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/metadata"
	"github.com/curlew-genomics/cpstore/internal/node"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func TestServerWithStealTimeLeadsNothingBesideBusyPeers(t *testing.T) {
	var stealSharesByName sync.Map
	configure := func(options *simcluster.Options) {
		options.ConfigureEnvironment = func(name string, environment *node.Environment) {
			var times metadata.ProcessorTimes
			environment.ReadProcessorTimes = func() metadata.ProcessorTimes {
				share, _ := stealSharesByName.LoadOrStore(name, 0.0)
				times.StealSeconds += share.(float64)
				times.TotalSeconds++
				return times
			}
		}
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.waitForPreferredLeaders()
		servers := f.listMetadataNodes()
		setStealShares := func(shares ...float64) {
			for index, share := range shares {
				stealSharesByName.Store(servers[index].Config.Name, share)
			}
		}
		setStealShares(0.5, 0, 0)
		time.Sleep(5 * time.Second)
		require.Empty(t, f.listDegradedNodes(), "steal time without a delay")
		setStealShares(0)
		time.Sleep(3 * time.Second)

		for _, server := range servers {
			f.setRaftDelay(server, 12*time.Millisecond)
		}
		for _, shares := range [][]float64{{0.4, 0.4, 0.4}, {0.25, 0.2, 0.2}, {0.25, 0, 0}} {
			setStealShares(shares...)
			time.Sleep(5 * time.Second)
			require.Empty(t, f.listDegradedNodes(), "steal shares %v", shares)
		}

		setStealShares(0.5, 0.1, 0.1)
		f.waitForLedCount(servers[0], 4*time.Second, func(count float64) bool { return count == 0 })
		// The successors win their elections a round trip later.
		time.Sleep(time.Second)
		electionCount := f.countElections()
		time.Sleep(30 * time.Second)
		require.Equal(t, electionCount, f.countElections())

		setStealShares(0.1)
		f.waitForLedCount(servers[0], 30*time.Second, func(count float64) bool { return count > 0 })
	})
}
