package segment

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

const (
	// A write to another device may take externalWriteTimeout before the index is moved. Reads have a longer
	// timeout, because their failure costs a rebuild.
	externalWriteTimeout = 5 * time.Second
	externalReadTimeout  = 15 * time.Second
	// locationRetryDelay separates the tries of a parent that could not hold the index.
	locationRetryDelay = 10 * time.Minute
	// maxMemoryIndexBytes bounds an index that no device can hold.
	maxMemoryIndexBytes = 512 << 20
	memoryDirectory     = "(memory)"
	// indexBytesPerFragment estimates an index's size without the checksum tables.
	indexBytesPerFragment = 100
)

// locationKind orders the locations of an index by preference.
type locationKind int

const (
	// kindExternal is another device.
	kindExternal locationKind = iota
	// kindLocal is the store's directory.
	kindLocal
	// kindMemory is lost when the store closes.
	kindMemory
)

// IndexParent is a directory on another device, in which each store may have a subdirectory with its index.
type IndexParent struct {
	FS filesystem.FS
	// Directory is created if its own parent exists.
	Directory string
	// FreeBytes is the space for further indexes. It is 0 if the device is to receive none.
	FreeBytes uint64
	// MustEvacuate makes the indexes in Directory move elsewhere.
	MustEvacuate bool

	kind locationKind
}

// indexLocation is a directory in which the store keeps, or is about to create, indexDirectory.
type indexLocation struct {
	kind       locationKind
	fileSystem filesystem.FS
	// parent is the IndexParent.Directory. It equals directory unless the location is external.
	parent, directory string
	closers           []io.Closer
}

// formatIndexName returns the name of a store's directory in an IndexParent.
func formatIndexName(storeID uint64) string { return fmt.Sprintf("%016x", storeID) }

// RemoveAbandonedIndexes removes the indexes in parent that no store has locked, and whose store ID matches.
func RemoveAbandonedIndexes(parent IndexParent, isAbandoned func(storeID uint64) bool) error {
	// A call can hang until another disk is mounted at the path. The lock would then be that of the old disk.
	pinned, err := filesystem.PinDirectory(parent.FS, parent.Directory)
	if err != nil {
		return ignoreNotExist(err)
	}
	defer pinned.Close()
	names, err := pinned.List(parent.Directory)
	err = ignoreNotExist(err)
	for _, name := range names {
		storeID, parseErr := strconv.ParseUint(name, 16, 64)
		if (parseErr != nil) || (name != formatIndexName(storeID)) || !isAbandoned(storeID) {
			continue
		}
		directory := parent.FS.PathJoin(parent.Directory, name)
		lock, lockErr := parent.FS.Lock(parent.FS.PathJoin(directory, lockName))
		if lockErr == nil {
			err = errors.Join(err, pinned.RemoveAll(directory), lock.Close())
		}
	}
	return err
}

// openLocation returns the store's existing location in parent, without a lock. The caller must close it.
func (s *Store) openLocation(parent IndexParent) (*indexLocation, error) {
	l := &indexLocation{kind: parent.kind, parent: parent.Directory, directory: parent.Directory}
	switch parent.kind {
	case kindLocal:
		l.fileSystem = s.options.FS
	case kindMemory:
		memory := filesystem.NewMemory()
		memory.SetCapacity(maxMemoryIndexBytes)
		l.fileSystem = memory
	case kindExternal:
		l.directory = parent.FS.PathJoin(parent.Directory, formatIndexName(s.ID()))
		pinned, err := filesystem.PinDirectory(parent.limitCalls(), l.directory)
		if err != nil {
			return nil, err
		}
		l.fileSystem = pinned
		l.closers = []io.Closer{pinned}
	}
	return l, nil
}

// limitCalls returns the file system with timeouts, so that no goroutine of a store waits long for another device.
func (p IndexParent) limitCalls() filesystem.FS {
	return filesystem.WithTimeouts(p.FS, externalReadTimeout, externalWriteTimeout)
}

// createLocation is openLocation for a locked location that need not exist yet.
func (s *Store) createLocation(parent IndexParent) (*indexLocation, error) {
	if parent.kind == kindExternal {
		fileSystem := parent.limitCalls()
		// If the device is not mounted, the directory would be created on another one.
		_, err := fileSystem.Stat(fileSystem.PathDir(parent.Directory))
		if err == nil {
			err = filesystem.CreateDirectory(fileSystem, fileSystem.PathJoin(parent.Directory, formatIndexName(s.ID())))
		}
		if err != nil {
			return nil, err
		}
	}
	l, err := s.openLocation(parent)
	if err != nil {
		return nil, err
	}
	err = l.lock()
	if err != nil {
		l.close()
		return nil, err
	}
	return l, nil
}

