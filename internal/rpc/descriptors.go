package rpc

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"syscall"

	"github.com/curlew-genomics/cpstore/internal/base/async"
)

const (
	// Idle connections leave a quarter of the descriptor limit, and at least minReservedDescriptors, to the program.
	minReservedDescriptors = 16
	// A dial without a free descriptor is repeated, since busy connections soon become idle. All tries together
	// take less time than the monitor needs to declare the server unresponsive.
	maxDialTryCount = 20
	dialRetryDelay  = pingInterval / maxDialTryCount
)

// ErrLocalResource marks a call that was not sent because this process or machine lacks a resource.
// It is no evidence about the server or its data.
var ErrLocalResource = errors.New("local resource exhausted")

var errEvicted = errors.New("the idle connection was closed to free its file descriptor")

// outboundSockets is shared by all pools, as the descriptor limit is.
var outboundSockets socketCache

// socketCache holds the outbound connections that own a descriptor, and evicts idle ones by the CLOCK algorithm.
// Its mutex precedes clientConnection.mutex in the lock order.
type socketCache struct {
	mutex sync.Mutex
	// connections holds *clientConnection. The front is the next candidate for eviction.
	connections list.List
}

func hasDescriptor(conn net.Conn) bool {
	_, isSocket := conn.(syscall.Conn)
	return isSocket
}

// addConnection tracks c until it fails. It first evicts idle connections in excess of the cache's capacity.
func (s *socketCache) addConnection(c *clientConnection) {
	limit := GetDescriptorLimit()
	capacity := limit - max(limit/4, minReservedDescriptors)
	isEvicted := true
	for isEvicted {
		isEvicted = s.evictConnection(capacity)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// fail ends the context before it calls removeConnection.
	if c.ctx.Err() == nil {
		c.cacheElement = s.connections.PushBack(c)
	}
}

func (s *socketCache) removeConnection(c *clientConnection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if c.cacheElement != nil {
		s.connections.Remove(c.cacheElement)
	}
}

// evictConnection closes one idle connection if at least minCount connections are open, and reports whether it did.
func (s *socketCache) evictConnection(minCount int) bool {
	c := s.takeIdleConnection(minCount)
	if c == nil {
		return false
	}
	c.fail(errEvicted)
	return true
}

func (s *socketCache) takeIdleConnection(minCount int) *clientConnection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.connections.Len() < minCount {
		return nil
	}
	// The first pass may only clear isRecentlyUsed.
	for range 2 * s.connections.Len() {
		element := s.connections.Front()
		c := element.Value.(*clientConnection)
		isDetached := c.detachIfIdle()
		if isDetached {
			s.connections.Remove(element)
			return c
		}
		s.connections.MoveToBack(element)
	}
	return nil
}

// detachIfIdle makes later requests dial a new connection, unless c has work or was used since the previous call.
func (c *clientConnection) detachIfIdle() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isInUse := c.isRecentlyUsed || (len(c.calls) > 0) || (c.sender.queuedBytes.Load() > 0)
	c.isRecentlyUsed = false
	if isInUse {
		return false
	}
	c.isDetached = true
	c.slot.CompareAndSwap(c, nil)
	return true
}

// dialWithEviction closes idle connections, or waits briefly for one, while the process has no free descriptor.
func dialWithEviction(ctx context.Context, network Network, address string) (net.Conn, error) {
	for tryCount := 1; ; tryCount++ {
		conn, err := network.Dial(ctx, address)
		if err == nil {
			return conn, nil
		}
		needsDescriptor := hasErrno(err, syscall.EMFILE) || hasErrno(err, syscall.ENFILE)
		if !needsDescriptor || (tryCount == maxDialTryCount) {
			return nil, markLocalError(err)
		}
		isEvicted := outboundSockets.evictConnection(0)
		if !isEvicted {
			_ = async.Sleep(ctx, dialRetryDelay) // The next dial reports the end of ctx.
		}
	}
}

// markLocalError wraps a dial error in ErrLocalResource if its cause is local.
func markLocalError(err error) error {
	var cause string
	switch {
	case hasErrno(err, syscall.EMFILE):
		cause = fmt.Sprintf("this process has reached its limit of %d file descriptors (ulimit -n)",
			GetDescriptorLimit())
	case hasErrno(err, syscall.ENFILE):
		cause = "this machine has no free file descriptor (fs.file-max)"
	case hasErrno(err, syscall.EADDRNOTAVAIL), hasErrno(err, syscall.EADDRINUSE):
		cause = "this machine has no free port (net.ipv4.ip_local_port_range) or no source address"
	case hasErrno(err, syscall.ENOBUFS), hasErrno(err, syscall.ENOMEM), hasErrno(err, syscall.ENOSPC):
		cause = "this machine has no kernel memory or epoll watch for another socket"
	default:
		return err
	}
	return fmt.Errorf("%w: %s: %w", ErrLocalResource, cause, err)
}

// hasErrno also examines a net.DNSError, which keeps only the text of its socket's error.
func hasErrno(err error, errno syscall.Errno) bool {
	lookupError, isLookupError := errors.AsType[*net.DNSError](err)
	return errors.Is(err, errno) || (isLookupError && strings.HasSuffix(lookupError.Err, errno.Error()))
}
