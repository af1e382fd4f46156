package admission

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
)

const (
	serverCapacity = 1000
	roundTrip      = 2 * time.Millisecond
)

var (
	leader  = Resource{Kind: Commits, Address: "leader"}
	storage = Resource{Kind: FragmentWrites}
)

// model is one server with a FIFO queue.
type model struct {
	server     *rate.Limiter
	operations sync.WaitGroup
	// getLatency returns the time that a request takes after the queue.
	getLatency func() time.Duration

	mutex  sync.Mutex
	totals totals
}

// totals describes the operations that have ended.
type totals struct {
	successCount, refusalCount, errorCount int
	successLatencySum                      time.Duration
	maxLatency, maxRefusalLatency          time.Duration
}

func runModel(t *testing.T, test func(t *testing.T, m *model)) {
	synctest.Test(t, func(t *testing.T) {
		m := &model{server: rate.NewLimiter(serverCapacity, 1)}
		m.getLatency = func() time.Duration { return roundTrip }
		defer m.operations.Wait()
		test(t, m)
	})
}

func newLimiters(count int) (limiters []*Limiter) {
	for range count {
		limiters = append(limiters, &Limiter{Timeout: time.Minute, MaxQueueDelay: DefaultMaxQueueDelay})
	}
	return limiters
}

func (m *model) runOperation(ctx context.Context, limiter *Limiter) error {
	startTime := time.Now()
	step, err := limiter.AdmitOperation(ctx, leader, storage)
	if err == nil {
		time.Sleep(m.server.Reserve().Delay() + m.getLatency())
		step.RecordAnswer(0)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.totals.maxLatency = max(m.totals.maxLatency, time.Since(startTime))
	switch {
	case err == nil:
		m.totals.successCount++
		m.totals.successLatencySum += time.Since(startTime)
	case errors.Is(err, ErrOverloaded):
		m.totals.refusalCount++
		m.totals.maxRefusalLatency = max(m.totals.maxRefusalLatency, time.Since(startTime))
	default:
		m.totals.errorCount++
	}
	return err
}

func (m *model) takeTotals() totals {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	result := m.totals
	m.totals = totals{}
	return result
}

// runOpenLoop starts operations as a Poisson process, and returns the totals of those that ended meanwhile.
func (m *model) runOpenLoop(ctx context.Context, limiters []*Limiter, load float64, duration time.Duration) totals {
	random := rand.New(rand.NewPCG(1, uint64(time.Now().UnixNano())))
	for startTime := time.Now(); time.Since(startTime) < duration; {
		limiter := limiters[random.IntN(len(limiters))]
		m.operations.Go(func() { _ = m.runOperation(ctx, limiter) })
		time.Sleep(time.Duration(random.ExpFloat64() / (load * serverCapacity) * float64(time.Second)))
	}
	return m.takeTotals()
}

func TestOpenLoopExcessIsRefused(t *testing.T) {
	for _, clientCount := range []int{1, 16, 150} {
		for _, load := range []float64{1.2, 3} {
			runModel(t, func(t *testing.T, m *model) {
				limiters := newLimiters(clientCount)
				m.runOpenLoop(t.Context(), limiters, 0.5, 2*time.Second)
				m.runOpenLoop(t.Context(), limiters, load, 15*time.Second)
				during := m.runOpenLoop(t.Context(), limiters, load, 5*time.Second)
				m.runOpenLoop(t.Context(), limiters, 0.5, 2*time.Second)
				after := m.runOpenLoop(t.Context(), limiters, 0.5, 2*time.Second)
				t.Logf("%d clients, load %g: %+v, then %+v", clientCount, load, during, after)
				require.Greater(t, during.successCount, 5*serverCapacity*9/10)
				require.Positive(t, during.refusalCount)
				require.Less(t, during.maxLatency, 3*time.Second)
				require.Zero(t, during.errorCount+after.errorCount+after.refusalCount)
				require.Less(t, after.maxLatency, 20*time.Millisecond)
			})
		}
	}
}

func TestManySlowClientsRecoverFromOverload(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		limiters := newLimiters(300)
		m.runOpenLoop(t.Context(), limiters, 0.5, 2*time.Second)
		during := m.runOpenLoop(t.Context(), limiters, 2, 12*time.Second)
		draining := m.runOpenLoop(t.Context(), limiters, 0.5, 2*time.Second)
		after := m.runOpenLoop(t.Context(), limiters, 0.5, 2*time.Second)
		require.Greater(t, during.successCount, 12*serverCapacity*9/10)
		require.Positive(t, during.refusalCount)
		require.Less(t, max(during.maxRefusalLatency, draining.maxRefusalLatency), 2*time.Second)
		require.Zero(t, during.errorCount+draining.errorCount+after.errorCount+after.refusalCount)
		require.Less(t, after.maxLatency, 20*time.Millisecond)
	})
}