func (l *indexLocation) joinPath(name string) string { return l.fileSystem.PathJoin(l.directory, name) }

// lock excludes a copy of the store, and RemoveAbandonedIndexes.
func (l *indexLocation) lock() error {
	if l.kind != kindExternal {
		return nil
	}
	lock, err := l.fileSystem.Lock(l.joinPath(lockName))
	if err == nil {
		l.closers = append(l.closers, lock)
	}
	return err
}

func (l *indexLocation) close() {
	for _, closer := range l.closers {
		_ = closer.Close() // Nothing was written through it.
	}
	l.closers = nil
}

func (l *indexLocation) createEmptyDirectory(name string) error {
	err := l.fileSystem.RemoveAll(l.joinPath(name))
	if err != nil {
		return err
	}
	return filesystem.CreateDirectory(l.fileSystem, l.joinPath(name))
}

// removeLocation removes the closed index in a location that the store no longer uses, and closes the location.
func (s *Store) removeLocation(l *indexLocation) {
	defer l.close()
	if l.kind != kindLocal {
		_ = l.fileSystem.RemoveAll(l.directory) // RemoveAbandonedIndexes repeats it.
		return
	}
	// A local index would take precedence at the next opening.
	err := s.removeLocalIndex()
	if err != nil {
		s.cancel(err)
	}
}

// parentFailures records when each IndexParent.Directory last failed to hold the index.
type parentFailures struct{ failedAt sync.Map }

func (f *parentFailures) addFailure(directory string)   { f.failedAt.Store(directory, time.Now()) }
func (f *parentFailures) clearFailure(directory string) { f.failedAt.Delete(directory) }

func (f *parentFailures) hasRecentFailure(directory string) bool {
	failedAt, hasFailed := f.failedAt.Load(directory)
	return hasFailed && (time.Since(failedAt.(time.Time)) < locationRetryDelay)
}

func (s *Store) getLocalParent() IndexParent {
	return IndexParent{Directory: s.options.Directory, kind: kindLocal}
}

// listAllowedParents returns the parents in which the index may be, in order of preference.
func (s *Store) listAllowedParents() []IndexParent {
	var parents []IndexParent
	for _, parent := range s.options.ListIndexParents() {
		if parent.MustEvacuate {
			// The caller has noticed the failure, and will also report its end.
			s.parentFailures.clearFailure(parent.Directory)
		} else {
			parents = append(parents, parent)
		}
	}
	if !s.options.IsReadOnly {
		local := s.getLocalParent()
		usage, _ := s.options.FS.GetDiskUsage(s.options.Directory)
		local.FreeBytes = usage.AvailBytes
		parents = append(parents, local)
	}
	return append(parents, IndexParent{Directory: memoryDirectory, FreeBytes: maxMemoryIndexBytes, kind: kindMemory})
}

// selectParent returns the first of parents that has more than requiredBytes and no recent failure.
func (s *Store) selectParent(parents []IndexParent, requiredBytes uint64) (IndexParent, bool) {
	for _, parent := range parents {
		if (parent.FreeBytes > requiredBytes) && !s.parentFailures.hasRecentFailure(parent.Directory) {
			return parent, true
		}
	}
	return IndexParent{}, false
}

// selectMoveTarget returns the parent to which the index should move now, if any.
func (s *Store) selectMoveTarget() (IndexParent, bool) {
	current := s.index.getDatabase()
	kind := current.location.kind
	isCurrent := func(parent IndexParent) bool { return parent.Directory == current.location.parent }
	parents := s.listAllowedParents()
	// On its own disk, an index may wait for the space that the store's deletes free.
	isWritable := (current.getWriteError() == nil) || ((kind == kindLocal) && (current.writeCtx.Err() == nil))
	canStay := isWritable && slices.ContainsFunc(parents, isCurrent)
	parents = slices.DeleteFunc(parents, func(parent IndexParent) bool {
		return isCurrent(parent) || (canStay && (parent.kind >= kind))
	})
	fragmentCount, storedBytes := s.index.getTotals()
	indexBytes := fragmentCount*indexBytesPerFragment + uint64(getTableSize(int(storedBytes)))
	// A compaction needs the same space again.
	return s.selectParent(parents, 2*indexBytes)
}
