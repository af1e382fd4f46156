package metadata_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