func TestLastingOverloadBoundsWaitOfSlowClients(t *testing.T) {
	for _, lightLoadDuration := range []time.Duration{0, 10 * time.Second} {
		runModel(t, func(t *testing.T, m *model) {
			m.server.SetLimit(serverCapacity / 10)
			limiters := newLimiters(100)
			m.runOpenLoop(t.Context(), limiters, 0.05, lightLoadDuration)
			m.runOpenLoop(t.Context(), limiters, 0.25, 40*time.Second)
			during := m.runOpenLoop(t.Context(), limiters, 0.25, 10*time.Second)
			require.Positive(t, during.refusalCount)
			require.Less(t, during.maxLatency, 2*time.Second)
			if lightLoadDuration > 0 {
				require.Less(t, during.successLatencySum/time.Duration(during.successCount), 1500*time.Millisecond)
			}
		})
	}
}

func TestUnboundedQueueTimesOutOnlyWithoutAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := &Limiter{Timeout: 3 * time.Second}
		ctx := WithoutQueueBound(t.Context())
		reads := Resource{Kind: FragmentReads}
		// Later steps have priority, and keep the window full. A slow answer delays its probe for maxProbeInterval.
		slowStep := limiter.StartStep(ctx, reads)
		time.Sleep(maxProbeInterval)
		limiter.windows[reads].admissionTime = time.Now()
		for range 2 * initialLimit {
			defer limiter.StartStep(ctx, reads).ReleaseSlots()
		}
		slowStep.RecordAnswer(0)
		go func() {
			for range 4 {
				step := limiter.StartStep(ctx, Resource{Kind: Lookups})
				time.Sleep(time.Second)
				step.RecordAnswer(0)
			}
		}()
		startTime := time.Now()
		_, err := limiter.AdmitOperation(ctx, reads, Resource{})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, 3*limiter.Timeout, time.Since(startTime))
	})
}

func TestOperationIsNotRefusedAtNextWindowAfterLongWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newLimiters(1)[0]
		var steps []Step
		// Each window shrinks to one slot, and probes only after maxProbeInterval.
		for _, resource := range []Resource{storage, leader} {
			step := limiter.StartStep(t.Context(), resource)
			time.Sleep(time.Hour)
			step.RecordAnswer(0)
		}
		for _, resource := range []Resource{storage, leader} {
			step, err := limiter.AdmitOperation(t.Context(), resource, Resource{})
			require.NoError(t, err)
			steps = append(steps, step)
		}
		time.AfterFunc(2*time.Second, func() {
			limiter.mutex.Lock()
			bound := limiter.boundsByKey[""]
			bound.phase, bound.refusalTime = phaseShedding, time.Now()
			limiter.mutex.Unlock()
			steps[0].ReleaseSlots()
		})
		time.AfterFunc(2500*time.Millisecond, steps[1].ReleaseSlots)
		startTime := time.Now()
		_, err := limiter.AdmitOperation(t.Context(), storage, leader)
		require.NoError(t, err)
		require.Equal(t, 2500*time.Millisecond, time.Since(startTime))
	})
}

func TestStallBelowCapacityIsNotRefused(t *testing.T) {
	const load = 0.8
	for _, clientCount := range []int{1, 16} {
		for _, pausesCaller := range []bool{false, true} {
			runModel(t, func(t *testing.T, m *model) {
				limiters := newLimiters(clientCount)
				m.runOpenLoop(t.Context(), limiters, load, 10*time.Second)
				if pausesCaller {
					time.Sleep(time.Second)
					m.runOpenLoop(t.Context(), limiters, 100*load, 10*time.Millisecond)
				}
				m.server.SetLimit(serverCapacity / 5)
				during := m.runOpenLoop(t.Context(), limiters, load, 3*time.Second)
				m.server.SetLimit(serverCapacity)
				draining := m.runOpenLoop(t.Context(), limiters, load, 20*time.Second)
				after := m.runOpenLoop(t.Context(), limiters, load, time.Second)
				require.Greater(t, draining.maxLatency, time.Second)
				require.Zero(t, during.refusalCount+draining.refusalCount+during.errorCount+draining.errorCount,
					"%d clients, pausesCaller %t", clientCount, pausesCaller)
				require.Less(t, after.maxLatency, 50*time.Millisecond)
			})
		}
	}
}

func TestPausedCallerThatCatchesUpIsNotRefused(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		limiters := newLimiters(32)
		m.runOpenLoop(t.Context(), limiters, 0.6, 10*time.Second)
		time.Sleep(2 * time.Second)
		m.server.SetLimit(serverCapacity / 2)
		during := m.runOpenLoop(t.Context(), limiters, 1, 3*time.Second)
		m.server.SetLimit(serverCapacity)
		draining := m.runOpenLoop(t.Context(), limiters, 0.6, 8*time.Second)
		require.Greater(t, draining.maxLatency, time.Second)
		require.Zero(t, during.refusalCount+draining.refusalCount)
	})
}

