package storage

import (
	"fmt"

	"github.com/curlew-genomics/cpstore/internal/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// closeUnmountedDisks takes offline each store that a registration gave no disk ID, because its mount is missing.
func (s *Server) closeUnmountedDisks(registration *protocol.RegisterNodeResponse) {
	for index, d := range s.disks[:min(len(registration.DiskIds), len(s.disks))] {
		if d.storeID.Load() == 0 || registration.DiskIds[index] != 0 {
			continue
		}
		mount := clustermap.MissingMount{NodeName: s.options.Node.Name}
		for _, record := range s.options.Router.View().Disks() {
			if record.NodeId == registration.NodeId && record.Path == d.path && record.IsUnmounted {
				mount.MountPoint = record.MountPoint
			}
		}
		d.storeID.Store(0)
		d.refusal <- fmt.Errorf("its directory is on the file system at %q, because %s", d.mountPoint, mount)
	}
}
