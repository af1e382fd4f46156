package rpc

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxPolledEventCount = 256
	// rescueInterval is short enough that a client's pings are answered in time.
	rescueInterval = pingInterval
)

// poller is an edge-triggered epoll instance, for which one goroutine waits in the runtime's own poller. Both exist
// only while a reader is registered, so that a closed client leaves neither. The zero value is ready for use.
type poller struct {
	// hasRescue enables rescueReaders. It is set before the first registration.
	hasRescue bool

	mutex sync.Mutex
	// file is the epoll instance, or nil. descriptor is valid while file is set.
	file       *os.File
	descriptor int
	// readers is indexed by an ID that is never reused, since events may outlast a socket's descriptor.
	readers map[uint64]*polledReader
	lastID  uint64
}

// registerReader passes the events of socket to reader. After success, unregister must be called once,
// and not by a reader.
func (p *poller) registerReader(socket syscall.RawConn, reader *polledReader) (unregister func(), err error) {
	id, err := p.addReader(reader)
	if err != nil {
		return nil, err
	}
	err = p.controlSocket(socket, unix.EPOLL_CTL_ADD, id)
	if err != nil {
		p.removeReader(id)
		return nil, err
	}
	return func() {
		_ = p.controlSocket(socket, unix.EPOLL_CTL_DEL, id) // The kernel removes a closed socket itself.
		p.removeReader(id)
	}, nil
}

// controlSocket requires that p has a reader with id.
func (p *poller) controlSocket(socket syscall.RawConn, operation int, id uint64) (err error) {
	// Fd and Pad are the two halves of the kernel's epoll_data.
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(id), Pad: int32(id >> 32)}
	controlErr := socket.Control(func(fd uintptr) { err = unix.EpollCtl(p.descriptor, operation, int(fd), &event) })
	return errors.Join(controlErr, err)
}

func (p *poller) addReader(reader *polledReader) (id uint64, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.file == nil {
		err = p.startLocked()
		if err != nil {
			return 0, err
		}
	}
	p.lastID++
	p.readers[p.lastID] = reader
	return p.lastID, nil
}

func (p *poller) removeReader(id uint64) {
	p.mutex.Lock()
	file := p.file
	delete(p.readers, id)
	isLast := len(p.readers) == 0
	if isLast {
		p.file = nil
	}
	p.mutex.Unlock()
	if isLast {
		_ = file.Close() // It waits for dispatchEvents, which takes the mutex.
	}
}

func (p *poller) startLocked() error {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return err
	}
	// os.NewFile registers a non-blocking descriptor with the runtime. SetReadDeadline fails unless that succeeded.
	modeErr := unix.SetNonblock(descriptor, true)
	file := os.NewFile(uintptr(descriptor), "epoll")
	rawFile, err := file.SyscallConn()
	err = errors.Join(modeErr, err, file.SetReadDeadline(time.Time{}))
	if err != nil {
		return errors.Join(err, file.Close())
	}
	p.file = file
	p.descriptor = descriptor
	p.readers = map[uint64]*polledReader{}
	go p.dispatchEvents(file, rawFile)
	if p.hasRescue {
		go p.rescueReaders(rawFile)
	}
	return nil
}

// dispatchEvents runs until file is closed. It parks after each batch, so that the runtime regularly runs the
// goroutines that the readers have woken, its timers and its own sockets. Each later event wakes it again.
func (p *poller) dispatchEvents(file *os.File, rawFile syscall.RawConn) {
	events := make([]unix.EpollEvent, maxPolledEventCount)
	var queued []*polledReader
	err := rawFile.Read(func(fd uintptr) (isDone bool) {
		queued = p.appendQueuedReaders(queued[:0], fd, events)
		runReaders(queued)
		clear(queued)
		return false
	})
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.file == file {
		// The readers would never run again.
		panic(fmt.Sprintf("rpc: wait for the events of %d sockets: %v", len(p.readers), err))
	}
}

// rescueReaders periodically gives each reader with an unhandled event a goroutine, until the file is closed. So a
// handler that blocks against its contract, for example on a hung disk, delays other connections by rescueInterval.
func (p *poller) rescueReaders(rawFile syscall.RawConn) {
	events := make([]unix.EpollEvent, maxPolledEventCount)
	for {
		time.Sleep(rescueInterval)
		err := rawFile.Control(func(fd uintptr) { p.appendQueuedReaders(nil, fd, events) })
		if err != nil {
			return
		}
		p.mutex.Lock()
		for _, reader := range p.readers {
			if reader.isQueued.Load() {
				go runReaders([]*polledReader{reader})
			}
		}
		p.mutex.Unlock()
	}
}

// appendQueuedReaders records all pending events, with events as its buffer, and appends the readers that it queues.
func (p *poller) appendQueuedReaders(queued []*polledReader, fd uintptr, events []unix.EpollEvent) []*polledReader {
	for eventCount := len(events); eventCount == len(events); {
		eventCount = pollEvents(fd, events)
		queued = p.recordEvents(queued, events[:eventCount])
	}
	return queued
}

// pollEvents does not wait, so it bypasses the scheduler as transfer does. It fails only for invalid arguments.
func pollEvents(fd uintptr, events []unix.EpollEvent) (eventCount int) {
	for {
		result, _, errno := syscall.RawSyscall6(
			unix.SYS_EPOLL_PWAIT, fd, uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
		if errno == 0 {
			return int(result)
		}
		if errno != syscall.EINTR {
			panic(fmt.Sprintf("rpc: epoll_pwait on descriptor %d: %v", fd, errno))
		}
	}
}

func (p *poller) recordEvents(queued []*polledReader, events []unix.EpollEvent) []*polledReader {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, event := range events {
		reader := p.readers[(uint64(event.Pad)<<32)|uint64(uint32(event.Fd))]
		if reader == nil {
			continue
		}
		isOwner := reader.addEvent(event.Events != unix.EPOLLIN)
		if isOwner {
			reader.isQueued.Store(true)
			queued = append(queued, reader)
		}
	}
	return queued
}
