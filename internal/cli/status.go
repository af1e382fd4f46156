package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/cluster/survival"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func (a *application) newStatusCommand() *cobra.Command {
	var waitTimeout time.Duration
	command := &cobra.Command{
		Use:   "status",
		Short: "Show a verdict, the nodes, the shards, repair and reclamation",
		Args:  cobra.NoArgs,
		RunE: a.runWithRouter(func(ctx context.Context, router *routing.Router, _ []string) error {
			status, err := a.readStatus(ctx, router, waitTimeout)
			if status == nil {
				return err
			}
			return errors.Join(err, a.printResult(status, "%s", formatStatus(status)))
		}),
	}
	command.Flags().DurationVar(&waitTimeout, "wait", 0,
		"wait up to `DURATION` until puts succeed and nothing is down, degraded or draining; otherwise exit with 1")
	return command
}

// readStatus may return a status together with an error.
func (a *application) readStatus(
	ctx context.Context, router *routing.Router, waitTimeout time.Duration,
) (*admin.Status, error) {
	if waitTimeout != 0 {
		ctx, cancel := context.WithTimeout(ctx, waitTimeout)
		defer cancel()
		return admin.WaitUntilHealthy(ctx, router)
	}
	// An operator needs a prompt answer in an outage, whereas a program may rely on the retries.
	minWait := admin.ShortLeaderWait
	if a.isJSON {
		minWait = a.requestTimeout
	}
	return admin.DiagnoseCluster(ctx, router, minWait, a.requestTimeout)
}

func writeVerdict(text *strings.Builder, verdict admin.Verdict) {
	fmt.Fprintf(text, "%s at %s\n", strings.ToUpper(verdict.Level), time.Now().UTC().Format(time.RFC3339))
	for _, finding := range slices.Concat(verdict.Outages, verdict.Warnings) {
		fmt.Fprintf(text, "  %s\n", quoteText(finding))
	}
	fmt.Fprintln(text)
}

func writeClientActivity(text *strings.Builder, clients *admin.ClientActivity) {
	if clients == nil {
		return
	}
	fmt.Fprintf(text, "clients:      %.1f operations/s, %.1f errors/s; put p99 %s, get p99 %s",
		clients.OperationsPerSecond, clients.FailuresPerSecond,
		admin.FormatLatency(clients.PutP99Ms), admin.FormatLatency(clients.GetP99Ms))
	fmt.Fprintf(text, "; %s/s written, %s/s read\n",
		humanize.IBytes(uint64(clients.WrittenBytesPerSecond)), humanize.IBytes(uint64(clients.ReadBytesPerSecond)))
}

