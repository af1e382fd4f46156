package stripeio

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// addPausedServers adds servers that the client has never contacted, with one disk each.
func (f *fixture) addPausedServers(count int, rack string) {
	delta := &protocol.ClusterMap{Epoch: 2, BaseEpoch: 1}
	for index := range count {
		id := protocol.NodeID(metadataNodeID + 1 + index)
		f.startServer(id)
		f.network.Stall(getHostName(id))
		delta.Nodes = append(delta.Nodes, &protocol.Node{
			Epoch: 2, Id: id, Name: getHostName(id), Address: fmt.Sprint(getHostName(id), ":1"), Rack: rack,
		})
		delta.Disks = append(delta.Disks, &protocol.Disk{Epoch: 2, Id: protocol.DiskID(id), NodeId: id})
	}
	f.transfer.router.Install(delta)
}

func TestPickersAreRebuiltOnlyAfterAChangeOfTheServers(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		isRebuiltAfter := func(delta *protocol.ClusterMap) bool {
			previous := f.transfer.getPickers()
			delta.BaseEpoch, delta.Epoch = previous.view.Epoch(), previous.view.Epoch()+1
			f.transfer.router.Install(delta)
			require.Equal(f.t, delta.Epoch, f.transfer.getPickers().view.Epoch())
			return f.transfer.getPickers().primary != previous.primary
		}
		require.False(f.t, isRebuiltAfter(&protocol.ClusterMap{Buckets: []*protocol.Bucket{{Id: 1, Name: "runs"}}}))
		require.True(f.t, isRebuiltAfter(&protocol.ClusterMap{Nodes: []*protocol.Node{{Id: 3, IsDown: true}}}))
		require.True(f.t, isRebuiltAfter(&protocol.ClusterMap{Disks: []*protocol.Disk{{Id: 3, NodeId: 3}}}))
		require.True(f.t, isRebuiltAfter(&protocol.ClusterMap{Settings: &protocol.Settings{}}))
	})
}

func TestHedgesLeaveAPausedRack(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		f.warmUp()
		f.addPausedServers(serverCount, "paused")
		// The paused rack's share is three fragments, so each hedge of those would return to it.
		duration := measureDuration(func() { f.stageData(256 << 10) })
		require.Less(f.t, duration, 3*minWriteHedgeDelay)
	})
}

func TestHedgesContinueWhileTheirServersAreUnresponsive(t *testing.T) {
	for range 20 {
		runWithServers(t, func(f *fixture) {
			f.warmUp()
			f.addPausedServers(serverCount, "")
			// A connection to a silent server fails after 5 s.
			duration := measureDuration(func() { f.stageData(256 << 10) })
			require.Less(f.t, duration, 2*time.Second)
		})
	}
}

// The stripe's first write to a paused server is hedged to the failing one in about a tenth of the runs.
func TestWriteIsHedgedAgainAfterItsHedgeHasFailed(t *testing.T) {
	for range 80 {
		runWithServers(t, func(f *fixture) {
			f.network.Stall(getHostName(1))
			f.update(func() { f.failures[2] = protocol.Errorf(protocol.Code_DISK_OFFLINE, "injected") })
			duration := measureDuration(func() { f.stageData(128 << 10) })
			require.Less(f.t, duration, time.Second)
		})
	}
}
