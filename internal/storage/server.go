package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/agent"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	// Start waits this long for the disks, so that a restart normally needs one registration.
	maxStartDelay = 3 * time.Second
	// For this long after Start, a disk that is still opening keeps the server from being ready.
	maxReadinessDelay = 30 * time.Second
)

var errCopiedStore = errors.New("one is a copy of the other")

// Options are the dependencies of a Server.
type Options struct {
	// Node has the name, address and failure domains to register.
	Node      *protocol.Node
	Disks     []DiskConfig
	FS        filesystem.FS
	ClusterID string
	Router    *routing.Router
	Server    *rpc.Server
	Agent     *agent.Agent
	// MaxCachedFileCount, unless 0, is divided equally among Disks. A disk that is added later gets as much as those.
	MaxCachedFileCount int
	// MeasureStealPercent, unless nil, supplies HeartbeatRequest.steal_percent.
	MeasureStealPercent func() uint32
	// WallClock schedules scrubs across restarts. It defaults to time.Now.
	WallClock  func() time.Time
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Server is a running storage server.
type Server struct {
	options   Options
	rebuilder *rebuilder
	copies    *admission.Queue

	clientActivity admission.Activity

	digestSlots digestSlots

	readRates readRates
	cache     *fragmentCache
	startTime time.Time
	ctx       context.Context
	cancel    context.CancelFunc
	running   sync.WaitGroup
	// isRefused is set while the control leader refuses the registration.
	isRefused atomic.Bool
	// diskChanges wakes the registrar.
	diskChanges chan struct{}

	// mutex serializes the changes of slots and of their disks, and guards configs and closeErr.
	mutex   sync.Mutex
	configs []DiskConfig
	// slots points to an immutable slice.
	slots    atomic.Pointer[[]*diskSlot]
	closeErr error
}

// Start serves each disk once it is open. Opening and registration continue in the background until ctx ends.
// Start fails if two disks hold one store and the cached map does not say which is the original, or if every disk is
// mounted, promptly fails to open and holds no readable store.
func Start(ctx context.Context, options Options) (*Server, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.WallClock == nil {
		options.WallClock = time.Now
	}
	s := &Server{options: options, copies: newCopyQueue()}
	s.rebuilder = newRebuilder(options.Router, s.clientActivity.HasRecentRequest)
	s.startTime = time.Now()
	s.ctx, s.cancel = context.WithCancel(ctx)
	s.diskChanges = make(chan struct{}, 1)
	s.slots.Store(new([]*diskSlot))
	err := s.SetDisks(options.Disks)
	if err == nil {
		err = s.waitForFirstAttempts()
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	s.cache = newFragmentCache(options.Router, options.Registerer)
	s.registerHandlers()
	s.running.Go(func() { (&registrar{server: s}).run(s.ctx) })
	return s, nil
}

func (s *Server) waitForFirstAttempts() error {
	var failures []error
	for _, slot := range s.getSlots() {
		_ = async.WaitForSignal(s.ctx, slot.firstAttemptDone, maxStartDelay-time.Since(s.startTime))
		reason := slot.closedReason.Load()
		switch {
		case (reason == nil) || slot.hasReadableStore(s.ctx):
		case errors.Is(*reason, errCopiedStore):
			return *reason
		case !errors.Is(*reason, errOpening) && !errors.Is(*reason, errNotMounted) && !errors.Is(*reason, errDrained):
			failures = append(failures, *reason)
		}
	}
	if len(failures) < len(s.getSlots()) {
		return nil
	}
	return errors.Join(failures...)
}

func (s *Server) getSlots() []*diskSlot { return *s.slots.Load() }

// listStartedSlots is getSlots for a slot's own goroutine, which SetDisks starts before it stores the list.
func (s *Server) listStartedSlots() []*diskSlot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getSlots()
}

// SetDisks replaces the server's directories. It does not wait for any of them to open or close,
// and does not interrupt those of which at most the class has changed.
func (s *Server) SetDisks(configs []DiskConfig) error {
	var paths []string
	for _, config := range configs {
		paths = append(paths, config.Path)
	}
	if (len(paths) == 0) || (len(slices.Compact(slices.Sorted(slices.Values(paths)))) != len(paths)) {
		return fmt.Errorf("disk paths are %q, expected one or more distinct directories", paths)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil {
		return errStopping
	}
	s.configs = slices.Clone(configs)
	s.updateSlotsLocked(nil)
	return nil
}

// updateSlotsLocked gives each of configs a running slot. abandoned, which may be nil, is not kept.
func (s *Server) updateSlotsLocked(abandoned *diskSlot) {
	keptSlots := map[slotConfig]*diskSlot{}
	for _, slot := range s.getSlots() {
		isMatch := func(config DiskConfig) bool { return config.getSlotConfig() == slot.config }
		if (slot != abandoned) && slices.ContainsFunc(s.configs, isMatch) {
			keptSlots[slot.config] = slot
		} else {
			slot.cancel()
			s.options.Registerer.Unregister(slot.metrics)
		}
	}
	slots := make([]*diskSlot, len(s.configs))
	for index, config := range s.configs {
		slots[index] = keptSlots[config.getSlotConfig()]
		if slots[index] == nil {
			slots[index] = s.startSlot(config)
		} else {
			slots[index].declareClass(config)
		}
	}
	s.slots.Store(&slots)
	async.Notify(s.diskChanges)
}

func (s *Server) startSlot(config DiskConfig) *diskSlot {
	ctx, cancel := context.WithCancel(s.ctx)
	slot := newDiskSlot(s, config)
	slot.cancel = cancel
	slot.metrics = slot.newMetrics()
	s.options.Registerer.MustRegister(slot.metrics)
	stopped := make(chan error, 1)
	go func() {
		var serving sync.WaitGroup
		serving.Go(func() { slot.serveReadOnlyDisks(ctx) })
		err := slot.superviseDisks(ctx)
		serving.Wait()
		stopped <- err
	}()
	s.running.Go(func() {
		err := slot.runWatchdog(ctx, stopped)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.ctx.Err() != nil {
			s.closeErr = errors.Join(s.closeErr, err)
		} else if err != nil {
			slot.logger.Warn("cannot close the disk", "error", err)
		}
	})
	return slot
}

// installDisk makes d its slot's current disk, unless another slot has the same store open.
func (s *Server) installDisk(d *disk) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	original := s.findOpenStore(d.store.ID())
	if original != nil {
		return fmt.Errorf("disks %s and %s have the same store ID, so %w",
			original.config.Path, d.config.Path, errCopiedStore)
	}
	d.current.Store(d)
	d.closedReason.Store(nil)
	async.Notify(s.diskChanges)
	return nil
}

func (s *Server) findOpenStore(storeID uint64) *disk {
	for _, slot := range s.getSlots() {
		d := slot.current.Load()
		if (d != nil) && (d.store.ID() == storeID) && (slot.closedReason.Load() == nil) {
			return d
		}
	}
	return nil
}

// Close stops the background work and closes the disks, without waiting for a hung one.
// Later requests fail with DISK_OFFLINE.
func (s *Server) Close() error {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.running.Wait()
	return s.closeErr
}

// IsReady reports whether a disk is usable or drained, and the map, possibly a cached one, lists every usable disk.
func (s *Server) IsReady() bool {
	view := s.options.Router.View()
	isReady := false
	for _, slot := range s.getSlots() {
		d, err := slot.getUsableDisk()
		isStarting := errors.Is(err, errOpening) && (time.Since(s.startTime) < maxReadinessDelay)
		if isStarting || ((d != nil) && (d.findRecord(view) == nil)) {
			return false
		}
		isReady = isReady || (d != nil) || errors.Is(err, errDrained)
	}
	return isReady && !s.isRefused.Load()
}

// findDisk returns the disk that the map knows as diskID, if its store is open.
func (s *Server) findDisk(view *clustermap.View, diskID protocol.DiskID) (*disk, error) {
	name := s.options.Node.Name
	if view == nil || view.NodeByDisk(diskID).GetName() != name {
		s.options.Router.PromptRefresh()
		return nil, protocol.Errorf(
			protocol.Code_STALE_MAP, "node %s has no disk %d at map epoch %d", name, diskID, view.Epoch(),
		)
	}
	record := view.Disk(diskID)
	if record.State == protocol.State_STATE_REMOVED {
		return nil, protocol.Errorf(protocol.Code_DISK_OFFLINE, "disk %d of node %s has been removed", diskID, name)
	}
	d := s.findOpenStore(record.StoreId)
	if d == nil {
		return nil, protocol.Errorf(protocol.Code_DISK_OFFLINE,
			"disk %d of node %s has failed, has been replaced or is not open yet", diskID, name)
	}
	return d, nil
}