func TestLastingLossOfCapacityIsRefused(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		limiters := newLimiters(1)
		m.runOpenLoop(t.Context(), limiters, 0.8, 10*time.Second)
		m.server.SetLimit(serverCapacity / 2)
		m.runOpenLoop(t.Context(), limiters, 0.8, 13*time.Second)
		during := m.runOpenLoop(t.Context(), limiters, 0.8, time.Second)
		require.Positive(t, during.refusalCount)
		require.Less(t, during.maxLatency, 500*time.Millisecond)
	})
}

func TestClosedLoopAndBurstAreNotRefused(t *testing.T) {
	for callerCount, repeatCount := range map[int]int{10_000: 1, 2000: 10, 300: 50} {
		runModel(t, func(t *testing.T, m *model) {
			limiter := newLimiters(1)[0]
			startTime := time.Now()
			for range callerCount {
				m.operations.Go(func() {
					for range repeatCount {
						_ = m.runOperation(t.Context(), limiter)
					}
				})
				time.Sleep(time.Second / time.Duration(callerCount))
			}
			m.operations.Wait()
			require.Equal(t, callerCount*repeatCount, m.takeTotals().successCount)
			require.Greater(t, float64(callerCount*repeatCount)/time.Since(startTime).Seconds(), 0.95*serverCapacity)
			require.Zero(t, limiter.boundsByKey[""].openCount)
		})
	}
}

func TestOtherKeyAndMarkedOperationPassDuringShedding(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		limiters := newLimiters(1)
		noisy := WithKeyID(t.Context(), "noisy")
		require.Positive(t, m.runOpenLoop(noisy, limiters, 3, 5*time.Second).refusalCount)
		m.operations.Go(func() { m.runOpenLoop(noisy, limiters, 3, 10*time.Second) })
		for range 25 {
			require.NoError(t, m.runOperation(WithKeyID(t.Context(), "quiet"), limiters[0]))
			require.NoError(t, m.runOperation(WithoutQueueBound(noisy), limiters[0]))
		}
	})
}

func TestDelayedAnswerKeepsUnboundedQueueWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newLimiters(1)[0]
		step := limiter.StartStep(WithoutQueueBound(t.Context()), leader)
		time.Sleep(time.Second)
		step.RecordAnswerIfFast()
		require.Equal(t, time.Now(), limiter.boundsByKey[unboundedKeyID].answerTime)
		require.EqualValues(t, initialLimit, limiter.windows[leader].limit)
	})
}

// The backlog that is too old to refuse must not bypass its window, and fill the server's queue.
func TestStartOfOverloadDelaysNoOtherClient(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		limiters := newLimiters(2)
		m.operations.Go(func() { m.runOpenLoop(t.Context(), limiters[:1], 5, 8*time.Second) })
		for range 40 {
			startTime := time.Now()
			require.NoError(t, m.runOperation(t.Context(), limiters[1]))
			require.Less(t, time.Since(startTime), 4*targetDelay)
			time.Sleep(100 * time.Millisecond)
		}
	})
}

// fillWindow returns the steps that hold all slots of leader.
func fillWindow(t *testing.T, limiter *Limiter) (steps []Step) {
	for range initialLimit {
		step, err := limiter.AdmitOperation(t.Context(), leader, Resource{})
		require.NoError(t, err)
		steps = append(steps, step)
	}
	return steps
}

func TestFullWindowBlocksOnlyNewOperationsAtItsServerAndExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newLimiters(1)[0]
		stalled := fillWindow(t, limiter)
		startTime := time.Now()
		limiter.StartStep(t.Context(), leader).ReleaseSlots()
		step, err := limiter.AdmitOperation(t.Context(), storage, Resource{Kind: Commits, Address: "other"})
		require.NoError(t, err)
		step.ReleaseSlots()
		require.Zero(t, time.Since(startTime))

		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, err = limiter.AdmitOperation(ctx, storage, leader)
		require.ErrorIs(t, err, context.DeadlineExceeded)

		step, err = limiter.AdmitOperation(t.Context(), storage, leader)
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), 500*time.Millisecond)
		step.ReleaseSlots()
		for _, step := range stalled {
			step.ReleaseSlots()
		}
		require.Zero(t, limiter.boundsByKey[""].openCount+limiter.windows[leader].stepCount)
	})
}

func TestDistantClientIsNotLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newLimiters(1)[0]
		for range 300 {
			step := limiter.StartStep(t.Context(), leader)
			time.Sleep(600 * time.Millisecond)
			step.RecordAnswer(0)
		}
		require.EqualValues(t, initialLimit, limiter.windows[leader].limit)
	})
}

func TestWindowOfDistantClientGrowsToItsDemand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 400 * time.Millisecond
		limiter := newLimiters(1)[0]
		startTime := time.Now()
		var operations errgroup.Group
		for range 32 * initialLimit {
			operations.Go(func() error {
				step, err := limiter.AdmitOperation(t.Context(), leader, Resource{})
				time.Sleep(roundTrip)
				step.RecordAnswer(0)
				return err
			})
		}
		require.NoError(t, operations.Wait())
		require.Less(t, time.Since(startTime), 16*roundTrip, "a constant window needs 32 round trips")
	})
}
