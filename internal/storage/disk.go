package storage

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/storage/segment"
)

const probeInterval = time.Second

// disk is one opening of the store in a slot. It stays there after its store has failed, and answers DISK_OFFLINE.
// A request that has found a disk therefore never reaches the store that replaces it.
type disk struct {
	*diskSlot
	store *segment.Store
	// mountPoint is that of the store's file system, or "" if it is unknown.
	mountPoint string
	// id caches the disk's ID in the map; 0 until it has been found.
	id atomic.Uint32
	// registration is the map's record after the latest registration, or nil if that did not list this disk.
	registration atomic.Pointer[protocol.Disk]
	// isAudited is set once the digests have covered this opening of the store.
	isAudited atomic.Bool
	// refusals receives why the control group did not accept the store.
	refusals chan error
	// measuredStats has the latest sizes of the file system. Heartbeats and scrapes must not wait for a system call.
	measuredStats atomic.Pointer[segment.Stats]
	// readQueueLength is the part of getQueueLength that foreground reads cause.
	readQueueLength atomic.Int32
	// pendingBackgroundBytes sums the fragments in writeAboveReserve.
	pendingBackgroundBytes atomic.Int64
}

func newDisk(slot *diskSlot, store *segment.Store, mountPoint string) *disk {
	d := &disk{diskSlot: slot, store: store, mountPoint: mountPoint, refusals: make(chan error, 1)}
	d.measuredStats.Store(new(store.GetStats()))
	return d
}

// refuse closes the disk.
func (d *disk) refuse(reason error) {
	select {
	case d.refusals <- reason:
	default:
	}
}

// findRecord returns the disk's record in the map, or nil. view may be nil.
func (d *disk) findRecord(view *clustermap.View) *protocol.Disk {
	if view == nil {
		return nil
	}
	// A recovered map may have given the cached ID to another disk.
	record := view.Disk(protocol.DiskID(d.id.Load()))
	if record.GetStoreId() != d.store.ID() {
		record = d.findNodeRecord(view, func(listed *protocol.Disk) bool { return listed.StoreId == d.store.ID() })
		d.id.Store(uint32(record.GetId()))
	}
	return record
}

// waitForRecord returns the map once it lists the disk. It returns a nil record
// when ctx ends or the disk has been removed for good.
func (d *disk) waitForRecord(ctx context.Context) (*clustermap.View, *protocol.Disk) {
	for minEpoch := uint64(1); ; {
		view, err := d.options.Router.WaitForView(ctx, minEpoch)
		record := d.findRecord(view)
		if record.NeedsNewID() {
			record = nil
		}
		switch {
		case ctx.Err() != nil || record.GetState() == protocol.State_STATE_REMOVED:
			return nil, nil
		case err != nil: // Registration logs the refusal.
			_ = async.Sleep(ctx, registrationRetryDelay)
		case record != nil:
			return view, record
		default:
			minEpoch = view.Epoch() + 1
		}
	}
}

// runUntilFailure runs the background work, and then closes the store. failure is nil if ctx ended first.
func (d *disk) runUntilFailure(ctx context.Context) (failure, closeErr error) {
	workCtx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { newCollector(d, d.store).run(workCtx) })
	running.Go(func() { newScrubber(d, d.store).run(workCtx) })
	running.Go(func() { d.runProbes(workCtx) })
	running.Go(func() { d.runIndexCleanup(workCtx) })
	select {
	case <-ctx.Done():
	case <-d.store.Done():
		failure = d.store.Err()
		d.readableStoreID.Store(d.store.ID())
	case failure = <-d.refusals:
	}
	d.reindexedDiskID.Store(0)
	if errors.Is(failure, segment.ErrIndexDeviceFailed) {
		d.reindexedDiskID.Store(uint32(d.registration.Load().GetId()))
	}
	d.setClosedReason(cmp.Or(failure, errStopping))
	cancel()
	running.Wait()
	return failure, d.store.Close()
}

// runProbes measures the free space, and finds out if the disk is gone. It writes to a disk that nothing else does.
func (d *disk) runProbes(ctx context.Context) {
	var previousSyncCount uint64
	for async.Sleep(ctx, probeInterval) == nil {
		err := d.store.CheckFiles()
		if err != nil {
			return
		}
		if isDrained(d.findRecord(d.options.Router.View())) {
			d.refuse(errDrained)
		}
		d.measuredStats.Store(new(d.store.GetStats()))
		d.store.SetBackground(d.getBackgroundLimiter())
		d.store.StartIndexMove()
		syncCount := d.monitor.GetSyncCount()
		if (syncCount == previousSyncCount) && !d.monitor.HasPendingWrite() {
			d.store.ProbeDevice()
		}
		previousSyncCount = syncCount
	}
}

// isDrained reports whether a store can never serve again. record may be nil.
func isDrained(record *protocol.Disk) bool {
	return (record.GetState() == protocol.State_STATE_REMOVED) && !record.NeedsNewID()
}
