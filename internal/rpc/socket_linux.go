package rpc

import (
	"errors"
	"io"
	"math"
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
)

// rawSyscallBytes is the size up to which a non-blocking transfer is too short to tell the scheduler about.
const rawSyscallBytes = 256 << 10

type writeVector = unix.Iovec

// GetDescriptorLimit returns the number of file descriptors that the process may open.
func GetDescriptorLimit() int {
	var limit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	if err != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}

// useDescriptor makes s read and write the file descriptor of conn directly. Each system call runs in a callback of
// rawConn, which holds a reference, so a concurrent Close cannot free the descriptor for reuse. Control takes no
// lock and ignores deadlines. Its callers need neither: a socket has one reader and one writer, and they never wait.
func (s *socket) useDescriptor(conn *net.TCPConn) {
	s.rawConn, _ = conn.SyscallConn()
	avoidSlowStart(s.rawConn)
	shortenRetransmissionTimeout(s.rawConn)
	s.readCallback = s.readDescriptor
	s.pollCallback = func(fd uintptr) { s.readDescriptor(fd) }
	s.writeCallback = s.writeDescriptor
}

func (s *socket) readDescriptor(fd uintptr) bool {
	target := s.readTarget
	if target == nil {
		s.readBuffer = buffer.Get(readBufferBytes)
		target = s.readBuffer.Bytes
	}
	s.readCount, s.readErrno = transfer(unix.SYS_RECVFROM, fd, unsafe.Pointer(&target[0]), len(target), len(target))
	if s.polledReader != nil {
		// A short read has exhausted a stream socket: see epoll(7).
		s.polledReader.isDrained = s.readCount < len(target)
		return true
	}
	if s.readErrno == syscall.EAGAIN {
		s.releaseReadBuffer()
		return false
	}
	return true
}

// transfer runs recvfrom or sendmsg on a non-blocking socket; unlike read and writev, they skip the kernel's file
// layer. data and lengthOrFlags are the second and third argument, and the rest are 0. For a small byteCount it
// bypasses the scheduler, which would otherwise wake its monitor thread and hand the processor to another thread.
func transfer(trap, fd uintptr, data unsafe.Pointer, lengthOrFlags, byteCount int) (int, syscall.Errno) {
	for {
		var result uintptr
		var errno syscall.Errno
		if byteCount <= rawSyscallBytes {
			result, _, errno = syscall.RawSyscall6(trap, fd, uintptr(data), uintptr(lengthOrFlags), 0, 0, 0)
		} else {
			result, _, errno = syscall.Syscall6(trap, fd, uintptr(data), uintptr(lengthOrFlags), 0, 0, 0)
		}
		if errno == 0 {
			return int(result), 0
		}
		if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

// addVector appends a non-empty piece to the next writeVectorsNow.
func (s *socket) addVector(piece []byte) {
	vector := unix.Iovec{Base: &piece[0]}
	vector.SetLen(len(piece))
	s.writeVectors = append(s.writeVectors, vector)
}

// writeVectorsNow writes as much of the added pieces as the kernel accepts without blocking, and forgets them.
func (s *socket) writeVectorsNow() (int, error) {
	err := s.rawConn.Control(s.writeCallback)
	clear(s.writeVectors)
	s.writeVectors = s.writeVectors[:0]
	switch {
	case err != nil:
		return 0, err
	case s.writeErrno != 0 && s.writeErrno != syscall.EAGAIN:
		return 0, s.writeErrno
	}
	return s.writeCount, nil
}

func (s *socket) writeDescriptor(fd uintptr) {
	byteCount := 0
	for _, vector := range s.writeVectors {
		byteCount += int(vector.Len)
	}
	message := unix.Msghdr{Iov: &s.writeVectors[0]}
	message.SetIovlen(len(s.writeVectors))
	s.writeCount, s.writeErrno = transfer(unix.SYS_SENDMSG, fd, unsafe.Pointer(&message), unix.MSG_NOSIGNAL, byteCount)
}

func (s *socket) waitUntilWritable() error {
	// A deadline can only fail to be set on a closed connection, which the write reports.
	_ = s.SetWriteDeadline(time.Now().Add(writeTimeout))
	defer s.SetWriteDeadline(time.Time{}) //nolint:errcheck // As above.
	return s.rawConn.Write(func(fd uintptr) bool {
		readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 0)
		return readyCount > 0 || err != nil
	})
}

// sendFileNow sends as much of payload as the kernel accepts without blocking, and advances it.
func (s *socket) sendFileNow(payload *FileRange) (err error) {
	writeErr := s.rawConn.Write(func(fd uintptr) bool {
		var count int
		count, err = unix.Sendfile(int(fd), payload.Descriptor, &payload.Offset, int(payload.Length))
		switch {
		case errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR):
			err = nil
		case err == nil && count == 0:
			err = io.ErrUnexpectedEOF
		case err == nil:
			payload.Length -= int64(count)
		}
		return true
	})
	if writeErr != nil {
		return writeErr
	}
	return err
}

// readNext fills target from the start of the range, and advances the range.
func (r *FileRange) readNext(target []byte) error {
	for len(target) > 0 {
		readCount, err := unix.Pread(r.Descriptor, target, r.Offset)
		switch {
		case errors.Is(err, unix.EINTR):
			continue
		case err != nil:
			return err
		case readCount == 0:
			return io.ErrUnexpectedEOF
		}
		target = target[readCount:]
		r.Offset += int64(readCount)
		r.Length -= int64(readCount)
	}
	return nil
}
