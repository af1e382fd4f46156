package admission

import (
	"context"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// ProgressInterval separates the progress reports of one job.
	ProgressInterval = time.Second
	// maxStartedJobCount bounds the jobs of a class that share its slices, and so the duration of each.
	maxStartedJobCount = 64
	// durationSampleCount is the number of jobs over which JobClass.meanDuration is smoothed.
	durationSampleCount = 8
)

// JobClassOptions describes one kind of job of a Scheduler.
type JobClassOptions struct {
	// Description names the jobs in a refusal.
	Description string
	// Weight is positive.
	Weight int
	// MaxStartedBytes bounds the sum of Job.WorkBytes over the started jobs of all keys. A larger job runs alone.
	MaxStartedBytes int64
	// MaxQueuedBytes bounds the sum of Job.RequestBytes over the jobs that have not started. Its second half is
	// reserved for keys that have no such job.
	MaxQueuedBytes int64
}

// TimedCaller is a Caller with a deadline. *rpc.Call implements it.
type TimedCaller interface {
	Caller
	// GetDeadline returns the zero time if the caller has none.
	GetDeadline() time.Time
}

// Job is a request that may need a processor for many time slices.
type Job struct {
	Caller TimedCaller
	// RequestBytes is the memory that the job holds before it starts, and WorkBytes what it then adds at most.
	RequestBytes, WorkBytes int64
	// ReportProgress, if set, is called once per ProgressInterval in which a job of the class has ended a slice, and
	// before a refusal in such an interval. It runs on the goroutine of RunJob, and must not block.
	ReportProgress func()
}

// JobClass bounds the jobs of one kind. A job is first queued, and then started: it holds its memory, and competes
// for slots until it ends. Scheduler.mutex guards the fields.
type JobClass struct {
	options   JobClassOptions
	scheduler *Scheduler

	// queued holds the jobs that have not started, and runnable the started ones without a slot.
	queued, runnable waiterQueue
	stats            JobClassStats
	// startedCountsByKey holds no 0, and no value above Scheduler.slotCount.
	startedCountsByKey map[string]int
	// virtualTime is the charged time of the slices, divided by the weight.
	virtualTime  time.Duration
	sliceEndTime time.Time
	// meanDuration is the recent time from the start of a job to its end.
	meanDuration time.Duration
}

// JobClassStats describes the load of a JobClass.
type JobClassStats struct {
	QueuedCount, StartedCount int
	QueuedBytes, StartedBytes int64
	// JobCount counts the calls of RunJob.
	JobCount uint64
}

// GetStats returns the present load.
func (c *JobClass) GetStats() JobClassStats {
	c.scheduler.mutex.Lock()
	defer c.scheduler.mutex.Unlock()
	stats := c.stats
	stats.QueuedCount = c.queued.length
	return stats
}

// jobState belongs to the goroutine of RunJob.
type jobState struct {
	Job
	ctx   context.Context
	class *JobClass
	keyID string

	hasSlot                                 bool
	yieldErr                                error
	arrivalTime, reportTime, sliceStartTime time.Time
}

// RunJob starts job in its turn, and runs action. That calls yield often, and returns the error of yield.
// The other errors are OVERLOADED, and those of ctx and of Caller.CheckDeadline.
func (c *JobClass) RunJob(ctx context.Context, job Job, action func(yield func() error) error) error {
	now := time.Now()
	j := &jobState{
		Job: job, ctx: ctx, class: c, keyID: job.Caller.KeyID(),
		arrivalTime: now, reportTime: now,
	}
	err := j.waitForStart()
	if err != nil {
		return err
	}
	defer j.endJob(time.Now())
	queued, err := j.requestFirstSlot()
	if err == nil {
		err = j.acquireSlot(queued)
	}
	if err != nil {
		return err
	}
	return action(j.yieldIfDue)
}

func (j *jobState) waitForStart() error {
	c := j.class
	queued, err := j.enqueueJob()
	if err != nil {
		j.reportProgress()
		return err
	}
	err = j.waitForTurn(&c.queued, queued)
	c.scheduler.mutex.Lock()
	defer c.scheduler.mutex.Unlock()
	c.stats.QueuedBytes -= j.RequestBytes
	if err != nil {
		// Smaller jobs may have waited behind this one.
		c.startJobsLocked()
	}
	return err
}

