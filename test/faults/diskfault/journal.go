package diskfault

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

// Journal remembers how to undo each unsynced write, file creation and file rename on the operating
// system's file system. Other changes count as durable at once, which a real disk may also do.
// A nil Journal records nothing.
type Journal struct {
	// power is held for reading by each change, and for good by CutPower.
	power sync.RWMutex

	mutex         sync.Mutex
	changesByPath map[string]*changeList
}

// changeList holds the unsynced changes of a file or a directory, oldest first. Journal.mutex guards it.
type changeList struct {
	path         string
	changes      []change
	durableCount int
}

// change is a write, or a change to a directory.
type change struct {
	offset, length, previousSize int64
	previousData                 []byte
	undoEntry                    func() error
}

// NewJournal returns an empty journal.
func NewJournal() *Journal { return &Journal{changesByPath: map[string]*changeList{}} }

func (j *Journal) runPowered(action func() error) error {
	if j != nil {
		j.power.RLock()
		defer j.power.RUnlock()
	}
	return action()
}

// runRecorded calls action, and then record under the mutex if action has succeeded.
func (j *Journal) runRecorded(action func() error, record func()) error {
	return j.runPowered(func() error {
		err := action()
		if err == nil && j != nil {
			j.mutex.Lock()
			defer j.mutex.Unlock()
			record()
		}
		return err
	})
}

func (j *Journal) getListLocked(path string) *changeList {
	path = filepath.Clean(path)
	if j.changesByPath[path] == nil {
		j.changesByPath[path] = &changeList{path: path}
	}
	return j.changesByPath[path]
}

func (j *Journal) addEntryChangeLocked(path string, undo func() error) {
	directory := j.getListLocked(filepath.Dir(path))
	directory.changes = append(directory.changes, change{undoEntry: undo})
}

func (j *Journal) openFile(path string, open func() error) (list *changeList, err error) {
	if j == nil {
		return nil, open()
	}
	_, statErr := os.Stat(path)
	err = j.runRecorded(open, func() {
		list = j.getListLocked(path)
		if statErr != nil {
			j.addEntryChangeLocked(path, func() error { return os.Remove(path) })
		}
	})
	return list, err
}

func (j *Journal) removePath(path string, remove func() error) error {
	return j.runRecorded(remove, func() { j.forgetLocked(path) })
}

// forgetLocked makes durable the changes at and below path, and the earlier ones of its directory.
func (j *Journal) forgetLocked(path string) {
	maps.DeleteFunc(j.changesByPath, func(listed string, _ *changeList) bool {
		return listed == path || strings.HasPrefix(listed, path+"/")
	})
	directory := j.getListLocked(filepath.Dir(path))
	directory.changes, directory.durableCount = nil, directory.durableCount+len(directory.changes)
}

func (j *Journal) renamePath(oldPath, newPath string, rename func() error) error {
	if j == nil {
		return rename()
	}
	replacedData, replacedErr := os.ReadFile(newPath)
	return j.runRecorded(rename, func() {
		info, err := os.Stat(newPath)
		if err != nil || info.IsDir() {
			j.forgetLocked(oldPath)
			return
		}
		list := j.getListLocked(oldPath)
		delete(j.changesByPath, list.path)
		if filepath.Dir(oldPath) != filepath.Dir(newPath) {
			j.forgetLocked(oldPath)
		}
		list.path, j.changesByPath[newPath] = newPath, list
		j.addEntryChangeLocked(newPath, func() error {
			err := os.Rename(newPath, oldPath)
			if err != nil || replacedErr != nil {
				return err
			}
			return os.WriteFile(newPath, replacedData, 0o600)
		})
	})
}

func (j *Journal) writeRange(list *changeList, offset, length int64, write func() error) error {
	if j == nil {
		return write()
	}
	j.mutex.Lock()
	path := list.path
	j.mutex.Unlock()
	recorded := change{offset: offset, length: length}
	info, err := os.Stat(path)
	if err == nil {
		recorded.previousSize = info.Size()
	}
	overlap := min(length, recorded.previousSize-offset)
	if overlap > 0 {
		previous, err := os.Open(path)
		if err != nil {
			return err
		}
		recorded.previousData = make([]byte, overlap)
		_, err = previous.ReadAt(recorded.previousData, offset)
		err = errors.Join(err, previous.Close())
		if err != nil {
			return err
		}
	}
	return j.runRecorded(write, func() { list.changes = append(list.changes, recorded) })
}

func (j *Journal) countChanges(list *changeList) (count int) {
	_ = j.runRecorded(func() error { return nil }, func() { count = list.durableCount + len(list.changes) })
	return count
}

func (j *Journal) markDurable(list *changeList, count int) {
	_ = j.runRecorded(func() error { return nil }, func() {
		if count > list.durableCount {
			list.changes = slices.Delete(list.changes, 0, count-list.durableCount)
			list.durableCount = count
		}
	})
}

// CutPower blocks every further change and sync, and undoes the unsynced ones. Each of their pages
// survives with survivalProbability, as does a prefix of each directory's changes. It returns the number of writes.
func (j *Journal) CutPower(survivalProbability float64) (writeCount int, err error) {
	j.power.Lock()
	isDropped := func() bool { return rand.Float64() >= survivalProbability }
	var entryChanges []change
	for _, list := range j.changesByPath {
		switch {
		case len(list.changes) == 0:
		case list.changes[0].undoEntry == nil:
			writeCount += len(list.changes)
			err = errors.Join(err, list.undoWrites(isDropped))
		default:
			index := slices.IndexFunc(list.changes, func(change) bool { return isDropped() })
			if index >= 0 {
				entryChanges = append(entryChanges, list.changes[index:]...)
			}
		}
	}
	for _, undone := range slices.Backward(entryChanges) {
		undoErr := undone.undoEntry()
		if !errors.Is(undoErr, fs.ErrNotExist) {
			err = errors.Join(err, undoErr)
		}
	}
	return writeCount, err
}

func (l *changeList) undoWrites(isDropped func() bool) error {
	file, err := os.OpenFile(l.path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // Its disk has been swapped.
	}
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	size := info.Size()
	if isDropped() {
		size = min(size, l.changes[0].previousSize)
	}
	// A page keeps all of its writes or none.
	isDroppedByPage := map[int64]bool{}
	for _, undone := range slices.Backward(l.changes) {
		//nolint:gocritic // The change is not used again.
		previous := append(undone.previousData, make([]byte, undone.length-int64(len(undone.previousData)))...)
		for offset := undone.offset; len(previous) > 0; {
			page := offset / filesystem.PageSize
			count := min(int64(len(previous)), filesystem.PageSize-offset%filesystem.PageSize)
			_, isDecided := isDroppedByPage[page]
			if !isDecided {
				isDroppedByPage[page] = isDropped()
			}
			if isDroppedByPage[page] {
				_, err := file.WriteAt(previous[:count], offset)
				if err != nil {
					return err
				}
			}
			offset += count
			previous = previous[count:]
		}
	}
	return file.Truncate(size)
}
