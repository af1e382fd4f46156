package control

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// leaderFixture runs the observer and the planner for storage-1, which has node ID 4 and disk ID 1.
type leaderFixture struct {
	*mapFixture
	observer *observer
	term     uint64
}

const testStorageNodeID = 4

func newLeaderFixture(t *testing.T) *leaderFixture {
	f := &leaderFixture{mapFixture: newMapFixture(t), observer: newObserver(), term: 1}
	f.addStorageNodes(1)
	return f
}

func newDiskHeartbeat(reports ...*protocol.DiskReport) *protocol.HeartbeatRequest {
	return &protocol.HeartbeatRequest{NodeId: testStorageNodeID, Disks: reports}
}

func newUsableReport() *protocol.DiskReport {
	return &protocol.DiskReport{
		DiskId: 1, CapacityBytes: 100 * gibibyte, FreeBytes: 50 * gibibyte, StoredBytes: 40 * gibibyte,
	}
}

// run plans once a second. heartbeat may be nil.
func (f *leaderFixture) run(duration time.Duration, heartbeat *protocol.HeartbeatRequest) {
	for range duration / planInterval {
		if heartbeat != nil {
			f.observer.recordHeartbeat(f.View, heartbeat)
		}
		time.Sleep(planInterval)
		observed := f.observer.observe(f.View, f.term)
		f.observer.sampleHistory(observed, time.Now())
		f.plan(observed)
	}
}

func (f *leaderFixture) requireState(expectedDown bool, expectedState protocol.State) {
	require.Equal(f.t, expectedDown, f.Node(testStorageNodeID).IsDown)
	require.Equal(f.t, expectedState, f.Node(testStorageNodeID).State)
	require.Equal(f.t, expectedState, f.Disk(1).State)
}

func TestSilentNodeIsDownThenLostThenActiveAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLeaderFixture(t)
		f.run(2*time.Minute, newDiskHeartbeat(newUsableReport()))
		f.run(2*time.Second, nil)
		f.requireState(false, stateActive)
		f.run(56*time.Second, nil)
		f.requireState(true, stateActive)
		f.run(time.Second, nil)
		f.requireState(true, stateLost)
		require.False(t, f.Disk(1).IsOffline)
		f.run(time.Second, newDiskHeartbeat(newUsableReport()))
		f.requireState(false, stateActive)
	})
}

func TestElectedOrResumedLeaderGrantsGracePeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLeaderFixture(t)
		f.run(10*time.Second, newDiskHeartbeat(newUsableReport()))
		time.Sleep(time.Hour)
		f.run(3*time.Second, nil)
		f.requireState(false, stateActive)
		f.run(50*time.Second, nil)
		f.requireState(true, stateActive)

		f.term++
		f.run(time.Second, nil)
		f.requireState(true, stateActive)
		f.run(27*time.Second, nil) // The previous term has recorded 32 s.
		f.requireState(true, stateActive)
		f.run(time.Second, nil)
		f.requireState(true, stateLost)
	})
}

func TestFailedOrUnlistedDiskIsOfflineThenLost(t *testing.T) {
	for _, heartbeat := range []*protocol.HeartbeatRequest{
		newDiskHeartbeat(), newDiskHeartbeat(&protocol.DiskReport{DiskId: 1, IsOffline: true}),
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newLeaderFixture(t)
			f.run(10*time.Second, heartbeat)
			f.requireState(false, stateActive)
			require.True(t, f.Disk(1).IsOffline)
			f.run(time.Minute, heartbeat)
			require.Equal(t, stateLost, f.Disk(1).State)
			require.Equal(t, stateActive, f.Node(testStorageNodeID).State)
			f.run(time.Second, newDiskHeartbeat(newUsableReport()))
			f.requireState(false, stateActive)
			require.False(t, f.Disk(1).IsOffline)
		})
	}
}

