package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// newReopenedView has diskCount disks on node 1, each opened twice.
func newReopenedView(diskCount protocol.DiskID) *clustermap.View {
	clusterMap := &protocol.ClusterMap{Epoch: 1, Nodes: []*protocol.Node{{Epoch: 1, Id: 1}}}
	for id := range diskCount {
		clusterMap.Disks = append(clusterMap.Disks, &protocol.Disk{Epoch: 1, Id: id + 1, NodeId: 1, OpenCount: 2})
	}
	return clustermap.New(clusterMap)
}

func TestReportOfALargeRestartNamesNoDisksUntilFewAreLeft(t *testing.T) {
	const diskCount = 24_000
	view := newReopenedView(diskCount)
	l := &leader{hasLoadedSuspects: true, auditedOpenCounts: map[protocol.DiskID]uint64{}}
	l.Service, l.machine = &Service{}, shard.New(0, shard.Options{})
	l.topology.Store(newTopology(view))
	report := &protocol.RepairReport{}
	l.reportSuspectsLocked(report)
	require.True(t, report.IsCountIncomplete)
	require.Empty(t, report.SuspectDiskIds)
	require.False(t, view.ComputeCountBasis().HasCurrentSuspects(report), "a maintenance would count the disks")

	for id := protocol.DiskID(1); id < diskCount; id++ {
		l.auditedOpenCounts[id] = 2
	}
	report = &protocol.RepairReport{}
	l.reportSuspectsLocked(report)
	require.Equal(t, []protocol.DiskID{diskCount}, report.SuspectDiskIds)
	require.True(t, view.ComputeCountBasis().HasCurrentSuspects(report))
}

func TestUnauditedDisksAreFoundFromChanges(t *testing.T) {
	view := newReopenedView(100)
	var disks unauditedDisks
	auditedOpenCount, visitCount := uint64(2), 0
	listAfter := func(delta *protocol.ClusterMap) []protocol.DiskID {
		var err error
		view, err = view.Apply(delta)
		require.NoError(t, err)
		visitCount = 0
		return disks.listDisks(newTopology(view), 10, func(disk *protocol.Disk) bool {
			visitCount++
			return disk.OpenCount != auditedOpenCount
		})
	}
	require.Empty(t, listAfter(nil))
	require.Empty(t, listAfter(&protocol.ClusterMap{
		Epoch: 2, BaseEpoch: 1, Nodes: []*protocol.Node{{Epoch: 2, Id: 1, IsDown: true}},
		Disks: []*protocol.Disk{{Epoch: 2, Id: 7, NodeId: 1, OpenCount: 3}},
	}), "the disk is unreachable")
	require.Equal(t, []protocol.DiskID{7},
		listAfter(&protocol.ClusterMap{Epoch: 3, BaseEpoch: 2, Nodes: []*protocol.Node{{Epoch: 3, Id: 1}}}))
	require.Equal(t, 1, visitCount)

	// A recovered map may have other open counts in records of earlier epochs.
	recovered := newReopenedView(2).Delta(0)
	recovered.Epoch += clustermap.RecoveryEpochGap
	auditedOpenCount = 3
	require.Equal(t, []protocol.DiskID{1, 2}, listAfter(recovered))
}
