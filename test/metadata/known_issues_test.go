//go:build known

package metadata_test

import (
	"testing"

	"github.com/stretchr/testify/require"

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
