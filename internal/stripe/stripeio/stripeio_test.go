package stripeio

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripe/checksum"
)

const smallSize = 64 << 10

func TestHealthyTransfersSendOnlyTheNeededRequests(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		var stripe *protocol.Stripe
		var data []byte
		require.Equal(f.t, 4, f.countRequests(func() { stripe, data = f.stageData(smallSize) }))
		require.Equal(f.t, 2, f.countRequests(func() { f.requireRange(stripe, data, 0, smallSize) }))
		require.Equal(f.t, 1, f.countRequests(func() { f.requireRange(stripe, data, 5, 100) }))

		stripe, data = f.stageData(3<<20 + 7)
		require.Equal(f.t, 1, f.countRequests(func() { f.requireRange(stripe, data, 130<<10, 190<<10) }))
		require.Equal(f.t, checksum.BlockSize, f.readBytes)
	})
}

func TestStageReplacesFailedServers(t *testing.T) {
	for _, code := range []protocol.Code{
		protocol.Code_DISK_FULL, protocol.Code_DISK_OFFLINE, protocol.Code_OVERLOADED, protocol.Code_UNAUTHENTICATED,
	} {
		runWithServers(t, func(f *fixture) {
			f.network.Crash(getHostName(1))
			f.update(func() { f.failures[2] = protocol.Errorf(code, "injected") })
			for range 20 {
				stripe, _ := f.stageData(1 << 18)
				require.ElementsMatch(f.t, []protocol.DiskID{3, 4, 5, 6, 7, 8}, stripe.DiskIds, code)
			}
		})
	}
}

func TestStageFailsWithTooFewServersAndWaitsForABriefOutage(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		full := protocol.Errorf(protocol.Code_DISK_FULL, "disk is full")
		f.update(func() { f.failures[1], f.failures[2], f.failures[3] = full, full, full })
		_, _, err := f.tryStage(1 << 18)
		require.Equal(f.t, protocol.Code_UNAVAILABLE, protocol.GetCode(err))
		require.ErrorContains(f.t, err, "disk is full")

		time.AfterFunc(3*time.Second, func() { f.update(func() { f.failures[3] = nil }) })
		f.stageData(1 << 18)
	})
}

func TestStageReturnsARefusalOfAccessAtOnce(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		f.failAll(protocol.Code_PERMISSION_DENIED)
		require.Less(f.t, measureDuration(func() {
			_, _, err := f.tryStage(smallSize)
			require.Equal(f.t, protocol.Code_PERMISSION_DENIED, protocol.GetCode(err))
		}), time.Second)
	})
}

func (f *fixture) failAll(code protocol.Code) {
	f.update(func() {
		for id := range f.failures {
			f.failures[id] = protocol.Errorf(code, "injected")
		}
	})
}

func (f *fixture) setLatencies(latency time.Duration) {
	f.update(func() {
		for id := range f.latencies {
			f.latencies[id] = latency
		}
	})
}

// runLoad starts one put and one get every millisecond, and returns their sorted latencies.
func (f *fixture) runLoad(stripes []*protocol.Stripe, pairCount int) (putLatencies, getLatencies []time.Duration) {
	putLatencies = make([]time.Duration, pairCount)
	getLatencies = make([]time.Duration, pairCount)
	var group sync.WaitGroup
	for index := range pairCount {
		group.Go(func() {
			putLatencies[index] = measureDuration(func() {
				_, _, err := f.tryStage(smallSize)
				assert.NoError(f.t, err)
			})
		})
		group.Go(func() {
			getLatencies[index] = measureDuration(func() {
				_, err := f.tryRead(stripes[index%len(stripes)], 0, smallSize)
				assert.NoError(f.t, err)
			})
		})
		time.Sleep(time.Millisecond)
	}
	group.Wait()
	slices.Sort(putLatencies)
	slices.Sort(getLatencies)
	return putLatencies, getLatencies
}

func (f *fixture) warmUp() (stripes []*protocol.Stripe) {
	for range 40 {
		stripe, data := f.stageData(smallSize)
		f.requireRange(stripe, data, 0, smallSize)
		stripes = append(stripes, stripe)
	}
	return stripes
}

func TestSlowAndPausedServersAreHedged(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		stripes := f.warmUp()
		f.update(func() { f.latencies[1] = time.Minute })
		f.network.Stall(getHostName(2))
		var puts, gets []time.Duration
		requestCount := f.countRequests(func() { puts, gets = f.runLoad(stripes, 1500) })
		f.t.Logf(
			"%d requests; put p90 %s, p99 %s, max %s; get p90 %s, p99 %s, max %s", requestCount, puts[1350], puts[1485],
			puts[1499], gets[1350], gets[1485], gets[1499],
		)
		require.Less(f.t, max(puts[1499], gets[1499]), 300*time.Millisecond)
		require.Less(f.t, max(puts[1350], gets[1350]), 2*normalLatency, "the slow servers were not avoided")
	})
}

func TestUniformSlownessIsNotAmplified(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		stripes := f.warmUp()
		f.update(func() {
			for id := range f.latencies {
				f.latencies[id] = time.Duration(100+10*id) * time.Millisecond
			}
		})
		const pairCount = 1000
		requestCount := f.countRequests(func() { f.runLoad(stripes, pairCount) })
		f.t.Logf("%d requests, %d without hedging", requestCount, 6*pairCount)
		require.LessOrEqual(f.t, requestCount, 6*pairCount*105/100+64)
	})
}

