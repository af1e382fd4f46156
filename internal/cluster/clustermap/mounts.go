package clustermap

import (
	"fmt"
	"slices"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// MissingMount is a file system that held a node's disk or metadata store, and is now absent.
type MissingMount struct {
	NodeName   string `json:"node"`
	MountPoint string `json:"mount_point"`
}

func (m MissingMount) String() string {
	return fmt.Sprintf("node %q has no file system mounted at %q: mount it "+
		"(if it was removed on purpose, run 'cpstore forget-mount')", m.NodeName, m.MountPoint)
}

// IsMountMissing reports whether the listed mount point is an ancestor of the recorded one. "" means unknown.
func IsMountMissing(recorded, listed string) bool {
	return listed != "" && listed != recorded && strings.HasPrefix(recorded, strings.TrimSuffix(listed, "/")+"/")
}

// ListMissingMounts returns the missing mounts of the nodes that are not removed, each once.
func (v *View) ListMissingMounts() (mounts []MissingMount) {
	addMount := func(node *protocol.Node, mountPoint string) {
		mount := MissingMount{NodeName: node.Name, MountPoint: mountPoint}
		if node.State != protocol.State_STATE_REMOVED && !slices.Contains(mounts, mount) {
			mounts = append(mounts, mount)
		}
	}
	for _, node := range v.Nodes() {
		if node.IsUnmounted {
			addMount(node, node.MountPoint)
		}
	}
	for _, disk := range v.Disks() {
		if disk.IsUnmounted {
			addMount(v.Node(disk.NodeId), disk.MountPoint)
		}
	}
	return mounts
}
