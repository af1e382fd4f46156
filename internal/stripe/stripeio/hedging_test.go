package stripeio

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
		var diskIDs []uint32
		for _, stripe := range f.warmUp() {
			diskIDs = append(diskIDs, stripe.DiskIds...)
		}
		require.Subset(f.t, diskIDs, []uint32{1, 2}, "the recovered servers receive no writes")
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
		require.LessOrEqual(f.t, requestCount, 6*pairCount+2*maxHedgeBurst)
	})
}
