package multiraft

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const testRoundTrip = 2 * networkDelay

// runBusyReads starts readCount reads at a rate that keeps the host busy, and returns their latencies.
func runBusyReads(t *testing.T, host *Host, readCount int) []time.Duration {
	latencies := make([]time.Duration, readCount)
	var reads sync.WaitGroup
	for index := range latencies {
		reads.Go(func() {
			startTime := time.Now()
			assert.NoError(t, host.WaitForRead(t.Context(), 0))
			latencies[index] = time.Since(startTime)
		})
		time.Sleep(testRoundTrip / (2 * busyReadCount))
	}
	reads.Wait()
	return latencies
}

func getLastRoundID(host *Host) uint64 {
	host.reads.mutex.Lock()
	defer host.reads.mutex.Unlock()
	return host.reads.confirmation.lastRoundID
}

func TestBusyLeaderAsksOnlyAQuorum(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		t.Run(fmt.Sprint(voterCount, " voters"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, voterCount, voterCount, 1)
				c.moveLeaders(1)
				var requestCount atomic.Int64
				c.faults.Store(&networkFaults{isBlocked: func(_, _ protocol.NodeID, batch []byte) bool {
					header, _, _ := parseBatch(batch)
					if header.kind == kindConfirmRequest {
						requestCount.Add(1)
					}
					return false
				}})
				firstRoundID := getLastRoundID(c.getHost(1))
				runBusyReads(t, c.getHost(1), 1000)
				roundCount := getLastRoundID(c.getHost(1)) - firstRoundID
				require.InEpsilon(t, voterCount/2, float64(requestCount.Load())/float64(roundCount), 0.1)
			})
		})
	}
}

func TestSilentFollowerDelaysOnlyTheFirstRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.moveLeaders(1)
		for _, silentID := range []protocol.NodeID{2, 3, 2} {
			c.isolate(silentID)
			latencies := runBusyReads(t, c.getHost(1), 400)
			require.Less(t, slices.Max(latencies), 4*testRoundTrip)
			require.Less(t, slices.Max(latencies[200:]), 2*testRoundTrip)
		}
	})
}

func TestLastRoundIsHedgedWithoutALaterRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.moveLeaders(1)
		// The first read has its own round, with two requests. The only request for all other reads is lost.
		var requestCount atomic.Int64
		c.faults.Store(&networkFaults{isBlocked: func(_, _ protocol.NodeID, batch []byte) bool {
			header, _, _ := parseBatch(batch)
			return (header.kind == kindConfirmRequest) && (requestCount.Add(1) == 3)
		}})
		startTime := time.Now()
		var reads sync.WaitGroup
		for range 2 * busyReadCount {
			reads.Go(func() { assert.NoError(t, c.getHost(1).WaitForRead(t.Context(), 0)) })
		}
		reads.Wait()
		require.EqualValues(t, 4, requestCount.Load())
		require.Less(t, time.Since(startTime), 5*testRoundTrip)
	})
}

func TestBusyLeaderReturnsToTheFasterFollower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.moveLeaders(1)
		extraDelays := map[protocol.NodeID]time.Duration{3: 5 * testRoundTrip}
		isFromFasterFollower := func(fromID, _ protocol.NodeID, _ []byte) bool { return fromID == 2 }
		c.faults.Store(&networkFaults{extraDelays: extraDelays, isBlocked: isFromFasterFollower})
		time.AfterFunc(20*testRoundTrip, func() { c.faults.Store(&networkFaults{extraDelays: extraDelays}) })
		latencies := runBusyReads(t, c.getHost(1), 6000)
		require.Less(t, slices.Max(latencies[5000:]), 2*testRoundTrip)
	})
}
