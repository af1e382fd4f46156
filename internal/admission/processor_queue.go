package admission

import (
	"runtime"
	"sync"
	"time"
)

const (
	minSlotCount = 32
	// While requests wait, the scheduling delay is measured every sampleInterval.
	sampleInterval = 10 * time.Millisecond
	// Below maxSchedulingDelay, each sample adds one slot for every slotGrowthDivisor.
	maxSchedulingDelay = 2 * time.Millisecond
	slotGrowthDivisor  = 8
	// A slot expires after one to two generations of this many samples, so a shard without a quorum blocks no other.
	generationSampleCount = 10
	// Slots also grow once a request has waited for maxRequestDelay. Clients keep the delay below that if they can,
	// and the processors may be busy with requests that do not pass this queue.
	maxRequestDelay = 2 * targetDelay
	// A key competes for the processors until competitionRetention after its latest request.
	competitionRetention = time.Second
)

// ProcessorQueue shares saturated processors among access keys.
//
// The queues of the kernel and of the Go scheduler cannot be reordered. So while goroutines wait for a processor,
// only minSlotCount requests run, and the others wait here and are served round-robin by key. Otherwise the number of
// slots grows until no request waits. Only a key with more than minSlotCount open requests waits, and only while
// another key competes. The zero value is ready for concurrent use.
type ProcessorQueue struct {
	// measureDelay replaces measureSchedulingDelay in tests.
	measureDelay func() time.Duration

	mutex      sync.Mutex
	generation Generation
	// activeCounts holds the running requests of the present and of the previous generation.
	activeCounts   [2]int
	extraSlotCount int
	waiters        waiterQueue
	// openCountsByKey counts running and waiting requests, and holds no 0.
	openCountsByKey map[string]int
	// latestTime is that of the latest request, which latestKeyID sent, and otherKeyTime that of any other key.
	latestKeyID              string
	latestTime, otherKeyTime time.Time
	// isSampling holds while a request waits or extraSlotCount is positive.
	isSampling bool
	isClosed   bool
	sampler    sync.WaitGroup
}

// Generation is the period in which a request got its slot.
type Generation int

// StartRequest does not block. start runs once, at once or on another goroutine, and must lead to one EndRequest.
func (q *ProcessorQueue) StartRequest(keyID string, start func(Generation)) {
	q.mutex.Lock()
	mayWait := q.recordArrivalLocked(keyID)
	if !mayWait || q.hasFreeSlotLocked() {
		q.activeCounts[0]++
		generation := q.generation
		q.mutex.Unlock()
		start(generation)
		return
	}
	defer q.mutex.Unlock()
	queued := q.waiters.addWaiter(keyID)
	queued.start = start
	if !q.isSampling {
		q.isSampling = true
		q.sampler.Go(q.sampleProcessors)
	}
}

// Close removes the limit, and waits for the queue's sampling to end.
func (q *ProcessorQueue) Close() {
	q.mutex.Lock()
	q.isClosed = true
	q.extraSlotCount = 0
	q.admitWaitersLocked()
	q.mutex.Unlock()
	q.sampler.Wait()
}

func (q *ProcessorQueue) recordArrivalLocked(keyID string) (mayWait bool) {
	if q.openCountsByKey == nil {
		q.openCountsByKey = map[string]int{}
	}
	if keyID != q.latestKeyID {
		q.otherKeyTime = q.latestTime
	}
	q.latestKeyID = keyID
	q.latestTime = time.Now()
	q.openCountsByKey[keyID]++
	return (q.openCountsByKey[keyID] > minSlotCount) && (q.latestTime.Sub(q.otherKeyTime) < competitionRetention)
}

// EndRequest frees a slot, unless it has expired.
func (q *ProcessorQueue) EndRequest(keyID string, generation Generation) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.openCountsByKey[keyID]--
	if q.openCountsByKey[keyID] == 0 {
		delete(q.openCountsByKey, keyID)
	}
	age := int(q.generation - generation)
	if age < len(q.activeCounts) {
		q.activeCounts[age]--
		q.admitWaitersLocked()
	}
}

func (q *ProcessorQueue) hasFreeSlotLocked() bool {
	return q.isClosed || (q.activeCounts[0]+q.activeCounts[1] < minSlotCount+q.extraSlotCount)
}

func (q *ProcessorQueue) admitWaitersLocked() {
	for (q.waiters.length > 0) && q.hasFreeSlotLocked() {
		q.activeCounts[0]++
		admitted := q.waiters.admitNextWaiter()
		go admitted.start(q.generation)
	}
}

// measureSchedulingDelay takes sampleInterval, plus its result.
func measureSchedulingDelay() time.Duration {
	startTime := time.Now()
	time.Sleep(sampleInterval)
	runtime.Gosched() // A goroutine that a timer wakes skips the run queue.
	return time.Since(startTime) - sampleInterval
}

func (q *ProcessorQueue) sampleProcessors() {
	measureDelay := q.measureDelay
	if measureDelay == nil {
		measureDelay = measureSchedulingDelay
	}
	isSampling := true
	for sampleNumber := 1; isSampling; sampleNumber++ {
		isSampling = q.recordSample(sampleNumber, measureDelay())
	}
}

func (q *ProcessorQueue) recordSample(sampleNumber int, schedulingDelay time.Duration) (isSampling bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if sampleNumber%generationSampleCount == 0 {
		q.generation++
		q.activeCounts = [2]int{0, q.activeCounts[0]}
	}
	var requestDelay time.Duration
	for keyID := range q.waiters.queuesByKey {
		requestDelay = max(requestDelay, q.waiters.getDelay(keyID, time.Now()))
	}
	switch {
	case (schedulingDelay >= maxSchedulingDelay) && (requestDelay < maxRequestDelay):
		q.extraSlotCount /= 2
	case q.waiters.length > 0:
		q.extraSlotCount += (minSlotCount + q.extraSlotCount) / slotGrowthDivisor
	default:
		q.extraSlotCount = max(q.extraSlotCount-1, 0)
	}
	q.admitWaitersLocked()
	q.isSampling = q.waiters.length+q.extraSlotCount > 0
	return q.isSampling
}
