//go:build linux

package cli

import (
	"context"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/node"
)

const recoveryWarning = "Acknowledged writes, deletes and key revocations that reached no survivor are LOST for good."

func (a *application) newRecoverCommand() *cobra.Command {
	var isLossAccepted bool
	var retiredNames []string
	command := &cobra.Command{
		Use:   "recover --config FILE --accept-data-loss [DIR...]",
		Short: "Rebuild the metadata offline, after a majority of its disks is lost for good",
		Long: "Make the metadata server of --config the only voter of every group, with the newest replicas in its\n" +
			"data directory and in each DIR, a copy of another survivor's. Stop all clients and metadata servers first.\n\n" +
			recoveryWarning + "\nIf the missing disks can come back, restart them instead. See docs/operations.md.",
		RunE: func(command *cobra.Command, directories []string) error {
			if !isLossAccepted {
				return newUsageError("recover needs --accept-data-loss. %s", recoveryWarning)
			}
			nodeConfig, err := a.loadNodeConfig()
			if err != nil {
				return err
			}
			logger, closeLog := a.newLogger(slog.LevelInfo)
			defer closeLog()
			environment := node.NewEnvironment(logger)
			err = node.RecoverMetadata(command.Context(), nodeConfig, directories, environment, retiredNames...)
			if err != nil {
				return err
			}
			return a.printResult(map[string]any{"node": nodeConfig.Name, "is_recovered": true},
				"%s now holds every group. %s\nStart it, then the other metadata servers with empty directories.\n"+
					"No fragment is deleted until you run 'cpstore confirm-recovery'. See docs/operations.md.",
				nodeConfig.Name, recoveryWarning)
		},
	}
	command.Flags().BoolVar(&isLossAccepted, "accept-data-loss", false, "confirm that the newest acknowledged writes may be lost")
	command.Flags().StringArrayVar(&retiredNames, "retired", nil,
		"`NAME` of a server that the survivors list but that no longer exists; repeatable")
	return command
}

func (a *application) newConfirmRecoveryCommand() *cobra.Command {
	var isForced bool
	command := &cobra.Command{
		Use:   "confirm-recovery",
		Short: "Accept the recovered metadata, and resume reclamation",
		Long: "After 'cpstore recover', no fragment is deleted, so the recovery can be repeated from a better copy.\n" +
			"This command irreversibly lets the cluster delete the fragments that its metadata does not reference.",
		Args: cobra.NoArgs,
		RunE: a.runAdminRequest(func(ctx context.Context, router *routing.Router, _ []string) error {
			shardCount, err := admin.ConfirmRecovery(ctx, router, isForced)
			if err != nil {
				return err
			}
			result := map[string]any{"confirmed_shard_count": shardCount}
			return a.printResult(result, "confirmed the recovery of %d shards", shardCount)
		}),
	}
	command.Flags().BoolVar(&isForced, "force", false, "confirm although stripes lack fragments that may yet be found")
	return command
}
