package metadata_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
)

func TestHealthWaitsForDrainButNotForBalance(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		added := f.AddNode(config.RoleMetadata)
		for !added.GetRunning().IsReady() {
			time.Sleep(time.Millisecond)
		}
		// While its snapshots are stalled, its replicas remain learners.
		stallEndTime := time.Now().Add(30 * time.Second)
		added.GetFileSystem().SetFaultHook(func(operation filesystem.Operation, path string) error {
			if operation == filesystem.OperationSync && strings.Contains(path, "/raft/snapshots/") {
				time.Sleep(time.Until(stallEndTime))
			}
			return nil
		})
		time.Sleep(5 * time.Second)
		status, err := admin.WaitUntilHealthy(f.newContext(10*time.Second), f.router)
		require.NoError(t, err)
		require.Positive(t, status.BalancingShardCount)
		require.True(t, added.GetRunning().IsReady())

		require.NoError(t, admin.DrainNode(t.Context(), f.router, "metadata-1"))
		_, err = admin.WaitUntilHealthy(f.newContext(10*time.Second), f.router)
		require.ErrorContains(t, err, "5 under-replicated groups")
		f.requireHealthWithin(5 * time.Minute)
		f.requireContents()
	})
}
