package stripeio

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func getP99(sortedLatencies []time.Duration) time.Duration {
	return sortedLatencies[len(sortedLatencies)*99/100]
}

// Servers that are slow from a client's first request on must not set its hedge delay.
func TestTwoSlowServersOfEightAreAvoided(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		const slowLatency = 40 * time.Millisecond
		const pairCount = 600
		f.update(func() {
			f.latencies[1] = slowLatency
			f.latencies[2] = slowLatency
		})
		stripes := f.warmUp()
		var puts, gets []time.Duration
		requestCount := f.countRequests(func() { puts, gets = f.runLoad(stripes, pairCount) })
		t.Logf("%d requests; put p99 %s; get p99 %s", requestCount, getP99(puts), getP99(gets))
		require.Less(f.t, getP99(puts), slowLatency/2)
		require.Less(f.t, getP99(gets), slowLatency/2)
		require.Less(f.t, requestCount, 6*pairCount*102/100)

		f.setLatencies(normalLatency)
		time.Sleep(time.Minute)
		var diskIDs []protocol.DiskID
		for _, stripe := range f.warmUp() {
			diskIDs = append(diskIDs, stripe.DiskIds...)
		}
		require.Subset(f.t, diskIDs, []protocol.DiskID{1, 2}, "the recovered servers receive no writes")
	})
}

// Avoiding two servers raises the load of the others. Once those are as slow, the avoidance must end.
func TestAvoidedServersAreUsedOnceTheOthersAreAsSlow(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		const slowLatency = 40 * time.Millisecond
		f.update(func() {
			f.latencies[1] = slowLatency
			f.latencies[2] = slowLatency
		})
		f.warmUp()
		listUsedDisks := func(stripeCount int) (diskIDs []protocol.DiskID) {
			for range stripeCount {
				attemptID := protocol.NewAttemptID(1, 1, time.Now())
				stripe, err := f.transfer.Stage(f.t.Context(), attemptID, make([]byte, smallSize))
				require.NoError(f.t, err)
				diskIDs = append(diskIDs, stripe.DiskIds...)
			}
			return diskIDs
		}
		listUsedDisks(50)
		require.NotContains(f.t, listUsedDisks(20), protocol.DiskID(1))

		f.setLatencies(slowLatency)
		require.Subset(f.t, listUsedDisks(60), []protocol.DiskID{1, 2})
	})
}

func TestHedgingCutsRandomStallsWithinItsBudget(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		const stallDuration = 200 * time.Millisecond
		const pairCount = 1500
		f.setLatencies(5 * time.Millisecond)
		f.update(func() {
			f.drawLatency = func(latency time.Duration) time.Duration {
				if rand.N(50) == 0 {
					return stallDuration
				}
				return time.Duration(float64(latency) * math.Exp(0.3*rand.NormFloat64()))
			}
		})
		stripes := f.warmUp()
		var puts, gets []time.Duration
		requestCount := f.countRequests(func() { puts, gets = f.runLoad(stripes, pairCount) })
		t.Logf("%d requests; put p99 %s; get p99 %s", requestCount, getP99(puts), getP99(gets))
		require.Less(f.t, getP99(puts), stallDuration/5)
		require.Less(f.t, getP99(gets), stallDuration/5)
		require.Less(f.t, requestCount, 6*pairCount*106/100)
	})
}

func TestSmallReadsUseEveryFragment(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		const readCount = 400
		stripe, data := f.stageData(smallSize)
		requestCount := f.countRequests(func() {
			for range readCount {
				f.requireRange(stripe, data, 0, smallSize)
			}
		})
		require.Equal(f.t, 2*readCount, requestCount)
		for index := range stripe.DiskIds {
			require.InDelta(f.t, readCount/2, f.getFragment(stripe, index).readCount, readCount/4, "fragment %d", index)
		}
	})
}

func TestClientSideStallIsNotAmplified(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		const pairCount = 200
		stripes := f.warmUp()
		f.network.Stall("client")
		time.AfterFunc(time.Second, func() { f.network.Resume("client") })
		requestCount := f.countRequests(func() { f.runLoad(stripes, pairCount) })
		t.Logf("%d requests; %d without hedging", requestCount, 6*pairCount)
		require.LessOrEqual(f.t, requestCount, 6*pairCount+64)
	})
}

