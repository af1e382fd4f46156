package cli

import (
	"context"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
)

func (a *application) newDrainCommand() *cobra.Command {
	const nextStep = "'cpstore status' shows it until it is empty and removed"
	drainNode := &cobra.Command{
		Use:   "node NAME",
		Short: "Move everything off a server, then remove it",
		Args:  cobra.ExactArgs(1),
		RunE: a.runAdminRequest(func(ctx context.Context, router *routing.Router, arguments []string) error {
			if err := admin.DrainNode(ctx, router, arguments[0]); err != nil {
				return err
			}
			return a.printResult(map[string]any{"node": arguments[0], "state": "draining"}, "draining node %s; %s", arguments[0], nextStep)
		}),
	}
	drainDisk := &cobra.Command{
		Use:   "disk ID",
		Short: "Move everything off a disk, then remove it",
		Args:  cobra.ExactArgs(1),
		RunE: a.runAdminRequest(func(ctx context.Context, router *routing.Router, arguments []string) error {
			diskID, err := strconv.ParseUint(arguments[0], 10, 32)
			if err != nil {
				return newUsageError("invalid disk ID %q, expected a number from 'cpstore status'", arguments[0])
			}
			if err := admin.DrainDisk(ctx, router, uint32(diskID)); err != nil {
				return err
			}
			return a.printResult(map[string]any{"disk_id": diskID, "state": "draining"}, "draining disk %d; %s", diskID, nextStep)
		}),
	}
	return newParentCommand("drain", "Empty and remove a server or a disk, online and irreversibly", drainNode, drainDisk)
}
