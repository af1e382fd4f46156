package storage

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/async"
	"github.com/curlew-genomics/cpstore/internal/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/segment"
)

// Limits of the reads that wait for one disk.
const (
	maxActiveReadCount = 32
	maxQueuedReadCount = 4096
	// maxReadDelay is long because a refusal may fail a download, and a hard disk queues large reads for seconds.
	maxReadDelay = 10 * time.Second
)

// minReopenInterval separates the index rebuilds of a disk.
const minReopenInterval = 10 * time.Second

// disk is one directory of the server.
type disk struct {
	options *Options
	logger  *slog.Logger
	path    string
	// storeID is 0, and store nil, if the directory could not be opened. A
	// store that fails stays here and answers DISK_OFFLINE. A refusal resets storeID.
	storeID atomic.Uint64
	store   atomic.Pointer[segment.Store]
	// mountPoint is that of path before the store was opened, or "" if it is unknown.
	mountPoint string
	// refusal receives, at most once, why the control group did not accept the store.
	refusal chan error
	// id caches the disk's ID in the map; 0 until it has been found.
	id    atomic.Uint32
	reads *admission.Queue
	// class holds a protocol.DiskClass. See disk_class.go for both fields.
	class           atomic.Int32
	hardDiskLimiter *admission.TimeLimiter

	// backlog is the collector's latest summary.
	backlog                     atomic.Pointer[backlog]
	scrubbedBytes, corruptCount atomic.Uint64
	// reportedAt is the time of the latest report of a corrupt fragment, or nil.
	reportedAt atomic.Pointer[time.Time]
}

func newDisk(options *Options, path string) *disk {
	d := &disk{options: options, logger: options.Logger.With("disk", path), path: path}
	d.reads = &admission.Queue{
		Description: "reads of disk " + path, MaxActiveCount: maxActiveReadCount,
		MaxQueuedCount: maxQueuedReadCount, MaxDelay: maxReadDelay,
	}
	d.hardDiskLimiter = admission.NewTimeLimiter(backgroundTimeShare)
	d.backlog.Store(&backlog{})
	d.refusal = make(chan error, 1)
	return d
}

// readMountPoint precedes open, so that a mount between the two calls causes a refusal and hides no accepted store.
func (d *disk) readMountPoint() {
	var err error
	d.mountPoint, err = d.options.FS.FindMountPoint(d.path)
	if err != nil {
		d.logger.Warn("cannot check that the disk is mounted", "error", err)
	}
}

func (d *disk) open() error {
	if slices.Contains(d.options.MountedPaths, d.path) {
		if _, err := d.options.FS.Stat(d.path); err != nil {
			return fmt.Errorf("mount the disk or, if it is new, create its directory: %w", err)
		}
	}
	d.detectClass()
	store, err := segment.Open(segment.Options{
		FS: d.options.FS, Directory: d.path, ClusterID: d.options.ClusterID, Logger: d.options.Logger,
	})
	if err != nil {
		return err
	}
	if d.storeID.Load() != 0 && store.ID() != d.storeID.Load() {
		return errors.Join(errors.New("the directory has been emptied; restart the node to register it"), store.Close())
	}
	d.store.Store(store)
	return nil
}

func (d *disk) isOnline() bool {
	store := d.store.Load()
	return store != nil && store.Err() == nil
}

// findRecord returns the disk's record in the map, or nil. view may be nil.
func (d *disk) findRecord(view *clustermap.View) *protocol.Disk {
	storeID := d.storeID.Load()
	if view == nil || storeID == 0 {
		return nil
	}
	// A recovered map may have given the cached ID to another disk.
	if record := view.Disk(d.id.Load()); record.GetStoreId() == storeID {
		return record
	}
	for _, record := range view.Disks() {
		if record.StoreId == storeID && view.Node(record.NodeId).GetName() == d.options.Node.Name {
			d.id.Store(record.Id)
			return record
		}
	}
	return nil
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

// supervise runs the collector and the scrubber while the store works. A store
// that fails stays offline until the node restarts, unless only its index is corrupt.
func (d *disk) supervise(ctx context.Context) {
	for store := d.store.Load(); store != nil; store = d.store.Load() {
		openedAt := time.Now()
		storeCtx, cancel := context.WithCancel(ctx)
		var running sync.WaitGroup
		running.Go(func() { newCollector(d, store).run(storeCtx) })
		running.Go(func() { newScrubber(d, store).run(storeCtx) })
		var refusal error
		select {
		case <-ctx.Done():
		case <-store.Done():
		case refusal = <-d.refusal:
		}
		cancel()
		running.Wait()
		if ctx.Err() != nil {
			return
		}
		err := errors.Join(refusal, store.Err(), store.Close())
		d.logger.Error("the disk is offline", "error", err)
		if !errors.Is(err, segment.ErrIndexCorrupt) || async.Sleep(ctx, minReopenInterval-time.Since(openedAt)) != nil {
			return
		}
		if err := d.open(); err != nil {
			d.logger.Error("cannot rebuild the index", "error", err)
			return
		}
		d.logger.Info("the disk is online with a rebuilt index")
	}
}

func (d *disk) getStats() segment.Stats {
	if store := d.store.Load(); store != nil {
		return store.GetStats()
	}
	return segment.Stats{}
}

func (d *disk) newReport(diskID uint32) *protocol.DiskReport {
	stats, unconfirmed := d.getStats(), d.backlog.Load()
	return &protocol.DiskReport{
		DiskId:                   diskID,
		Class:                    d.getClass(),
		IsOffline:                !d.isOnline(),
		CapacityBytes:            stats.CapacityBytes,
		FreeBytes:                stats.FreeBytes,
		StoredBytes:              stats.StoredBytes,
		FragmentCount:            stats.FragmentCount,
		UnconfirmedFragmentCount: unconfirmed.fragmentCount,
		OldestUnconfirmedAgeMs:   uint64(unconfirmed.getOldestAge().Milliseconds()),
		ReclaimedBytes:           stats.ReclaimedBytes,
		UnreclaimedBytes:         stats.UnreclaimedBytes,
	}
}
