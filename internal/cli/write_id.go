package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// clusterTimeTimeout is how long write-id waits for the cluster's time.
const clusterTimeTimeout = 3 * time.Second

func (a *application) newWriteIDCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "write-id",
		Short: "Generate an ID for --write-id",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			writeID := a.generateWriteID(command)
			return a.printResult(map[string]any{"write_id": writeID}, "%s", writeID)
		},
	}
}

// generateWriteID uses the cluster's time, or the machine's if no cluster is configured or reachable.
func (a *application) generateWriteID(command *cobra.Command) client.WriteID {
	writeID := client.NewWriteID()
	_, err := a.getConfigPath()
	if err != nil {
		return writeID
	}
	useClusterTime := a.runAdminRequest(func(ctx context.Context, router *routing.Router, _ []string) error {
		ctx, cancel := context.WithTimeout(ctx, clusterTimeTimeout)
		defer cancel()
		_, err := router.WaitForView(ctx, 1)
		writeID = protocol.NewUUIDv7(router.ReadTime())
		return err
	})
	err = useClusterTime(command, nil)
	if err != nil {
		fmt.Fprintf(a.stderr, "cpstore: warning: the write ID has the time of this machine's clock: %v\n", err)
	}
	return writeID
}
