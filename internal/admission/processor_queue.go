package admission

import (
	"cmp"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// journal/admission.md gives the reasons for these values.
const (
	maxQuietOpenCount = 64
	// The delay of the processors is measured every sampleInterval. The slots keep its mean at targetProcessorDelay.
	sampleInterval       = 10 * time.Millisecond
	targetProcessorDelay = time.Millisecond
	// There are at least minSlotCount slots, plus one for each latencyPerSlot of the fastest request. That time is
	// spent on the network and the disks, and needs no processor.
	minSlotCount   = 8
	latencyPerSlot = 250 * time.Microsecond
	// A request starts after maxRequestDelay even without a slot, since the processors may be busy with requests that
	// do not pass this queue.
	maxRequestDelay = time.Second
	// Each request of another key extends the limit by limitExtension, to at most maxRequestDelay ahead. So a key with
	// few requests costs the busy one little throughput.
	limitExtension = 100 * time.Millisecond
)

// ProcessorQueue keeps a busy access key from saturating a server's processors while other keys need them.
//
// The queues of the kernel and of the Go scheduler cannot be reordered, so they must stay short. A key is busy while
// it has more than maxQuietOpenCount open requests. While other keys send requests too, a busy key's requests need
// a slot, and the number of slots follows the measured delay of the processors. Busy keys are served round-robin.
// It is safe for concurrent use.
type ProcessorQueue struct {
	// WaitForProcessor waits as long as a request would for a processor. It must be set before the first use.
	WaitForProcessor func()

	// busyKeyID names the key that was last seen to be busy. It is nil while the sampler does not run.
	busyKeyID atomic.Pointer[string]
	// otherRequestCount counts the requests of other keys since the latest sample.
	otherRequestCount atomic.Int64

	mutex       sync.Mutex
	activeCount int
	// slotCount applies until limitEndTime.
	slotCount    float64
	limitEndTime time.Time
	waiters      waiterQueue
	// openCountsByKey counts running and waiting requests, and holds no 0.
	openCountsByKey map[string]int
	// minLatency is that of the fastest successful request, or 0.
	minLatency time.Duration
	// busyTime is that of the latest request of a busy key.
	busyTime time.Time
	isClosed bool
	sampler  sync.WaitGroup
}

// RecordRequest notes a request that uses the processors without passing the queue. It takes no lock.
// The background work of nodes does not count as another key.
func (q *ProcessorQueue) RecordRequest(keyID string) {
	busyKeyID := q.busyKeyID.Load()
	if (busyKeyID != nil) && (*busyKeyID != keyID) && (keyID != protocol.NodeKeyID) {
		q.otherRequestCount.Add(1)
	}
}

// StartRequest does not block. start runs once, at once or on another goroutine, and must lead to one EndRequest.
func (q *ProcessorQueue) StartRequest(keyID string, start func()) {
	q.RecordRequest(keyID)
	q.mutex.Lock()
	isBusy := q.recordArrivalLocked(keyID)
	if isBusy && !q.hasFreeSlotLocked() {
		queued := q.waiters.addWaiter(keyID)
		queued.start = start
		q.mutex.Unlock()
		return
	}
	q.activeCount++
	q.mutex.Unlock()
	start()
}

func (q *ProcessorQueue) recordArrivalLocked(keyID string) (isBusy bool) {
	if q.openCountsByKey == nil {
		q.openCountsByKey = map[string]int{}
	}
	q.openCountsByKey[keyID]++
	if (q.openCountsByKey[keyID] <= maxQuietOpenCount) || q.isClosed {
		return false
	}
	q.busyTime = time.Now()
	busyKeyID := keyID
	previousKeyID := q.busyKeyID.Swap(&busyKeyID)
	if previousKeyID == nil {
		q.slotCount = math.Inf(1)
		q.sampler.Go(q.sampleProcessors)
	}
	return true
}

// EndRequest frees the slot of a request that has started. latency counts from then, and is 0 after a failure.
func (q *ProcessorQueue) EndRequest(keyID string, latency time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if latency > 0 {
		q.minLatency = min(cmp.Or(q.minLatency, latency), latency)
	}
	q.openCountsByKey[keyID]--
	if q.openCountsByKey[keyID] == 0 {
		delete(q.openCountsByKey, keyID)
	}
	q.activeCount--
	q.admitWaitersLocked()
}

// Close removes the limit, and waits for the queue's sampling to end.
func (q *ProcessorQueue) Close() {
	q.mutex.Lock()
	q.isClosed = true
	q.mutex.Unlock()
	q.sampler.Wait()
}

func (q *ProcessorQueue) hasFreeSlotLocked() bool { return float64(q.activeCount) < q.slotCount }

func (q *ProcessorQueue) admitWaitersLocked() {
	for (q.waiters.length > 0) && q.hasFreeSlotLocked() {
		q.activeCount++
		admitted := q.waiters.admitNextWaiter()
		go admitted.start()
	}
}

func (q *ProcessorQueue) admitOverdueWaitersLocked(now time.Time) {
	for keyID := range q.waiters.queuesByKey {
		for q.waiters.getDelay(keyID, now) >= maxRequestDelay {
			q.activeCount++
			overdue, _ := q.waiters.getOldestWaiter(keyID)
			q.waiters.removeWaiter(overdue, nil)
			go overdue.start()
		}
	}
}

func (q *ProcessorQueue) sampleProcessors() {
	for isSampling := true; isSampling; {
		startTime := time.Now()
		time.Sleep(sampleInterval)
		q.WaitForProcessor()
		isSampling = q.recordSample(time.Since(startTime))
	}
}

// recordSample takes the sum of sampleInterval and the processors' delay.
func (q *ProcessorQueue) recordSample(duration time.Duration) (isSampling bool) {
	now := time.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	extension := time.Duration(q.otherRequestCount.Swap(0)) * limitExtension
	limitDuration := min(max(q.limitEndTime.Sub(now), 0)+extension, maxRequestDelay)
	q.limitEndTime = now.Add(limitDuration)
	isSampling = !q.isClosed && (now.Sub(q.busyTime) < maxRequestDelay)
	factor := float64(sampleInterval+targetProcessorDelay) / float64(duration)
	switch {
	case !isSampling || (limitDuration == 0):
		q.slotCount = math.Inf(1)
	case factor < 1:
		usableSlotCount := min(q.slotCount, float64(2*q.activeCount))
		q.slotCount = max(factor*usableSlotCount, float64(minSlotCount+q.minLatency/latencyPerSlot))
	case q.waiters.length > 0:
		q.slotCount *= factor
	}
	q.admitWaitersLocked()
	q.admitOverdueWaitersLocked(now)
	if !isSampling {
		q.busyKeyID.Store(nil)
	}
	return isSampling
}
