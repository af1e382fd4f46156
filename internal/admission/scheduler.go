package admission

import (
	"cmp"
	"runtime"
	"sync"
	"time"
)

const (
	// timeSlice is how long a job keeps its slot, if it calls its yield function.
	timeSlice = 500 * time.Microsecond
	// A slice is charged at least minSliceCharge, and at most maxSliceCharge, so that one slow disk read does not
	// suspend its class.
	minSliceCharge = 10 * time.Microsecond
	maxSliceCharge = 20 * timeSlice
)

// Scheduler shares a fixed number of processor slots among the jobs of several classes, in time slices.
// journal/bugs/run-commands-fail-in-listing-queue.md gives the reasons for its design. It is safe for concurrent use.
//
// Invariants:
//   - No slot is free while a started job waits for one, and the scheduler never sleeps on a slot.
//   - Classes with started jobs get the slots' time in proportion to their weights.
//   - Within a class, access keys take turns, both to start a job and to run a slice.
type Scheduler struct {
	slotCount int

	// mutex also guards the classes.
	mutex         sync.Mutex
	freeSlotCount int
	classes       []*JobClass
	// virtualTime is the highest that a class had when it received a slot.
	virtualTime time.Duration
}

// NewScheduler returns a scheduler that runs up to slotCount jobs at a time.
func NewScheduler(slotCount int) *Scheduler {
	return &Scheduler{slotCount: slotCount, freeSlotCount: slotCount}
}

// AddClass returns a new class of jobs.
func (s *Scheduler) AddClass(options JobClassOptions) *JobClass {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	class := &JobClass{options: options, scheduler: s, startedCountsByKey: map[string]int{}}
	s.classes = append(s.classes, class)
	return class
}

// assignSlotsLocked gives each free slot to the class with the lowest virtual time that needs one.
func (s *Scheduler) assignSlotsLocked() {
	for s.freeSlotCount > 0 {
		var next *JobClass
		for _, class := range s.classes {
			if class.runnable.length == 0 {
				continue
			}
			// An idle class saves no time for later.
			class.virtualTime = max(class.virtualTime, s.virtualTime)
			if (next == nil) || (class.virtualTime < next.virtualTime) {
				next = class
			}
		}
		if next == nil {
			return
		}
		s.virtualTime = next.virtualTime
		s.freeSlotCount--
		next.runnable.admitNextWaiter()
	}
}

// acquireSlot waits for the next slice of a started job.
func (j *jobState) acquireSlot(queued *waiter) error {
	err := j.waitForTurn(&j.class.runnable, queued)
	if err != nil {
		return err
	}
	j.hasSlot = true
	j.sliceStartTime = time.Now()
	return cmp.Or(j.Caller.CheckDeadline(), j.ctx.Err())
}

// releaseSlotLocked charges sliceDuration to the job's class. The caller then calls assignSlotsLocked.
func (j *jobState) releaseSlotLocked(sliceDuration time.Duration) {
	class := j.class
	class.virtualTime += min(max(sliceDuration, minSliceCharge), maxSliceCharge) / time.Duration(class.options.Weight)
	class.sliceEndTime = time.Now()
	class.scheduler.freeSlotCount++
	j.hasSlot = false
}

// yieldIfDue lets other goroutines, and then other jobs, run once timeSlice has passed.
// After an error the job may hold no slot, so every later call returns that error.
func (j *jobState) yieldIfDue() error {
	sliceDuration := time.Since(j.sliceStartTime)
	if (j.yieldErr != nil) || (sliceDuration < timeSlice) {
		return j.yieldErr
	}
	// The next job would otherwise inherit this processor, ahead of the goroutines of commits and single lookups.
	runtime.Gosched()
	s := j.class.scheduler
	s.mutex.Lock()
	j.releaseSlotLocked(sliceDuration)
	queued := j.class.runnable.addResumingWaiter(j.keyID)
	s.assignSlotsLocked()
	s.mutex.Unlock()
	j.reportProgressIfDue()
	j.yieldErr = j.acquireSlot(queued)
	return j.yieldErr
}
