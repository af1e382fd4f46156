//go:build known

package metadata_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestKnownIssueRecoveryRefusesAfterTermStartEviction(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.loseMajorityWithEvictedTermStart()
		err := f.recoverGroups(nil)
		if err != nil {
			require.ErrorContains(t, err, "--accept-unverified-writes")
		}
		testutil.RequireKnownIssue(t, err != nil, "recover refuses the survivor")
	})
}

func TestKnownIssueServerThatMissedARestoreDeletesLaterReplicas(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		source := f.restoreWithoutSurvivors(1)
		f.emptyNodes(f.listMetadataNodes()[:2]...)
		require.NoError(t, f.recoverGroups(source))
		_, err := f.readObject(t.Context(), "key-0")
		if err != nil {
			require.ErrorIs(t, err, client.ErrNotFound)
		}
		testutil.RequireKnownIssue(t, err != nil, "the returned server has deleted the later puts")
	})
}
