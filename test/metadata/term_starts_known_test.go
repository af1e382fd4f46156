//go:build known

package metadata_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestKnownIssueMissingTermStartsCountTowardQuorum(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		survivor, holders := f.abortWriteWithHalfOfStorage()
		f.loseAllMetadataExcept(survivor)
		f.clearStorageFaults()
		powerOffNodes(holders[1:])
		require.NoError(t, holders[0].GetFileSystem().Remove(f.getTermStartsPath(holders[0])))
		err := f.recoverGroups(nil)
		if err == nil {
			_, err = f.store.Stat(t.Context(), bucketName, abortedKey)
		}
		testutil.RequireKnownIssue(t, err == nil, "recover commits the aborted put")
	})
}
