package mount

import (
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/mount/namespace"
)

// readRetryWindow covers the requests of the threads that were waiting for the pages of a failed read.
const readRetryWindow = 500 * time.Millisecond

// Read never returns fewer bytes than the file has, which the kernel would take for its end.
func (s *fileSystem) Read(_ <-chan struct{}, in *fuse.ReadIn, destination []byte) (fuse.ReadResult, fuse.Status) {
	file := s.files.getHandle(in.Fh)
	size := file.GetInfo().Size
	offset := int64(min(in.Offset, uint64(size)))
	destination = destination[:min(int64(in.Size), size-offset)]
	if len(destination) == 0 {
		return fuse.ReadResultData(nil), fuse.OK
	}
	read := failedRead{nodeID: in.NodeId, offset: offset, end: offset + int64(len(destination))}
	locksPages := in.Flags&syscall.O_DIRECT == 0
	if locksPages {
		read.failureCount = s.failedReads.countFailures(read)
	}
	if read.failureCount >= maxReadAttempts {
		return nil, fuse.EIO
	}
	startTime := time.Now()
	// The call may outlast the request, which owns destination.
	readBuffer := func() (*buffer.Buffer, error) { return s.readRange(file, read.offset, read.end) }
	data, err := runUntilKilled(in.Pid, readBuffer, (*buffer.Buffer).Release)
	if err == nil {
		defer data.Release()
		return fuse.ReadResultData(destination[:copy(destination, data.Bytes)]), fuse.OK
	}
	if errors.Is(err, errCallerKilled) {
		return nil, fuse.EINTR
	}
	if locksPages && (time.Since(startTime) >= readRetryWindow) {
		s.failedReads.addFailure(read)
	}
	s.reportFailure("read", file.GetInfo().Key, err)
	return nil, fuse.EIO
}

func (s *fileSystem) readRange(file *namespace.File, offset, end int64) (*buffer.Buffer, error) {
	data := buffer.Get(int(end - offset))
	var err error
	if s.cache != nil {
		err = s.cache.readAt(file, data.Bytes, offset)
	} else {
		err = file.ReadAt(data.Bytes, offset)
	}
	if err != nil {
		data.Release()
		return nil, err
	}
	return data, nil
}

// maxReadAttempts are the kernel's read-ahead and its retry.
const maxReadAttempts = 2

// failedReadTable holds the reads that have timed out within readRetryWindow. The kernel reads a page for one thread
// at a time, and each waiting thread repeats a failed read. They share the last attempt, so no timeouts add up.
type failedReadTable struct {
	mutex sync.Mutex
	// reads is ordered by failedAt.
	reads []failedRead
}

type failedRead struct {
	nodeID      uint64
	offset, end int64
	// failureCount counts the consecutive failures of these pages.
	failureCount int
	failedAt     time.Time
}

// countFailures returns the highest failureCount of the recent reads that overlap read.
func (t *failedReadTable) countFailures(read failedRead) (failureCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.reads = slices.DeleteFunc(t.reads, func(r failedRead) bool { return time.Since(r.failedAt) > readRetryWindow })
	for _, failed := range t.reads {
		if (failed.nodeID == read.nodeID) && (failed.offset < read.end) && (read.offset < failed.end) {
			failureCount = max(failureCount, failed.failureCount)
		}
	}
	return failureCount
}

func (t *failedReadTable) addFailure(read failedRead) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	read.failureCount++
	read.failedAt = time.Now()
	t.reads = append(t.reads, read)
}
