// Package segment stores the immutable fragments of one disk in append-only
// segment files. docs/formats/segment.md specifies the files and their recovery.
//
// The committers append fragments, each to its own segment. The
// maintainer deletes them, returns their space and checkpoints the index; it is
// the only one that changes an existing index entry. Pages that have held a
// visible fragment are never written again.
package segment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const defaultSegmentBytes = 256 << 20

// ErrIndexCorrupt is in the chain of Store.Err when the index failed a checksum, or its own device failed.
// Close then discards the index, and the next Open rebuilds it.
var ErrIndexCorrupt = errors.New("the index is corrupt")

var errClosed = errors.New("the store is closed")

// Options configures a Store.
type Options struct {
	FS filesystem.FS
	// Directory is created and formatted if it holds no store.
	Directory string
	ClusterID string
	Logger    *slog.Logger
	// Observer may be nil.
	Observer WriteObserver
	// OnRebuildProgress, unless nil, is called before each segment of a rebuild of the index. An error fails Open.
	OnRebuildProgress func(doneCount, segmentCount int) error
	// SegmentBytes is the size at which a segment is sealed; 0 selects 256 MiB.
	SegmentBytes int64
	// Background limits the background I/O of a hard disk. It is nil for any other device.
	Background *admission.TimeLimiter
	// IndexParent, if set, is a directory on a faster device in which stores keep their indexes while it works.
	IndexParent string
	// An index in one of OfflineIndexParents is rebuilt without an access to it, which could block.
	OfflineIndexParents []string
}

// Store is the fragment store of one disk. Its methods may be called
// concurrently, also after Close. Their errors are *protocol.Error.
type Store struct {
	options  Options
	identity identity
	lock     io.Closer
	// directory is options.FS once the directory exists.
	directory  *filesystem.PinnedFS
	index      *index
	files      *fileCache
	committers *committerPool
	summarizer *summarizer
	tasks      chan task
	// checkpointRequests wakes the maintainer.
	checkpointRequests chan struct{}
	// indexPath is constant once the store is open. indexLock is nil unless Options.IndexParent is usable.
	indexPath string
	indexLock io.Closer
	// readAheadMutex keeps the device requests of two fragments from interleaving.
	readAheadMutex  sync.Mutex
	activeSyncCount atomic.Int32
	corruptIDs      corruptSet
	// uncheckedSegmentIDs is the remainder of the current pass of CheckFiles.
	uncheckedSegmentIDs []uint32

	// ctx ends when the store fails or has closed, and isClosing when Close begins.
	ctx       context.Context
	cancel    context.CancelCauseFunc
	isClosing chan struct{}
	closeOnce sync.Once
	running   sync.WaitGroup

	commitCount, writtenBytes, scannedRowCount atomic.Uint64
	// Invariant: reclaimedBytes <= deletedBytes.
	deletedBytes, reclaimedBytes atomic.Uint64
}

// Stats describes a store. The counters start at 0 when it is opened.
type Stats struct {
	FragmentCount, StoredBytes uint64
	// FreeBytes excludes the reserve that writes may not use.
	CapacityBytes, FreeBytes uint64
	// CommitCount counts group commits, and WrittenBytes what they wrote, headers and padding included.
	CommitCount, WrittenBytes uint64
	// ReclaimedBytes counts the data of deleted fragments whose space has been returned.
	ReclaimedBytes uint64
	// UnreclaimedBytes is the data of the other deleted fragments.
	UnreclaimedBytes uint64
	// ScannedRowCount counts the rows that scans of the index have read, also those from a cache.
	ScannedRowCount uint64
}

// Open locks a directory and recovers the store in it.
func Open(options Options) (*Store, error) {
	options.SegmentBytes = cmp.Or(options.SegmentBytes, defaultSegmentBytes)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler)).With("disk", options.Directory)
	store, err := openStore(options)
	if errors.Is(err, ErrIndexCorrupt) {
		options.Logger.Warn("rebuilding the index from the segments", "error", err)
		store, err = openStore(options)
	}
	if errors.Is(err, ErrIndexCorrupt) && options.IndexParent != "" {
		options.Logger.Warn("rebuilding the index on its own disk", "error", err)
		options.IndexParent = ""
		store, err = openStore(options)
	}
	if err != nil {
		return nil, fmt.Errorf("open disk %s: %w", options.Directory, err)
	}
	return store, nil
}

func openStore(options Options) (*Store, error) {
	s := &Store{options: options, tasks: make(chan task), isClosing: make(chan struct{})}
	s.checkpointRequests = make(chan struct{}, 1)
	s.committers = newCommitterPool(s)
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	s.files = newFileCache(s)
	s.summarizer = newSummarizer(s)
	maintainer := newMaintainer(s)
	err := s.openDirectory()
	if err == nil {
		err = s.openIndexAtTarget()
	}
	if err == nil {
		err = s.probeFileSystem()
	}
	if err == nil {
		err = maintainer.recoverStore()
	}
	if err != nil {
		s.cancel(err)
		return nil, errors.Join(s.Err(), s.release())
	}
	committing, endCommitting := context.WithCancel(context.Background())
	s.running.Go(func() {
		defer endCommitting()
		s.committers.run()
	})
	s.running.Go(func() { maintainer.run(committing.Done()) })
	s.running.Go(func() { s.summarizer.run(committing) })
	return s, nil
}