func formatStatus(status *admin.Status) string {
	var text strings.Builder
	writeVerdict(&text, status.Verdict)
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tADDRESS\tRACK\tVERSION\tSTATE\tDETAILS")
	// Comparing lengths first puts storage-9 before storage-10.
	slices.SortFunc(status.Nodes, func(a, b admin.NodeStatus) int {
		return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
	})
	for _, node := range status.Nodes {
		state := node.State
		details := ""
		if node.IsDown {
			state += ", down"
		}
		if status.IsPartial && (node.Role == "gateway") {
			state += ", not polled"
		}
		if !node.MaintenanceEnd.IsZero() {
			state += ", in maintenance until " + node.MaintenanceEnd.Format(time.RFC3339)
		}
		if node.IsSlow {
			state += ", slow"
		}
		skew := node.DescribeClockSkew()
		if skew != "" {
			state += ", " + skew
		}
		if node.ReplicaCount > 0 {
			details = fmt.Sprintf("leads %d of %d groups", node.LeaderCount, node.ReplicaCount)
		}
		if node.MetadataDisk != nil {
			details = strings.TrimPrefix(details+", "+humanize.IBytes(node.MetadataDisk.FreeBytes)+" free", ", ")
		}
		if node.MetadataDisk.IsFull() {
			state += ", full"
		}
		var disks []string
		for _, disk := range node.Disks {
			disks = append(disks, formatDisk(disk, node.IsDown))
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s%s\n", quoteText(node.Name), quoteText(node.Address),
			quoteText(node.FormatLocation()), quoteText(node.Version), state, details, strings.Join(disks, ", "))
	}
	table.Flush()
	capacity := status.Capacity
	repair := status.Repair
	reclamation := status.Reclamation
	fmt.Fprintf(&text, "\nobjects:      %d, %s\n", status.ObjectCount, humanize.IBytes(status.ObjectBytes))
	if len(status.LeaderlessShardIDs) > 0 {
		fmt.Fprintf(&text, "              not counting %d shards without a leader\n", len(status.LeaderlessShardIDs))
	}
	if status.ObjectLayout == protocol.ObjectLayout1 {
		fmt.Fprintln(&text, "              new objects are not encrypted; once every node and client runs v0.5.0, run")
		fmt.Fprintln(&text, "              'cpstore settings --object-layout 2'")
	}
	writeClientActivity(&text, status.Clients)
	fmt.Fprintf(
		&text, "capacity:     %s stored, %s free\n", humanize.IBytes(capacity.StoredBytes),
		humanize.IBytes(capacity.FreeBytes),
	)
	if capacity.FlashTotalBytes > 0 && capacity.FlashTotalBytes < capacity.TotalBytes {
		fmt.Fprintf(&text, "              flash has %s of %s free\n",
			humanize.IBytes(capacity.FlashFreeBytes), humanize.IBytes(capacity.FlashTotalBytes))
	}
	refusal := status.DescribePutRefusal()
	if refusal != "" {
		fmt.Fprintf(&text, "              %s\n", refusal)
	}
	for _, mount := range status.MissingMounts {
		fmt.Fprintf(&text, "mounts:       %s\n", mount)
	}
	for _, description := range status.DescribeSwappedDisks() {
		fmt.Fprintf(&text, "mounts:       %s\n", description)
	}
	writeOfflineReasons(&text, status.Nodes)
	fmt.Fprintf(&text,
		"shards:       %d and the control group; of these %d groups, %d under-replicated, %d without a leader\n",
		status.ShardCount, status.ShardCount+1, status.UnderReplicatedShardCount, status.LeaderlessShardCount)
	if status.BalancingShardCount > 0 {
		fmt.Fprintf(&text, "              %d move a replica for balance\n", status.BalancingShardCount)
	}
	for _, divergence := range status.Divergences {
		fmt.Fprintf(&text, "              %s\n", divergence)
	}
	fmt.Fprintf(&text, "replicas:     %d of each group\n", status.Redundancy.ReplicaCount)
	fmt.Fprintf(&text, "coding:       %s\n", strings.Join(status.Redundancy.DescribeCoding(), "\n              "))
	fmt.Fprintf(&text, "witnesses:    %s\n", quoteText(status.Witnesses.String()))
	fmt.Fprintf(&text, "stripes:      %s degraded, %s unreadable\n",
		status.FormatStripeCount(status.DegradedStripeCount), status.FormatStripeCount(status.UnreadableStripeCount))
	if status.UncountedShardCount > 0 {
		fmt.Fprintf(&text, "              %d shards are not yet counted\n", status.UncountedShardCount)
	}
	fmt.Fprintln(&text, formatSurvival(status.Survival))
	notice := status.DescribeRecovery()
	if notice != "" {
		fmt.Fprintf(&text, "recovery:     %s\n", notice)
	}
	fmt.Fprintf(&text, "backup:       %s\n", status.Backup)
	fmt.Fprintf(&text, "repair:       %d fragments rebuilt, %s/s; %d disks lost, %d draining\n",
		repair.RepairedFragmentCount, humanize.IBytes(uint64(repair.BytesPerSecond)), repair.LostDiskCount,
		repair.DrainingDiskCount)
	if status.IsRebalancingPaused {
		fmt.Fprintln(&text, "              rebalancing is paused")
	}
	for _, drain := range status.Drains {
		fmt.Fprintf(&text, "drain:        %s: %s\n", quoteText(drain.FormatTarget()), drain.Description)
	}
	fmt.Fprintf(&text, "reclamation:  %d deletes queued, %d fragments unconfirmed (oldest %.0f s)",
		reclamation.QueuedDeleteCount, reclamation.UnconfirmedFragmentCount, reclamation.OldestUnconfirmedAgeSeconds)
	fmt.Fprintf(&text, ", %s being freed", humanize.IBytes(reclamation.UnreclaimedBytes))
	writeRecommendedSysctls(&text, status.Nodes)
	return text.String()
}

