package control

import (
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func gatherGauges(t *testing.T, registry *prometheus.Registry) map[string]float64 {
	families, err := registry.Gather()
	require.NoError(t, err)
	values := map[string]float64{}
	for _, family := range families {
		values[family.GetName()] = family.Metric[0].GetGauge().GetValue()
	}
	return values
}

func TestLeaderExportsEveryMetricOfTheAlertRules(t *testing.T) {
	f := newMapFixture(t)
	observed := newObservation()
	f.addStorageNodes(2)
	report := newUsableReport()
	report.OldestUnconfirmedAgeMs = 1_000_000
	report.FreeBytes = 10 * gibibyte
	report.UnreclaimedBytes = 8192
	observed.nodes[testStorageNodeID] = nodeObservation{heartbeat: newDiskHeartbeat(report)}
	observed.nodes[1] = nodeObservation{heartbeat: &protocol.HeartbeatRequest{Groups: []*protocol.GroupReport{
		{GroupId: 0, QueuedDeleteCount: 5, Repair: &protocol.RepairReport{DegradedStripeCount: 3}},
		{
			GroupId: 1, QueuedDeleteCount: 6,
			Repair: &protocol.RepairReport{DegradedStripeCount: 4, UnreadableStripeCount: 1},
		},
	}}}
	observed.indexReports(f.View)
	f.Node(1).IsSlow = true
	registry := prometheus.NewRegistry()
	m := newMetrics(registry)
	m.setStatus(buildStatus(f.View, observed))

	values := gatherGauges(t, registry)
	require.Subset(t, values, map[string]float64{
		"cpstore_cluster_oldest_unconfirmed_fragment_age_seconds": 1000,
		"cpstore_cluster_degraded_stripes":                        7,
		"cpstore_cluster_unreadable_stripes":                      1,
		"cpstore_cluster_unreclaimed_bytes":                       8192,
		"cpstore_cluster_queued_deletes":                          11,
		"cpstore_cluster_leaderless_shards":                       3,
		"cpstore_cluster_under_replicated_shards":                 5,
		"cpstore_cluster_down_nodes":                              2,
		"cpstore_cluster_slow_nodes":                              1,
		"cpstore_cluster_free_bytes":                              60 * gibibyte,
		"cpstore_cluster_max_disk_used_ratio":                     0.9,
	})
	rules, err := os.ReadFile("../../../deploy/alerts.yml")
	require.NoError(t, err)
	matches := regexp.MustCompile(`\((cpstore_cluster_\w+)`).FindAllSubmatch(rules, -1)
	require.NotEmpty(t, matches)
	for _, match := range matches {
		require.Contains(t, values, string(match[1]))
	}

	m.setStatus(nil)
	require.Empty(t, gatherGauges(t, registry))
}

func TestAlertRules(t *testing.T) {
	promtool, err := exec.LookPath("promtool")
	if err != nil {
		t.Skip("promtool is not on PATH")
	}
	output, err := exec.CommandContext(
		t.Context(), promtool, "test", "rules", "../../../deploy/alerts_test.yml",
	).CombinedOutput()
	require.NoError(t, err, string(output))
}
