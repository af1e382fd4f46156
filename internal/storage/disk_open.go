package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/storage/segment"
)

const (
	// The delay before a store is opened again doubles with each failure while it was open. So a failing disk soon
	// stays offline for longer than repair_delay. maxReopenDelay without a failure resets the delay.
	minReopenDelay = 10 * time.Second
	maxReopenDelay = time.Hour
	// directoryPollInterval separates the checks for a change of the directory, which ends the delay.
	directoryPollInterval = 2 * time.Second
)

var errNotMounted = errors.New("the disk is not mounted")

// directoryState is what can be learned about a slot's directory without opening its store.
type directoryState struct {
	// mountPoint is "" if it is unknown, and storeID is 0 unless the directory has an intact FORMAT.
	mountPoint           string
	storeID              uint64
	exists, isUnreadable bool
	// missingMountPoint is where the map expects a file system that is absent, or "".
	missingMountPoint string
	isDrained         bool
	// originalPath is the disk of which the directory is a copy, or "".
	originalPath string
}

func (s *diskSlot) readMountPoint() string {
	mountPoint, err := s.fileSystem.FindMountPoint(s.config.Path)
	if err != nil {
		s.logger.Debug("cannot find the mount point", "error", err)
	}
	return mountPoint
}

func (s *diskSlot) inspectDirectory() directoryState {
	state := directoryState{mountPoint: s.readMountPoint()}
	_, err := s.fileSystem.Stat(s.config.Path)
	state.exists = err == nil
	state.storeID, err = segment.ReadStoreID(s.fileSystem, s.config.Path)
	state.isUnreadable = (err != nil) && !errors.Is(err, fs.ErrNotExist)
	view := s.options.Router.View()
	state.missingMountPoint = s.findNodeRecord(view, func(record *protocol.Disk) bool {
		return (record.Path == s.config.Path) && clustermap.IsMountMissing(record.MountPoint, state.mountPoint)
	}).GetMountPoint()
	record := s.findNodeRecord(view, func(record *protocol.Disk) bool {
		return (state.storeID != 0) && (record.StoreId == state.storeID)
	})
	state.isDrained = isDrained(record)
	state.originalPath = s.findOriginalPath(record)
	return state
}

// superviseDisks opens the slot's store, again after each failure, until ctx ends. It returns the error of closing it.
func (s *diskSlot) superviseDisks(ctx context.Context) error {
	endFirstAttempt := sync.OnceFunc(func() { close(s.firstAttemptDone) })
	s.mount.Store(s.findMount(""))
	reopenDelay := minReopenDelay
	var loggedReason string
	for ctx.Err() == nil {
		startTime := time.Now()
		state := s.inspectDirectory()
		d, failure := s.openDisk(ctx, state)
		// A swap during the attempt says nothing about the new disk, so it must not make a starting server exit.
		if (failure != nil) && (errors.Is(failure, fs.ErrNotExist) || (s.inspectDirectory() != state)) {
			state = s.inspectDirectory()
			d, failure = s.openDisk(ctx, state)
		}
		if failure != nil {
			s.reindexedDiskID.Store(0)
			s.setClosedReason(failure)
		}
		s.endClassDetection()
		endFirstAttempt()
		// A slow attempt that fails may use half of the disk's time.
		delay := max(minReopenDelay, time.Since(startTime))
		if failure == nil {
			s.logger.Info("the disk is open", "duration", time.Since(startTime), "mount_point", state.mountPoint)
			loggedReason = ""
			var closeErr error
			failure, closeErr = d.runUntilFailure(ctx)
			if failure == nil {
				return closeErr
			}
			if errors.Is(failure, segment.ErrIndexDeviceFailed) && (closeErr == nil) {
				s.logger.Warn("reopening the disk to rebuild its index", "error", failure)
				s.flashBackoff.recordFailure()
				continue
			}
			failure = errors.Join(failure, closeErr)
			state.storeID = d.store.ID()
			state.exists = true
			if time.Since(startTime) > maxReopenDelay {
				reopenDelay = minReopenDelay
			}
			delay = reopenDelay
			// These failures are no sign of a failing device, so the first one has no delay.
			if errors.Is(failure, segment.ErrIndexCorrupt) || filesystem.IsFileLost(failure) {
				delay -= minReopenDelay
			}
			if delay > 0 {
				s.reindexedDiskID.Store(0)
			}
			reopenDelay = min(2*reopenDelay, maxReopenDelay)
		}
		if (ctx.Err() == nil) && (failure.Error() != loggedReason) {
			loggedReason = failure.Error()
			s.logger.Error("the disk is offline", "error", failure, "retry_delay", delay)
		}
		hasChanged := s.waitForDirectoryChange(ctx, state, delay)
		if hasChanged {
			reopenDelay = minReopenDelay
		}
	}
	return nil
}

