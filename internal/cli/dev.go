//go:build linux

package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/internal/cli/devcluster"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/config/inventory"
)

func (a *application) newDevCommand() *cobra.Command {
	var directory string
	options := devcluster.NewOptions()
	command := &cobra.Command{
		Use:   "dev --dir DIR",
		Short: "Run a local cluster, each node as its own process",
		Long: "Run a cluster on loopback until interrupted. Running it again on DIR brings back the data and " +
			"the flags.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			err := loadUnderFlags(command.LocalFlags(), func() error {
				return config.ReadFile(devcluster.GetOptionsPath(directory), &options)
			})
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			executable, err := os.Executable()
			if err != nil {
				return err
			}
			cluster, err := devcluster.Start(command.Context(), executable, directory, options)
			if err != nil {
				return err
			}
			defer cluster.Stop()
			fmt.Fprintf(a.stdout, "ready: %s=%s s3=%s status=%s\n", configEnvironmentVariable,
				filepath.Join(cluster.Directory, inventory.ClientFileName),
				strings.Join(cluster.S3Endpoints, ","), cluster.GetHTTPURL(cluster.Nodes[0]))
			// The nodes may all be restarted by hand, so their exit does not end the command.
			_ = a.watchProcesses(command.Context(), cluster.ListProcesses())
			<-command.Context().Done()
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&directory, "dir", "", "directory for the configuration, the data and the logs")
	flags.IntVar(&options.StorageNodeCount, "storage-nodes", options.StorageNodeCount, "number of storage servers")
	flags.IntVar(&options.MetadataNodeCount, "metadata-nodes", options.MetadataNodeCount, "number of metadata servers")
	flags.IntVar(&options.GatewayCount, "gateways", options.GatewayCount, "number of S3 gateways")
	flags.IntVar(&options.ZoneCount, "zones", options.ZoneCount, "number of zones that share the nodes; 0 for none")
	flags.IntVar(&options.BasePort, "base-port", options.BasePort, "first of 100 ports")
	flags.BoolVar(&options.TLS, "tls", false, "use TLS, with the CA in DIR/"+inventory.CAFileName)
	flags.Uint32Var(&options.Settings.ShardCount, "shards", options.Settings.ShardCount, "number of metadata shards")
	flags.DurationVar(
		&options.Settings.ReadLease.Duration, "read-lease", options.Settings.ReadLease.Duration,
		"how long a lookup protects its version",
	)
	addSettingsFlags(flags, &options.Settings)
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	return command
}
