package admin

import (
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// The labels of the sections that the status page shows in another form.
const (
	SurvivalLabel = "survives"
	DrainLabel    = "drain"
)

// Section is a part of the summary that `cpstore status` and the status page show.
type Section struct {
	Label string
	Lines []string
}

// summary collects sections. quote is applied to the text that users and servers supply.
type summary struct {
	*Status
	sections []Section
	quote    func(string) string
}

// ListSummary returns the sections in order. A label may repeat.
func (s *Status) ListSummary(quote func(string) string) []Section {
	builder := &summary{Status: s, quote: quote}
	builder.addUsage()
	builder.addDiskFaults()
	builder.addRedundancy()
	builder.addBackgroundWork()
	builder.addRecommendedSysctls()
	return builder.sections
}

func (s *summary) addSection(label, format string, arguments ...any) {
	s.sections = append(s.sections, Section{Label: label})
	s.addLine(format, arguments...)
}

func (s *summary) addLine(format string, arguments ...any) {
	section := &s.sections[len(s.sections)-1]
	section.Lines = append(section.Lines, fmt.Sprintf(format, arguments...))
}

func (s *summary) addUsage() {
	s.addSection("objects", "%d, %s", s.ObjectCount, humanize.IBytes(s.ObjectBytes))
	if len(s.LeaderlessShardIDs) > 0 {
		s.addLine("not counting %d shards without a leader", len(s.LeaderlessShardIDs))
	}
	if s.ObjectLayout == protocol.ObjectLayout1 {
		s.addLine("new objects are not encrypted; once every node and client runs v0.5.0, run")
		s.addLine("'cpstore settings --object-layout 2'")
	}
	if clients := s.Clients; clients != nil {
		s.addSection("clients", "%.1f operations/s, %.1f errors/s; put p99 %s, get p99 %s; %s/s written, %s/s read",
			clients.OperationsPerSecond, clients.FailuresPerSecond,
			FormatLatency(clients.PutP99Ms), FormatLatency(clients.GetP99Ms),
			humanize.IBytes(uint64(clients.WrittenBytesPerSecond)), humanize.IBytes(uint64(clients.ReadBytesPerSecond)))
	}
	capacity := s.Capacity
	s.addSection("capacity", "%s stored, %s free",
		humanize.IBytes(capacity.StoredBytes), humanize.IBytes(capacity.FreeBytes))
	if (capacity.FlashTotalBytes > 0) && (capacity.FlashTotalBytes < capacity.TotalBytes) {
		s.addLine("flash has %s of %s free",
			humanize.IBytes(capacity.FlashFreeBytes), humanize.IBytes(capacity.FlashTotalBytes))
	}
	refusal := s.DescribePutRefusal()
	if refusal != "" {
		s.addLine("%s", refusal)
	}
}

func (s *summary) addDiskFaults() {
	for _, mount := range s.MissingMounts {
		s.addSection("mounts", "%s", mount)
	}
	for _, description := range s.DescribeSwappedDisks() {
		s.addSection("mounts", "%s", description)
	}
	for _, node := range s.Nodes {
		for _, disk := range node.Disks {
			if disk.OfflineReason != "" {
				s.addSection("offline", "%s of %s: %s",
					s.quote(disk.Path), s.quote(node.Name), s.quote(disk.OfflineReason))
			}
		}
	}
}

func (s *summary) addRedundancy() {
	s.addSection("shards", "%d and the control group; of these %d groups, %d under-replicated, %d without a leader",
		s.ShardCount, s.ShardCount+1, s.UnderReplicatedShardCount, s.LeaderlessShardCount)
	if s.BalancingShardCount > 0 {
		s.addLine("%d move a replica for balance", s.BalancingShardCount)
	}
	for _, divergence := range s.Divergences {
		s.addLine("%s", divergence)
	}
	s.addSection("replicas", "%d of each group", s.Redundancy.ReplicaCount)
	s.sections = append(s.sections, Section{Label: "coding", Lines: s.Redundancy.DescribeCoding()})
	s.addSection("witnesses", "%s", s.quote(s.Witnesses.String()))
	s.addSection("stripes", "%s degraded, %s unreadable",
		s.FormatStripeCount(s.DegradedStripeCount), s.FormatStripeCount(s.UnreadableStripeCount))
	if s.UncountedShardCount > 0 {
		s.addLine("%d shards are not yet counted", s.UncountedShardCount)
	}
	s.sections = append(s.sections, Section{Label: SurvivalLabel, Lines: s.Survival.ListLines()})
	notice := s.DescribeRecovery()
	if notice != "" {
		s.addSection("recovery", "%s", notice)
	}
	s.addSection("backup", "%s", s.Backup)
}

func (s *summary) addBackgroundWork() {
	repair := s.Repair
	s.addSection("repair", "%d fragments rebuilt, %s/s; %d disks lost, %d draining", repair.RepairedFragmentCount,
		humanize.IBytes(uint64(repair.BytesPerSecond)), repair.LostDiskCount, repair.DrainingDiskCount)
	if s.IsRebalancingPaused {
		s.addLine("rebalancing is paused")
	}
	for _, drain := range s.Drains {
		s.addSection(DrainLabel, "%s: %s", s.quote(drain.FormatTarget()), drain.Description)
	}
	reclamation := s.Reclamation
	s.addSection("reclamation", "%d deletes queued, %d fragments unconfirmed (oldest %.0f s), %s being freed",
		reclamation.QueuedDeleteCount, reclamation.UnconfirmedFragmentCount, reclamation.OldestUnconfirmedAgeSeconds,
		humanize.IBytes(reclamation.UnreclaimedBytes))
}

func (s *summary) addRecommendedSysctls() {
	namesBySetting := map[string][]string{}
	for _, node := range s.Nodes {
		for _, setting := range node.RecommendedSysctls {
			namesBySetting[setting] = append(namesBySetting[setting], node.Name)
		}
	}
	for _, setting := range slices.Sorted(maps.Keys(namesBySetting)) {
		names := namesBySetting[setting]
		s.addSection("kernel", "set %s on %d of %d nodes, such as %s",
			s.quote(setting), len(names), len(s.Nodes), s.quote(names[0]))
	}
}
