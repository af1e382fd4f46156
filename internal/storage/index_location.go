package storage

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/storage/segment"
)

const (
	// indexesDirectory, in the directory of a flash disk, holds the indexes of hard disks.
	indexesDirectory = "indexes"
	// A flash disk takes indexes if a hard disk is at most maxCapacityRatio times as large. The indexes
	// of twelve full hard disks with fragments of 375 KB then use half of it.
	maxCapacityRatio = 256
	// A hard disk waits this long for flash to open, since the alternative may be a rebuild of its index.
	flashOpenTimeout = 2 * time.Minute
)

// chooseIndexParent returns the directory on flash for the index of a hard disk, or "",
// and the directories on the flash disks that are offline.
func (s *diskSlot) chooseIndexParent(ctx context.Context) (parent string, offlineParents []string) {
	if !s.isHardDisk() {
		return "", nil
	}
	// A directory that does not exist yet has no capacity.
	usage, _ := s.fileSystem.GetDiskUsage(s.config.Path)
	// SetDisks starts a slot before it stores the list.
	s.server.mutex.Lock()
	slots := s.server.getSlots()
	s.server.mutex.Unlock()
	var parents []string
	for _, slot := range slots {
		if slot.readClass() != protocol.DiskClass_DISK_CLASS_FLASH {
			continue
		}
		_ = async.WaitForSignal(ctx, slot.firstAttemptDone, flashOpenTimeout)
		flash, err := slot.getUsableDisk()
		// The indexes on a drained disk can still be copied.
		if errors.Is(err, errDrained) {
			continue
		}
		if err != nil {
			offlineParents = append(offlineParents, slot.getIndexParent())
			continue
		}
		isDraining := flash.findRecord(s.options.Router.View()).GetState() == protocol.State_STATE_DRAINING
		if !isDraining && (slot.getStats().CapacityBytes >= usage.TotalBytes/maxCapacityRatio) {
			parents = append(parents, slot.getIndexParent())
		}
	}
	if len(parents) == 0 {
		return "", offlineParents
	}
	return parents[xxh3.HashString(s.config.Path)%uint64(len(parents))], offlineParents
}

func (s *diskSlot) getIndexParent() string { return filepath.Join(s.config.Path, indexesDirectory) }

// removeObsoleteIndexes removes from a flash disk the indexes of the node's removed disks.
func (d *disk) removeObsoleteIndexes(ctx context.Context) {
	view, own := d.waitForRecord(ctx)
	if own == nil {
		return
	}
	for _, record := range view.Disks() {
		if record.NodeId != own.NodeId || record.State != protocol.State_STATE_REMOVED {
			continue
		}
		err := segment.RemoveExternalIndex(d.options.FS, d.getIndexParent(), record.StoreId)
		if err != nil {
			d.logger.Warn("cannot remove the index of a removed disk", "disk_id", record.Id, "error", err)
		}
	}
}
