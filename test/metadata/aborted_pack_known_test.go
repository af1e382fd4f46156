//go:build known

package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestKnownIssueAbortedFileOfPackWaitsForAStripeOfMachines(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.Settings.ShardCount = 1
		options.Settings.MinFragmentSize = 4 << 10
		options.StorageCount = 6
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.putPackWithRefusedFile()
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
