package storage

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/storage/segment"
)

const (
	// indexesDirectory, in the directory of a flash disk, holds the indexes of hard disks.
	indexesDirectory = "indexes"
	// A flash disk takes indexes if a hard disk is at most maxCapacityRatio times as large. The indexes
	// of twelve full hard disks with fragments of 375 KB then use half of it.
	maxCapacityRatio = 256
	// A hard disk waits this long for flash to open, because an index is rebuilt faster there.
	flashOpenTimeout     = 5 * time.Second
	indexCleanupInterval = 10 * time.Second
)

// waitForFlash makes no system call, since any other disk may be hung.
func (s *diskSlot) waitForFlash(ctx context.Context) {
	if !s.isHardDisk() {
		return
	}
	deadline := time.Now().Add(flashOpenTimeout)
	for _, slot := range s.server.listStartedSlots() {
		_ = async.WaitForSignal(ctx, slot.classDetectionDone, time.Until(deadline))
		if slot.getClass() == protocol.DiskClass_DISK_CLASS_FLASH {
			_ = async.WaitForSignal(ctx, slot.firstAttemptDone, time.Until(deadline))
		}
	}
}

// flashBackoff keeps a hard disk's index off flash that has repeatedly lost it, since each loss costs a rebuild.
// Its delays are those of a failing disk, except that the first is 0.
type flashBackoff struct {
	// endTime is nil before the first failure.
	endTime atomic.Pointer[time.Time]
	// Only recordFailure uses delay.
	delay time.Duration
}

func (b *flashBackoff) recordFailure() {
	endTime := b.endTime.Load()
	b.delay = min(2*b.delay+minReopenDelay, maxReopenDelay)
	if (endTime == nil) || (time.Since(*endTime) > maxReopenDelay) {
		b.delay = 0
	}
	b.endTime.Store(new(time.Now().Add(b.delay)))
}

func (b *flashBackoff) isActive() bool {
	endTime := b.endTime.Load()
	return (endTime != nil) && time.Now().Before(*endTime)
}

// listIndexParents returns the other disks of a hard disk's server, in an order that spreads the indexes.
// It makes no system call.
func (s *diskSlot) listIndexParents(capacityBytes uint64) []segment.IndexParent {
	if !s.isHardDisk() {
		return nil
	}
	var parents []segment.IndexParent
	for _, slot := range s.server.getSlots() {
		if slot.isHardDisk() {
			continue
		}
		parent := slot.getIndexParent()
		flash, err := slot.getUsableDisk()
		switch {
		case errors.Is(err, errOpening) || errors.Is(err, errStopping):
		case (err != nil) || (slot.getClass() != protocol.DiskClass_DISK_CLASS_FLASH) || flash.isDraining():
			parent.MustEvacuate = true
		case s.flashBackoff.isActive():
		case flash.measuredStats.Load().CapacityBytes >= capacityBytes/maxCapacityRatio:
			parent.FreeBytes = flash.measuredStats.Load().FreeBytes
		}
		parents = append(parents, parent)
	}
	slices.SortFunc(parents, func(a, b segment.IndexParent) int {
		return cmp.Compare(xxh3.HashString(s.config.Path+a.Directory), xxh3.HashString(s.config.Path+b.Directory))
	})
	return parents
}

func (d *disk) isDraining() bool {
	return d.findRecord(d.options.Router.View()).GetState() == protocol.State_STATE_DRAINING
}

// getIndexParent uses the slot's own file system, so that a hung call counts against the disk that holds the index.
func (s *diskSlot) getIndexParent() segment.IndexParent {
	return segment.IndexParent{FS: s.fileSystem, Directory: filepath.Join(s.config.Path, indexesDirectory)}
}

// runIndexCleanup removes the indexes on the disk that no store will use again, until ctx ends.
func (d *disk) runIndexCleanup(ctx context.Context) {
	for {
		view, record := d.waitForRecord(ctx)
		if record == nil {
			return
		}
		err := segment.RemoveAbandonedIndexes(d.getIndexParent(), func(storeID uint64) bool {
			return d.isIndexAbandoned(view, storeID)
		})
		if err != nil {
			d.logger.Warn("cannot remove an abandoned index", "error", err)
		}
		_ = async.Sleep(ctx, indexCleanupInterval)
	}
}

// isIndexAbandoned keeps the index of a disk that is only offline, since its return would otherwise need a rebuild.
func (d *disk) isIndexAbandoned(view *clustermap.View, storeID uint64) bool {
	owner := d.server.findOpenStore(storeID)
	if owner != nil {
		return owner.store.GetIndexParent() != d.getIndexParent().Directory
	}
	record := d.findNodeRecord(view, func(record *protocol.Disk) bool { return record.StoreId == storeID })
	return (record == nil) || (record.State == protocol.State_STATE_REMOVED) || record.IsReplaced
}
