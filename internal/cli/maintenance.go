package cli

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func (a *application) newMaintenanceCommand() *cobra.Command {
	var duration time.Duration
	var isForced bool
	start := &cobra.Command{
		Use:   "start node|machine|rack|zone NAME",
		Short: "Rebuild nothing for these servers, and pause rebalancing",
		Args:  cobra.ExactArgs(2),
		RunE: a.runAdminRequest(func(ctx context.Context, router *routing.Router, arguments []string) error {
			if duration < time.Second {
				return newUsageError("--for is %s, expected at least 1s", duration)
			}
			return a.setMaintenance(ctx, router, arguments, duration, isForced)
		}),
	}
	start.Flags().DurationVar(&duration, "for", 8*time.Hour, "end the maintenance after `DURATION` at the latest")
	start.Flags().BoolVar(&isForced, "force", false,
		"start even if stopping the servers would lose a metadata majority or make objects unreadable")
	end := &cobra.Command{
		Use:   "end node|machine|rack|zone NAME",
		Short: "End a maintenance",
		Args:  cobra.ExactArgs(2),
		RunE: a.runAdminRequest(func(ctx context.Context, router *routing.Router, arguments []string) error {
			return a.setMaintenance(ctx, router, arguments, 0, false)
		}),
	}
	return newParentCommand("maintenance", "Take servers down without a rebuild of their data", start, end)
}

func (a *application) setMaintenance(
	ctx context.Context, router *routing.Router, arguments []string, duration time.Duration, isForced bool,
) error {
	selector := admin.NodeSelector{Kind: arguments[0], Label: arguments[1]}
	if !slices.Contains([]string{"node", "machine", "rack", "zone"}, selector.Kind) {
		return newUsageError("invalid argument %q, expected node, machine, rack or zone", selector.Kind)
	}
	names, err := admin.SetMaintenance(ctx, router, selector, duration, isForced)
	if err != nil {
		return err
	}
	summary := "maintenance ended"
	if duration > 0 {
		summary = "in maintenance for " + duration.String()
	}
	result := map[string]any{"nodes": names, "is_in_maintenance": duration > 0}
	return a.printResult(result, "%s: %s", summary, quoteText(strings.Join(names, " ")))
}

func (a *application) newRebalanceCommand() *cobra.Command {
	newSubcommand := func(use, short, summary string, isPaused bool) *cobra.Command {
		return &cobra.Command{
			Use:   use,
			Short: short,
			Args:  cobra.NoArgs,
			RunE: a.runAdminRequest(func(ctx context.Context, router *routing.Router, _ []string) error {
				_, err := admin.UpdateSettings(ctx, router, func(settings *protocol.Settings) {
					settings.IsRebalancingPaused = isPaused
				})
				if err != nil {
					return err
				}
				return a.printResult(map[string]bool{"is_rebalancing_paused": isPaused}, "%s", summary)
			}),
		}
	}
	pause := newSubcommand("pause", "Stop moving data for balance; repair continues", "rebalancing is paused", true)
	resume := newSubcommand("resume", "Undo 'rebalance pause'", "rebalancing is resumed", false)
	return newParentCommand("rebalance", "Pause or resume the balancing of disks and metadata replicas", pause, resume)
}
