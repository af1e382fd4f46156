//go:build known

package metadata_test

import (
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// The storage servers get the state files of v0.3.0, which saves no term starts.
func TestKnownIssueRecoveryCommitsAbortOfEarlierRelease(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		survivor, holders := f.abortWriteWithHalfOfStorage()
		f.loseAllMetadataExcept(survivor)
		f.clearStorageFaults()
		for _, holder := range holders {
			filePath := f.getTermStartsPath(holder)
			require.NoError(t, holder.GetFileSystem().Remove(filePath))
			require.NoError(t, holder.GetFileSystem().Remove(path.Join(path.Dir(filePath), "term-start-index")))
		}
		err := f.recoverGroups(nil)
		if err == nil {
			_, err = f.store.Stat(t.Context(), bucketName, abortedKey)
		}
		testutil.RequireKnownIssue(t, err == nil, "recover commits the aborted put")
	})
}

func TestKnownIssueOldStorageDirectoryCountsTowardQuorum(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		holder := f.ListNodes(config.RoleStorage)[0]
		filePath := f.getTermStartsPath(holder)
		indexPath := path.Join(path.Dir(filePath), "term-start-index")
		oldIndex, err := filesystem.ReadFile(holder.GetFileSystem(), indexPath)
		require.NoError(t, err)
		survivor, holders := f.abortWriteWithHalfOfStorage()
		f.loseAllMetadataExcept(survivor)
		f.clearStorageFaults()
		powerOffNodes(holders[1:])
		require.NoError(t, holder.GetFileSystem().Remove(filePath))
		require.NoError(t, filesystem.ReplaceFile(holder.GetFileSystem(), indexPath, oldIndex))
		err = f.recoverGroups(nil)
		if err == nil {
			_, err = f.store.Stat(t.Context(), bucketName, abortedKey)
		}
		testutil.RequireKnownIssue(t, err == nil, "recover commits the aborted put")
	})
}