func TestSpaceUpdateThresholds(t *testing.T) {
	for _, test := range []struct {
		name                                       string
		recordedFree, reportedFree, reportedStored uint64
		expectedUrgent, expectedWhenDue            bool
	}{
		{"small change", 50 * gibibyte, 49 * gibibyte, 40*gibibyte + 1<<20, false, false},
		{"free space", 50 * gibibyte, 45 * gibibyte, 40 * gibibyte, false, true},
		{"stored bytes", 50 * gibibyte, 50 * gibibyte, 41 * gibibyte, false, true},
		{"nearly full", 2 * gibibyte, gibibyte, 40 * gibibyte, true, true},
		{"no longer full", 0, 20 * gibibyte, 40 * gibibyte, true, true},
	} {
		disk := newDisk("/a", 1)
		report := newUsableReport()
		disk.StoredBytes = report.StoredBytes
		disk.FreeBytes, report.FreeBytes, report.StoredBytes = test.recordedFree, test.reportedFree, test.reportedStored
		require.Equal(t, test.expectedUrgent, isSpaceUpdateNeeded(disk, report, false), test.name)
		require.Equal(t, test.expectedWhenDue, isSpaceUpdateNeeded(disk, report, true), test.name)
	}
}

func TestDiskIsRemovedOnlyWhenEveryShardReportsItDrained(t *testing.T) {
	f := newMapFixture(t)
	f.addStorageNodes(4)
	require.NoError(t, f.drainNode("storage-1"))
	planWithReports := func(groupIDs ...protocol.GroupID) {
		heartbeat := new(protocol.HeartbeatRequest)
		observed := newObservation()
		for _, groupID := range groupIDs {
			repair := &protocol.RepairReport{DrainedDiskIds: []protocol.DiskID{1, 1, 2}, CountEpoch: f.Epoch()}
			heartbeat.Groups = append(heartbeat.Groups, &protocol.GroupReport{GroupId: groupID, Repair: repair})
		}
		observed.nodes[1] = nodeObservation{heartbeat: heartbeat}
		f.plan(observed)
	}
	planWithReports(0, 1, 2, protocol.ControlGroupID)
	require.Equal(t, stateDraining, f.Disk(1).State)
	require.Equal(t, stateDraining, f.Node(testStorageNodeID).State)
	planWithReports(0, 1, 2, 3)
	require.Equal(t, stateRemoved, f.Disk(1).State)
	require.Equal(t, stateRemoved, f.Node(testStorageNodeID).State)
	require.Equal(t, stateActive, f.Disk(2).State)

	request := f.newRegistration(newStorageNode(1), newDisk("/data", 1))
	request.PreviousStartId = f.Node(testStorageNodeID).StartId
	_, err := f.send(request)
	require.ErrorContains(t, err, "was removed")
}

func TestHistoryDerivesRatesFromCounters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLeaderFixture(t)
		for second := range uint64(2000) {
			// The process restarts every 100 seconds, which resets its counters.
			uptime := second%100 + 1
			heartbeat := newDiskHeartbeat(&protocol.DiskReport{DiskId: 1, ReclaimedBytes: 7 * uptime})
			heartbeat.Activity = &protocol.Activity{
				CommitCount: 100 * uptime, CommitLatencyCounts: []uint64{0, 0, 0, 98 * uptime, 0, 2 * uptime},
			}
			heartbeat.Groups = []*protocol.GroupReport{
				{Repair: &protocol.RepairReport{RepairedBytes: 5 * uptime, DegradedStripeCount: 3}},
			}
			f.run(time.Second, heartbeat)
		}
		samples := f.observer.listSamples()
		require.Len(t, samples, maxSampleCount)
		for _, sample := range samples {
			expected := &protocol.ActivitySample{
				UnixMs: sample.UnixMs, CommitsPerSecond: 100, CommitP50Us: 8, CommitP99Us: 32,
				RepairedBytesPerSecond: 5, ReclaimedBytesPerSecond: 7, DegradedStripeCount: 3,
				// Only one of the shards reports.
				IsCountIncomplete: true,
			}
			require.True(t, expected.EqualVT(sample), sample.String())
		}
	})
}

func TestNoNodeIsLostWhileMostStorageServersAreSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &leaderFixture{mapFixture: newMapFixture(t), observer: newObserver(), term: 1}
		f.addStorageNodes(6)
		f.run(5*time.Minute, nil)
		f.requireState(true, stateActive)
	})
}
