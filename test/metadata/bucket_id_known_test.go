//go:build known

package metadata_test

import (
	"slices"
	"testing"

	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// The intact servers keep the lost bucket's record, since the new one has an epoch that they have already seen.
func TestKnownIssueRepeatedBucketIDMisleadsKeyOfBothBuckets(t *testing.T) {
	runSimulation(t, configureRepeatedBucketID, func(t *testing.T, f *fixture) {
		hasObject := slices.Contains(f.repeatBucketID(false), nil)
		testutil.RequireKnownIssue(t, hasObject, "the new bucket shows an object of the lost one")
	})
}