func formatSurvival(assessment survival.Assessment) string {
	return "survives:     " + strings.Join(assessment.ListLines(), "\n              ")
}

func writeOfflineReasons(text *strings.Builder, nodes []admin.NodeStatus) {
	for _, node := range nodes {
		for _, disk := range node.Disks {
			if disk.OfflineReason != "" {
				fmt.Fprintf(text, "offline:      %s of %s: %s\n",
					quoteText(disk.Path), quoteText(node.Name), quoteText(disk.OfflineReason))
			}
		}
	}
}

func writeRecommendedSysctls(text *strings.Builder, nodes []admin.NodeStatus) {
	namesBySetting := map[string][]string{}
	for _, node := range nodes {
		for _, setting := range node.RecommendedSysctls {
			namesBySetting[setting] = append(namesBySetting[setting], node.Name)
		}
	}
	for _, setting := range slices.Sorted(maps.Keys(namesBySetting)) {
		names := namesBySetting[setting]
		fmt.Fprintf(text, "\nkernel:       set %s on %d of %d nodes, such as %s",
			quoteText(setting), len(names), len(nodes), quoteText(names[0]))
	}
}

func formatDisk(disk admin.DiskStatus, isNodeDown bool) string {
	if disk.ID == 0 {
		return fmt.Sprintf("disk at %s %s", quoteText(disk.Path), disk.State)
	}
	size := humanize.IBytes(disk.StoredBytes)
	if isNodeDown || disk.IsOffline {
		// Without a report, StoredBytes comes from the map, which omits small and recent changes.
		size = "size unknown"
	}
	description := fmt.Sprintf("disk %d: %s", disk.ID, size)
	if disk.Class != "" && disk.Class != "unknown" {
		description += " (" + disk.Class + ")"
	}
	if disk.IsOffline || disk.State != "active" {
		description += " at " + quoteText(disk.Path)
	}
	if disk.State != "active" {
		description += " " + disk.State
	}
	if disk.IsOffline {
		description += " offline"
	}
	return description
}

func (a *application) newLocateCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "locate BUCKET/KEY",
		Short: "Show an object's shard, its leader and the servers of its first stripes",
		Args:  cobra.ExactArgs(1),
		RunE: a.runAdminRequest(func(ctx context.Context, router *routing.Router, arguments []string) error {
			bucket, key, err := parseObjectPath(arguments[0])
			if err != nil {
				return err
			}
			location, err := admin.Locate(ctx, router, bucket, key)
			if err != nil {
				return err
			}
			var stripes strings.Builder
			for _, stripe := range location.Stripes {
				fmt.Fprintf(&stripes, "\nstripe at %d: %d+%d on %s", stripe.Offset,
					stripe.DataFragmentCount, len(stripe.Nodes)-stripe.DataFragmentCount,
					quoteText(strings.Join(stripe.Nodes, " ")))
			}
			return a.printResult(
				location, "shard: %d\nleader: %s%s", location.ShardID, quoteText(location.Leader), &stripes,
			)
		}),
	}
}
