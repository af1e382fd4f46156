package admission

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

type jobCaller struct {
	keyID    string
	deadline time.Time
}

func (c jobCaller) KeyID() string          { return c.keyID }
func (c jobCaller) GetDeadline() time.Time { return c.deadline }

func (c jobCaller) CheckDeadline() error {
	if !c.deadline.IsZero() && (time.Until(c.deadline) <= 0) {
		return context.DeadlineExceeded
	}
	return nil
}

// newTestJob returns a job with 1 byte of each kind.
func newTestJob(keyID string) Job {
	return Job{Caller: jobCaller{keyID: keyID}, RequestBytes: 1, WorkBytes: 1}
}

func addTestClass(scheduler *Scheduler, weight int, maxStartedBytes, maxQueuedBytes int64) *JobClass {
	return scheduler.AddClass(JobClassOptions{
		Description: "tests", Weight: weight, MaxStartedBytes: maxStartedBytes, MaxQueuedBytes: maxQueuedBytes,
	})
}

// newWork returns an action that occupies a slot for sliceCount slices of sliceDuration.
func newWork(sliceCount int, sliceDuration time.Duration) func(yield func() error) error {
	return func(yield func() error) (err error) {
		for index := 0; (err == nil) && (index < sliceCount); index++ {
			err = yield()
			if err == nil {
				time.Sleep(sliceDuration)
			}
		}
		return err
	}
}

// startJob returns once the job runs, waits or has ended.
func startJob(ctx context.Context, class *JobClass, job Job, action func(func() error) error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- class.RunJob(ctx, job, action) }()
	synctest.Wait()
	return result
}

// jobLoad is a closed loop of callers, each with a key of its own.
type jobLoad struct {
	callerCount, sliceCount int
	sliceDuration           time.Duration
	// timeout is 0 for jobs without a deadline.
	timeout      time.Duration
	successCount atomic.Int64
}

// startLoad returns a function that ends the load.
func (l *jobLoad) startLoad(class *JobClass) (stopLoad func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var callers sync.WaitGroup
	for index := range l.callerCount {
		callers.Go(func() {
			// Callers that start together would also reach their deadlines together.
			time.Sleep(l.timeout * time.Duration(index) / time.Duration(l.callerCount))
			for ctx.Err() == nil {
				job := newTestJob(fmt.Sprint(index))
				if l.timeout > 0 {
					job.Caller = jobCaller{keyID: fmt.Sprint(index), deadline: time.Now().Add(l.timeout)}
				}
				err := class.RunJob(ctx, job, newWork(l.sliceCount, l.sliceDuration))
				if (err == nil) && (job.Caller.CheckDeadline() == nil) {
					l.successCount.Add(1)
				}
			}
		})
	}
	return func() {
		cancel()
		callers.Wait()
	}
}

func requireIdleClass(t *testing.T, class *JobClass) {
	t.Helper()
	stats := class.GetStats()
	require.Equal(t, JobClassStats{JobCount: stats.JobCount}, stats)
	require.Empty(t, class.startedCountsByKey)
	require.Equal(t, class.scheduler.slotCount, class.scheduler.freeSlotCount)
}

func TestStartedJobsAreBoundedAcrossKeysAndUseEverySlot(t *testing.T) {
	for maxStartedBytes, expectedCount := range map[int64]int{10: 10, 1000: maxStartedJobCount} {
		synctest.Test(t, func(t *testing.T) {
			const slotCount, jobCount, sliceCount = 2, 200, 4
			class := addTestClass(NewScheduler(slotCount), 1, maxStartedBytes, jobCount)
			var mutex sync.Mutex
			var startedCount, peakCount int
			addStarted := func(change int) {
				mutex.Lock()
				defer mutex.Unlock()
				startedCount += change
				peakCount = max(peakCount, startedCount)
			}
			startTime := time.Now()
			var results []<-chan error
			for index := range jobCount {
				action := func(yield func() error) error {
					addStarted(1)
					defer addStarted(-1)
					return newWork(sliceCount, timeSlice)(yield)
				}
				results = append(results, startJob(t.Context(), class, newTestJob(fmt.Sprint(index)), action))
			}
			for _, result := range results {
				require.NoError(t, <-result)
			}
			require.Equal(t, expectedCount, peakCount)
			const maxDuration = (jobCount/slotCount + 1) * sliceCount * timeSlice
			require.LessOrEqual(t, time.Since(startTime), maxDuration, "a slot was idle")
			requireIdleClass(t, class)
		})
	}
}

