package admin

import (
	"context"
	"path"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// ForgetMount lets a node use the directories below one of Status.MissingMounts, from its next start.
func ForgetMount(ctx context.Context, router *routing.Router, mount clustermap.MissingMount) error {
	view, err := router.Refresh(ctx)
	if err != nil {
		return err
	}
	mount.MountPoint = path.Clean(mount.MountPoint)
	if !slices.Contains(view.ListMissingMounts(), mount) {
		return protocol.Errorf(protocol.Code_NOT_FOUND,
			"'cpstore status' lists no missing mount %q of node %q", mount.MountPoint, mount.NodeName)
	}
	request := &protocol.ForgetMountRequest{NodeName: mount.NodeName, MountPoint: mount.MountPoint}
	_, err = changeMap(ctx, router, protocol.Method_FORGET_MOUNT, request)
	return err
}
