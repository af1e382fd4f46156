//go:build known

package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// A constant delay substitutes for packet loss. The three other replicas are a majority of each group.
func TestKnownIssueSecondServerWithSlowLinksKeepsItsGroups(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.MetadataCount, options.Settings.ReplicaCount, options.Settings.ShardCount = 5, 5, 10
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.waitForPreferredLeaders()
		first, second := f.listMetadataNodes()[0], f.listMetadataNodes()[1]
		f.delayRaftLinks(first)
		f.waitForLedCount(first, time.Minute, func(count float64) bool { return count == 0 })
		f.delayRaftLinks(second)
		time.Sleep(2 * time.Minute)
		require.Contains(t, f.listDegradedNodes(), first.Config.Name)
		ledCount := f.readMetric(second, "cpstore_raft_led_groups")
		testutil.RequireKnownIssue(t, ledCount > 0, "a second server with slow links still leads groups")
	})
}
