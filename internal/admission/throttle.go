package admission

import (
	"context"
	"math"
	"sync"
	"time"
)

const (
	// A key is active until activeKeyRetention after its latest request.
	activeKeyRetention = 2 * time.Second
	// A key becomes heavy at heavyKeyFactor times the concurrency of the lightest active key,
	// and remains so down to lightKeyFactor times.
	heavyKeyFactor = 2
	lightKeyFactor = 1.5
	// classificationInterval is the minimum time between two comparisons of the keys.
	classificationInterval = 100 * time.Millisecond
	// arrivalWeight is the weight of one request in the moving averages of its key.
	arrivalWeight = 1.0 / 64
	// A key is overloaded if minOverloadedFraction of its requests say so. Otherwise its other clients
	// would take the capacity that the overloaded ones yield.
	minOverloadedFraction = 0.2
	// maxThrottleDelay bounds the wait of a request, which then runs without a slot.
	maxThrottleDelay = 2 * time.Second
)

// Throttle keeps the queues behind it short while access keys of unequal load share a server.
//
// Those queues are in the kernel's scheduler, the network, the disks and other servers, where requests cannot be
// reordered. So the deferrable requests of a heavy key wait here instead, in a lane for each resource. The requests
// of other keys, and all requests while no key is heavy, pass at once. A Throttle refuses nothing.
// The zero value is ready for concurrent use.
type Throttle struct {
	mutex sync.Mutex
	// keys holds the keys that are active or have an open request.
	keys               map[string]*keyLoad
	classificationTime time.Time
}

// keyLoad describes the requests of one access key. Throttle.mutex guards it.
type keyLoad struct {
	throttle *Throttle
	// openCount includes the waiting requests. meanConcurrency is its moving average over arrivals.
	openCount       int
	meanConcurrency float64
	arrivalTime     time.Time
	// overloadedFraction is the moving fraction of the arrivals that are Overloaded.
	overloadedFraction float64
	isHeavy            bool
	lanes              map[ResourceID]*lane
}

func (k *keyLoad) recordArrival(now time.Time, class LoadClass) {
	k.arrivalTime = now
	k.openCount++
	k.meanConcurrency += arrivalWeight * (float64(k.openCount) - k.meanConcurrency)
	k.overloadedFraction *= 1 - arrivalWeight
	if class == Overloaded {
		k.overloadedFraction += arrivalWeight
	} else if k.overloadedFraction < arrivalWeight*arrivalWeight {
		k.overloadedFraction = 0 // Arithmetic on subnormal numbers is slow.
	}
}

func (k *keyLoad) isDeferrable(class LoadClass) bool {
	return (class == ClosedLoop) || ((class != Unspecified) && (k.overloadedFraction >= minOverloadedFraction))
}

// LoadClass describes the sender of a request, and so whether a Throttle may delay it.
type LoadClass uint8

// The classes. Their values are part of the wire format.
const (
	// Unspecified is a node's background work, or a client of v0.1.0. It is never delayed.
	Unspecified LoadClass = iota
	// ClosedLoop slows down when it is delayed.
	ClosedLoop
	// OpenLoop would refuse operations if it were delayed, so it waits only while its whole key is overloaded.
	OpenLoop
	// Overloaded is an open loop that offers more than the cluster completes without delays.
	Overloaded
)

// ResourceID identifies requests that have a common queue and a similar latency, such as the writes to one disk.
// A caller uses a bounded number of them.
type ResourceID uint64

// Ticket is one request in a Throttle. The methods of the zero value do nothing.
type Ticket struct {
	key *keyLoad
	// lane is nil for a request that needs no slot.
	lane      *lane
	queued    *waiter
	startTime time.Time
}

// AddRequest does not block. The caller must call WaitForSlot if the ticket IsQueued, and then EndRequest.
func (t *Throttle) AddRequest(keyID string, resourceID ResourceID, class LoadClass) Ticket {
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := t.keys[keyID]
	if key == nil {
		if t.keys == nil {
			t.keys = map[string]*keyLoad{}
		}
		key = &keyLoad{throttle: t, meanConcurrency: 1, lanes: map[ResourceID]*lane{}}
		t.keys[keyID] = key
	}
	key.recordArrival(now, class)
	t.classifyKeysLocked(now)
	selected := key.lanes[resourceID]
	if !key.isHeavy || !key.isDeferrable(class) {
		if selected != nil {
			selected.releaseOldestWaiter()
		}
		return Ticket{key: key}
	}
	if selected == nil {
		selected = newLane(&t.mutex)
		key.lanes[resourceID] = selected
	}
	return Ticket{key: key, lane: selected, queued: selected.reserveSlot(), startTime: now}
}

// classifyKeysLocked updates isHeavy and forgets idle keys, at most once per classificationInterval.
func (t *Throttle) classifyKeysLocked(now time.Time) {
	if now.Sub(t.classificationTime) < classificationInterval {
		return
	}
	t.classificationTime = now
	minConcurrency := math.Inf(1)
	for keyID, key := range t.keys {
		if now.Sub(key.arrivalTime) < activeKeyRetention {
			minConcurrency = min(minConcurrency, key.meanConcurrency)
		} else if key.openCount == 0 {
			delete(t.keys, keyID)
		}
	}
	for _, key := range t.keys {
		ratio := key.meanConcurrency / minConcurrency
		key.isHeavy = (ratio >= heavyKeyFactor) || (key.isHeavy && (ratio >= lightKeyFactor))
	}
}

// HasActiveKey reports whether a request has arrived in about the last activeKeyRetention.
func (t *Throttle) HasActiveKey() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Since(t.classificationTime) < activeKeyRetention
}

// hasSeveralKeys reports whether more than one key is active.
func (t *Throttle) hasSeveralKeys() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.keys) > 1
}

// measureBacklog describes the waiting requests of all keys.
func (t *Throttle) measureBacklog(now time.Time) (waiterCount int, maxWait time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, key := range t.keys {
		for _, l := range key.lanes {
			oldest, length := l.waiters.getOldestWaiter("")
			if oldest != nil {
				waiterCount += length
				maxWait = max(maxWait, now.Sub(oldest.startTime))
			}
		}
	}
	return waiterCount, maxWait
}

// IsQueued reports whether the request must call WaitForSlot before it runs.
func (t *Ticket) IsQueued() bool { return t.queued != nil }

// WaitForSlot returns when the request has a slot, maxThrottleDelay has passed or ctx has ended.
func (t *Ticket) WaitForSlot(ctx context.Context) {
	if t.queued == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, maxThrottleDelay)
	defer cancel()
	err := t.lane.waiters.waitForResult(ctx, t.lane.mutex, t.queued)
	if err != nil {
		t.lane = nil
	}
	t.queued = nil
	t.startTime = time.Now()
}

// EndRequest frees the slot of a request that transferred byteCount bytes. Only the latency of a request that
// isServed counts, since a refusal is fast whatever the load. A second call does nothing.
func (t *Ticket) EndRequest(isServed bool, byteCount int) {
	if t.key == nil {
		return
	}
	key := t.key
	t.key = nil
	key.throttle.mutex.Lock()
	defer key.throttle.mutex.Unlock()
	key.openCount--
	if t.lane == nil {
		return
	}
	now := time.Now()
	latency := now.Sub(t.startTime)
	if isServed {
		t.lane.limit.recordSample(now, scaleLatency(latency, byteCount), t.lane.runningCount)
	}
	t.lane.endRequest(latency)
}
