package cli

import (
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/internal/node"
)

const recoveryWarning = "Acknowledged writes, deletes and key revocations that reached no survivor are LOST for good."

func (a *application) newRecoverCommand() *cobra.Command {
	var isLossAccepted bool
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
			environment := node.NewEnvironment(a.newLogger(slog.LevelInfo))
			if err := node.RecoverMetadata(command.Context(), nodeConfig, directories, environment); err != nil {
				return err
			}
			return a.printResult(map[string]any{"node": nodeConfig.Name, "is_recovered": true},
				"%s now holds every group. %s\nStart it, then the other metadata servers with empty directories, and run 'cpstore fsck'.", nodeConfig.Name, recoveryWarning)
		},
	}
	command.Flags().BoolVar(&isLossAccepted, "accept-data-loss", false, "confirm that the newest acknowledged writes may be lost")
	return command
}
