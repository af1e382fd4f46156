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
	"time"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const defaultSegmentBytes = 256 << 20

// ErrIndexCorrupt is in the chain of Store.Err when the index failed a checksum or cannot be read.
// Close then discards the index, and the next Open rebuilds it.
var ErrIndexCorrupt = errors.New("the index is corrupt")

// ErrIndexDeviceFailed accompanies ErrIndexCorrupt if the index is on another device, so the store's own is intact.
var ErrIndexDeviceFailed = errors.New("the other device that holds it has failed")

var (
	errClosed     = errors.New("the store is closed")
	errReadOnly   = errors.New("it can only be read")
	errRebuilding = errors.New("its index is being rebuilt")
)

// Options configures a Store.
type Options struct {
	FS filesystem.FS
	// Directory is created and formatted if it holds no store.
	Directory string
	ClusterID string
	Logger    *slog.Logger
	// Observer may be nil.
	Observer WriteObserver
	// IsReadOnly opens an existing store without a lock, a write or a sync of its directory.
	IsReadOnly bool
	// OnRebuildProgress, unless nil, is called before each segment of a rebuild of the index. An error fails Open.
	// The store already serves reads. It answers DISK_OFFLINE for the fragments that it has not found yet.
	OnRebuildProgress func(store *Store, doneCount, segmentCount int) error
	// SegmentBytes is the size at which a segment is sealed; 0 selects 256 MiB.
	SegmentBytes int64
	// MaxCachedFileCount lowers the limit of 384 cached files: two thirds are segments, and the rest index tables.
	// Pebble raises its part to 64.
	MaxCachedFileCount int
	// Background limits the background I/O of a hard disk. It is nil for any other device.
	Background *admission.TimeLimiter
	// ListIndexParents, unless nil, returns the directories on other devices that may hold the index, in order of
	// preference. It must not block. An index in any other directory is moved or, by Open, rebuilt.
	ListIndexParents func() []IndexParent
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
	commits    *commitLoop
	summarizer *summarizer
	tasks      chan task
	// checkpointRequests wakes the maintainer.
	checkpointRequests chan struct{}
	parentFailures     *parentFailures
	// wasOpenedByEarlierRelease is set if v0.1.0 or v0.2.0 has opened the directory since the last recovery.
	wasOpenedByEarlierRelease bool
	// background starts as Options.Background.
	background atomic.Pointer[admission.TimeLimiter]
	// isRecovered is set once the index lists every fragment.
	isRecovered atomic.Bool
	// readAheadMutex keeps the device requests of two fragments from interleaving.
	readAheadMutex  sync.Mutex
	activeSyncCount atomic.Int32
	corruptIDs      corruptSet
	// oldestDeadSpaceTime is nil without dead space. Only the maintainer writes it.
	oldestDeadSpaceTime atomic.Pointer[time.Time]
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
	options.MaxCachedFileCount = min(cmp.Or(options.MaxCachedFileCount, maxCachedFileCount), maxCachedFileCount)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler)).With("disk", options.Directory)
	if options.ListIndexParents == nil {
		options.ListIndexParents = func() []IndexParent { return nil }
	}
	failures := new(parentFailures)
	store, err := openStore(options, failures, false)
	// Each external parent, the store's directory and memory get one try. A last one reports that none is left.
	remainingCount := len(options.ListIndexParents()) + 3
	for ; errors.Is(err, ErrIndexCorrupt) && (remainingCount > 0); remainingCount-- {
		options.Logger.Warn("rebuilding the index from the segments", "error", err)
		store, err = openStore(options, failures, true)
	}
	if err != nil {
		return nil, fmt.Errorf("open disk %s: %w", options.Directory, err)
	}
	failures.clearFailure(store.GetIndexParent())
	return store, nil
}

func openStore(options Options, failures *parentFailures, mustRebuild bool) (*Store, error) {
	s := &Store{options: options, parentFailures: failures, tasks: make(chan task), isClosing: make(chan struct{})}
	s.checkpointRequests = make(chan struct{}, 1)
	s.commits = newCommitLoop(s)
	s.SetBackground(options.Background)
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	s.files = newFileCache(s)
	s.summarizer = newSummarizer(s)
	maintainer := newMaintainer(s)
	err := s.openDirectory()
	if err == nil {
		err = s.openIndex(mustRebuild)
	}
	if (err == nil) && !options.IsReadOnly {
		err = s.probeFileSystem()
	}
	if err == nil {
		err = maintainer.recoverStore()
	}
	if err != nil {
		s.cancel(err)
		return nil, errors.Join(s.Err(), s.release())
	}
	s.isRecovered.Store(true)
	if options.IsReadOnly {
		return s, nil
	}
	committing, endCommitting := context.WithCancel(context.Background())
	s.running.Go(func() {
		defer endCommitting()
		s.commits.run()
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
		if !hadFailed && !errors.Is(s.Err(), errClosed) {
			err = s.Err()
		}
		s.cancel(errClosed)
		err = errors.Join(err, s.release())
	})
	return err
}

func (s *Store) hasBegunClosing() bool {
	select {
	case <-s.isClosing:
		return true
	default:
		return false
	}
}

// checkWritable returns the error for a change to a store that only serves reads, or nil.
func (s *Store) checkWritable() error {
	switch {
	case s.options.IsReadOnly:
		return s.newUnavailableError(errReadOnly)
	case !s.isRecovered.Load():
		return s.newUnavailableError(errRebuilding)
	}
	return nil
}

// release closes whatever openStore opened.
func (s *Store) release() error {
	var err error
	if s.index != nil {
		s.index.getDatabase().close()
		s.index.getDatabase().location.close()
	}
	if errors.Is(s.Err(), ErrIndexCorrupt) {
		err = s.discardIndex()
	}
	s.files.close()
	if s.lock != nil {
		err = errors.Join(err, s.lock.Close())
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

func (s *Store) newOfflineError() error { return s.newUnavailableError(cmp.Or(s.Err(), errClosed)) }

func (s *Store) newUnavailableError(reason error) error {
	return protocol.Errorf(protocol.Code_DISK_OFFLINE, "disk %s is offline: %v", s.options.Directory, reason)
}

func (s *Store) newFullError() error {
	return protocol.Errorf(protocol.Code_DISK_FULL, "disk %s is full", s.options.Directory)
}

func (s *Store) newBacklogError() error {
	return protocol.Errorf(
		protocol.Code_OVERLOADED, "disk %s is waiting for a checkpoint of its index", s.options.Directory,
	)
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
	stats := Stats{
		CommitCount: s.commitCount.Load(), WrittenBytes: s.writtenBytes.Load(), ReclaimedBytes: s.reclaimedBytes.Load(),
	}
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
	// ScrubEndPosition follows the fragments that the latest scrub covers. It is 0 until its first page is read.
	ScrubEndPosition Position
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
