package segment

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

const (
	blockCacheBytes = 16 << 20
	// A checkpoint above half of memTableBytes bypasses the memtable, so a small one costs nothing.
	memTableBytes = 32 << 10
)

type databaseMode int

const (
	modeReadWrite databaseMode = iota
	modeReadOnly
	// modeDetached is modeReadWrite for the target of a move.
	modeDetached
)

// database is a Pebble instance that holds an index. It is safe to use after close.
//
// A failed read fails the store. A failed write leaves the files as a crash would, and the database readable, so
// that its rows can be copied. It also fails the store if the store's own device is at fault.
type database struct {
	store    *Store
	location *indexLocation
	// isDetached is set while the index does not use the database, whose reads then cannot fail the store.
	isDetached atomic.Bool
	isOpen     atomic.Bool
	// successor has the same rows, and serves the calls that arrive after close. It is nil until the index has moved.
	successor atomic.Pointer[database]

	// writeCtx ends, with the reason, when the database can never be written again.
	writeCtx     context.Context
	cancelWrites context.CancelCauseFunc
	// spaceWaiterCount counts Pebble's writes that wait for space. spaceWaits signals the start of such a wait.
	spaceWaiterCount atomic.Int32
	spaceWaits       chan struct{}
	isClosing        chan struct{}
	closeOnce        sync.Once

	mutex sync.RWMutex
	// db is nil after close.
	db *pebble.DB
}

// openDatabase opens the subdirectory name of location. The error matches ErrIndexCorrupt unless a write failed.
func openDatabase(store *Store, location *indexLocation, name string, mode databaseMode) (*database, error) {
	d := &database{store: store, location: location, spaceWaits: make(chan struct{}, 1), isClosing: make(chan struct{})}
	d.writeCtx, d.cancelWrites = context.WithCancelCause(store.ctx)
	d.isDetached.Store(mode == modeDetached)
	path := location.joinPath(name)
	options := d.newOptions()
	options.ReadOnly = mode == modeReadOnly
	if !options.ReadOnly {
		err := d.runChange(func() error { return filesystem.RemoveUnusedDatabaseFiles(location.fileSystem, path) })
		if err != nil {
			return nil, err
		}
	}
	db, err := filesystem.OpenDatabase(path, options)
	if err != nil {
		d.cancelWrites(fmt.Errorf("%w: %w", ErrIndexCorrupt, err))
		return nil, context.Cause(d.writeCtx)
	}
	if options.ReadOnly {
		d.cancelWrites(fmt.Errorf("%s could only be opened for reading", path))
	}
	d.db = db
	d.isOpen.Store(true)
	return d, nil
}

func (d *database) newOptions() *pebble.Options {
	options := &pebble.Options{
		FS:     filesystem.GuardManifest(guardedFS{d.location.fileSystem, d}, d.cancelWrites),
		Logger: pebbleLogger{d},
		// Pinned: FormatNewest would let a dependency upgrade change the disk format.
		FormatMajorVersion:  pebble.FormatValueSeparation,
		DisableWAL:          true,
		CacheSize:           blockCacheBytes,
		MemTableSize:        memTableBytes,
		MaxOpenFiles:        max(d.store.options.MaxCachedFileCount/3, 1),
		MaxManifestFileSize: 256 << 10,
		// Only one checkpoint is in flight, and a write stall could not be interrupted.
		MemTableStopWritesThreshold: 1 << 20,
		L0StopWritesThreshold:       1 << 20,
		EventListener: &pebble.EventListener{
			BackgroundError: d.reportBackgroundError,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = d.reportReadError(info.Details) },
		},
	}
	// The default scheduler adds a 100 ms ticker, which only a varying concurrency limit needs.
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	options.Experimental.FileCacheShards = 1
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return options
}

// reportReadError returns the error for the request that failed.
func (d *database) reportReadError(err error) error {
	switch {
	case d.isDetached.Load():
		d.cancelWrites(err)
		return d.store.newUnavailableError(err)
	case isOutOfDescriptors(err):
	case d.location.kind == kindExternal:
		err = fmt.Errorf("%w, or %w: %w", ErrIndexCorrupt, ErrIndexDeviceFailed, err)
	case pebble.IsCorruptionError(err) || d.store.isBadSectorError(err):
		err = fmt.Errorf("%w: %w", ErrIndexCorrupt, err)
	}
	return d.store.fail(err)
}

