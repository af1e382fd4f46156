package rpc

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// pacedLink is one direction of a connection. The pacer's mutex guards its counters.
type pacedLink struct {
	*pacer
	// receiver is nil if the peer ignores probes, as v0.1.0 does.
	receiver   *pacer
	delay      time.Duration
	deliveries sync.WaitGroup

	isCorked    bool
	packetCount int
	maxHoldTime time.Duration
}

func (l *pacedLink) corkConnection() func() {
	corkTime := time.Now()
	l.isCorked = true
	return func() {
		l.isCorked = false
		l.packetCount++
		l.maxHoldTime = max(l.maxHoldTime, time.Since(corkTime))
	}
}

func (l *pacedLink) sendBatches(count int, gap time.Duration) {
	for range count {
		l.sendBatch(l.corkConnection, func(probe *protocol.RoundTripProbe) {
			if !l.isCorked {
				l.packetCount++
			}
			if probe != nil && l.receiver != nil {
				l.deliveries.Go(func() {
					time.Sleep(l.delay)
					l.receiver.receiveProbe(probe)
				})
			}
		})
		time.Sleep(gap)
	}
	l.deliveries.Wait()
}

func TestOnlyBusyLinksArePaced(t *testing.T) {
	const batchCount = 100_000
	const us, ms = time.Microsecond, time.Millisecond
	for name, test := range map[string]struct {
		roundTripTime, gap time.Duration
		ignoresProbes      bool
		// expectedInterval is 0 if no batch may be held.
		expectedInterval time.Duration
	}{
		"busy link":              {roundTripTime: 2 * ms, gap: 100 * us, expectedInterval: ms},
		"congested network":      {roundTripTime: 30 * ms, gap: 100 * us, expectedInterval: maxPacingInterval},
		"one request at a time":  {roundTripTime: 2 * ms, gap: 2 * ms},
		"fast network":           {roundTripTime: 100 * us, gap: 10 * us},
		"peer that has no probe": {roundTripTime: 2 * ms, gap: 100 * us, ignoresProbes: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			outgoing := &pacedLink{pacer: new(pacer), delay: test.roundTripTime / 2}
			time.Sleep(time.Hour) // The two clocks have different origins.
			incoming := &pacedLink{pacer: new(pacer), delay: test.roundTripTime / 2, receiver: outgoing.pacer}
			if !test.ignoresProbes {
				outgoing.receiver = incoming.pacer
			}
			for range 100 {
				outgoing.sendBatches(1, probeInterval)
				incoming.sendBatches(1, 0)
			}
			previousCount := outgoing.packetCount
			outgoing.sendBatches(batchCount, test.gap)
			time.Sleep(maxPacingInterval)
			synctest.Wait()

			require.False(t, outgoing.isCorked, name)
			require.LessOrEqual(t, outgoing.maxHoldTime, test.expectedInterval, name)
			expectedCount := int(batchCount * test.gap / max(test.gap, test.expectedInterval))
			probeCount := int(batchCount * test.gap / probeInterval)
			const warmUpCount = 4 * gapSampleCount
			require.InDelta(t, expectedCount, outgoing.packetCount-previousCount, float64(probeCount+warmUpCount), name)
		})
	}
}