// The median is 1 ms when the latencies rise to between 0 and 1 s, as they do at the start of an overload.
func TestStaleMedianDoesNotBypassBudget(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		const pairCount = 200
		stripes := f.warmUp()
		f.update(func() {
			f.drawLatency = func(time.Duration) time.Duration { return rand.N(time.Second) }
		})
		requestCount := f.countRequests(func() { f.runLoad(stripes, pairCount) })
		t.Logf("%d requests; %d without hedging", requestCount, 6*pairCount)
		require.Less(f.t, requestCount, 6*pairCount*112/100)
	})
}

func TestConcurrentOperationsLeavePausedServersPromptly(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		stripes := f.warmUp()
		f.network.Stall(getHostName(1))
		f.network.Stall(getHostName(2))
		var group sync.WaitGroup
		for index := range 300 {
			group.Go(func() {
				_, _, err := f.tryStage(smallSize)
				assert.NoError(f.t, err)
			})
			group.Go(func() {
				_, err := f.tryRead(stripes[index%len(stripes)], 0, 100)
				assert.NoError(f.t, err)
			})
		}
		duration := measureDuration(group.Wait)
		t.Logf("the slowest operation took %s", duration)
		require.Less(f.t, duration, 600*time.Millisecond)
	})
}

func TestSlowServerIsHedgedAfterBudgetIsExhausted(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		stripe := f.warmUp()[0]
		require.True(f.t, f.transfer.reads.budget.acquire(1000, time.Second, time.Second))
		f.update(func() { f.latencies[stripe.DiskIds[0]] = time.Hour })
		duration := measureDuration(func() {
			_, err := f.tryRead(stripe, 0, 100)
			require.NoError(f.t, err)
		})
		require.Less(f.t, duration, minGrantInterval+maxCheckInterval)
	})
}

// checkCountingContext counts the calls of Deadline, which an operation makes once per wake-up.
type checkCountingContext struct {
	context.Context
	checkCount int
}

func (c *checkCountingContext) Deadline() (time.Time, bool) {
	c.checkCount++
	return c.Context.Deadline()
}

func TestStalledTransfersWakeRarely(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		stripe := f.warmUp()[0]
		f.setLatencies(2 * time.Second)
		ctx := &checkCountingContext{Context: f.t.Context()}
		_, err := f.transfer.ReadFragments(ctx, stripe, []int{0, 1})
		require.NoError(f.t, err)
		_, err = f.transfer.Stage(ctx, protocol.NewAttemptID(1, 1, time.Now()), make([]byte, smallSize))
		require.NoError(f.t, err)
		t.Logf("%d wake-ups", ctx.checkCount)
		require.Positive(f.t, ctx.checkCount)
		require.Less(f.t, ctx.checkCount, 40)
	})
}

func TestFailingServerIsAvoided(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		const pairCount = 600
		stripes := f.warmUp()
		f.update(func() { f.failures[1] = protocol.Errorf(protocol.Code_DISK_OFFLINE, "injected") })
		requestCount := f.countRequests(func() { f.runLoad(stripes, pairCount) })
		t.Logf("%d requests; %d without failures", requestCount, 6*pairCount)
		require.Less(f.t, requestCount, 6*pairCount*101/100)
	})
}

func TestHandshakeOfUsualDurationCausesNoHedge(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		const oneWayDelay = 10 * time.Millisecond
		f.network.SetDefaultDelay(oneWayDelay)
		f.warmUp()
		countHedges := func() int64 {
			f.network.ResetConnections(getHostName(1))
			time.Sleep(time.Second)
			previousCount := f.transfer.GetHedgeCount()
			for range 20 {
				f.stageData(smallSize)
			}
			return f.transfer.GetHedgeCount() - previousCount
		}
		require.Zero(t, countHedges())
		f.network.SetDelay("client", getHostName(1), 10*oneWayDelay)
		require.Positive(t, countHedges(), "a far slower handshake")
	})
}