// Avoiding a server turns a read of one fragment into k reads.
func TestOccasionalStallsAreNotAmplified(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		var stripes []*protocol.Stripe
		for range 40 {
			stripe, _ := f.stageData(128 << 10)
			stripes = append(stripes, stripe)
		}
		f.update(func() { f.stallInterval = 200 })
		const readCount = 4000
		requestCount := f.countRequests(func() {
			var group sync.WaitGroup
			for index := range readCount {
				group.Go(func() {
					_, err := f.tryRead(stripes[index%len(stripes)], 0, 100)
					assert.NoError(f.t, err)
				})
				time.Sleep(time.Millisecond)
			}
			group.Wait()
		})
		f.t.Logf("%d requests for %d reads", requestCount, readCount)
		require.Less(f.t, requestCount, readCount*120/100)
	})
}

func TestStageBacksOffUnderOverload(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		f.failAll(protocol.Code_OVERLOADED)
		requestCount := f.countRequests(func() {
			_, _, err := f.tryStage(smallSize)
			require.Equal(f.t, protocol.Code_UNAVAILABLE, protocol.GetCode(err))
		})
		f.t.Logf("%d requests", requestCount)
		require.Less(f.t, requestCount, 300)
	})
}

func TestTransfersEndAtTheTimeoutOrTheDeadline(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		stripe, data := f.stageData(smallSize)
		f.setLatencies(time.Minute)
		require.InDelta(f.t, 2*DefaultTimeout, measureDuration(func() {
			_, _, err := f.tryStage(smallSize)
			require.Equal(f.t, protocol.Code_UNAVAILABLE, protocol.GetCode(err))
			_, err = f.tryRead(stripe, 0, smallSize)
			require.Equal(f.t, protocol.Code_UNAVAILABLE, protocol.GetCode(err))
		}), float64(2*time.Second))

		ctx, cancel := context.WithTimeout(f.t.Context(), 90*time.Second)
		defer cancel()
		_, err := f.transfer.Stage(ctx, protocol.NewAttemptID(1, 1, time.Now()), data)
		require.NoError(f.t, err, "a deadline replaces the timeout")
		_, err = f.transfer.Stage(ctx, protocol.NewAttemptID(1, 1, time.Now()), data)
		require.ErrorIs(f.t, err, context.DeadlineExceeded)
	})
}

func TestReadDecodesAroundEveryKindOfDamageAndReportsIt(t *testing.T) {
	damages := map[string]func(f *fixture, stripe *protocol.Stripe, index int){
		"flipped bit": func(f *fixture, stripe *protocol.Stripe, index int) {
			f.getFragment(stripe, index).data[9] ^= 1
		},
		"truncated": func(f *fixture, stripe *protocol.Stripe, index int) {
			stored := f.getFragment(stripe, index)
			stored.data = stored.data[:checksum.BlockSize]
		},
		"consistent with another table": func(f *fixture, stripe *protocol.Stripe, index int) {
			stored := f.getFragment(stripe, index)
			stored.data[9] ^= 1
			stored.table = checksum.AppendTable(
				nil, checksum.ComputeSeed(protocol.AttemptID(stripe.AttemptId), index), stored.data,
			)
		},
		"misplaced": func(f *fixture, stripe *protocol.Stripe, index int) {
			*f.getFragment(stripe, index) = *f.getFragment(stripe, 5)
		},
		"missing": func(f *fixture, stripe *protocol.Stripe, index int) {
			f.update(func() { delete(f.fragments, copyID{stripe.DiskIds[index], stripe.FragmentID(index)}) })
		},
	}
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			runWithServers(t, func(f *fixture) {
				stripe, data := f.stageData(400_001)
				damage(f, stripe, 0)
				f.requireRange(stripe, data, 3, 70_000)
				time.Sleep(time.Second)
				synctest.Wait()
				fragmentID := stripe.FragmentID(0)
				require.Len(f.t, f.reports, 1)
				require.Equal(f.t, fragmentID[:], f.reports[0].FragmentIds)

				damage(f, stripe, 3)
				f.requireRange(stripe, data, 0, len(data))
				damage(f, stripe, 4)
				_, err := f.tryRead(stripe, 0, len(data))
				require.ErrorIs(f.t, err, ErrUnreadable)
				f.requireRange(stripe, data, 110_000, 290_000)
			})
		})
	}
}

func TestReadFragmentsRebuildsDataAndParity(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		stripe, _ := f.stageData(1<<20 + 3)
		f.network.Crash(getHostName(protocol.NodeID(stripe.DiskIds[1])))
		f.network.PowerOff(getHostName(protocol.NodeID(stripe.DiskIds[5])))
		indexes := []int{5, 2, 1}
		fragments, err := f.transfer.ReadFragments(f.t.Context(), stripe, indexes)
		require.NoError(f.t, err)
		for position, index := range indexes {
			require.True(
				f.t, slices.Equal(f.getFragment(stripe, index).data, fragments[position].Bytes), "fragment %d", index,
			)
		}

		stripe.Checksums[5]++
		_, err = f.transfer.ReadFragments(f.t.Context(), stripe, indexes)
		require.Equal(f.t, protocol.Code_CORRUPT, protocol.GetCode(err))
		for _, invalid := range [][]int{{6}, {-1}, {1, 1}} {
			_, err = f.transfer.ReadFragments(f.t.Context(), stripe, invalid)
			require.Equal(f.t, protocol.Code_INVALID_ARGUMENT, protocol.GetCode(err))
		}
	})
}