func TestGoodputStaysAtCapacityUnderOverload(t *testing.T) {
	const slotCount, sliceCount, sliceDuration, timeout = 2, 10, 10 * time.Millisecond, 15 * time.Second
	// With saturatingCount callers, a job waits for its whole timeout.
	const saturatingCount = int(slotCount * timeout / (sliceCount * sliceDuration))
	for _, load := range []*jobLoad{
		{callerCount: 2 * saturatingCount},
		{callerCount: saturatingCount / 2, timeout: timeout},
		{callerCount: 2 * saturatingCount, timeout: timeout},
		{callerCount: 4 * saturatingCount, timeout: timeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			load.sliceCount, load.sliceDuration = sliceCount, sliceDuration
			class := addTestClass(NewScheduler(slotCount), 1, 32, 1<<20)
			stopLoad := load.startLoad(class)
			time.Sleep(2 * timeout)
			load.successCount.Store(0)
			time.Sleep(2 * timeout)
			assert.GreaterOrEqual(t, int(load.successCount.Load()), 2*saturatingCount*9/10,
				"%d callers with a timeout of %s", load.callerCount, load.timeout)
			stopLoad()
			requireIdleClass(t, class)
		})
	}
}

func TestClassesShareSlotsByWeightWhateverTheirJobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := NewScheduler(2)
		foreground, background := addTestClass(scheduler, 4, 100, 1000), addTestClass(scheduler, 1, 100, 1000)
		scans := &jobLoad{callerCount: 300, sliceCount: 1, sliceDuration: 4 * timeSlice}
		defer scans.startLoad(background)()
		time.Sleep(time.Second)
		require.InDelta(t, 1000, scans.successCount.Swap(0), 4, "a class alone has all slots")

		startTime := time.Now()
		require.NoError(t, foreground.RunJob(t.Context(), newTestJob("command"), newWork(1, timeSlice)))
		require.LessOrEqual(t, time.Since(startTime), scans.sliceDuration+timeSlice, "it waits for one slice at most")

		lookups := &jobLoad{callerCount: 10, sliceCount: 1, sliceDuration: timeSlice}
		defer lookups.startLoad(foreground)()
		time.Sleep(time.Second)
		require.InDelta(t, 3200, lookups.successCount.Load(), 32)
		require.InDelta(t, 200, scans.successCount.Load(), 10)
	})
}

func TestLongJobYieldsToOtherKeysOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		class := addTestClass(NewScheduler(1), 1, 10, 10)
		var order strings.Builder
		var results []<-chan error
		for _, name := range []string{"a1", "a2", "b1"} {
			job := newTestJob(name[:1])
			results = append(results, startJob(t.Context(), class, job, func(yield func() error) error {
				order.WriteString(name + " ")
				time.Sleep(timeSlice)
				err := yield()
				order.WriteString(name + " ")
				return err
			}))
		}
		for _, result := range results {
			require.NoError(t, <-result)
		}
		require.Equal(t, "a1 b1 a1 b1 a2 a2 ", order.String())
	})
}

func TestLargeJobIsNotStarvedBySmallOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		class := addTestClass(NewScheduler(2), 1, 10, 1000)
		load := &jobLoad{callerCount: 20, sliceCount: 2, sliceDuration: timeSlice}
		defer load.startLoad(class)()
		time.Sleep(10 * timeSlice)
		job := newTestJob("large")
		job.WorkBytes = 11
		startTime := time.Now()
		require.NoError(t, class.RunJob(t.Context(), job, func(func() error) error {
			assert.Equal(t, 1, class.GetStats().StartedCount)
			return nil
		}))
		require.LessOrEqual(t, time.Since(startTime), 22*timeSlice)
	})
}

