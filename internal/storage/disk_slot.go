package storage

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/storage/segment"
)

// Limits of the reads that wait for one disk.
const (
	maxActiveReadCount = 32
	maxQueuedReadCount = 4096
	// maxReadDelay is long because a refusal may fail a download, and a hard disk queues large reads for seconds.
	maxReadDelay = 10 * time.Second
)

// Reasons for which a slot has no open store, other than a failure.
var (
	errOpening  = errors.New("opening")
	errStopping = errors.New("closing")
	errDrained  = errors.New("the disk has been removed from the cluster")
)

// DiskConfig describes one directory of a server.
type DiskConfig struct {
	Path string
	// IsMounted keeps the server from creating Path, so that a disk which is not mounted stays offline.
	IsMounted bool
	// Class replaces the detected class if HasClass is set.
	Class    protocol.DiskClass
	HasClass bool
}

// slotConfig is the part of a DiskConfig that cannot change while its slot runs.
type slotConfig struct {
	Path      string
	IsMounted bool
}

func (c DiskConfig) getSlotConfig() slotConfig {
	return slotConfig{Path: c.Path, IsMounted: c.IsMounted}
}

// diskSlot is a configured directory. It holds one disk after another, and none while it opens or waits to retry.
type diskSlot struct {
	server  *Server
	options *Options
	logger  *slog.Logger
	config  slotConfig
	// cancel makes the slot close its disk and stop.
	cancel context.CancelFunc
	// firstAttemptDone is closed once the first attempt to open a store has ended.
	firstAttemptDone chan struct{}

	// current is nil until a store has been opened.
	current atomic.Pointer[disk]
	// closedReason is nil while current is open.
	closedReason atomic.Pointer[error]
	// latestMountPoint is that of the path at the latest attempt to open it, or "" if it is unknown.
	latestMountPoint atomic.Pointer[string]
	// mount is that of the latest attempt to open the path, or nil. See disk_mount.go.
	mount atomic.Pointer[mountIdentity]

	// See read_only.go for these.
	rebuilding       atomic.Pointer[disk]
	readableStoreID  atomic.Uint64
	readOnlyRequests chan chan *disk
	// reindexedDiskID is the disk whose store is being reopened because the flash with its index has failed, or 0.
	// It is reported as online, since its fragments are intact and must not be rebuilt elsewhere.
	reindexedDiskID atomic.Uint32
	flashBackoff    flashBackoff

	// fileSystem reports to monitor, from which runWatchdog sets the gates.
	fileSystem          filesystem.FS
	monitor             filesystem.Monitor
	readGate, writeGate gate
	// latencies is set by newMetrics.
	latencies *latencyMetrics

	reads *admission.Queue
	// See disk_class.go for these. detectedClass holds a protocol.DiskClass, which applies if declaredClass is nil.
	detectedClass atomic.Int32
	declaredClass atomic.Pointer[protocol.DiskClass]
	// endClassDetection closes classDetectionDone, once the slot has a class or its first attempt has ended.
	classDetectionDone chan struct{}
	endClassDetection  func()
	hardDiskLimiter    *admission.TimeLimiter

	metrics prometheus.Collector
	// backlog is the collector's latest summary.
	backlog                     atomic.Pointer[backlog]
	scrubbedBytes, corruptCount atomic.Uint64
	// reportedAt is the time of the latest report of a corrupt fragment, or nil.
	reportedAt atomic.Pointer[time.Time]
}

func newDiskSlot(server *Server, config DiskConfig) *diskSlot {
	options := &server.options
	s := &diskSlot{server: server, options: options, logger: options.Logger.With("disk", config.Path)}
	s.config = config.getSlotConfig()
	s.classDetectionDone = make(chan struct{})
	s.endClassDetection = sync.OnceFunc(func() { close(s.classDetectionDone) })
	s.declareClass(config)
	s.firstAttemptDone = make(chan struct{})
	s.readOnlyRequests = make(chan chan *disk)
	s.closedReason.Store(&errOpening)
	s.latestMountPoint.Store(new(""))
	s.fileSystem = s.monitor.Wrap(options.FS)
	s.readGate.open()
	s.writeGate.open()
	s.reads = &admission.Queue{
		Description: "reads of disk " + config.Path, MaxActiveCount: maxActiveReadCount,
		MaxQueuedCount: maxQueuedReadCount, MaxDelay: maxReadDelay,
	}
	s.hardDiskLimiter = admission.NewTimeLimiter(backgroundTimeShare)
	s.backlog.Store(&backlog{})
	return s
}

func (s *diskSlot) setClosedReason(reason error) {
	s.closedReason.Store(&reason)
	async.Notify(s.server.diskChanges)
}

// getUsableDisk returns the slot's disk if that is open and not hung, and otherwise the reason.
func (s *diskSlot) getUsableDisk() (*disk, error) {
	err := s.writeGate.getError()
	if err != nil {
		return nil, err
	}
	reason := s.closedReason.Load()
	if reason != nil {
		return nil, *reason
	}
	return s.current.Load(), nil
}

// findNodeRecord returns the first of this node's disks in the map that matches, or nil. view may be nil.
func (s *diskSlot) findNodeRecord(view *clustermap.View, isMatch func(*protocol.Disk) bool) *protocol.Disk {
	if view == nil {
		return nil
	}
	for _, record := range view.Disks() {
		if isMatch(record) && (view.Node(record.NodeId).GetName() == s.options.Node.Name) {
			return record
		}
	}
	return nil
}

// getStats makes no system call.
func (s *diskSlot) getStats() segment.Stats {
	d := s.current.Load()
	if d == nil {
		return segment.Stats{}
	}
	stats := d.store.GetCounters()
	measured := d.measuredStats.Load()
	stats.CapacityBytes = measured.CapacityBytes
	stats.FreeBytes = measured.FreeBytes
	return stats
}
