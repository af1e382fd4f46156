package segment

import (
	"fmt"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/base/statefile"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxUnwrittenBytes bounds the tombstones that wait for space on a full disk.
const maxUnwrittenBytes = 8 << 20

// Delete durably deletes fragments, ignoring the absent ones. Their space
// returns to the file system about a second later, or within maxDeadSpaceAge if punching is slow.
func (s *Store) Delete(ids []protocol.FragmentID) error { return s.submit(task{ids: ids}) }

func (m *maintainer) deleteFragments(ids []protocol.FragmentID) error {
	s := m.store
	if s.Err() != nil {
		return s.newOfflineError()
	}
	// On a full disk, only deletes can let the checkpoint finish.
	_, _, isFull := s.index.getBacklog()
	if isFull && s.GetStats().FreeBytes > 0 {
		return s.newBacklogError()
	}
	if len(m.log.unwritten) > maxUnwrittenBytes {
		err := m.log.flush()
		if err != nil {
			return s.classifyWriteError(err)
		}
	}
	changes, err := m.planDeletes(ids)
	if err != nil {
		return err
	}
	for _, c := range changes {
		m.log.unwritten = appendTombstone(m.log.unwritten, s.identity.Salt, tombstone{c.id, c.previous.location})
	}
	err = m.log.flush()
	logNumber := m.log.lastNumber
	if err != nil {
		logNumber = notLogged
	}
	m.applyDeletes(changes, logNumber)
	if filesystem.IsFull(err) {
		// The fragments are dead, so punching them before their tombstones are durable loses nothing.
		err = m.reclaimNow(func(*deadSpace) bool { return true })
		if err == nil {
			err = m.log.flush()
		}
	}
	if err != nil {
		return s.classifyWriteError(err)
	}
	return nil
}

func (m *maintainer) planDeletes(ids []protocol.FragmentID) ([]change, error) {
	changes := make([]change, 0, len(ids))
	isPlanned := make(map[protocol.FragmentID]bool, len(ids))
	for _, id := range ids {
		current, err := m.store.index.get(id)
		if err != nil {
			return nil, err
		}
		if current.isPresent() && !isPlanned[id] {
			isPlanned[id] = true
			changes = append(changes, change{id: id, previous: current})
		}
	}
	return changes, nil
}

func (m *maintainer) applyDeletes(changes []change, logNumber uint32) {
	if len(changes) == 0 {
		return
	}
	m.store.index.apply(changes, 0)
	m.deleteCount += uint64(len(changes))
	for _, c := range changes {
		size := uint64(c.previous.size)
		m.addDeadSpace(tombstone{c.id, c.previous.location}, logNumber).deletedBytes += size
		m.store.deletedBytes.Add(size)
		m.store.index.retainSpace(c.previous.segmentID, size)
	}
}

// deleteLog makes the deletes since the last checkpoint durable.
type deleteLog struct {
	store *Store
	// numbers lists the files that no checkpoint has taken over. file is the last of them, or nil.
	numbers    []uint32
	lastNumber uint32
	file       *appendFile
	size       int64
	// unwritten holds encoded tombstones. It outlives a flush only on a failure.
	unwritten []byte
}

// flush makes the unwritten tombstones durable. It can be repeated after ENOSPC.
func (l *deleteLog) flush() error {
	l.store.activeSyncCount.Add(1)
	defer l.store.activeSyncCount.Add(-1)
	if len(l.unwritten) == 0 {
		return nil
	}
	if l.file == nil {
		file, err := l.store.createFile(deletesDirectory, l.lastNumber+1)
		if err != nil {
			return err
		}
		l.lastNumber++
		l.file = file
		l.size = 0
		l.numbers = append(l.numbers, l.lastNumber)
	}
	err := l.file.appendVector([][]byte{l.unwritten}, l.size)
	if err != nil {
		return err
	}
	err = l.file.SyncData()
	if err != nil {
		return l.store.fail(err)
	}
	l.size += int64(len(l.unwritten))
	l.unwritten = nil
	return l.file.checkReachable(l.size)
}

func (l *deleteLog) close() {
	if l.file != nil {
		// Every flush has been synced.
		_ = l.file.Close()
		l.file = nil
	}
}

// rotate makes the next flush begin a file. It returns the files below firstKeptNumber, which the caller removes.
func (l *deleteLog) rotate(firstKeptNumber uint32) []uint32 {
	l.close()
	count, _ := slices.BinarySearch(l.numbers, firstKeptNumber)
	obsolete := l.numbers[:count]
	l.numbers = l.numbers[count:]
	return obsolete
}

// removedLogs is the value of the CHECKPOINT file.
type removedLogs struct {
	LastNumber uint32 `json:"last_removed_log"`
}

// removeDeleteLogs removes logs that a checkpoint covers. It first records the last of them outside
// the index, because Pebble takes a corrupt manifest for a torn one and opens at an earlier checkpoint.
func (s *Store) removeDeleteLogs(numbers []uint32) error {
	if len(numbers) == 0 {
		return nil
	}
	err := s.runChange(func() error {
		removed := removedLogs{LastNumber: numbers[len(numbers)-1]}
		return statefile.Write(s.options.FS, s.joinPath(checkpointName), stateFileVersion, removed)
	})
	for _, number := range numbers {
		if err == nil {
			err = s.options.FS.Remove(s.getFilePath(deletesDirectory, number))
		}
	}
	return err
}

// readRemovedLogNumber returns what removeDeleteLogs recorded, or 0 if that is missing or malformed.
func (s *Store) readRemovedLogNumber() uint32 {
	contents, _ := filesystem.ReadFile(s.options.FS, s.joinPath(checkpointName))
	var removed removedLogs
	err := statefile.Decode(contents, stateFileVersion, &removed)
	if err != nil {
		// v0.1.0 and v0.2.0 write the number alone.
		_, _ = fmt.Sscan(string(contents), &removed.LastNumber)
	}
	return removed.LastNumber
}
