package rpc

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProbesMeasureTheRoundTripWithoutACommonClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outgoingDelay, incomingDelay = time.Millisecond, 3 * time.Millisecond
		var local, remote roundTripMeter
		require.NotNil(t, local.takeProbe())
		require.Nil(t, local.takeProbe(), "a second probe within probeInterval")
		time.Sleep(time.Hour) // The two clocks have different origins.
		sendProbe := func(sender, receiver *roundTripMeter, delay time.Duration) {
			probe := sender.takeProbe()
			time.Sleep(delay)
			receiver.receiveProbe(probe)
			time.Sleep(probeInterval)
		}
		for range 100 {
			sendProbe(&local, &remote, outgoingDelay)
			sendProbe(&remote, &local, incomingDelay)
		}
		require.InEpsilon(t, outgoingDelay+incomingDelay, local.computeTailLocked(), 0.01)
	})
}

func TestPersistentDelayNeedsTwoStalls(t *testing.T) {
	const stallDuration = 3 * time.Second
	var slots arrivalSlots
	for elapsed := time.Duration(0); elapsed < stallDuration; elapsed += probeInterval {
		slots.addSample(elapsed, time.Millisecond)
	}
	// The late probes of the first stall arrive on both sides of a slot's end.
	slots.addSample(2*stallDuration-1, maxRoundTripSample)
	slots.addSample(2*stallDuration, maxRoundTripSample)
	require.Equal(t, time.Millisecond, slots.computeDelay(persistentSlotCount))
	slots.addSample(3*stallDuration, maxRoundTripSample)
	require.Equal(t, maxRoundTripSample, slots.computeDelay(persistentSlotCount))
}
