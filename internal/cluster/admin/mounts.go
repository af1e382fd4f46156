package admin

import (
	"context"
	"fmt"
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

// DescribeSwappedDisks returns a sentence for each returned disk, and for each replaced one that reads may need.
func (s *Status) DescribeSwappedDisks() (descriptions []string) {
	for _, node := range s.Nodes {
		for _, disk := range node.Disks {
			name := fmt.Sprintf("disk %d at %q of node %q", disk.ID, disk.Path, node.Name)
			switch {
			case (disk.State == stateReplaced) && (s.UnreadableStripeCount > 0):
				descriptions = append(descriptions, fmt.Sprintf("%s has been replaced, and unreadable stripes may "+
					"need it: mount it again, at any path in that node's disks (if it is destroyed, run "+
					"'cpstore drain disk %d')", name, disk.ID))
			case (disk.State != stateReplaced) && disk.IsReturned:
				descriptions = append(descriptions, name+" has returned, and keeps its old fragments for the repair")
			}
		}
	}
	return descriptions
}
