package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/metadata/recovery"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestRecoveryAdoptsFragmentsThatMovedToHardDisks(t *testing.T) {
	for _, isPaused := range []bool{true, false} {
		t.Run(fmt.Sprint("is_rebalancing_paused=", isPaused), func(t *testing.T) { requireAdoption(t, isPaused) })
	}
}

func requireAdoption(t *testing.T, isRebalancingPaused bool) {
	if testing.Short() && !isRebalancingPaused {
		t.Skip("simulates 20 minutes")
	}
	var servers tieredServers
	runWithCluster(t, servers.configureCluster, func(t *testing.T, f *fixture) {
		checkFragmentCount := func() error {
			fragmentCount := f.checkCluster(false).FragmentCount
			if fragmentCount != 6*objectCount {
				return fmt.Errorf("%d fragments are stored, expected %d", fragmentCount, 6*objectCount)
			}
			return nil
		}
		_, err := admin.UpdateSettings(t.Context(), f.router, func(settings *protocol.Settings) {
			settings.IsRebalancingPaused = isRebalancingPaused
		})
		require.NoError(t, err)
		time.Sleep(time.Second)
		f.requireClass("object-0", placement.Flash)
		nodes := f.ListNodes(config.RoleMetadata)
		nodes[0].Kill()
		servers.isFull[placement.Flash].Store(true)
		time.Sleep(4 * time.Minute)
		f.requireClass("object-0", placement.HardDisk)
		if isRebalancingPaused {
			require.NoError(t, checkFragmentCount())
		}
		// The source of a rebalanced fragment stays for one read lease, and an unconfirmed recovery would retain it.
		f.WaitUntil(5*time.Minute, checkFragmentCount)

		nodes[1].Kill()
		nodes[2].Kill()
		require.NoError(t, nodes[0].Start())
		options := recovery.Options{
			Router: f.NewNodeRouter("operator"), Addresses: nodes[0].Config.MetadataAddresses, IgnoresBackup: true,
		}
		require.NoError(t, recovery.RecoverGroups(t.Context(), options))
		f.waitUntilRepaired(time.Minute)
		f.requireReadable()
		if !isRebalancingPaused {
			time.Sleep(15 * time.Minute)
		}
		require.NoError(t, checkFragmentCount(), "neither an adoption nor a rebalance may leave a copy")
	})
}