func TestFullClassRefusesKeysWithQueuedJobsFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		class := addTestClass(NewScheduler(1), 1, 1, 4)
		work := newWork(1, time.Minute)
		var results []<-chan error
		for _, keyID := range []string{"noisy", "noisy", "noisy"} {
			results = append(results, startJob(t.Context(), class, newTestJob(keyID), work))
		}
		testutil.RequireCode(t, protocol.Code_OVERLOADED, class.RunJob(t.Context(), newTestJob("noisy"), work))
		for _, keyID := range []string{"first", "second"} {
			results = append(results, startJob(t.Context(), class, newTestJob(keyID), work))
		}
		testutil.RequireCode(t, protocol.Code_OVERLOADED, class.RunJob(t.Context(), newTestJob("third"), work))
		require.NoError(t, <-results[4])
		require.Empty(t, results[2], "the other keys must overtake the noisy one")
		for _, result := range results[:4] {
			require.NoError(t, <-result)
		}
		requireIdleClass(t, class)
	})
}

func TestProgressIsReportedOnlyWhileSlicesEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		class := addTestClass(NewScheduler(1), 1, 1, 1)
		var runningCount, queuedCount, refusedCount atomic.Int64
		newCountingJob := func(keyID string, count *atomic.Int64) Job {
			job := newTestJob(keyID)
			job.ReportProgress = func() { count.Add(1) }
			return job
		}
		requireRefusal := func() {
			err := class.RunJob(t.Context(), newCountingJob("refused", &refusedCount), newWork(1, 0))
			testutil.RequireCode(t, protocol.Code_OVERLOADED, err)
		}
		job := newCountingJob("running", &runningCount)
		running := startJob(t.Context(), class, job, func(yield func() error) error {
			err := newWork(105, ProgressInterval/10)(yield)
			time.Sleep(time.Hour) // The disk hangs.
			return err
		})
		queued := startJob(t.Context(), class, newCountingJob("queued", &queuedCount), newWork(1, 0))
		time.Sleep(5 * ProgressInterval)
		requireRefusal()
		time.Sleep(time.Minute)
		requireRefusal()
		require.Equal(t, []int64{10, 11, 1}, []int64{runningCount.Load(), queuedCount.Load(), refusedCount.Load()})
		require.NoError(t, <-running)
		require.NoError(t, <-queued)
	})
}

func TestAbandonedJobsLeaveWithoutRunning(t *testing.T) {
	// With 1 byte the jobs wait for their start, and with 10 for a slot.
	for _, maxStartedBytes := range []int64{1, 10} {
		synctest.Test(t, func(t *testing.T) {
			class := addTestClass(NewScheduler(1), 1, maxStartedBytes, 10)
			failTest := func(func() error) error {
				t.Error("an abandoned job ran")
				return nil
			}
			first := startJob(t.Context(), class, newTestJob("first"), newWork(1, time.Minute))
			ctx, cancel := context.WithCancel(t.Context())
			cancelled := startJob(ctx, class, newTestJob("cancelled"), failTest)
			job := newTestJob("")
			job.Caller = jobCaller{deadline: time.Now().Add(time.Second)}
			expired := startJob(t.Context(), class, job, failTest)
			cancel()
			require.ErrorIs(t, <-cancelled, context.Canceled)
			require.ErrorIs(t, <-expired, context.DeadlineExceeded)
			require.Empty(t, first)
			require.NoError(t, <-first)
			requireIdleClass(t, class)
		})
	}
}

// A watch's scan ignores the error of a shard that has moved, and calls yield again for the next shard.
func TestYieldAfterItsErrorReleasesNoSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		class := addTestClass(NewScheduler(1), 1, 10, 10)
		ctx, cancel := context.WithCancel(t.Context())
		cancelled := startJob(ctx, class, newTestJob("cancelled"), func(yield func() error) error {
			time.Sleep(timeSlice)
			assert.ErrorIs(t, yield(), context.Canceled)
			return yield()
		})
		other := startJob(t.Context(), class, newTestJob("other"), newWork(1, time.Minute))
		time.Sleep(time.Second)
		cancel()
		require.ErrorIs(t, <-cancelled, context.Canceled)
		require.NoError(t, <-other)
		requireIdleClass(t, class)
	})
}
