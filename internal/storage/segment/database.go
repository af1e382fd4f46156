package segment

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

const (
	blockCacheBytes = 16 << 20
	// A checkpoint above half of memTableBytes bypasses the memtable, so a small one costs nothing.
	memTableBytes     = 256 << 10
	spaceRetryDelay   = time.Second
	maxOpenTableCount = 128
)

// database is the Pebble instance of an index. It turns each Pebble failure
// into a failure of the store, and is safe to use after close.
type database struct {
	store *Store
	// canWaitForSpace is set once the store serves deletes, which can free space.
	canWaitForSpace atomic.Bool

	mutex sync.RWMutex
	// db is nil after close.
	db *pebble.DB
}

func openDatabase(store *Store) (*database, error) {
	if err := filesystem.RemoveWriteAheadLogs(store.options.FS, store.indexPath); err != nil {
		return nil, err
	}
	d := &database{store: store}
	options := &pebble.Options{
		FS:     guardedFS{store.options.FS, d},
		Logger: pebbleLogger{d},
		// Pinned: FormatNewest would let a dependency upgrade change the disk format.
		FormatMajorVersion:  pebble.FormatValueSeparation,
		DisableWAL:          true,
		CacheSize:           blockCacheBytes,
		MemTableSize:        memTableBytes,
		MaxOpenFiles:        maxOpenTableCount,
		MaxManifestFileSize: 256 << 10,
		// Only one checkpoint is in flight, and a write stall could not be interrupted.
		MemTableStopWritesThreshold: 1 << 20,
		L0StopWritesThreshold:       1 << 20,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { _ = d.fail(err) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = d.fail(info.Details) },
		},
	}
	// The default scheduler adds a 100 ms ticker, which only a varying concurrency limit needs.
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	options.Experimental.FileCacheShards = 1
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	db, err := pebble.Open(store.indexPath, options)
	if err != nil {
		// guardedFS has already recorded any write error, so what remains is a damaged index.
		return nil, fmt.Errorf("%w: %w", ErrIndexCorrupt, err)
	}
	d.db = db
	return d, nil
}

func (d *database) fail(err error) error {
	if pebble.IsCorruptionError(err) || d.store.isBadSectorError(err) {
		return d.store.fail(fmt.Errorf("%w: %w", ErrIndexCorrupt, err))
	}
	return d.store.fail(d.store.classifyIndexError(err))
}

// use runs action unless the store is offline. An error from action fails the store.
func (d *database) use(action func(db *pebble.DB) error) error {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if d.db == nil || d.store.ctx.Err() != nil {
		return d.store.newOfflineError()
	}
	if err := action(d.db); err != nil {
		return d.fail(err)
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

// commit atomically and durably applies what fill adds to a batch.
func (d *database) commit(fill func(batch *pebble.Batch) error) error {
	return d.use(func(db *pebble.DB) error {
		batch := db.NewBatch()
		defer batch.Close()
		if err := fill(batch); err != nil {
			return err
		}
		if err := batch.Commit(pebble.NoSync); err != nil {
			return err
		}
		flushed, err := db.AsyncFlush()
		if err != nil {
			return err
		}
		select {
		case <-flushed:
		case <-d.store.Done():
		}
		return d.store.Err()
	})
}

// compact rewrites every table, which drops the rows of deleted fragments.
func (d *database) compact() error {
	return d.use(func(db *pebble.DB) error { return db.Compact(d.store.ctx, []byte{0}, []byte{0xff}, false) })
}

func (d *database) close() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.db != nil {
		// Checkpoints are already durable, so a failure here loses nothing.
		_ = d.db.Close()
		d.db = nil
	}
}

// mutate runs one of Pebble's changes to the file system. On a full disk it
// waits for space, because Pebble treats a failed manifest write as fatal. Once
// the store has failed it refuses, so the index stays as a crash would leave it.
func (d *database) mutate(change func() error) error { return d.runChange(change, d.fail) }

// mutateStore is mutate for a file that is in the store's directory even if the index is not.
func (d *database) mutateStore(change func() error) error {
	d.store.activeSyncCount.Add(1)
	defer d.store.activeSyncCount.Add(-1)
	return d.runChange(change, d.store.fail)
}

func (d *database) runChange(change func() error, fail func(error) error) error {
	for d.store.ctx.Err() == nil {
		err := change()
		if err == nil {
			return nil
		}
		if !filesystem.IsFull(err) || !d.canWaitForSpace.Load() {
			return fail(err)
		}
		select {
		case <-time.After(spaceRetryDelay):
		case <-d.store.isClosing:
			return fail(err)
		case <-d.store.Done():
		}
	}
	return context.Cause(d.store.ctx)
}

// pebbleLogger keeps Pebble from ending the process.
type pebbleLogger struct{ database *database }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.database.store.options.Logger.Debug("index: " + fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.database.store.cancel(fmt.Errorf("%w: %s", ErrIndexCorrupt, fmt.Sprintf(format, arguments...)))
}

// guardedFS routes Pebble's changes through database.mutate.
type guardedFS struct {
	vfs.FS
	database *database
}

func (f guardedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	var file vfs.File
	err := f.database.mutate(func() (err error) {
		file, err = f.FS.Create(name, category)
		return err
	})
	return f.guardFile(file, err)
}

func (f guardedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Remove(oldName); err != nil {
		return nil, err
	}
	return f.Create(newName, category)
}

func (f guardedFS) OpenDir(name string) (vfs.File, error) { return f.guardFile(f.FS.OpenDir(name)) }

func (f guardedFS) guardFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return guardedFile{file, f.database}, nil
}

func (f guardedFS) Rename(oldName, newName string) error {
	return f.database.mutate(func() error { return f.FS.Rename(oldName, newName) })
}

func (f guardedFS) Remove(name string) error {
	if err := f.database.store.Err(); err != nil {
		return err
	}
	return f.FS.Remove(name)
}

type guardedFile struct {
	vfs.File
	database *database
}

func (f guardedFile) Write(data []byte) (int, error) {
	total := 0
	err := f.database.mutate(func() error {
		count, err := f.File.Write(data[total:])
		total += count
		return err
	})
	return total, err
}

// Pebble panics when some syncs fail. So a failure goes to the store instead,
// which stops every later change and makes database.commit fail.
func (f guardedFile) Sync() error     { return f.reportSync(f.File.Sync()) }
func (f guardedFile) SyncData() error { return f.reportSync(f.File.SyncData()) }

func (f guardedFile) reportSync(err error) error {
	if err != nil {
		_ = f.database.fail(err)
	}
	return nil
}

func (guardedFile) SyncTo(int64) (bool, error)     { return false, nil }
func (guardedFile) Preallocate(int64, int64) error { return nil }
