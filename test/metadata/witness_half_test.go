package metadata_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// useCoding configures as many storage servers as a stripe has fragments.
func useCoding(dataCount, parityCount uint32) func(*simcluster.Options) {
	return func(options *simcluster.Options) {
		options.StorageCount = int(dataCount + parityCount)
		options.Settings.DataFragments = dataCount
		options.Settings.ParityFragments = parityCount
	}
}

// With 2m members, m of them serve, but are no majority for a change.
func TestDrainReplacesDeadHalfOfTheWitnesses(t *testing.T) {
	for _, parityCount := range []uint32{1, 2, 3} {
		t.Run(fmt.Sprint("m=", parityCount), func(t *testing.T) {
			runSimulation(t, useCoding(parityCount, parityCount), func(t *testing.T, f *fixture) {
				f.putObjects()
				dead := f.listWitnessNodes()[:parityCount]
				memberIDs := f.refreshView().GetOldestWitnessSet().NodeIDs
				powerOffNodes(dead)
				require.False(t, f.recordCount(f.newWitnessClient("caller"), fencedCount))
				for range dead {
					require.NoError(t, f.AddStoppedNode(config.RoleStorage).Start())
				}
				time.Sleep(time.Minute)
				// The group is joint if a change has begun before the last heartbeats expired.
				require.Equal(t, memberIDs, f.refreshView().GetOldestWitnessSet().NodeIDs,
					"only a drain may omit a member")

				for _, node := range dead {
					require.NoError(t, admin.DrainNode(t.Context(), f.router, node.Config.Name))
				}
				f.waitForReplacement(dead...)
				f.requireFence(f.newWitnessClient("successor"))
				powerOffNodes(f.listMetadataNodes())
				f.startNodes(f.listMetadataNodes()[1:]...)
				f.requireContents()
			})
		})
	}
}

// The drained witness is the only one that has recorded the count of the last put.
func TestDrainOfDownWitnessHidesNoOldDisk(t *testing.T) {
	configure := func(options *simcluster.Options) {
		useCoding(1, 1)(options)
		options.MetadataCount = 6
		options.Settings.ShardCount = 1
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		time.Sleep(time.Minute)
		view := f.refreshView()
		var replicas []*simcluster.Node
		for _, replica := range view.Group(0).Replicas {
			replicas = append(replicas, f.GetNode(view.Node(replica.NodeID()).Name))
		}
		witnesses := f.listWitnessNodes()
		holder, rolledBack, lagging := replicas[0], replicas[1], replicas[2]
		powerOffNodes([]*simcluster.Node{lagging, witnesses[1]})
		time.Sleep(10 * time.Second)
		rollBack := f.prepareRollback(rolledBack)
		f.putObject("latest", 100)
		powerOffNodes([]*simcluster.Node{holder, rolledBack, witnesses[0]})
		f.startNodes(witnesses[1], f.AddStoppedNode(config.RoleStorage))
		time.Sleep(15 * time.Second)
		require.NoError(t, admin.DrainNode(t.Context(), f.router, witnesses[0].Config.Name))
		time.Sleep(15 * time.Second)
		rollBack()
		f.startNodes(lagging)
		time.Sleep(20 * time.Second)
		_, err := f.NewClient("reader").Stat(f.newContext(30*time.Second), bucketName, "latest")
		require.ErrorIs(t, err, client.ErrUnavailable)
	})
}