func (j *jobState) enqueueJob() (*waiter, error) {
	c := j.class
	c.scheduler.mutex.Lock()
	defer c.scheduler.mutex.Unlock()
	c.stats.JobCount++
	limitBytes := c.options.MaxQueuedBytes
	_, keyLength := c.queued.getOldestWaiter(j.keyID)
	if keyLength > 0 {
		limitBytes /= 2
	}
	if (c.queued.length > 0) && (c.stats.QueuedBytes+j.RequestBytes > limitBytes) {
		return nil, protocol.Errorf(protocol.Code_OVERLOADED,
			"%d %s with %d bytes are queued, %d of them of this access key; the limit for it is %d bytes",
			c.queued.length, c.options.Description, c.stats.QueuedBytes, keyLength, limitBytes)
	}
	c.stats.QueuedBytes += j.RequestBytes
	queued := c.queued.addWaiter(j.keyID)
	queued.workBytes = j.WorkBytes
	c.startJobsLocked()
	return queued, nil
}

// startJobsLocked starts queued jobs until the next one does not fit, so that smaller ones cannot starve that.
func (c *JobClass) startJobsLocked() {
	for skippedCount := 0; skippedCount < len(c.queued.queuesByKey); {
		next := c.queued.getNextWaiter()
		if c.startedCountsByKey[next.queue.keyID] >= c.scheduler.slotCount {
			c.queued.skipNextKey()
			skippedCount++
			continue
		}
		hasRoom := (c.stats.StartedCount < maxStartedJobCount) &&
			(c.stats.StartedBytes+next.workBytes <= c.options.MaxStartedBytes)
		if !hasRoom && (c.stats.StartedCount > 0) {
			return
		}
		c.startedCountsByKey[next.queue.keyID]++
		c.stats.StartedCount++
		c.stats.StartedBytes += next.workBytes
		c.queued.admitNextWaiter()
		skippedCount = 0
	}
}

// requestFirstSlot refuses a job that has spent most of its timeout in the queue, and would probably end too late.
// In a long queue, every job would otherwise start just before its deadline.
func (j *jobState) requestFirstSlot() (*waiter, error) {
	c := j.class
	c.scheduler.mutex.Lock()
	defer c.scheduler.mutex.Unlock()
	deadline := j.Caller.GetDeadline()
	remaining, waitDuration := time.Until(deadline), time.Since(j.arrivalTime)
	if !deadline.IsZero() && (remaining > 0) && (remaining < min(waitDuration, 2*c.meanDuration)) {
		return nil, protocol.Errorf(protocol.Code_OVERLOADED,
			"the request was queued for %s and has %s left, but %s take %s", waitDuration.Round(time.Millisecond),
			remaining.Round(time.Millisecond), c.options.Description, c.meanDuration.Round(time.Millisecond))
	}
	queued := c.runnable.addWaiter(j.keyID)
	c.scheduler.assignSlotsLocked()
	return queued, nil
}

func (j *jobState) endJob(startTime time.Time) {
	c := j.class
	c.scheduler.mutex.Lock()
	defer c.scheduler.mutex.Unlock()
	if j.hasSlot {
		c.meanDuration += (time.Since(startTime) - c.meanDuration) / durationSampleCount
		j.releaseSlotLocked(time.Since(j.sliceStartTime))
		c.scheduler.assignSlotsLocked()
	}
	c.startedCountsByKey[j.keyID]--
	if c.startedCountsByKey[j.keyID] == 0 {
		delete(c.startedCountsByKey, j.keyID)
	}
	c.stats.StartedCount--
	c.stats.StartedBytes -= j.WorkBytes
	c.startJobsLocked()
}

// waitForTurn returns nil once queued, which is in waiters, has been admitted. After an error it has left waiters.
func (j *jobState) waitForTurn(waiters *waiterQueue, queued *waiter) error {
	for len(queued.result) == 0 {
		var err error
		select {
		case err = <-queued.result:
			return err
		case <-j.ctx.Done():
			err = j.ctx.Err()
		case <-time.After(ProgressInterval - time.Since(j.reportTime)):
			j.reportProgressIfDue()
			err = j.Caller.CheckDeadline()
		}
		if err != nil {
			return waiters.cancelWaiter(&j.class.scheduler.mutex, queued, err)
		}
	}
	return <-queued.result
}

func (j *jobState) reportProgressIfDue() {
	if time.Since(j.reportTime) >= ProgressInterval {
		j.reportProgress()
	}
}

func (j *jobState) reportProgress() {
	j.reportTime = time.Now()
	if j.ReportProgress == nil {
		return
	}
	j.class.scheduler.mutex.Lock()
	hasProgress := j.reportTime.Sub(j.class.sliceEndTime) <= ProgressInterval
	j.class.scheduler.mutex.Unlock()
	if hasProgress {
		j.ReportProgress()
	}
}
