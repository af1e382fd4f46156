//go:build known

package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// The saved file would take more space as 3+2 than the whole pack does as 4+2.
func TestKnownIssueAbortedFileOfPackWaitsForAStripeOfMachines(t *testing.T) {
	runSimulation(t, configureStripeOfMachines, func(t *testing.T, f *fixture) {
		f.putPackWithRefusedFile(packedFileSize / 20)
		stopped := f.GetNode("storage-6")
		stopped.PowerOff()
		time.Sleep(15 * time.Minute)
		testutil.RequireKnownIssue(t, f.sumMetric(rewrittenPacksMetric) == 0, "the pack keeps the refused file")

		f.startNodes(stopped)
		time.Sleep(5 * time.Minute)
		require.Equal(t, 1, f.sumMetric(rewrittenPacksMetric))
		f.requireContents()
	})
}
