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
