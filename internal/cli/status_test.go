package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
)

func TestStatusTextShowsClockSkew(t *testing.T) {
	text := formatStatus(&admin.Status{Nodes: []admin.NodeStatus{
		{Name: "storage-1", State: "active", ClockSkewMs: -120_003},
		{Name: "storage-2", State: "active", ClockSkewMs: admin.MaxNormalClockSkew.Milliseconds()},
	}})
	require.Regexp(t, `storage-1 +active, clock 2m0s behind`, text)
	require.Equal(t, 1, strings.Count(text, "clock"))
}

func TestStatusTextGroupsRecommendedSysctls(t *testing.T) {
	text := formatStatus(&admin.Status{Nodes: []admin.NodeStatus{
		{Name: "storage-1"},
		{Name: "storage-2", RecommendedSysctls: []string{"net.core.somaxconn=4096"}},
		{Name: "storage-3", RecommendedSysctls: []string{"net.core.somaxconn=4096"}},
	}})
	require.Contains(t, text, "set net.core.somaxconn=4096 on 2 of 3 nodes, such as storage-2")
}

func TestStatusTextCountsTheControlGroupAmongTheGroups(t *testing.T) {
	text := formatStatus(&admin.Status{ShardCount: 16, UnderReplicatedShardCount: 17})
	require.Contains(t, text, "16 and the control group; of these 17 groups, 17 under-replicated, 0 without a leader\n")
}

func TestStatusTextShowsNoSizeOfAnUnreachableDisk(t *testing.T) {
	text := formatStatus(&admin.Status{Nodes: []admin.NodeStatus{
		{Name: "storage-1", IsDown: true, Disks: []admin.DiskStatus{{ID: 1, State: "active"}}},
		{Name: "storage-2", Disks: []admin.DiskStatus{{ID: 2, State: "active", IsOffline: true}}},
		{Name: "storage-3", Disks: []admin.DiskStatus{{ID: 3, State: "active"}}},
	}})
	for _, expected := range []string{"disk 1: size unknown", "disk 2: size unknown", "disk 3: 0 B"} {
		require.Contains(t, text, expected)
	}
}

func TestStatusWithoutAMetadataMajority(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		require.Regexp(t, "^HEALTHY at ", f.runCommand(exitSuccess, "status", "--wait", "1m").stdout)
		f.GetNode("metadata-1").Kill()
		f.Network.Isolate("metadata-3")
		time.Sleep(5 * time.Second)

		startTime := time.Now()
		text := f.runCommand(exitUnavailable, "status").stdout
		require.Less(t, time.Since(startTime), 5*time.Second)
		require.Regexp(t, "^OUTAGE at ", text)
		require.Contains(t, text, "3 of 3 shards, which have no leader: 0, 1, 2\n")
		require.Contains(t, text, "2 nodes down: metadata-1, metadata-3\n")

		text = f.runCommand(exitUnavailable, "status", "--json").stdout
		require.Contains(t, text, `"is_partial":true`)
		require.Contains(t, text, `"under_replicated_shard_count":4`)
	})
}
