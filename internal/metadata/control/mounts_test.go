package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestDiskIsRefusedOnlyOnAnAncestorOfItsMountPoint(t *testing.T) {
	f := newMapFixture(t)
	for _, step := range []struct {
		description, mountPoint string
		storeID                 uint64
		expectedDiskID          protocol.DiskID
	}{
		{"v0.1.0", "", 11, 1},
		{"first start after the upgrade", "/srv/disk-10", 11, 1},
		{"missing mount", "/srv", 12, 0},
		{"two missing mounts", "/", 13, 0},
		{"unknown mount point", "", 11, 1},
		{"copy below the mount point", "/", 11, 0},
		{"new disk", "/srv/disk-10", 14, 2},
		{"link to another disk", "/srv/disk-1", 15, 3},
		{"link to another tree", "/mnt", 16, 4},
		{"ancestor of an earlier mount point only", "/srv", 17, 5},
		{"deeper mount point", "/srv/disk-10/cpstore", 18, 6},
		{"replaced store below the mount point", "/srv", 17, 0},
	} {
		disk := newDisk("/srv/disk-10/cpstore", step.storeID)
		disk.MountPoint = step.mountPoint
		request := f.newRegistration(newStorageNode(1), disk)
		for range 2 {
			response, err := f.send(request)
			require.NoError(t, err, step.description)
			require.Equal(t, []protocol.DiskID{step.expectedDiskID}, response.DiskIds, step.description)
			require.Equal(t, step.expectedDiskID == 0, len(f.ListMissingMounts()) == 1, step.description)
		}
	}
}

// In an upgrade, a metadata server may register with a control leader of revision 0.
func TestMetadataMountPointIsLearnedFromHeartbeat(t *testing.T) {
	f := newMapFixture(t)
	heartbeat := &protocol.HeartbeatRequest{NodeId: 1, MountPoint: "/data"}
	f.plan(&observation{nodes: map[protocol.NodeID]nodeObservation{1: {heartbeat: heartbeat}}})
	unmounted := newMetadataNode(1, "")
	unmounted.MountPoint = "/"
	response, err := f.send(f.newRegistration(unmounted))
	require.NoError(t, err)
	require.Equal(t, "/data", response.MissingMountPoint)
	require.NotEqual(t, unmounted.StoreId, f.Node(1).StoreId)
}
