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

// A File that stays open for contentTimeout exchanges its content for a Reader, whose lease keeps the version.
const contentTimeout = time.Second

// errNotFetched ends a File that a walk could not fetch. Its users open the file by themselves.
var errNotFetched = errors.New("the read-ahead has not fetched the file")

// File is the content of one ID. All its users share one Reader, and so one read lease and one read-ahead.
type File struct {
	names *Namespace
	entry Entry
	// done is closed once either err is set, or info and one of reader and content.
	done chan struct{}
	info objectio.ObjectInfo
	// content becomes nil only after reader is set, under fileTable.mutex.
	reader  *objectio.Reader
	content atomic.Pointer[[]byte]
	err     error
	// readBytes is the sum of the sizes of all reads.
	readBytes atomic.Int64

	// The following fields are guarded by fileTable.mutex.
	userCount int
	// reservedBytes is the part of fileTable.contentBytes that covers content, from the start of its fetch.
	reservedBytes           int64
	idleTimer, contentTimer *time.Timer
}

// fileTable holds the Files that another user may join.
type fileTable struct {
	mutex sync.Mutex
	files map[ID]*File
	// contentBytes is the sum of File.reservedBytes, also of those that files omits. It is at most maxTotalWalkBytes.
	contentBytes int64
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
			n.files.mutex.Lock()
			file.startContentTimer()
			n.files.mutex.Unlock()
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
	file.startContentTimer()
	return file
}

// startContentTimer requires fileTable.mutex.
func (f *File) startContentTimer() {
	if (f.contentTimer == nil) && (f.content.Load() != nil) {
		f.contentTimer = time.AfterFunc(contentTimeout, f.replaceContentWithReader)
	}
}

// replaceContentWithReader keeps the content, and its reservation, unless the same version can still be opened.
func (f *File) replaceContentWithReader() {
	reader, err := f.names.openReader(f.entry)
	table := &f.names.files
	table.mutex.Lock()
	isUsed := f.userCount > 0
	isReplaced := isUsed && (err == nil) && (reader.Info().Version == f.info.Version)
	switch {
	case isReplaced:
		f.reader = reader
		f.releaseContent()
	case isUsed && (err != nil) && !errors.Is(err, ErrStale) && !errors.Is(err, objectio.ErrVersionChanged):
		if f.names.ctx.Err() == nil {
			f.contentTimer.Reset(walkIdleTimeout)
		}
	}
	table.mutex.Unlock()
	if (err == nil) && !isReplaced {
		_ = reader.Close()
	}
}

// releaseContent requires fileTable.mutex.
func (f *File) releaseContent() {
	f.content.Store(nil)
	f.names.files.contentBytes -= f.reservedBytes
	f.reservedBytes = 0
	if f.contentTimer != nil {
		f.contentTimer.Stop()
	}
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
	return n.acquireFileWithContent(entry, 0)
}

// acquireFileWithContent reserves contentBytes for a new File. It returns nil if those are not available.
func (n *Namespace) acquireFileWithContent(entry Entry, contentBytes int64) (file *File, isNew bool) {
	table := &n.files
	table.mutex.Lock()
	defer table.mutex.Unlock()
	file = table.files[entry.ID]
	isNew = file == nil
	if isNew {
		if table.contentBytes+contentBytes > maxTotalWalkBytes {
			return nil, false
		}
		table.contentBytes += contentBytes
		if table.files == nil {
			table.files = map[ID]*File{}
		}
		file = &File{names: n, entry: entry, done: make(chan struct{}), reservedBytes: contentBytes}
		table.files[entry.ID] = file
	}
	file.userCount++
	return file, isNew
}

// finishOpen removes a failed File from the table first, so that a later Open tries again.
func (f *File) finishOpen(reader *objectio.Reader, err error) {
	table := &f.names.files
	table.mutex.Lock()
	defer table.mutex.Unlock()
	f.releaseContent()
	if err != nil {
		table.removeFile(f)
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
	content := f.content.Load()
	if content != nil {
		copy(destination, (*content)[offset:][:len(destination)])
		return nil
	}
	if f.reader == nil {
		// The read of a killed process may outlast Close.
		return objectio.ErrClosed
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
	content := f.content.Load()
	if (content == nil) || (len(*content) == 0) {
		return nil
	}
	f.recordRead(int64(len(*content)))
	return *content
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
		f.releaseContent()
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
		f.releaseContent()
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
