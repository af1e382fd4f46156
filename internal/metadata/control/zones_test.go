package control

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// newZonedFixture returns 4+2 coding on 12 storage servers, whose heartbeats name three zones that the map lacks.
func newZonedFixture(t *testing.T) (*mapFixture, *observation) {
	f := newMapFixture(t)
	f.changeDraft(func(d *draft) {
		d.Settings.DataFragmentCount = 4
		d.Settings.ParityFragmentCount = 2
	})
	f.addStorageNodes(12)
	observed := f.observeNodes(0)
	for nodeID, node := range observed.nodes {
		node.heartbeat.Zone = fmt.Sprint("zone-", nodeID%3)
		node.heartbeat.MapEpoch = f.Epoch() + 1
	}
	return f, observed
}

func TestZonesEnterTheMapWithRevision4(t *testing.T) {
	f, observed := newZonedFixture(t)
	observed.nodes[1].heartbeat.Revision = protocol.Revision3
	f.changeDraft(func(d *draft) { d.Settings.Revision = protocol.Revision3 })
	f.plan(observed)
	require.Empty(t, f.Node(testStorageNodeID).Zone)
	require.Zero(t, f.Settings().ZoneEpoch)

	for _, node := range observed.nodes {
		node.heartbeat.Revision = protocol.Revision4
		node.heartbeat.MapEpoch = f.Epoch() + 1
	}
	f.plan(observed)
	require.NotEmpty(t, f.Node(testStorageNodeID).Zone)
	require.Equal(t, f.Epoch(), f.Settings().ZoneEpoch)
}

func TestZoneRuleRefusesAWideCodingAndAServerWithoutAZone(t *testing.T) {
	f, observed := newZonedFixture(t)
	f.plan(observed)
	f.changeDraft(func(d *draft) { d.Buckets = append(d.Buckets, &protocol.Bucket{Id: 1, Name: "archive"}) })
	require.NoError(t, f.setBucketCoding(6, 3))
	require.ErrorContains(t, f.setBucketCoding(8, 3), "would not survive")
	f.changeDraft(func(d *draft) {
		node := &protocol.Node{Name: "added", Address: "added:1", Role: protocol.Role_ROLE_STORAGE}
		node.Revision = protocol.LatestRevision
		_, err := d.registerNode(&protocol.RegisterNodeRequest{Node: node, StartId: 1})
		require.ErrorContains(t, err, "has no zone")
	})
}
