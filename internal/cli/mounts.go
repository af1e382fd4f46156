package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
)

func (a *application) newForgetMountCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "forget-mount NODE MOUNT_POINT",
		Short: "Accept that a node's file system was removed on purpose",
		Long: "A node stores nothing below a mount point that 'cpstore status' lists as missing.\n" +
			"After this command it uses the directories there. An empty one counts as a new disk.",
		Args: cobra.ExactArgs(2),
		RunE: a.runAdminRequest(func(ctx context.Context, router *routing.Router, arguments []string) error {
			mount := clustermap.MissingMount{NodeName: arguments[0], MountPoint: arguments[1]}
			err := admin.ForgetMount(ctx, router, mount)
			if err != nil {
				return err
			}
			return a.printResult(mount, "forgot the mount at %s; start %s if it has exited",
				quoteText(mount.MountPoint), quoteText(mount.NodeName))
		}),
	}
}
