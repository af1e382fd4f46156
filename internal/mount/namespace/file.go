package namespace

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// idleFileTimeout is how long a File stays open without a user, for an open that follows a lookup or another open.
const idleFileTimeout = 2 * time.Second

// errNotFetched ends a File that a walk could not fetch. Its users open the file by themselves.
var errNotFetched = errors.New("the read-ahead has not fetched the file")

// File is the content of one ID. All its users share one Reader, and so one read lease and one read-ahead.
type File struct {
	names *Namespace
	entry Entry
	// done is closed once either err is set, or info and one of reader and content.
	done    chan struct{}
	info    objectio.ObjectInfo
	reader  *objectio.Reader
	content []byte
	err     error
	// readBytes is the sum of the sizes of all reads.
	readBytes atomic.Int64

	// userCount and idleTimer are guarded by fileTable.mutex.
	userCount int
	idleTimer *time.Timer
}

// fileTable holds the Files that another user may join.
type fileTable struct {
	mutex sync.Mutex
	files map[ID]*File
}

// Open returns the content of a regular file, which must be closed once. It fails with ErrStale
// if the object or its run has been replaced or removed, and with ErrVersionChanged if a current run has lost it.
func (n *Namespace) Open(entry Entry) (*File, error) {
	for {
		file, isNew := n.acquireFile(entry)
		if isNew {
			file.finishOpen(n.openReader(entry))
		}
		<-file.done
		if file.err == nil {
			return file, nil
		}
		if !errors.Is(file.err, errNotFetched) {
			return nil, file.err
		}
	}
}

// OpenIfReady is Open if that needs no request, and otherwise returns nil.
func (n *Namespace) OpenIfReady(id ID) *File {
	n.files.mutex.Lock()
	defer n.files.mutex.Unlock()
	file := n.files.files[id]
	if (file == nil) || !isClosed(file.done) {
		return nil
	}
	file.userCount++
	return file
}

func (n *Namespace) openReader(entry Entry) (*objectio.Reader, error) {
	if entry.run == nil {
		reader, err := n.objects.Get(n.ctx, n.bucket, entry.ID.Path, objectio.GetOptions{IfVersion: entry.ID.Version})
		if errors.Is(err, objectio.ErrNotFound) || errors.Is(err, objectio.ErrPreconditionFailed) {
			return nil, ErrStale
		}
		return reader, err
	}
	run, file := entry.run, entry.file
	if file == nil {
		t, err := n.loadTree(run)
		if err != nil {
			return nil, err
		}
		run, file = t.run, &t.manifest.Files[entry.fileIndex]
	}
	reader, err := run.OpenFile(n.ctx, *file)
	return reader, n.convertRunError(run, err)
}

// acquireFile adds a user. If isNew is set, the caller must call finishOpen.
func (n *Namespace) acquireFile(entry Entry) (file *File, isNew bool) {
	table := &n.files
	table.mutex.Lock()
	defer table.mutex.Unlock()
	file = table.files[entry.ID]
	isNew = file == nil
	if isNew {
		if table.files == nil {
			table.files = map[ID]*File{}
		}
		file = &File{names: n, entry: entry, done: make(chan struct{})}
		table.files[entry.ID] = file
	}
	file.userCount++
	return file, isNew
}

// finishOpen removes a failed File from the table first, so that a later Open tries again.
func (f *File) finishOpen(reader *objectio.Reader, err error) {
	if err != nil {
		f.preventFurtherUsers()
	} else {
		f.info = reader.Info()
	}
	f.reader = reader
	f.err = err
	close(f.done)
}

// addIdleReader takes the ownership of reader, which has the content of entry.
func (n *Namespace) addIdleReader(entry Entry, reader *objectio.Reader) {
	file, isNew := n.acquireFile(entry)
	if isNew {
		file.finishOpen(reader, nil)
	} else {
		_ = reader.Close()
	}
	file.endUse()
}

// GetInfo describes the version that f reads.
func (f *File) GetInfo() objectio.ObjectInfo { return f.info }

// ReadAt fills destination with verified bytes, or fails. The range must be within the file.
func (f *File) ReadAt(destination []byte, offset int64) error {
	f.recordRead(int64(len(destination)))
	if f.content != nil {
		copy(destination, f.content[offset:][:len(destination)])
		return nil
	}
	readCount, err := f.reader.ReadAt(destination, offset)
	if readCount == len(destination) {
		return nil
	}
	// The lease may have expired, and a later Open may find the same content in another version.
	f.preventFurtherUsers()
	return fmt.Errorf("read %d bytes at offset %d: %w", len(destination), offset, err)
}

// ReadFetchedContent returns all verified bytes if a walk has fetched them, and otherwise nil.
// The caller must not modify them.
func (f *File) ReadFetchedContent() []byte {
	if len(f.content) > 0 {
		f.recordRead(int64(len(f.content)))
	}
	return f.content
}

// recordRead accepts 0 for a close.
func (f *File) recordRead(byteCount int64) {
	isFirstRead := f.readBytes.Add(byteCount) == byteCount
	if isFirstRead && (f.entry.run != nil) {
		f.names.advanceWalk(f)
	}
}

// Close ends the use of one Open. It does not block.
func (f *File) Close() {
	f.recordRead(0)
	f.endUse()
}

func (f *File) endUse() {
	table := &f.names.files
	table.mutex.Lock()
	defer table.mutex.Unlock()
	f.userCount--
	switch {
	case f.userCount > 0:
	case isClosed(f.done) && (f.reader == nil):
		// Idle contents would add up to gigabytes.
		table.removeFile(f)
	case f.idleTimer == nil:
		f.idleTimer = time.AfterFunc(idleFileTimeout, f.closeIfIdle)
	default:
		f.idleTimer.Reset(idleFileTimeout)
	}
}

func (f *File) closeIfIdle() {
	<-f.done
	table := &f.names.files
	table.mutex.Lock()
	isIdle := f.userCount == 0
	if isIdle {
		table.removeFile(f)
	}
	table.mutex.Unlock()
	if isIdle && (f.reader != nil) {
		_ = f.reader.Close()
	}
}

func (f *File) preventFurtherUsers() {
	table := &f.names.files
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.removeFile(f)
}

// removeFile requires the mutex.
func (t *fileTable) removeFile(file *File) {
	if t.files[file.entry.ID] == file {
		delete(t.files, file.entry.ID)
	}
}
