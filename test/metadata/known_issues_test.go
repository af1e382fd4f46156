//go:build known

package metadata_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestKnownIssueAbortedWriteAppearsAfterManyElections(t *testing.T) {
	// The storage servers keep the starts of this many terms.
	const electionCount = 32
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		err := f.recoverAfterAbortedPut(func(electLeader func()) {
			for range electionCount {
				electLeader()
			}
		})
		if err != nil {
			require.ErrorIs(t, err, client.ErrNotFound)
		}
		testutil.RequireKnownIssue(t, err == nil, "the aborted write exists after the recovery")
	})
}
