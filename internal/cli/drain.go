package cli

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// drainResult is the JSON output of the drain commands.
type drainResult struct {
	admin.DrainTarget
	State string `json:"state"`
}

// drainAction acts on target, which description names for the output.
type drainAction func(ctx context.Context, router *routing.Router, target admin.DrainTarget, description string) error

func (a *application) newDrainCommand() *cobra.Command {
	var isForced bool
	startDrain := func(
		ctx context.Context, router *routing.Router, target admin.DrainTarget, description string,
	) error {
		err := admin.StartDrain(ctx, router, target, isForced)
		if err != nil {
			return err
		}
		return a.printResult(drainResult{DrainTarget: target, State: "draining"},
			"draining %s; 'cpstore status' shows it until it is empty and removed", description)
	}
	commands := a.newDrainTargetCommands("Move everything off a %s, then remove it", startDrain)
	for _, command := range commands {
		command.Flags().BoolVar(&isForced, "force", false,
			"drain even if the other disks may lack the space, or the cluster would survive fewer failures")
	}
	cancel := newParentCommand("cancel", "Return a draining server or disk to service",
		a.newDrainTargetCommands("Cancel the drain of a %s", a.cancelDrain)...)
	return newParentCommand("drain", "Empty and remove a server or a disk, online", append(commands, cancel)...)
}

func (a *application) cancelDrain(
	ctx context.Context, router *routing.Router, target admin.DrainTarget, description string,
) error {
	err := admin.CancelDrain(ctx, router, target)
	if err != nil {
		return err
	}
	return a.printResult(drainResult{DrainTarget: target, State: "active"}, "%s is in service", description)
}

// newDrainTargetCommands returns the subcommands "node" and "disk". summaryFormat takes the kind of target.
func (a *application) newDrainTargetCommands(summaryFormat string, action drainAction) []*cobra.Command {
	node := &cobra.Command{
		Use:   "node NAME",
		Short: fmt.Sprintf(summaryFormat, "server"),
		Args:  cobra.ExactArgs(1),
		RunE: a.runAdminRequest(func(ctx context.Context, router *routing.Router, arguments []string) error {
			return action(ctx, router, admin.DrainTarget{NodeName: arguments[0]}, "node "+quoteText(arguments[0]))
		}),
	}
	disk := &cobra.Command{
		Use:   "disk ID",
		Short: fmt.Sprintf(summaryFormat, "disk"),
		Args:  cobra.ExactArgs(1),
		RunE: a.runAdminRequest(func(ctx context.Context, router *routing.Router, arguments []string) error {
			diskID, err := strconv.ParseUint(arguments[0], 10, 32)
			if (err != nil) || (diskID == 0) {
				return newUsageError("invalid disk ID %q, expected a number from 'cpstore status'", arguments[0])
			}
			return action(ctx, router, admin.DrainTarget{DiskID: protocol.DiskID(diskID)}, fmt.Sprint("disk ", diskID))
		}),
	}
	return []*cobra.Command{node, disk}
}
