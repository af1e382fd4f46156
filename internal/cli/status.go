package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/cluster/survival"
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
	for _, section := range status.ListSummary(quoteText) {
		fmt.Fprintf(&text, "\n%s", formatSection(section.Label, section.Lines))
	}
	return text.String()
}

func formatSection(label string, lines []string) string {
	return fmt.Sprintf("%-14s%s", label+":", strings.Join(lines, "\n              "))
}

func formatSurvival(assessment survival.Assessment) string {
	return formatSection(admin.SurvivalLabel, assessment.ListLines())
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