// waitForDirectoryChange returns false after timeout, or when ctx ends.
func (s *diskSlot) waitForDirectoryChange(ctx context.Context, previous directoryState, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for async.Sleep(ctx, directoryPollInterval) == nil {
		state := s.inspectDirectory()
		// A failing device makes its directory unreadable, which is no reason to open it sooner.
		if (state != previous) && !state.isUnreadable {
			return true
		}
	}
	return false
}

// openDisk makes the store in the slot's directory its current disk.
func (s *diskSlot) openDisk(ctx context.Context, state directoryState) (*disk, error) {
	s.latestMountPoint.Store(&state.mountPoint)
	s.mount.Store(s.findMount(state.mountPoint))
	err := s.checkDirectory(state)
	if err != nil {
		s.readableStoreID.Store(0)
		return nil, err
	}
	s.detectClass()
	s.waitForFlash(ctx)
	store, err := s.openStore(ctx, false)
	if (err == nil) || filesystem.IsLocked(err) {
		s.readableStoreID.Store(0)
	} else {
		s.readableStoreID.Store(state.storeID)
	}
	if err != nil {
		return nil, err
	}
	d := newDisk(s, store, state.mountPoint)
	// The registration must name the file system that holds the store.
	if s.readMountPoint() == state.mountPoint {
		err = s.server.installDisk(d)
	} else {
		err = fmt.Errorf("%w: its mount point changed while it was opened", errNotMounted)
	}
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return d, nil
}

// openStore serves reads from the store while it rebuilds its index.
func (s *diskSlot) openStore(ctx context.Context, isReadOnly bool) (*segment.Store, error) {
	if ctx.Err() != nil {
		return nil, errStopping
	}
	// A directory that does not exist yet has no capacity.
	usage, _ := s.fileSystem.GetDiskUsage(s.config.Path)
	diskCount := max(len(s.options.Disks), 1)
	defer s.rebuilding.Store(nil)
	return segment.Open(segment.Options{
		FS: s.fileSystem, Directory: s.config.Path, ClusterID: s.options.ClusterID, Logger: s.options.Logger,
		MaxCachedFileCount: (s.options.MaxCachedFileCount + diskCount - 1) / diskCount,
		IsReadOnly:         isReadOnly, Background: s.getBackgroundLimiter(), Observer: s.latencies,
		ListIndexParents: func() []segment.IndexParent { return s.listIndexParents(usage.TotalBytes) },
		OnRebuildProgress: func(store *segment.Store, doneCount, segmentCount int) error {
			s.rebuilding.Store(newDisk(s, store, ""))
			if !isReadOnly {
				s.readableStoreID.Store(0)
				s.closedReason.Store(new(fmt.Errorf("%w: the index is rebuilt from %d of %d segments",
					errOpening, doneCount, segmentCount)))
			}
			return ctx.Err()
		},
	})
}

// findOriginalPath returns the other configured path at which the map lists a store, if the store is still there.
func (s *diskSlot) findOriginalPath(record *protocol.Disk) string {
	for _, slot := range s.server.listStartedSlots() {
		if (slot.config.Path == s.config.Path) || (slot.config.Path != record.GetPath()) {
			continue
		}
		storeID, _ := runAtGate(&slot.readGate, func() (uint64, error) {
			return segment.ReadStoreID(slot.fileSystem, record.Path)
		})
		if storeID == record.StoreId {
			return record.Path
		}
	}
	return ""
}

// checkDirectory returns why the directory must not be opened or formatted, or nil.
func (s *diskSlot) checkDirectory(state directoryState) error {
	switch {
	case state.missingMountPoint != "":
		mount := clustermap.MissingMount{NodeName: s.options.Node.Name, MountPoint: state.missingMountPoint}
		return fmt.Errorf("%w: its directory is on the file system at %q, because %s",
			errNotMounted, state.mountPoint, mount)
	case state.isDrained:
		return errDrained
	case state.originalPath != "":
		return fmt.Errorf("disks %s and %s have the same store ID, so one is a copy of the other; the first is used",
			state.originalPath, s.config.Path)
	case s.config.IsMounted:
		_, err := s.fileSystem.Stat(s.config.Path)
		if err != nil {
			return fmt.Errorf("%w: mount the disk or, if it is new, create its directory: %w", errNotMounted, err)
		}
	}
	return nil
}
