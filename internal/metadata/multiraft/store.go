package multiraft

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"runtime"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/raftlog"
)

// ErrCorrupt marks an error of Open or Err after which the directory must not be
// used again as it is: data that was synced is damaged or missing.
var ErrCorrupt = raftlog.ErrCorrupt

const (
	// A table is compacted early if tombstones fill this share of its blocks, as after a mass deletion. Queue rows put
	// nearly every flushed table above Pebble's default of 0.1, which rewrote the base level after each flush.
	maxTombstoneBlockRatio = 0.75

	logDirectoryName      = "log"
	stateDirectoryName    = "state"
	snapshotDirectoryName = "snapshots"
)

func (h *Host) getPath(name string) string { return h.options.FS.PathJoin(h.options.Directory, name) }

// hasAnyFile reports whether one of names exists. It returns false with an error if it cannot tell.
func (h *Host) hasAnyFile(names ...string) (bool, error) {
	for _, name := range names {
		_, err := h.options.FS.Stat(h.getPath(name))
		if !errors.Is(err, fs.ErrNotExist) {
			return err == nil, err
		}
	}
	return false, nil
}

// openLog opens the log. A new store gets its first frame before its database,
// so a database without a log proves that the log was lost.
func (h *Host) openLog() (*raftlog.Log, error) {
	directory := h.getPath(logDirectoryName)
	err := filesystem.CreateDirectory(h.options.FS, directory)
	if err != nil {
		return nil, err
	}
	log, err := raftlog.Open(raftlog.Options{
		FS: h.options.FS, Directory: directory, StoreID: h.storeID, SegmentBytes: h.options.Sizes.SegmentBytes,
	})
	if err != nil || log.SyncCount() > 0 {
		return log, err
	}
	hasDatabase, err := h.hasAnyFile(stateDirectoryName, damagedDirectoryName, copyDirectoryName)
	if hasDatabase {
		err = fmt.Errorf("%w: the database exists, but the Raft log is empty", ErrCorrupt)
	}
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	frame := log.Seal()
	err = log.Write(frame)
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	log.Finish(frame)
	return log, nil
}

func (h *Host) openDatabase(directoryName string) (err error) {
	err = h.options.FS.RemoveAll(h.getPath(snapshotDirectoryName))
	if err != nil {
		return err
	}
	for _, name := range []string{snapshotDirectoryName, directoryName} {
		err := filesystem.CreateDirectory(h.options.FS, h.getPath(name))
		if err != nil {
			return err
		}
	}
	err = filesystem.RemoveUnusedDatabaseFiles(h.options.FS, h.getPath(directoryName))
	if err != nil {
		return err
	}
	h.databaseOptions = h.makeDatabaseOptions()
	h.db, err = filesystem.OpenDatabase(h.getPath(directoryName), h.databaseOptions)
	if err != nil {
		return markCorruption(err)
	}
	return h.Err()
}

func markCorruption(err error) error {
	if pebble.IsCorruptionError(err) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

func (h *Host) makeDatabaseOptions() *pebble.Options {
	sizes := h.options.Sizes
	// Pebble removes tables by their paths, so it must not record that in a manifest that a restart would not find.
	guard := filesystem.GuardManifest(filesystem.ReachableFS{FS: tableFS{h.options.FS, h}}, h.fail)
	options := &pebble.Options{
		FS: guard,
		// Pinned: FormatNewest would let a dependency upgrade change the disk format.
		FormatMajorVersion: pebble.FormatValueSeparation,
		DisableWAL:         true, // The Raft log is replayed from the flushed applied indexes.
		// Pebble charges memtables to the block cache.
		CacheSize:                   sizes.BlockCacheBytes + 2*sizes.MemTableBytes,
		MemTableSize:                uint64(sizes.MemTableBytes),
		MemTableStopWritesThreshold: 4,
		MaxOpenFiles:                sizes.MaxOpenTableCount,
		CompactionConcurrencyRange:  func() (int, int) { return 1, min(max(runtime.NumCPU()/2, 1), 4) },
		Logger:                      databaseLogger{h.options.Logger, guard},
		EventListener: &pebble.EventListener{
			FlushEnd: func(pebble.FlushInfo) { async.Notify(h.spaceChecks) },
			BackgroundError: func(err error) {
				if !errors.Is(err, pebble.ErrCancelledCompaction) {
					h.fail(fmt.Errorf("database: %w", err))
				}
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				h.fail(fmt.Errorf("%w: %s", ErrDamagedTable, info))
			},
		},
	}
	if sizes.MemTableBytes <= GetSmallSizes().MemTableBytes {
		// One compaction at a time needs no default scheduler, whose goroutine outlives a failed Open.
		options.CompactionConcurrencyRange = func() (int, int) { return 1, 1 }
		options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	}
	options.Experimental.TombstoneDenseCompactionThreshold = maxTombstoneBlockRatio
	// A flushable ingestion is durable only through the WAL.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	h.configureLevels(options)
	options.EnsureDefaults()
	return options
}

// flushDatabase makes every committed batch durable.
func (h *Host) flushDatabase() error {
	flushed, err := h.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return h.Err()
	case <-h.failed:
		return h.Err()
	}
}

// databaseLogger turns Pebble's fatal errors into a failure of the host, which leaves the files as a crash would.
type databaseLogger struct {
	logger *slog.Logger
	guard  *filesystem.ManifestGuard
}

func (l databaseLogger) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...), slog.String("component", "pebble"))
}

func (l databaseLogger) Errorf(format string, arguments ...any) {
	l.logger.Error(fmt.Sprintf(format, arguments...), slog.String("component", "pebble"))
}

func (l databaseLogger) Fatalf(format string, arguments ...any) {
	l.guard.Fail(fmt.Errorf("database: "+format, arguments...))
}

// raftLogger drops Raft's per-message logging, and panics where Raft expects no return.
// The event loop recovers the panic.
type raftLogger struct{ logger *slog.Logger }

func (raftLogger) Debug(...any)                       {}
func (raftLogger) Debugf(string, ...any)              {}
func (raftLogger) Info(...any)                        {}
func (raftLogger) Infof(string, ...any)               {}
func (l raftLogger) Warning(values ...any)            { l.logger.Debug(fmt.Sprint(values...)) }
func (l raftLogger) Warningf(f string, values ...any) { l.logger.Debug(fmt.Sprintf(f, values...)) }
func (l raftLogger) Error(values ...any)              { l.logger.Error(fmt.Sprint(values...)) }
func (l raftLogger) Errorf(f string, values ...any)   { l.logger.Error(fmt.Sprintf(f, values...)) }
func (l raftLogger) Fatal(values ...any)              { l.Panic(values...) }
func (l raftLogger) Fatalf(f string, values ...any)   { l.Panicf(f, values...) }
func (raftLogger) Panic(values ...any)                { panic(fmt.Sprint(values...)) }

// Panicf keeps an error among values in the chain, so ErrCorrupt from the log reaches Err.
func (raftLogger) Panicf(format string, values ...any) {
	causes := []error{fmt.Errorf(format, values...)}
	for _, value := range values {
		err, isError := value.(error)
		if isError {
			causes = append(causes, err)
		}
	}
	panic(errors.Join(causes...))
}
