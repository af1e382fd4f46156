package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// loadFixture feeds a tracker with the heartbeats of a node that leads two shards.
type loadFixture struct {
	tracker   loadTracker
	now       time.Time
	heartbeat *protocol.HeartbeatRequest
}

func newLoadFixture() *loadFixture {
	now := time.Now()
	reports := []*protocol.GroupReport{{GroupId: 0}, {GroupId: 1}, {GroupId: protocol.ControlGroupID}}
	return &loadFixture{tracker: newLoadTracker(now), now: now, heartbeat: &protocol.HeartbeatRequest{Groups: reports}}
}

func (f *loadFixture) runLoad(duration time.Duration, rates ...uint64) (observed loadObservation) {
	for range duration / time.Second {
		next := f.heartbeat.CloneVT()
		for shardID, rate := range rates {
			next.Groups[shardID].RequestCount += rate
		}
		f.tracker.addProgress(f.heartbeat, next, time.Second)
		f.heartbeat = next
		f.now = f.now.Add(time.Second)
		observed = f.tracker.observeLoad(2, f.now)
	}
	return observed
}

func TestLoadIsSteadyThenIdle(t *testing.T) {
	f := newLoadFixture()
	require.Zero(t, f.runLoad(time.Minute+3*time.Second, 900, 10), "light load")
	require.Zero(t, f.runLoad(7*time.Second, 5000, 200), "the first window is partial")
	require.Equal(t, loadObservation{rates: shardRates{5000, 200}}, f.runLoad(loadWindow, 5000, 200))
	require.Equal(t, shardRates{5000, 200}, f.runLoad(2*time.Minute, 5000, 200).rates)
	require.Equal(t, shardRates{5000, 200}, f.runLoad(loadWindow, 5000, 1200).rates, "a burst")
	require.Equal(t, loadObservation{rates: shardRates{5000, 1200}}, f.runLoad(loadWindow, 5000, 1200))
	require.Zero(t, f.runLoad(idleTimeout-loadWindow))
	require.Equal(t, loadObservation{isIdle: true}, f.runLoad(loadWindow))
}

func TestAlternatingHotShardIsNotSteady(t *testing.T) {
	f := newLoadFixture()
	for range 10 {
		require.Zero(t, f.runLoad(loadWindow, 5000, 200))
		require.Zero(t, f.runLoad(loadWindow, 200, 5000))
	}
}
