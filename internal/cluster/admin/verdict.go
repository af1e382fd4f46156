package admin

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// The values of Verdict.Level.
const (
	LevelHealthy  = "healthy"
	LevelDegraded = "degraded"
	LevelOutage   = "outage"
)

const (
	// SlowClientLatencyMs is the p99 from which clients count as slow. deploy/alerts.yml repeats it.
	SlowClientLatencyMs = 250
	// recentSampleCount samples of the history make up ClientActivity.
	recentSampleCount = 3
	recentPeriodMs    = 15_000
	maxListedNames    = 12
)

// Verdict is the overall state of a cluster. Drains and maintenance are not faults, though their effects may be.
type Verdict struct {
	Level string `json:"level"`
	// Outages says which requests cannot succeed.
	Outages []string `json:"outages,omitempty"`
	// Warnings names the faults that cost redundancy or speed.
	Warnings []string `json:"warnings,omitempty"`
}

// ClientActivity is what clients and gateways have measured in the last 15 seconds. Rates are means, and each latency
// is the highest of three 5-second intervals, or 0 without such operations.
type ClientActivity struct {
	OperationsPerSecond   float64 `json:"operations_per_second"`
	FailuresPerSecond     float64 `json:"failures_per_second"`
	WrittenBytesPerSecond float64 `json:"written_bytes_per_second"`
	ReadBytesPerSecond    float64 `json:"read_bytes_per_second"`
	PutP99Ms              float64 `json:"put_p99_ms,omitempty"`
	GetP99Ms              float64 `json:"get_p99_ms,omitempty"`
}

// summarizeClients returns nil if no client has reported recently.
func summarizeClients(history []*protocol.ActivitySample) *ClientActivity {
	recent := history[max(len(history)-recentSampleCount, 0):]
	// The history has a gap where the control leader was paused or deposed.
	for (len(recent) > 0) && (recent[len(recent)-1].UnixMs-recent[0].UnixMs >= recentPeriodMs) {
		recent = recent[1:]
	}
	if !slices.ContainsFunc(recent, func(sample *protocol.ActivitySample) bool { return sample.Clients != nil }) {
		return nil
	}
	activity := new(ClientActivity)
	sampleCount := float64(len(recent))
	for _, sample := range recent {
		activity.OperationsPerSecond += sample.Clients.GetOperationsPerSecond() / sampleCount
		activity.FailuresPerSecond += sample.Clients.GetFailuresPerSecond() / sampleCount
		activity.WrittenBytesPerSecond += sample.Clients.GetWrittenBytesPerSecond() / sampleCount
		activity.ReadBytesPerSecond += sample.Clients.GetReadBytesPerSecond() / sampleCount
		activity.PutP99Ms = max(activity.PutP99Ms, float64(sample.Clients.GetPutP99Us())/1000)
		activity.GetP99Ms = max(activity.GetP99Ms, float64(sample.Clients.GetGetP99Us())/1000)
	}
	return activity
}

// IsSlow reports whether either latency reaches SlowClientLatencyMs.
func (a *ClientActivity) IsSlow() bool { return max(a.PutP99Ms, a.GetP99Ms) >= SlowClientLatencyMs }

// FormatLatency formats a latency of which 0 means that nothing was measured.
func FormatLatency(milliseconds float64) string {
	if milliseconds == 0 {
		return "no data"
	}
	return humanize.SIWithDigits(milliseconds/1000, 1, "s")
}

func (s *Status) computeVerdict() Verdict {
	verdict := Verdict{Level: LevelHealthy, Outages: s.listOutages(), Warnings: s.listWarnings()}
	if len(verdict.Outages) > 0 {
		verdict.Level = LevelOutage
	} else if len(verdict.Warnings) > 0 {
		verdict.Level = LevelDegraded
	}
	return verdict
}

func (s *Status) listOutages() (outages []string) {
	if len(s.LeaderlessShardIDs) > 0 {
		outages = append(outages, fmt.Sprintf("Reads and writes fail in %d of %d shards, which have no leader: %s",
			len(s.LeaderlessShardIDs), s.ShardCount, formatList(s.LeaderlessShardIDs)))
	}
	if s.Witnesses.Outage != "" {
		outages = append(outages, s.Witnesses.Outage)
	}
	callers := s.describeEarlierClusterCallers()
	if callers != "" {
		outages = append(outages, "No bucket can be created or found; "+callers)
	}
	refusal := s.DescribePutRefusal()
	if refusal != "" {
		outages = append(outages, "Writes fail; "+refusal)
	}
	outages = append(outages, s.listShardOutages()...)
	if s.UnreadableStripeCount > 0 {
		outages = append(outages, s.describeUnreadable())
	}
	if s.HasUncheckedRuns {
		outages = append(outages, "Reads and listings of manifests fail; "+uncheckedRunsCause)
	}
	if s.hasLostEveryGateway() {
		outages = append(outages, "S3 requests fail: every gateway is down")
	}
	return outages
}

// describeEarlierClusterCallers returns "" unless such callers keep the cluster from serving.
func (s *Status) describeEarlierClusterCallers() string {
	hosts := s.Details.GetEarlierClusterHosts()
	if len(hosts) == 0 {
		return ""
	}
	return fmt.Sprintf("nodes or clients of an earlier cluster call from %s: run 'cpstore recover' or, after a "+
		"deliberate reinstallation, stop them and wait 30 s", formatList(hosts))
}

