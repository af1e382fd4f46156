package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// The coding is 2+1, and storage-1 is drained. The map has no stored bytes yet, so the heartbeats decide.
func TestDrainRequiresSpaceInEnoughFailureDomains(t *testing.T) {
	for name, test := range map[string]struct {
		freeGibibytes []uint64
		racks         string
		isRefused     bool
	}{
		"enough space":      {freeGibibytes: []uint64{20, 20, 20, 20}},
		"too little space":  {freeGibibytes: []uint64{9, 9, 9, 9}, isRefused: true},
		"no headroom":       {freeGibibytes: []uint64{11, 11, 11, 11}, isRefused: true},
		"one large machine": {freeGibibytes: []uint64{9, 9, 9, 900}, isRefused: true},
		"without racks":     {freeGibibytes: []uint64{20, 20, 20, 20, 20, 20}},
		"one full rack":     {freeGibibytes: []uint64{20, 20, 20, 20, 20, 20}, racks: "aabbcc", isRefused: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newMapFixture(t)
			observed := &observation{diskReports: map[protocol.DiskID]*protocol.DiskReport{}}
			for index, freeGibibytes := range test.freeGibibytes {
				node := newStorageNode(index + 1)
				if test.racks != "" {
					node.Rack = test.racks[index : index+1]
					f.modify(func(d *draft) { d.Settings.MaxFragmentsPerRack = 1 })
				}
				diskID := f.register(node, newDisk("/data", uint64(index+1))).DiskIds[0]
				report := &protocol.DiskReport{StoredBytes: 30 * gibibyte, FreeBytes: freeGibibytes * gibibyte}
				observed.diskReports[diskID] = report
			}
			request := &protocol.DrainNodeRequest{Name: "storage-1"}
			drainNode := func(d *draft) error { return d.drainNode(request, observed) }
			if test.isRefused {
				require.ErrorContains(t, f.commit(drainNode), "the drain would leave space for")
				request.IsForced = true
			}
			require.NoError(t, f.commit(drainNode))
		})
	}
}

func newDrainFixture(t *testing.T) *mapFixture {
	f := newMapFixture(t)
	f.addStorageNodes(4)
	return f
}

func (f *mapFixture) cancelDrain(request *protocol.CancelDrainRequest) error {
	return f.commit(func(d *draft) error { return d.cancelDrain(request) })
}

func TestDelayedDrainRequestsHaveNoEffect(t *testing.T) {
	f := newDrainFixture(t)
	start := &protocol.DrainDiskRequest{DiskId: 1, KnownEpoch: f.Epoch()}
	startDrain := func(d *draft) error { return d.drainDisk(start, newObservation()) }
	require.NoError(t, f.commit(startDrain))
	require.NoError(t, f.commit(startDrain))
	cancel := &protocol.CancelDrainRequest{DiskId: 1, KnownEpoch: f.Epoch()}
	require.NoError(t, f.cancelDrain(cancel))
	require.NoError(t, f.cancelDrain(cancel))
	require.ErrorContains(t, f.commit(startDrain), "another request")
	require.NoError(t, f.drainDisk(1))
	require.ErrorContains(t, f.cancelDrain(cancel), "another request")
}

func TestReportOfCancelledDrainRemovesNoDisk(t *testing.T) {
	f := newDrainFixture(t)
	finishWithReports := func(countEpoch uint64) {
		reports := map[protocol.ShardID]*protocol.GroupReport{}
		for shardID := range protocol.ShardID(f.Settings().ShardCount) {
			repair := &protocol.RepairReport{DrainedDiskIds: []protocol.DiskID{1}, CountEpoch: countEpoch}
			reports[shardID] = &protocol.GroupReport{Repair: repair}
		}
		f.modify(func(d *draft) { d.finishDrains(reports) })
	}
	require.NoError(t, f.drainDisk(1))
	firstDrainEpoch := f.Epoch()
	require.NoError(t, f.cancelDrain(&protocol.CancelDrainRequest{DiskId: 1}))
	require.NoError(t, f.drainDisk(1))
	finishWithReports(firstDrainEpoch)
	require.Equal(t, stateDraining, f.Disk(1).State)
	finishWithReports(f.Epoch())
	require.Equal(t, stateRemoved, f.Disk(1).State)
}

func TestCancellingNodeDrainKeepsEarlierDiskDrain(t *testing.T) {
	f := newDrainFixture(t)
	diskIDs := f.register(newStorageNode(5), newDisk("/a", 51), newDisk("/b", 52)).DiskIds
	require.NoError(t, f.drainDisk(diskIDs[0]))
	require.NoError(t, f.drainNode("storage-5"))
	require.ErrorContains(t, f.cancelDrain(&protocol.CancelDrainRequest{DiskId: diskIDs[1]}), "with its node")
	require.NoError(t, f.cancelDrain(&protocol.CancelDrainRequest{NodeName: "storage-5"}))
	require.Equal(t, stateActive, f.NodeByName("storage-5").State)
	require.Equal(t, stateDraining, f.Disk(diskIDs[0]).State)
	require.Equal(t, stateActive, f.Disk(diskIDs[1]).State)
}
