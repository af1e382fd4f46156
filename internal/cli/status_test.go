package cli

import (
	"strings"
	"testing"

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
