//go:build known

package metadata_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// Releases before v0.4.0 saved no term starts. The test substitutes for one by undoing the saves of the abort.
func TestKnownIssueRecoveryCommitsWriteAbortedWithoutTermStarts(t *testing.T) {
	runSimulation(t, delayWitnessGroup(new(atomic.Bool)), func(t *testing.T, f *fixture) {
		storageNodes := f.ListNodes(config.RoleStorage)
		var initialDisks []*filesystem.Memory
		for _, node := range storageNodes {
			initialDisks = append(initialDisks, node.GetFileSystem().Clone())
		}
		survivor, _ := f.abortWriteWithBareQuorum()
		f.loseAllMetadataExcept(survivor)
		f.clearStorageFaults()
		powerOffNodes(storageNodes)
		for index, node := range storageNodes {
			f.restoreTermStarts(node, initialDisks[index])
		}
		time.Sleep(5 * time.Second)
		require.False(t, f.router.View().HasWitnessGroup())
		require.NoError(t, f.recoverGroups(nil))
		_, err := f.store.Stat(t.Context(), bucketName, abortedKey)
		testutil.RequireKnownIssue(t, err == nil, "the aborted put has committed")
	})
}
