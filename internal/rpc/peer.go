package rpc

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	minReconnectDelay = 20 * time.Millisecond
	maxReconnectDelay = time.Second
	// One goroutine at each end copies a connection's bytes, which limits it to a few GiB/s.
	// So another bulk connection opens when each has busyCallCount open calls.
	maxBulkConnections = 4
	busyCallCount      = 4
	// Until a server has been asked for maxSharedBytes of Request.TransferBytes, a second handshake would cost more
	// than small calls lose behind large ones.
	maxSharedBytes = 4 << 20
)

// Indexes of peer.connections.
const regularSlot, firstBulkSlot = 0, 1

var errPoolClosed = errors.New("the connection pool is closed")

// peer is a pool's state for one address.
type peer struct {
	pool    *Pool
	address string
	// connections holds the regular connection and then the bulk ones, each nil or possibly still connecting.
	connections [1 + maxBulkConnections]atomic.Pointer[clientConnection]
	// sharedBytes sums Request.TransferBytes until it reaches maxSharedBytes.
	sharedBytes atomic.Int64
	// isDown means that the last dial failed or the last connection timed out.
	isDown     atomic.Bool
	roundTrips roundTripMeter
	// outageStartTime is the first of the consecutive times at which isResponsive was false, or nil.
	outageStartTime atomic.Pointer[time.Time]

	mutex            sync.Mutex
	dialError        error
	dialFailureCount int
	nextDialTime     time.Time
}

// selectSlot returns the index in connections for a call.
func (p *peer) selectSlot(request *Request) int {
	if (request.TransferBytes > 0) && (p.sharedBytes.Load() < maxSharedBytes) {
		p.sharedBytes.Add(int64(request.TransferBytes))
		slotIndex, isOpen := p.findOpenSlot()
		if isOpen {
			return slotIndex
		}
	}
	if request.IsBulk {
		return p.selectBulkSlot()
	}
	return regularSlot
}

// findOpenSlot returns the regular connection's slot, or else the first bulk one's, unless both are empty.
func (p *peer) findOpenSlot() (slotIndex int, isOpen bool) {
	if p.connections[regularSlot].Load() != nil {
		return regularSlot, true
	}
	return firstBulkSlot, p.connections[firstBulkSlot].Load() != nil
}

// submit queues a call's frame, or a one-way frame if pending is nil. After an error the caller still owns f.
func (p *peer) submit(f *frame, pending *Pending, slotIndex int) error {
	for {
		c, err := p.getConnection(slotIndex)
		if err != nil {
			return newDialError(p.address, err)
		}
		// A connection leaves its slot before it refuses frames, so this loop does not spin.
		isOpen, err := c.submit(f, pending)
		if isOpen {
			return err
		}
	}
}

// newDialError describes a request that was not sent because there is no connection.
func newDialError(address string, cause error) error {
	unformedError := protocol.FindUnformedClusterError(cause)
	if unformedError != nil {
		return unformedError
	}
	code := protocol.Code_UNAVAILABLE
	if errors.Is(cause, ErrLocalResource) {
		return fmt.Errorf("%w: %w", protocol.Errorf(code, "open a connection"), cause)
	}
	if protocol.GetCode(cause) == protocol.Code_UNAUTHENTICATED {
		code = protocol.Code_UNAUTHENTICATED
	}
	dialError := protocol.Errorf(code, "connect to %s: %v", address, cause)
	dialError.IsGenesisMismatch = protocol.IsGenesisMismatch(cause)
	return dialError
}

// newTransportError describes a request that got no reply.
func newTransportError(address string, method protocol.Method, mayHaveArrived bool, cause error) error {
	if mayHaveArrived {
		return fmt.Errorf(
			"%w: %w", protocol.Errorf(protocol.Code_OUTCOME_UNKNOWN, "no reply to %s from %s", method, address), cause,
		)
	}
	return fmt.Errorf(
		"%w: %w", protocol.Errorf(protocol.Code_UNAVAILABLE, "%s was not sent to %s", method, address), cause,
	)
}

// selectBulkSlot returns the bulk connection with the fewest open calls or, if all are busy, an empty slot.
func (p *peer) selectBulkSlot() int {
	bestIndex := 0
	minCallCount := math.MaxInt
	for index := 1; index <= maxBulkConnections; index++ {
		callCount := busyCallCount - 1
		c := p.connections[index].Load()
		if c != nil {
			c.mutex.Lock()
			callCount = len(c.calls)
			c.mutex.Unlock()
		}
		if callCount < minCallCount {
			bestIndex = index
			minCallCount = callCount
		}
	}
	return bestIndex
}

func (p *peer) getConnection(slotIndex int) (*clientConnection, error) {
	slot := &p.connections[slotIndex]
	c := slot.Load()
	if c != nil {
		return c, nil
	}
	isOpen := p.pool.starts.TryEnter()
	if !isOpen {
		return nil, errPoolClosed
	}
	defer p.pool.starts.Done()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	c = slot.Load()
	switch {
	case c != nil:
		return c, nil
	case time.Now().Before(p.nextDialTime):
		return nil, p.dialError
	}
	c = newClientConnection(p, slot)
	slot.Store(c)
	p.pool.dialCount.Add(1)
	p.pool.goroutines.Go(c.connect)
	return c, nil
}

func (p *peer) recordSuccess() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.dialError = nil
	p.dialFailureCount = 0
	p.nextDialTime = time.Time{}
	p.isDown.Store(false)
}

func (p *peer) recordFailure(err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.dialError = err
	p.nextDialTime = time.Now().Add(async.ComputeBackoff(p.dialFailureCount, minReconnectDelay, maxReconnectDelay))
	p.dialFailureCount++
	if !errors.Is(err, ErrLocalResource) {
		p.isDown.Store(true)
	}
}

func (p *peer) isResponsive() bool {
	isResponsive := p.checkConnections()
	startTime := p.outageStartTime.Load()
	if isResponsive && (startTime != nil) {
		p.outageStartTime.Store(nil)
	} else if !isResponsive && (startTime == nil) {
		p.outageStartTime.CompareAndSwap(nil, new(time.Now()))
	}
	return isResponsive
}

func (p *peer) checkConnections() (isResponsive bool) {
	if p.isDown.Load() {
		// Callers avoid this peer, so nothing else would notice its return.
		c, _ := p.getConnection(0)
		if c != nil {
			c.probe()
		}
		return false
	}
	for index := range p.connections {
		c := p.connections[index].Load()
		if c != nil && c.isSilent() {
			return false
		}
	}
	return true
}
