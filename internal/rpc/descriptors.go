package rpc

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/curlew-genomics/cpstore/internal/base/async"
)

const (
	// Idle connections leave a quarter of the descriptor limit, and at least minReservedDescriptors, to the program.
	minReservedDescriptors = 16
	// A dial without a free descriptor is repeated, since busy connections soon become idle. It fails after
	// maxDialTryCount consecutive tries during which no connection of the process has released one.
	maxDialTryCount = 20
	dialRetryDelay  = pingInterval / maxDialTryCount
	// A full cache runs maxReplacementCount handshakes at a time. Each holds its slot for replacementSlotTimeout at
	// most, so that those with a dead server do not block the others.
	maxReplacementCount    = 128
	replacementSlotTimeout = unresponsiveCheckCount * pingInterval
)

// ErrLocalResource marks a call that was not sent because this process or machine lacks a resource.
// It is no evidence about the server or its data.
var ErrLocalResource = errors.New("local resource exhausted")

var (
	errEvicted   = errors.New("the idle connection was closed to free its file descriptor")
	errAbandoned = errors.New("no call waits for the connection")
)

// outboundSockets is shared by all pools, as the descriptor limit is.
var outboundSockets = socketCache{
	replacementSlots: semaphore.NewWeighted(maxReplacementCount),
	probeSlots:       semaphore.NewWeighted(maxReplacementCount),
}

// socketCache counts the outbound connections that own a descriptor, and evicts idle ones by the CLOCK algorithm.
// Its mutex precedes clientConnection.mutex in the lock order.
type socketCache struct {
	// replacementSlots bounds the handshakes of a full cache. Each request may then need one, and an unbounded number
	// would share the processors and descriptors until all of them time out.
	replacementSlots *semaphore.Weighted
	// probeSlots replaces it for a server that is down. Every pool keeps dialing such a server, and those dials would
	// take all slots from the others.
	probeSlots *semaphore.Weighted
	// releaseCount counts the established connections that have left the cache.
	releaseCount atomic.Uint64

	mutex sync.Mutex
	// ownerCount counts the connections with cacheEntry.isOwner.
	ownerCount int
	// candidates holds each owner without a call, as a *clientConnection. A busy one stays until a search reaches it,
	// so that a search takes amortized constant time. The front is the next candidate for eviction.
	candidates list.List
}

// cacheEntry is the state of a connection in outboundSockets, whose mutex guards it.
type cacheEntry struct {
	// isOwner means that the connection has a descriptor, or is dialing.
	isOwner bool
	// element is nil unless the connection is in candidates.
	element *list.Element
}

func hasDescriptor(conn net.Conn) bool {
	_, isSocket := conn.(syscall.Conn)
	return isSocket
}

func getCacheCapacity() int {
	limit := GetDescriptorLimit()
	return limit - max(limit/4, minReservedDescriptors)
}

// admitDial precedes the dial of c. In a full cache it waits for a slot, and evicts the idle connections in excess of
// the capacity. Without an error, the caller calls endHandshake.
func (s *socketCache) admitDial(c *clientConnection) (endHandshake func(), err error) {
	if !c.peer.pool.usesDescriptors.Load() {
		return func() {}, nil
	}
	capacity := getCacheCapacity()
	isAdded := s.addOwner(c, capacity)
	if isAdded {
		return func() {}, nil
	}
	slots := s.replacementSlots
	if c.peer.isDown.Load() {
		slots = s.probeSlots
	}
	c.isAwaitingSlot.Store(true)
	err = slots.Acquire(c.ctx, 1)
	c.isAwaitingSlot.Store(false)
	if err != nil {
		return nil, err
	}
	isAbandoned := c.detachIfAbandoned()
	if isAbandoned {
		slots.Release(1)
		return nil, errAbandoned
	}
	isEvicted := true
	for isEvicted {
		isEvicted = s.evictConnection(capacity)
	}
	s.addOwner(c, math.MaxInt)
	timer := time.AfterFunc(replacementSlotTimeout, func() { slots.Release(1) })
	return func() {
		hasSlot := timer.Stop()
		if hasSlot {
			slots.Release(1)
		}
	}, nil
}