// Close completes the queued writes, checkpoints the index and unlocks the
// directory. It returns nil for a store that had already failed.
func (s *Store) Close() (err error) {
	s.closeOnce.Do(func() {
		hadFailed := s.Err() != nil
		close(s.isClosing)
		s.running.Wait()
		if !hadFailed {
			err = s.Err()
		}
		s.cancel(errClosed)
		err = errors.Join(err, s.release())
	})
	return err
}

// release closes whatever openStore opened.
func (s *Store) release() error {
	var err error
	if s.index != nil {
		s.index.database.close()
	}
	if errors.Is(s.Err(), ErrIndexCorrupt) {
		err = s.discardIndex()
	}
	s.files.close()
	for _, lock := range []io.Closer{s.indexLock, s.lock} {
		if lock != nil {
			err = errors.Join(err, lock.Close())
		}
	}
	if s.directory != nil {
		err = errors.Join(err, s.directory.Close())
	}
	return err
}

// ID returns the random identity that the directory received when it was formatted.
func (s *Store) ID() uint64 { return s.identity.StoreID }

// Done is closed when the store has failed or closed. It then refuses every request with DISK_OFFLINE.
func (s *Store) Done() <-chan struct{} { return s.ctx.Done() }

// Err returns the reason for Done, or nil.
func (s *Store) Err() error { return context.Cause(s.ctx) }

// fail takes the store offline and returns the error for the request that failed.
// After a failed write or sync, the kernel may have dropped the dirty pages, so a retry proves nothing.
func (s *Store) fail(err error) error {
	s.cancel(err)
	return s.newOfflineError()
}

func (s *Store) newOfflineError() error {
	return protocol.Errorf(protocol.Code_DISK_OFFLINE, "disk %s is offline: %v", s.options.Directory, cmp.Or(s.Err(), errClosed))
}

func (s *Store) newFullError() error {
	return protocol.Errorf(protocol.Code_DISK_FULL, "disk %s is full", s.options.Directory)
}

func (s *Store) newBacklogError() error {
	return protocol.Errorf(protocol.Code_OVERLOADED, "disk %s is waiting for a checkpoint of its index", s.options.Directory)
}

// classifyWriteError fails the store unless err is a lack of space or of file descriptors, which can pass.
func (s *Store) classifyWriteError(err error) error {
	switch {
	case filesystem.IsFull(err):
		return s.newFullError()
	case isOutOfDescriptors(err):
		return protocol.Errorf(protocol.Code_OVERLOADED, "disk %s: %v", s.options.Directory, err)
	}
	return s.fail(err)
}

func isOutOfDescriptors(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// GetStats returns the current statistics. It makes one system call.
func (s *Store) GetStats() Stats {
	stats := s.GetCounters()
	// A failure reports no space, which keeps new fragments away.
	stats.CapacityBytes, stats.FreeBytes, _ = s.measureSpace()
	return stats
}

// GetCounters is GetStats without the system call, and so without CapacityBytes and FreeBytes.
func (s *Store) GetCounters() Stats {
	stats := Stats{CommitCount: s.commitCount.Load(), WrittenBytes: s.writtenBytes.Load(), ReclaimedBytes: s.reclaimedBytes.Load()}
	stats.UnreclaimedBytes = s.deletedBytes.Load() - stats.ReclaimedBytes
	stats.ScannedRowCount = s.scannedRowCount.Load()
	stats.FragmentCount, stats.StoredBytes = s.index.getTotals()
	return stats
}

// Progress is the resumable state of the background passes over a store.
type Progress struct {
	// Every fragment below ConfirmedPosition has received a final verdict. Only index version 0 advanced it.
	ConfirmedPosition Position
	// PassCursor is the ScanFragments cursor of the collector's pass over recent fragments, or empty.
	PassCursor []byte
	// DigestCursor is the ScanChecksums cursor of the comparison with the shards, or empty.
	DigestCursor []byte
	// ScrubCursor is the ScanFragments cursor of the scrub in progress, or empty.
	ScrubCursor []byte
	// ScrubStartUnixMs is the wall time at which the latest scrub began.
	ScrubStartUnixMs int64
}

// GetProgress returns the latest Progress. After a crash, or a rebuild of the index, it is an earlier one.
func (s *Store) GetProgress() Progress {
	s.index.mutex.RLock()
	defer s.index.mutex.RUnlock()
	return s.index.state.Progress
}

// UpdateProgress changes the Progress, which the next checkpoint saves. update must not call the store.
func (s *Store) UpdateProgress(update func(*Progress)) {
	s.index.mutex.Lock()
	defer s.index.mutex.Unlock()
	update(&s.index.state.Progress)
	s.index.markChangedLocked()
}

// StartCheckpoint starts the scheduled checkpoint now, unless one is being written.
func (s *Store) StartCheckpoint() { async.Notify(s.checkpointRequests) }