// hasLostEveryGateway is false for a cluster that has no gateway, or is removing its last ones.
func (s *Status) hasLostEveryGateway() bool {
	isUp := func(node NodeStatus) bool { return (node.Role == "gateway") && !node.IsDown }
	isExpected := func(node NodeStatus) bool { return (node.Role == "gateway") && (node.State != "draining") }
	return slices.ContainsFunc(s.Nodes, isExpected) && !slices.ContainsFunc(s.Nodes, isUp)
}

// describeUnreadable allows for a recovered shard's garbage, whose fragments its lost log entries may have deleted.
func (s *Status) describeUnreadable() string {
	cause := s.FormatStripeCount(s.UnreadableStripeCount) + " stripes have too few reachable fragments"
	if s.UnconfirmedRecoveryShardCount == 0 {
		return "Data is unreadable: " + cause
	}
	return "Data may be unreadable: " + cause + ". For read_lease after a recovery, that includes replaced " +
		"versions; 'cpstore fsck --list-unreadable' lists the affected objects"
}

func (s *Status) listWarnings() (warnings []string) {
	addWarningIf := func(condition bool, format string, arguments ...any) {
		if condition {
			warnings = append(warnings, fmt.Sprintf(format, arguments...))
		}
	}
	addNodes := func(description string, isAffected func(NodeStatus) bool) {
		var names []string
		for _, node := range s.Nodes {
			if isAffected(node) {
				names = append(names, node.Name)
			}
		}
		nodeCount := english.Plural(len(names), "node", "")
		addWarningIf(len(names) > 0, "%s %s: %s", nodeCount, description, formatList(names))
	}
	addWarningIf(s.IsPartial,
		"No control leader answers: failures are not detected, and buckets, keys and nodes cannot change")
	if s.Clients != nil {
		addWarningIf(s.Clients.FailuresPerSecond > 0, "Clients see errors: %.1f of %.1f operations/s fail",
			s.Clients.FailuresPerSecond, s.Clients.OperationsPerSecond)
		addWarningIf(s.Clients.IsSlow(), "Clients see slow requests: put p99 %s, get p99 %s",
			FormatLatency(s.Clients.PutP99Ms), FormatLatency(s.Clients.GetP99Ms))
	}
	addNodes("down", func(node NodeStatus) bool { return node.IsDown && node.MaintenanceEnd.IsZero() })
	addNodes("too slow to lead", func(node NodeStatus) bool { return node.IsSlow })
	addNodes("with a full metadata disk", func(node NodeStatus) bool { return node.MetadataDisk.IsFull() })
	addNodes("with a hung metadata disk", func(node NodeStatus) bool { return node.IsDiskHung })
	addNodes("without an answer from the witnesses", func(node NodeStatus) bool { return node.LacksGenerationLease })
	addNodes("not verified by the witnesses, for a cause that each one logs", NodeStatus.isOnlyUnverified)
	addNodes("refusing reads of audited buckets, since audit_log_directory cannot be written",
		func(node NodeStatus) bool { return node.IsReadLogFailing })
	addNodes("with a wrong clock", func(node NodeStatus) bool { return node.DescribeClockSkew() != "" })
	addNodes("with a failed disk", func(node NodeStatus) bool { return !node.IsDown && node.HasFailedDisk() })
	addWarningIf(s.Capacity.FullDiskCount > 0, "%s", english.Plural(s.Capacity.FullDiskCount, "full disk", ""))
	addWarningIf(s.UnderReplicatedShardCount > 0, "%d of %d Raft groups lack a replica",
		s.UnderReplicatedShardCount, s.ShardCount+1)
	addWarningIf(s.DegradedStripeCount > 0, "%s stripes lack a fragment", s.FormatStripeCount(s.DegradedStripeCount))
	addWarningIf(s.UncountedShardCount > 0, "%d of %d shards have not yet counted their stripes",
		s.UncountedShardCount, s.ShardCount)
	addWarningIf(s.UnconfirmedRecoveryShardCount > 0, "%s", s.DescribeRecovery())
	warnings = append(warnings, s.listPlacementProblems(suspendedWork{})...)
	warnings = append(warnings, s.Witnesses.Problems...)
	for _, divergence := range s.Divergences {
		warnings = append(warnings, divergence.String())
	}
	for _, mount := range s.MissingMounts {
		warnings = append(warnings, mount.String())
	}
	return append(warnings, s.DescribeSwappedDisks()...)
}

// HasFailedDisk reports whether a disk is offline, lost or missing, and neither draining nor replaced.
func (n NodeStatus) HasFailedDisk() bool {
	return slices.ContainsFunc(n.Disks, func(disk DiskStatus) bool {
		return slices.Contains([]string{"offline", "lost", stateMissing}, disk.GetCondition())
	})
}

// GetCondition returns "ok" or "offline" for an active disk, and otherwise its state.
func (d DiskStatus) GetCondition() string {
	switch {
	case d.State != "active":
		return d.State
	case d.IsOffline:
		return "offline"
	}
	return "ok"
}

// formatList joins the first maxListedNames elements, and counts the others.
func formatList[Element any](elements []Element) string {
	var texts []string
	for _, element := range elements[:min(len(elements), maxListedNames)] {
		texts = append(texts, fmt.Sprint(element))
	}
	text := strings.Join(texts, ", ")
	if len(elements) > maxListedNames {
		text += fmt.Sprintf(" and %d more", len(elements)-maxListedNames)
	}
	return text
}