// reportBackgroundError ignores the errors that follow from a refused write.
func (d *database) reportBackgroundError(err error) {
	if d.writeCtx.Err() == nil {
		_ = d.reportReadError(err)
	}
}

func (d *database) reportWriteError(err error) {
	if (d.location.kind == kindLocal) && !filesystem.IsFull(err) {
		d.store.cancel(err)
	}
	d.cancelWrites(err)
}

// getWriteError returns why a flush could not complete now, or nil.
func (d *database) getWriteError() error {
	if (d.writeCtx.Err() == nil) && (d.spaceWaiterCount.Load() > 0) {
		return fmt.Errorf("write the index in %s: %w", d.location.directory, syscall.ENOSPC)
	}
	return context.Cause(d.writeCtx)
}

// use runs action unless the store is offline. An error from action counts as a failed read.
func (d *database) use(action func(db *pebble.DB) error) error {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	successor := d.successor.Load()
	if successor != nil {
		return successor.use(action)
	}
	if (d.db == nil) || (d.store.ctx.Err() != nil) {
		return d.store.newOfflineError()
	}
	err := action(d.db)
	if err != nil {
		return d.reportReadError(err)
	}
	return nil
}

// scan visits the rows in [lower, upper) until visit returns false or an error.
func (d *database) scan(lower, upper []byte, visit func(key, value []byte) (bool, error)) error {
	return d.use(func(db *pebble.DB) error {
		iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
		if err != nil {
			return err
		}
		for isValid := iterator.First(); isValid; {
			isValid, err = visit(iterator.Key(), iterator.Value())
			isValid = isValid && err == nil && iterator.Next()
		}
		return errors.Join(err, iterator.Close())
	})
}

func (d *database) scanTable(keyPrefix byte, visit func(key, value []byte) (bool, error)) error {
	return d.scan([]byte{keyPrefix}, []byte{keyPrefix + 1}, visit)
}

// startCommit atomically applies what fill adds to a batch. The batch is durable once waitForFlush has returned nil.
func (d *database) startCommit(fill func(batch *pebble.Batch) error) (flushed <-chan struct{}, err error) {
	err = d.use(func(db *pebble.DB) error {
		if d.writeCtx.Err() != nil {
			return nil // waitForFlush reports it.
		}
		batch := db.NewBatch()
		defer batch.Close()
		err := fill(batch)
		if err == nil {
			err = batch.Commit(pebble.NoSync)
		}
		if err == nil {
			flushed, err = db.AsyncFlush()
		}
		return err
	})
	return flushed, err
}

// waitForFlush returns early with the error of getWriteError. After a lack of space, it can be repeated.
func (d *database) waitForFlush(flushed <-chan struct{}) error {
	for {
		err := d.getWriteError()
		select {
		case <-flushed:
			return context.Cause(d.writeCtx)
		default:
		}
		if err != nil {
			return err
		}
		select {
		case <-flushed:
		case <-d.spaceWaits:
		case <-d.writeCtx.Done():
		}
	}
}

// compact rewrites every table, which drops the rows of deleted fragments. It returns early if a write fails.
func (d *database) compact() error {
	ctx, cancel := context.WithCancel(d.writeCtx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer cancel()
	watching.Go(func() {
		_ = d.waitForFlush(ctx.Done())
		cancel()
	})
	return d.use(func(db *pebble.DB) error {
		if ctx.Err() == nil {
			// reportBackgroundError receives any failure of the compaction.
			_ = db.Compact(ctx, []byte{0}, []byte{0xff}, false)
		}
		return nil
	})
}

// close leaves the location open.
func (d *database) close() {
	d.closeOnce.Do(func() {
		close(d.isClosing)
		d.mutex.Lock()
		db := d.db
		d.db = nil
		d.mutex.Unlock()
		// Checkpoints are already durable, so a failure here loses nothing.
		_ = db.Close()
		d.cancelWrites(errClosed)
	})
}

// pebbleLogger keeps Pebble from ending the process. Fatalf ends writeCtx, so guardedFS then changes no file.
type pebbleLogger struct{ database *database }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.database.store.options.Logger.Debug("index: " + fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.database.reportBackgroundError(fmt.Errorf("%w: %s", ErrIndexCorrupt, fmt.Sprintf(format, arguments...)))
}
