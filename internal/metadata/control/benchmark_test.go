package control

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// newFleetView has 256 shards on 9 metadata servers, and storage servers with 12 disks each.
func newFleetView(b *testing.B, storageCount int) *clustermap.View {
	d := newDraft(newTestGenesis(newTestSettings(256), make([]string, 9)...))
	for number := range storageCount {
		request := &protocol.RegisterNodeRequest{Node: newStorageNode(number), StartId: 1}
		for diskIndex := range 24 {
			request.Disks = append(
				request.Disks, newDisk(fmt.Sprint("/mnt/disk", diskIndex), uint64(1+24*number+diskIndex)),
			)
		}
		_, err := d.registerNode(request)
		require.NoError(b, err)
	}
	stampRecords(d.ClusterMap)
	return clustermap.New(d.ClusterMap)
}

// BenchmarkIdleSecond measures one second of the leader's work, without the RPCs: a heartbeat per node, and a plan that
// changes no disk.
func BenchmarkIdleSecond(b *testing.B) {
	for _, storageCount := range []int{240, 1000, 2000} {
		b.Run(fmt.Sprint(storageCount), func(b *testing.B) {
			view := newFleetView(b, storageCount)
			o := newObserver()
			var heartbeats []*protocol.HeartbeatRequest
			for _, node := range view.Nodes() {
				heartbeats = append(heartbeats, &protocol.HeartbeatRequest{NodeId: node.Id, Revision: node.Revision})
			}
			for _, disk := range view.Disks() {
				heartbeats[disk.NodeId-1].Disks = append(
					heartbeats[disk.NodeId-1].Disks, &protocol.DiskReport{DiskId: disk.Id, FreeBytes: disk.FreeBytes},
				)
			}
			for _, group := range view.Groups() {
				heartbeats[0].Groups = append(
					heartbeats[0].Groups,
					&protocol.GroupReport{GroupId: group.Id, HealthyVoterIds: listReplicaIDs(group.Replicas)},
				)
			}
			for b.Loop() {
				for _, heartbeat := range heartbeats {
					o.recordHeartbeat(view, heartbeat)
				}
				observed := o.observe(view, 1)
				buildStatus(view, observed)
				d := newDraft(view.Delta(0))
				d.plan(observed)
				require.Empty(b, d.computeDelta().GetDisks())
			}
			b.ReportMetric(float64(view.Delta(0).SizeVT()), "map_bytes")
		})
	}
}

// BenchmarkSendMap measures the reply to one watcher without a map.
func BenchmarkSendMap(b *testing.B) {
	view := newFleetView(b, 240)
	buffer := make([]byte, view.Delta(0).SizeVT())
	for _, isShared := range []bool{true, false} {
		b.Run(fmt.Sprint("shared=", isShared), func(b *testing.B) {
			current := newPublication(view)
			for b.Loop() {
				if !isShared {
					current = newPublication(view)
				}
				message, err := current.encodeDelta(0, nil, protocol.NodeKeyID)
				require.NoError(b, err)
				_, err = message.MarshalToSizedBufferVT(buffer[:message.SizeVT()])
				require.NoError(b, err)
			}
		})
	}
}
