package storage

import (
	"context"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A disk without an open store is offline, so it receives no fragments and its own are rebuilt elsewhere. Until then
// they may be the last copies. So its slot serves reads and checks from one of:
//   - rebuilding, a store that is rebuilding its index;
//   - a read-only store, if readableStoreID names the store that has failed or could not be opened for writing.
//
// The read-only store is opened on demand and closed when it is idle, so that a failed disk can be unmounted.

const (
	// A request waits up to readOnlyOpenTimeout for the store, whose opening then continues.
	readOnlyOpenTimeout = 2 * time.Second
	// An unused store stays open for minReadOnlyIdleTime, or readOnlyIdleFactor times as long as its opening took.
	minReadOnlyIdleTime = 5 * time.Second
	readOnlyIdleFactor  = 10
)

// findReadableDisk is findDisk for a request that changes nothing. It may block.
func (s *Server) findReadableDisk(ctx context.Context, diskID protocol.DiskID) (*disk, error) {
	view := s.options.Router.View()
	d, err := s.findDisk(view, diskID)
	if protocol.GetCode(err) != protocol.Code_DISK_OFFLINE {
		return d, err
	}
	record := view.Disk(diskID)
	if record.State == protocol.State_STATE_REMOVED {
		return nil, err
	}
	for _, slot := range s.getSlots() {
		d = slot.getReadableDisk(ctx, record.StoreId)
		if (d != nil) && (d.store.ID() == record.StoreId) {
			return d, nil
		}
	}
	return nil, err
}

// getReadableDisk returns nil, or a disk whose store ID the caller must check.
func (s *diskSlot) getReadableDisk(ctx context.Context, storeID uint64) *disk {
	if s.readableStoreID.Load() != storeID {
		return s.rebuilding.Load()
	}
	ctx, cancel := context.WithTimeout(ctx, readOnlyOpenTimeout)
	defer cancel()
	requests := s.readOnlyRequests
	response := make(chan *disk, 1)
	for {
		select {
		case requests <- response:
			requests = nil
		case d := <-response:
			return d
		case <-s.readGate.getContext().Done():
			return nil
		case <-ctx.Done():
			return s.rebuilding.Load()
		}
	}
}

// hasReadableStore reports whether a read-only store is open, or is still opening after readOnlyOpenTimeout.
func (s *diskSlot) hasReadableStore(ctx context.Context) bool {
	storeID := s.readableStoreID.Load()
	if storeID == 0 {
		return false
	}
	startTime := time.Now()
	d := s.getReadableDisk(ctx, storeID)
	return (d != nil) || (time.Since(startTime) >= readOnlyOpenTimeout)
}

// serveReadOnlyDisks answers readOnlyRequests until ctx ends.
func (s *diskSlot) serveReadOnlyDisks(ctx context.Context) {
	var retryTime time.Time
	for {
		var response chan *disk
		select {
		case response = <-s.readOnlyRequests:
		case <-ctx.Done():
			return
		}
		if time.Now().Before(retryTime) {
			response <- nil
			continue
		}
		startTime := time.Now()
		lastWritable := s.current.Load()
		store, err := s.openStore(ctx, true)
		idleTimeout := max(minReadOnlyIdleTime, readOnlyIdleFactor*time.Since(startTime))
		if err != nil {
			s.logger.Warn("cannot open the disk for reading", "error", err)
			retryTime = time.Now().Add(idleTimeout)
			response <- nil
			continue
		}
		d := newDisk(s, store, "")
		response <- d
		d.serveUntilIdle(ctx, lastWritable, idleTimeout)
		_ = store.Close() // It has nothing to save.
	}
}

// serveUntilIdle also returns once the store has failed, or is stale because a disk has followed lastWritable.
func (d *disk) serveUntilIdle(ctx context.Context, lastWritable *disk, idleTimeout time.Duration) {
	ticker := time.NewTicker(probeInterval)
	defer ticker.Stop()
	usedAt := time.Now()
	for (time.Since(usedAt) < idleTimeout) && (d.store.Err() == nil) && (d.current.Load() == lastWritable) {
		select {
		case response := <-d.readOnlyRequests:
			usedAt = time.Now()
			if d.current.Load() == lastWritable {
				response <- d
			} else {
				response <- nil
			}
		case <-ticker.C:
			_ = d.store.CheckFiles()
		case <-ctx.Done():
			return
		}
	}
}