// addOwner counts c until it fails, and reports whether it does. It adds nothing beyond maxOwnerCount.
func (s *socketCache) addOwner(c *clientConnection, maxOwnerCount int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// fail ends the context before it calls removeConnection.
	if !c.isOwner && (s.ownerCount < maxOwnerCount) && (c.ctx.Err() == nil) {
		c.isOwner = true
		s.ownerCount++
	}
	return c.isOwner
}

// addCandidate follows the dial of c, and the end of its last call if clientConnection.isPinned was set.
func (s *socketCache) addCandidate(c *clientConnection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if c.isOwner && (c.element == nil) {
		c.element = s.candidates.PushBack(c)
	}
}

func (s *socketCache) removeConnection(c *clientConnection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeConnectionLocked(c)
}

func (s *socketCache) removeConnectionLocked(c *clientConnection) {
	if !c.isOwner {
		return
	}
	if c.element != nil {
		s.candidates.Remove(c.element)
	}
	if c.establishedAt.Load() != nil {
		s.releaseCount.Add(1)
	}
	c.cacheEntry = cacheEntry{}
	s.ownerCount--
}

// evictConnection closes one idle connection if there are at least minCount owners, and reports whether it did.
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
	if s.ownerCount < minCount {
		return nil
	}
	// The first pass may only clear isRecentlyUsed.
	for visitCount := 2 * s.candidates.Len(); (visitCount > 0) && (s.candidates.Len() > 0); visitCount-- {
		c := s.candidates.Front().Value.(*clientConnection)
		isDetached, isPinned := c.detachIfIdle()
		switch {
		case isDetached:
			s.removeConnectionLocked(c)
			return c
		case isPinned:
			s.candidates.Remove(c.element)
			c.element = nil
		default:
			s.candidates.MoveToBack(c.element)
		}
	}
	return nil
}

// detachIfIdle makes later requests dial a new connection, unless c has work or was used since the previous call.
// It updates and returns c.isPinned.
func (c *clientConnection) detachIfIdle() (isDetached, isPinned bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isPinned = len(c.calls) > 0
	isInUse := c.isRecentlyUsed || c.isPinned || (c.sender.queuedBytes.Load() > 0)
	c.isRecentlyUsed = false
	if !isInUse {
		c.detachLocked()
	}
	return !isInUse, c.isPinned
}

// detachIfAbandoned detaches c if calls have waited for its dial, and all of them have ended.
func (c *clientConnection) detachIfAbandoned() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isAbandoned := (c.lastCallID > 0) && (len(c.calls) == 0)
	if isAbandoned {
		c.detachLocked()
	}
	return isAbandoned
}

func (c *clientConnection) detachLocked() {
	c.isDetached = true
	c.slot.CompareAndSwap(c, nil)
}

// dialWithEviction closes idle connections, or waits for one, while the process has no free descriptor.
func dialWithEviction(ctx context.Context, network Network, address string) (net.Conn, error) {
	return dialWithRetries(ctx, network, address, func() {})
}

// dialWithRetries is dialWithEviction, and calls onRetry after each try that has lacked a descriptor.
func dialWithRetries(ctx context.Context, network Network, address string, onRetry func()) (net.Conn, error) {
	for futileTryCount := 1; ; futileTryCount++ {
		releaseCount := outboundSockets.releaseCount.Load()
		conn, err := network.Dial(ctx, address)
		if err == nil {
			return conn, nil
		}
		needsDescriptor := hasErrno(err, syscall.EMFILE) || hasErrno(err, syscall.ENFILE)
		if !needsDescriptor || (futileTryCount == maxDialTryCount) {
			return nil, markLocalError(err)
		}
		onRetry()
		isEvicted := outboundSockets.evictConnection(0)
		if !isEvicted {
			_ = async.Sleep(ctx, dialRetryDelay) // The next dial reports the end of ctx.
		}
		if outboundSockets.releaseCount.Load() != releaseCount {
			futileTryCount = 0
		}
	}
}

func describeDescriptorLimit() string {
	return fmt.Sprintf("this process has reached its limit of %d file descriptors (ulimit -n)", GetDescriptorLimit())
}

// markLocalError wraps a dial error in ErrLocalResource if its cause is local.
func markLocalError(err error) error {
	var cause string
	switch {
	case hasErrno(err, syscall.EMFILE):
		cause = describeDescriptorLimit()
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
