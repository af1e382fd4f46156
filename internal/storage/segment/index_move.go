package segment

import (
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

// Only a checkpoint writes the database, so a checkpoint can replace the database by a copy while the store keeps
// serving: lookups read the original, and changes collect in memory. See journal/index-as-cache.md.

// copyBatchBytes is the size of each flush of a move.
const copyBatchBytes = 8 << 20

// StartIndexMove starts a checkpoint if the index belongs elsewhere, according to Options.ListIndexParents.
func (s *Store) StartIndexMove() {
	_, hasTarget := s.selectMoveTarget()
	if hasTarget {
		s.RecordUptime()
		s.StartCheckpoint()
	}
}

// GetIndexParent returns the IndexParent.Directory that holds the index, the store's own directory, or "(memory)".
func (s *Store) GetIndexParent() string { return s.index.getDatabase().location.parent }

// commitCheckpoint writes frozen to the database, and moves the index as often as that requires. It waits while no
// location has space. Any error has taken the store offline.
func (s *Store) commitCheckpoint(frozen checkpoint) error {
	var target *database
	var flushed <-chan struct{}
	for {
		s.moveIndex(frozen)
		if target != s.index.getDatabase() {
			target = s.index.getDatabase()
			err := s.runChange(func() error { return s.writeIndexLink(target.location, frozen) })
			if err == nil {
				flushed, err = target.startCommit(frozen.fillBatch)
			}
			if err != nil {
				return err
			}
		}
		err := target.waitForFlush(flushed)
		if err == nil {
			return nil
		}
		err = s.waitToRetryCheckpoint(target, err)
		if err != nil {
			return s.fail(err)
		}
	}
}

// waitToRetryCheckpoint returns the reason to fail the store after writeErr, or nil after a delay.
func (s *Store) waitToRetryCheckpoint(target *database, writeErr error) error {
	if !s.isRecovered.Load() {
		return fmt.Errorf("%w: %w", ErrIndexCorrupt, writeErr)
	}
	if s.hasBegunClosing() && (target.location.kind != kindLocal) {
		return errClosed // The next opening replays the changes, as after a crash.
	}
	_, canMove := s.selectMoveTarget()
	isPermanent := (target.writeCtx.Err() != nil) && !canMove
	if isPermanent || s.hasBegunClosing() || (s.Err() != nil) {
		return writeErr
	}
	select {
	case <-time.After(spaceRetryDelay):
	case <-s.isClosing:
	}
	return nil
}

// moveIndex moves the index to the best parent that can take it, if it belongs elsewhere.
func (s *Store) moveIndex(frozen checkpoint) {
	for s.isRecovered.Load() && !s.hasBegunClosing() && (s.Err() == nil) {
		parent, hasTarget := s.selectMoveTarget()
		if !hasTarget {
			return
		}
		source := s.index.getDatabase()
		logger := s.options.Logger.With("source", source.location.parent, "target", parent.Directory)
		writeErr := source.getWriteError()
		if writeErr != nil {
			logger.Warn("moving the index, which cannot be written", "error", writeErr)
			s.parentFailures.addFailure(source.location.parent)
		}
		startTime := time.Now()
		copied, err := s.copyDatabase(source, parent)
		if err == nil {
			s.switchDatabase(source, copied, frozen)
			logger.Info("the index has moved", "duration", time.Since(startTime))
			return
		}
		logger.Warn("cannot move the index", "error", err)
		s.parentFailures.addFailure(parent.Directory)
	}
}

// copyDatabase returns a durable, detached copy of source in parent.
func (s *Store) copyDatabase(source *database, parent IndexParent) (*database, error) {
	location, err := s.createLocation(parent)
	if err != nil {
		return nil, err
	}
	fileSystem := location.fileSystem
	err = s.writeIndexCopy(source, location)
	if err == nil {
		err = fileSystem.RemoveAll(location.joinPath(indexDirectory))
	}
	if err == nil {
		err = fileSystem.Rename(location.joinPath(indexCopyDirectory), location.joinPath(indexDirectory))
	}
	if err == nil {
		err = filesystem.SyncDirectory(fileSystem, location.directory)
	}
	var copied *database
	if err == nil {
		copied, err = openDatabase(s, location, indexDirectory, modeDetached)
	}
	if err != nil {
		s.removeLocation(location)
	}
	return copied, err
}

// writeIndexCopy writes the rows of source to indexCopyDirectory in location.
func (s *Store) writeIndexCopy(source *database, location *indexLocation) error {
	err := location.createEmptyDirectory(indexCopyDirectory)
	if err != nil {
		return err
	}
	target, err := openDatabase(s, location, indexCopyDirectory, modeDetached)
	if err != nil {
		return err
	}
	defer target.close()
	startKey := []byte{0}
	for (startKey != nil) && (err == nil) {
		if s.hasBegunClosing() {
			return errClosed
		}
		startKey, err = copyBatch(source, target, startKey)
	}
	return err
}

// copyBatch durably copies about copyBatchBytes from startKey on. It returns the next key, or nil at the end.
func copyBatch(source, target *database, startKey []byte) (nextKey []byte, err error) {
	flushed, err := target.startCommit(func(batch *pebble.Batch) error {
		return source.scan(startKey, nil, func(key, value []byte) (bool, error) {
			if batch.Len() >= copyBatchBytes {
				nextKey = slices.Clone(key)
				return false, nil
			}
			return true, batch.Set(key, value, nil)
		})
	})
	if err != nil {
		return nil, err
	}
	return nextKey, target.waitForFlush(flushed)
}

// switchDatabase makes target the index, also for the next opening, and removes source.
func (s *Store) switchDatabase(source, target *database, frozen checkpoint) {
	target.isDetached.Store(false)
	source.isDetached.Store(true)
	source.successor.Store(target)
	s.index.database.Store(target)
	source.close()
	var err error
	if target.location.kind == kindExternal {
		err = s.writeIndexLink(target.location, frozen)
	} else {
		err = s.removeIndexLink()
	}
	// On a full disk, the checkpoint writes the link into the space of source. A crash before that costs a rebuild.
	if (err != nil) && !filesystem.IsFull(err) {
		s.cancel(err)
		source.location.close()
		return
	}
	s.removeLocation(source.location)
}
