package control

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// runWithLeader runs test in simulated time. repair_delay is one minute.
func runWithLeader(t *testing.T, test func(*testing.T, *leaderFixture)) {
	synctest.Test(t, func(t *testing.T) { test(t, newLeaderFixture(t)) })
}

// runTerm is run on a new leader, whose first observation follows after planInterval.
func (f *leaderFixture) runTerm(duration time.Duration, heartbeat *protocol.HeartbeatRequest) {
	f.term++
	f.observer = newObserver()
	f.run(duration, heartbeat)
}

func TestSilenceAccumulatesAcrossElections(t *testing.T) {
	runWithLeader(t, func(_ *testing.T, f *leaderFixture) {
		for range 7 { // Each term records 8 s.
			f.runTerm(10*time.Second, nil)
			f.requireState(true, stateActive)
			time.Sleep(time.Hour)
		}
		f.runTerm(downTimeout, nil)
		f.requireState(true, stateActive)
		f.run(time.Second, nil)
		f.requireState(true, stateLost)
	})
}

func TestDiskOutageAccumulatesAcrossElections(t *testing.T) {
	runWithLeader(t, func(t *testing.T, f *leaderFixture) {
		for range 8 {
			f.requireState(false, stateActive)
			f.runTerm(10*time.Second, newDiskHeartbeat(&protocol.DiskReport{DiskId: 1, IsOffline: true}))
		}
		require.Equal(t, stateLost, f.Disk(1).State)
	})
}

func TestOnlyAnsweredProbeEndsRecordedOutage(t *testing.T) {
	expectedStates := map[protocol.ProbeResult]protocol.State{probeAnswered: stateActive, probeFailed: stateLost}
	for result, expectedState := range expectedStates {
		runWithLeader(t, func(_ *testing.T, f *leaderFixture) {
			f.runTerm(50*time.Second, nil)
			f.runTerm(time.Second, newDiskHeartbeat(newUsableReport()))
			f.observer.recordProbe(testStorageNodeID, time.Now(), probeVerdict{result: result})
			f.run(time.Second, newDiskHeartbeat(newUsableReport()))
			f.run(58*time.Second, nil)
			f.requireState(true, expectedState)
		})
	}
}
