package control

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// newMachineView has one node for each letter of machines.
func newMachineView(machines string) *clustermap.View {
	clusterMap := &protocol.ClusterMap{}
	for index, machine := range machines {
		clusterMap.Nodes = append(clusterMap.Nodes, &protocol.Node{
			Id: protocol.NodeID(index + 1), Machine: string(machine),
		})
	}
	return clustermap.New(clusterMap)
}

func TestClusterTimeIsMedianOfMachines(t *testing.T) {
	for name, test := range map[string]struct {
		machines       string
		clocksUnixMs   []int64
		expectedUnixMs int64
	}{
		"one clock ahead":           {"abc", []int64{900, 101, 100}, 101},
		"one clock behind":          {"abcd", []int64{1, 101, 100, 102}, 100},
		"many nodes on one machine": {"aaabc", []int64{900, 900, 900, 100, 100}, 100},
		"too few reports":           {"abcd", []int64{900, 100, 0}, 0},
		"one machine":               {"aa", []int64{100}, 100},
	} {
		now := time.Now()
		records := map[protocol.NodeID]*nodeRecord{}
		for index, unixMs := range test.clocksUnixMs {
			heartbeat := &protocol.HeartbeatRequest{ClockUnixMs: unixMs}
			records[protocol.NodeID(index+1)] = &nodeRecord{heardAt: now, heartbeat: heartbeat}
		}
		comparison := compareClocks(newMachineView(test.machines), records, now)
		require.Equal(t, test.expectedUnixMs, comparison.clusterUnixMs, name)
	}
}

func TestHeartbeatQueuedDuringPauseDoesNotSetClusterTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		view := newMachineView("a")
		o := newObserver()
		deliverHeartbeat := func(delay time.Duration) {
			time.Sleep(planInterval)
			heartbeat := &protocol.HeartbeatRequest{NodeId: 1, ClockUnixMs: time.Now().UnixMilli()}
			time.Sleep(delay)
			o.recordHeartbeat(view, heartbeat)
			o.observe(view, 1)
		}
		for range 2 {
			deliverHeartbeat(time.Hour)
			require.Zero(t, o.getClusterUnixMs())
			for range 3 {
				deliverHeartbeat(0)
			}
			require.Equal(t, time.Now().UnixMilli(), o.getClusterUnixMs())
		}
	})
}
