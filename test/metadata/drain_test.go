package metadata_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func configureOneSpareServer(options *simcluster.Options) {
	options.StorageCount = 7
	options.MetadataCount = 4
	options.Settings.ReadLease.Duration = time.Minute
}

func TestDrainWithoutCapacityIsRefused(t *testing.T) {
	runSimulation(t, configureOneSpareServer, func(t *testing.T, f *fixture) {
		for _, node := range f.ListNodes(config.RoleStorage) {
			node.GetFileSystem().SetCapacity(32 << 20)
		}
		for index := 0; f.readStatus().Capacity.FreeBytes > 7*(protocol.MaxFragmentBytes+2<<20); index++ {
			f.putObject(fmt.Sprint("key-", index), 2<<20)
			time.Sleep(time.Second)
		}
		require.ErrorContains(t, admin.DrainNode(t.Context(), f.router, "storage-1"), "the drain would leave space for")
		f.putFullStripes("after-", 1)
	})
}

func TestCancelledDrainAcceptsFragmentsAgain(t *testing.T) {
	runSimulation(t, configureOneSpareServer, func(t *testing.T, f *fixture) {
		f.putFullStripes("before-", 20)
		targets := []admin.DrainTarget{{NodeName: "storage-1"}, {NodeName: "metadata-1"}}
		require.NoError(t, admin.StartDrain(t.Context(), f.router, targets[0], false))
		time.Sleep(10 * time.Second)
		require.NoError(t, admin.StartDrain(t.Context(), f.router, targets[1], false))
		for _, target := range targets {
			require.NoError(t, admin.CancelDrain(t.Context(), f.router, target))
		}
		f.requireHealthWithin(time.Minute)

		// Every stripe now needs storage-1.
		f.GetNode("storage-2").Kill()
		f.putFullStripes("after-", 20)
		f.startNodes(f.GetNode("storage-2"))

		require.NoError(t, admin.StartDrain(t.Context(), f.router, targets[0], false))
		f.requireHealthWithin(5 * time.Minute)
		require.ErrorContains(t, admin.CancelDrain(t.Context(), f.router, targets[0]), "has finished")
		for _, name := range []string{"storage-1", "storage-2", "storage-3"} {
			f.GetNode(name).Kill()
		}
		f.requireContents()
	})
}
