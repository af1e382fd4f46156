package namespace

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// idleFileTimeout is how long a File stays open without a user, for an open that follows a lookup or another open.
const idleFileTimeout = 2 * time.Second

// File is the content of one ID. All its users share one Reader, and so one read lease and one read-ahead.
type File struct {
	table *fileTable
	id    ID
	// done is closed once reader and err are set.
	done   chan struct{}
	reader *objectio.Reader
	err    error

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
	file, isNew := n.files.acquireFile(entry.ID)
	if isNew {
		file.reader, file.err = n.openReader(entry)
		close(file.done)
	}
	<-file.done
	if file.err != nil {
		n.files.removeFile(file)
		return nil, file.err
	}
	return file, nil
}

func (n *Namespace) openReader(entry Entry) (*objectio.Reader, error) {
	if entry.run == nil {
		reader, err := n.objects.Get(n.ctx, n.bucket, entry.ID.Path, objectio.GetOptions{IfVersion: entry.ID.Version})
		if errors.Is(err, objectio.ErrNotFound) || errors.Is(err, objectio.ErrPreconditionFailed) {
			return nil, ErrStale
		}
		return reader, err
	}
	t, err := n.loadTree(entry.run)
	if err != nil {
		return nil, err
	}
	reader, err := t.run.OpenFile(n.ctx, t.manifest.Files[entry.fileIndex])
	return reader, n.convertRunError(t.run, err)
}

// GetInfo describes the version that f reads.
func (f *File) GetInfo() objectio.ObjectInfo { return f.reader.Info() }

// ReadAt fills destination with verified bytes, or fails. The range must be within the file.
func (f *File) ReadAt(destination []byte, offset int64) error {
	readCount, err := f.reader.ReadAt(destination, offset)
	if readCount == len(destination) {
		return nil
	}
	// The lease may have expired, and a later Open may find the same content in another version.
	f.table.removeFile(f)
	return fmt.Errorf("read %d bytes at offset %d: %w", len(destination), offset, err)
}

// Close ends one use.
func (f *File) Close() {
	f.table.mutex.Lock()
	defer f.table.mutex.Unlock()
	f.userCount--
	switch {
	case f.userCount > 0:
	case f.idleTimer == nil:
		f.idleTimer = time.AfterFunc(idleFileTimeout, f.closeIfIdle)
	default:
		f.idleTimer.Reset(idleFileTimeout)
	}
}

func (f *File) closeIfIdle() {
	f.table.mutex.Lock()
	isIdle := f.userCount == 0
	if isIdle && (f.table.files[f.id] == f) {
		delete(f.table.files, f.id)
	}
	f.table.mutex.Unlock()
	if isIdle {
		_ = f.reader.Close()
	}
}

// acquireFile adds a user. If isNew is set, the caller must complete the File.
func (t *fileTable) acquireFile(id ID) (file *File, isNew bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	file = t.files[id]
	isNew = file == nil
	if isNew {
		if t.files == nil {
			t.files = map[ID]*File{}
		}
		file = &File{table: t, id: id, done: make(chan struct{})}
		t.files[id] = file
	}
	file.userCount++
	return file, isNew
}

// addIdleReader takes the ownership of reader, which has the content of id.
func (t *fileTable) addIdleReader(id ID, reader *objectio.Reader) {
	file, isNew := t.acquireFile(id)
	if isNew {
		file.reader = reader
		close(file.done)
	} else {
		_ = reader.Close()
	}
	<-file.done
	if file.err == nil {
		file.Close()
	}
}

// removeFile prevents further users.
func (t *fileTable) removeFile(file *File) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.files[file.id] == file {
		delete(t.files, file.id)
	}
}
