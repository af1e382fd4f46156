package control

import (
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	testAdminKeyID = "ADMIN"
	testSecret     = "0123456789abcdef"
	gibibyte       = 1 << 30
)

func newTestSettings(shardCount uint32) *protocol.Settings {
	return &protocol.Settings{
		ShardCount: shardCount, ReplicaCount: 3, DataFragmentCount: 2, ParityFragmentCount: 1,
		ReadLeaseMs: 300_000, WriteIdRetentionMs: 86_400_000, StageTimeoutMs: 300_000, MultipartTimeoutMs: 86_400_000,
		RepairDelayMs:    60_000,
		MinFragmentBytes: 1024, RepairBytesPerSecond: 1 << 20, ScrubBytesPerSecond: 1 << 20,
	}
}

func newMetadataNode(number int, rack string) *protocol.Node {
	name := fmt.Sprintf("metadata-%02d", number)
	return &protocol.Node{
		Name: name, Role: protocol.Role_ROLE_METADATA, Address: name + ":1", Rack: rack, StoreId: rand.Uint64(),
		Revision: protocol.LatestRevision,
	}
}

func newStorageNode(number int) *protocol.Node {
	name := fmt.Sprintf("storage-%d", number)
	return &protocol.Node{
		Name: name, Role: protocol.Role_ROLE_STORAGE, Address: name + ":1", Revision: protocol.LatestRevision,
	}
}

func newDisk(path string, storeID uint64) *protocol.Disk {
	return &protocol.Disk{Path: path, StoreId: storeID, CapacityBytes: 100 * gibibyte, FreeBytes: 50 * gibibyte}
}

// newTestGenesis has one metadata server per element of racks.
func newTestGenesis(settings *protocol.Settings, racks ...string) *protocol.ClusterMap {
	var nodes []*protocol.Node
	for index, rack := range racks {
		nodes = append(nodes, newMetadataNode(index+1, rack))
	}
	return NewGenesis(settings, nodes, &protocol.AccessKey{Id: testAdminKeyID, Secret: testSecret})
}

// emptyRows is a control group's state without archived buckets.
type emptyRows struct{ pebble.Reader }

func (emptyRows) Get([]byte) ([]byte, io.Closer, error) { return nil, nil, pebble.ErrNotFound }

// mapFixture commits drafts without Raft.
type mapFixture struct {
	t require.TestingT
	*clustermap.View
}

func newMapFixture(t require.TestingT) *mapFixture {
	return newMapFixtureFrom(t, newTestGenesis(newTestSettings(4), "", "", ""))
}

func newMapFixtureFrom(t require.TestingT, genesis *protocol.ClusterMap) *mapFixture {
	return &mapFixture{t: t, View: clustermap.New(genesis)}
}

// commit also checks that a refused change leaves the draft unchanged.
func (f *mapFixture) commit(apply func(*draft) error) error {
	d := newDraft(f.Delta(0))
	d.rows = emptyRows{}
	err := apply(d)
	delta := d.computeDelta()
	if err != nil {
		require.Nil(f.t, delta)
		return err
	}
	f.View, err = f.Apply(delta)
	require.NoError(f.t, err)
	return nil
}

func (f *mapFixture) newRegistration(node *protocol.Node, disks ...*protocol.Disk) *protocol.RegisterNodeRequest {
	return &protocol.RegisterNodeRequest{
		Node: node, Disks: disks, StartId: rand.Uint64(), PreviousStartId: f.NodeByName(node.Name).GetStartId(),
	}
}

func (f *mapFixture) send(request *protocol.RegisterNodeRequest) (response *protocol.RegisterNodeResponse, err error) {
	err = f.commit(func(d *draft) error {
		response, err = d.registerNode(request)
		return err
	})
	return response, err
}

func (f *mapFixture) register(node *protocol.Node, disks ...*protocol.Disk) *protocol.RegisterNodeResponse {
	response, err := f.send(f.newRegistration(node, disks...))
	require.NoError(f.t, err)
	require.NotZero(f.t, response.NodeId)
	return response
}

// addStorageNodes registers storage-1 and so on, each with one disk whose ID and store ID equal that number.
func (f *mapFixture) addStorageNodes(count int) {
	for number := 1; number <= count; number++ {
		f.register(newStorageNode(number), newDisk("/data", uint64(number)))
	}
}

func (f *mapFixture) plan(observed *observation) {
	observed.indexReports(f.View)
	require.NoError(f.t, f.commit(func(d *draft) error {
		d.plan(observed)
		return nil
	}))
}
