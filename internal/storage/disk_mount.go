package storage

import "slices"

// The calls on a hung disk may never return, so its slot cannot open the disk that replaces it. Once the hung file
// system has been unmounted, the server abandons the slot and starts another, with its own monitor.

// mountIdentity identifies the file system that a slot uses.
type mountIdentity struct {
	// mountPoint is "" if it is unknown. It need not contain the slot's path, if that has a symbolic link.
	mountPoint                     string
	pathMountID, mountPointMountID int
}

// findMount waits for no device. It returns nil if the mount table is unreadable.
func (s *diskSlot) findMount(mountPoint string) *mountIdentity {
	pathMountID, pathErr := s.options.FS.FindMountID(s.config.Path)
	mountPointMountID, mountPointErr := s.options.FS.FindMountID(mountPoint)
	if (pathErr != nil) || (mountPointErr != nil) {
		return nil
	}
	return &mountIdentity{mountPoint: mountPoint, pathMountID: pathMountID, mountPointMountID: mountPointMountID}
}

func (s *diskSlot) hasMountChanged() bool {
	recorded := s.mount.Load()
	if recorded == nil {
		return false
	}
	current := s.findMount(recorded.mountPoint)
	return (current != nil) && (*current != *recorded)
}

// restartSlot replaces a slot, unless it has been stopped already.
func (s *Server) restartSlot(abandoned *diskSlot) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if (s.ctx.Err() == nil) && slices.Contains(s.getSlots(), abandoned) {
		abandoned.logger.Warn("the hung disk has been unmounted; its directory will be opened again")
		s.updateSlotsLocked(abandoned)
	}
}
