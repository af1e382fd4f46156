package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	saturatedDelay  = 10 * time.Millisecond
	requestDuration = 20 * time.Millisecond
	backlogCount    = 2000
)

// processorLoad describes the processors, and another key that sends a request every interval.
type processorLoad struct {
	delay    time.Duration
	keyID    string
	interval time.Duration
	// minLatency is that of an earlier request.
	minLatency time.Duration
}

var contendedLoad = processorLoad{delay: saturatedDelay, keyID: "reader", interval: 50 * time.Millisecond}

// runWithLoad calls test once the key "busy" has been busy, and the queue has sampled the load for 500 ms.
func runWithLoad(t *testing.T, load processorLoad, test func(t *testing.T, q *ProcessorQueue)) {
	synctest.Test(t, func(t *testing.T) {
		q := &ProcessorQueue{WaitForProcessor: func() { time.Sleep(load.delay) }}
		defer time.Sleep(2 * time.Minute) // All requests and the sampling must end by then.
		q.StartRequest("busy", func() { q.EndRequest("busy", load.minLatency) })
		go func() {
			for async.Sleep(t.Context(), load.interval) == nil {
				q.RecordRequest(load.keyID)
			}
		}()
		time.Sleep(load.interval - time.Millisecond)
		startRequests(q, "busy", maxQuietOpenCount+1, time.Millisecond)
		time.Sleep(505 * time.Millisecond)
		test(t, q)
	})
}

// startRequests returns a channel that receives the queueing delay of each request.
func startRequests(q *ProcessorQueue, keyID string, count int, duration time.Duration) <-chan time.Duration {
	delays := make(chan time.Duration, count)
	arrivalTime := time.Now()
	for range count {
		q.StartRequest(keyID, func() {
			delays <- time.Since(arrivalTime)
			time.AfterFunc(duration, func() { q.EndRequest(keyID, 0) })
		})
	}
	return delays
}

func TestSaturatedProcessorsServeQuietKeyBeforeBacklog(t *testing.T) {
	runWithLoad(t, contendedLoad, func(t *testing.T, q *ProcessorQueue) {
		busyDelays := startRequests(q, "busy", backlogCount, requestDuration)
		require.Zero(t, <-startRequests(q, "quiet", 1, requestDuration))
		time.Sleep(25*requestDuration + time.Millisecond)
		require.Len(t, busyDelays, maxQuietOpenCount+25*minSlotCount)
	})
}

func TestSaturatedProcessorsAlternateBetweenBacklogs(t *testing.T) {
	runWithLoad(t, contendedLoad, func(t *testing.T, q *ProcessorQueue) {
		firstDelays := startRequests(q, "first", backlogCount, requestDuration)
		secondDelays := startRequests(q, "second", backlogCount, requestDuration)
		time.Sleep(10*requestDuration + time.Millisecond)
		require.Greater(t, len(secondDelays), maxQuietOpenCount+4*minSlotCount)
		require.InDelta(t, len(firstDelays), len(secondDelays), 1)
	})
}

func TestBusyKeyWaitsOnlyForContendedProcessors(t *testing.T) {
	for name, load := range map[string]processorLoad{
		"idle processors":      {keyID: "reader", interval: contendedLoad.interval},
		"no other key":         {delay: saturatedDelay, keyID: "busy", interval: contendedLoad.interval},
		"background work":      {delay: saturatedDelay, keyID: protocol.NodeKeyID, interval: contendedLoad.interval},
		"one request a second": {delay: saturatedDelay, keyID: "reader", interval: time.Second},
	} {
		runWithLoad(t, load, func(t *testing.T, q *ProcessorQueue) {
			require.Len(t, startRequests(q, "busy", backlogCount, time.Minute), backlogCount, name)
		})
	}
}

func TestNetworkAndDiskLatencyAddsSlots(t *testing.T) {
	load := contendedLoad
	load.minLatency = 5 * time.Millisecond
	runWithLoad(t, load, func(t *testing.T, q *ProcessorQueue) {
		delays := startRequests(q, "busy", backlogCount, load.minLatency)
		time.Sleep(500 * time.Millisecond)
		require.Len(t, delays, backlogCount)
	})
}

func TestStalledRequestsAndOtherLoadDoNotStarveRequests(t *testing.T) {
	runWithLoad(t, contendedLoad, func(t *testing.T, q *ProcessorQueue) {
		delays := startRequests(q, "busy", backlogCount, time.Minute)
		time.Sleep(maxRequestDelay / 2)
		laterDelays := startRequests(q, "busy", 1, time.Minute)
		time.Sleep(maxRequestDelay/2 + sampleInterval + saturatedDelay)
		require.Len(t, delays, backlogCount)
		require.Empty(t, laterDelays)
	})
}

func TestCloseStartsWaitingRequests(t *testing.T) {
	runWithLoad(t, contendedLoad, func(t *testing.T, q *ProcessorQueue) {
		delays := startRequests(q, "busy", backlogCount, time.Minute)
		q.Close()
		synctest.Wait()
		require.Len(t, delays, backlogCount)
	})
}
