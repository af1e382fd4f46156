package control

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestMaintenanceOfEveryLostDiskFitsInLogEntries(t *testing.T) {
	f := newMapFixture(t)
	f.addFleet(stateLost)
	request := &protocol.SetMaintenanceRequest{DurationMs: 1000, KnownEpoch: math.MaxUint64}
	for _, node := range f.Nodes() {
		request.NodeIds = append(request.NodeIds, node.Id)
	}
	apply := func(d *draft) { require.NoError(t, d.setMaintenance(request, time.Now())) }
	isLost := func(disk *protocol.Disk) bool { return disk.State == stateLost }
	for changeCount := 0; slices.ContainsFunc(f.Disks(), isLost); changeCount++ {
		require.Less(t, changeCount, 20)
		epoch := f.Epoch()
		f.modify(apply)
		require.Less(t, f.Delta(epoch).SizeVT(), multiraft.MaxProposalBytes/2)
		apply = func(d *draft) { d.plan(newObservation()) }
	}
}

func TestBatchThatExceedsALogEntryIsHalved(t *testing.T) {
	var batch, committed []*change
	for _, sizeBytes := range []int{3, 3, 5, 1, 1, 1} {
		batch = append(batch, &change{sizeBytes: sizeBytes << 20, done: make(chan struct{})})
	}
	require.True(t, commitBatch(batch, func(part []*change) (uint64, bool, error) {
		totalBytes := 0
		for _, queued := range part {
			totalBytes += queued.sizeBytes
		}
		if totalBytes > multiraft.MaxProposalBytes {
			return 0, false, errEntryTooLarge
		}
		committed = append(committed, part...)
		return uint64(len(committed)), true, nil
	}))
	require.Equal(t, slices.Concat(batch[:2], batch[3:]), committed)
	for _, queued := range batch {
		<-queued.done
		require.Equal(t, queued == batch[2], queued.err != nil)
	}
}

func TestRegistrationKeepsAllNodesWithinOneLogEntry(t *testing.T) {
	f := newMapFixture(t)
	f.addStorageNodes(1)
	f.modify(func(d *draft) { d.Nodes[0].MountPoint = strings.Repeat("x", MaxNodeBytes) })
	registered := f.Node(testStorageNodeID)
	checkRegistration := func(node, listed *protocol.Node) error {
		return newDraft(f.Delta(0)).checkRegistration(node, &protocol.RegisterNodeRequest{Node: listed, StartId: 1})
	}
	require.ErrorContains(t, checkRegistration(nil, newStorageNode(2)), "bytes of nodes")
	listed := newStorageNode(1)
	require.NoError(t, checkRegistration(registered, listed))
	listed.Rack = "a-rack-with-a-longer-name"
	require.ErrorContains(t, checkRegistration(registered, listed), "bytes of nodes")
}
