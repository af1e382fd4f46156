package control

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestRegistrationRetryChangesNothing(t *testing.T) {
	f := newMapFixture(t)
	request := f.newRegistration(newStorageNode(1), newDisk("/a", 11), newDisk("/failed", 0), newDisk("/b", 12))
	first, err := f.send(request)
	require.NoError(t, err)
	require.Equal(t, []protocol.DiskID{1, 0, 2}, first.DiskIds)
	require.Equal(t, "storage-1", f.Node(first.NodeId).Machine)

	epoch := f.Epoch()
	second, err := f.send(request)
	require.NoError(t, err)
	require.True(t, first.EqualVT(second))
	require.Equal(t, epoch, f.Epoch())
	require.EqualValues(t, 1, f.Disk(1).OpenCount)
}

func TestDelayedRegistrationOfEarlierProcessIsIgnored(t *testing.T) {
	for _, wasApplied := range []bool{true, false} {
		f := newMapFixture(t)
		f.register(newStorageNode(1), newDisk("/a", 11))
		oldMetadata := f.Node(1).CloneVT()
		delayed := []*protocol.RegisterNodeRequest{
			f.newRegistration(newStorageNode(1), newDisk("/a", 11)), f.newRegistration(oldMetadata),
		}
		if wasApplied {
			for _, request := range delayed {
				_, err := f.send(request)
				require.NoError(t, err)
			}
		}
		f.register(newStorageNode(1), newDisk("/a", 12))
		f.register(newMetadataNode(1, ""))

		epoch := f.Epoch()
		for _, request := range delayed {
			response, err := f.send(request)
			require.NoError(t, err)
			require.Zero(t, response.NodeId)
			require.Equal(t, f.NodeByName(request.Node.Name).StartId, response.StartId)
		}
		require.Equal(t, epoch, f.Epoch())
		require.Equal(t, stateActive, f.Disk(2).State)
		require.NotEqual(t, oldMetadata.StoreId, f.Node(1).StoreId)
	}
}

func TestOnlyAnotherStoreAtTheSamePathReplacesADisk(t *testing.T) {
	f := newMapFixture(t)
	node := newStorageNode(1)
	requireDisk := func(diskID protocol.DiskID, expectedState protocol.State, expectedOffline bool) {
		t.Helper()
		require.Equal(t, expectedState, f.Disk(diskID).State)
		require.Equal(t, expectedOffline, f.Disk(diskID).IsOffline)
	}
	f.register(node, newDisk("/a", 11), newDisk("/b", 12))

	f.register(node, newDisk("/a", 0))
	requireDisk(1, stateActive, true)
	requireDisk(2, stateActive, true)

	require.Equal(t, []protocol.DiskID{2, 1}, f.register(node, newDisk("/a", 12), newDisk("/b", 11)).DiskIds)
	requireDisk(1, stateActive, false)
	requireDisk(2, stateActive, false)
	require.EqualValues(t, 2, f.Disk(1).OpenCount)

	require.Equal(t, []protocol.DiskID{2, 3}, f.register(node, newDisk("/a", 12), newDisk("/b", 13)).DiskIds)
	requireDisk(1, stateLost, true)
	require.True(t, f.Disk(1).IsReplaced)
	requireDisk(3, stateActive, false)

	require.Equal(
		t, []protocol.DiskID{2, 3, 1},
		f.register(node, newDisk("/a", 12), newDisk("/b", 13), newDisk("/old", 11)).DiskIds,
	)
	requireDisk(1, stateActive, false)
	require.False(t, f.Disk(1).IsReplaced)
}

func TestRegistrationUpdatesAddress(t *testing.T) {
	f := newMapFixture(t)
	node := newStorageNode(1)
	nodeID := f.register(node, newDisk("/a", 11)).NodeId
	node.Address = "elsewhere:2"
	require.Equal(t, nodeID, f.register(node, newDisk("/a", 11)).NodeId)
	require.Equal(t, "elsewhere:2", f.Node(nodeID).Address)
}

func TestNewFailureDomainNeedsACheckOnlyWithData(t *testing.T) {
	f := newMapFixture(t)
	node := newStorageNode(1)
	nodeID := f.register(node).NodeId
	node.Rack = "rack-1"
	f.register(node, newDisk("/a", 11))
	require.False(t, f.Node(nodeID).IsRelabeling)
	node.Machine = "other"
	f.register(node, newDisk("/a", 11))
	require.True(t, f.Node(nodeID).IsRelabeling)
}

func TestRegistrationRefusesConfusableLabelsAndAnAddressInUse(t *testing.T) {
	f := newMapFixture(t)
	first := newStorageNode(1)
	first.Rack = "rack-1"
	f.register(first)
	for expected, change := range map[string]func(*protocol.Node){
		`rack "Rack-1", which differ`:        func(node *protocol.Node) { node.Rack = "Rack-1" },
		`machine "storage-1 ", which differ`: func(node *protocol.Node) { node.Machine = "storage-1 " },
		`of node "storage-1", which is up`:   func(node *protocol.Node) { node.Address = first.Address },
	} {
		second := newStorageNode(2)
		change(second)
		_, err := f.send(f.newRegistration(second))
		require.ErrorContains(t, err, expected)
	}
}

func TestInvalidRegistrationsAreRefused(t *testing.T) {
	f := newMapFixture(t)
	f.addStorageNodes(1)
	for expectedMessage, modify := range map[string]func(*protocol.RegisterNodeRequest){
		"requires name": func(r *protocol.RegisterNodeRequest) { r.Node = nil },
		"limited to": func(r *protocol.RegisterNodeRequest) {
			r.Node.Rack = strings.Repeat("r", maxLabelBytes+1)
		},
		"invalid role":          func(r *protocol.RegisterNodeRequest) { r.Node.Role = 9 },
		"not a storage server":  func(r *protocol.RegisterNodeRequest) { r.Node.Role = protocol.Role_ROLE_GATEWAY },
		"registered with role":  func(r *protocol.RegisterNodeRequest) { r.Node.Name = "metadata-01" },
		"same path or store_id": func(r *protocol.RegisterNodeRequest) { r.Disks = append(r.Disks, newDisk("/b", 11)) },
		`belongs to node "sto`:  func(r *protocol.RegisterNodeRequest) { r.Disks[0].StoreId = 1 },
		`belongs to node "met`:  func(r *protocol.RegisterNodeRequest) { r.Node.StoreId = f.Node(1).StoreId },
		"the limit is 256": func(r *protocol.RegisterNodeRequest) {
			r.Disks = make([]*protocol.Disk, MaxDisksPerNode+1)
		},
	} {
		request := f.newRegistration(newStorageNode(2), newDisk("/a", 11))
		modify(request)
		_, err := f.send(request)
		require.ErrorContains(t, err, expectedMessage)
	}
}
