package control

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// setRevision makes the cluster one that an earlier release has created.
func (f *mapFixture) setRevision(revision uint32) {
	f.changeDraft(func(d *draft) {
		d.Settings.Revision = revision
		for _, node := range d.Nodes {
			node.Revision = revision
		}
	})
}

func TestFirstChangeRaisesRevisionOfOldMapToMinimum(t *testing.T) {
	for revision := range protocol.MinRevision {
		f := newMapFixture(t)
		f.setRevision(revision)
		require.Equal(t, revision, f.Settings().Revision)
		// No metadata server has sent a heartbeat.
		f.plan(newObservation())
		require.Equal(t, protocol.MinRevision, f.Settings().Revision)
	}
}

func TestRevisionRisesOnlyAfterEveryMetadataServerSupportsIt(t *testing.T) {
	f := newMapFixture(t)
	f.addStorageNodes(1)
	f.setRevision(protocol.MinRevision)
	for nodeID := protocol.NodeID(1); nodeID <= 3; nodeID++ {
		require.Equal(t, protocol.MinRevision, f.Settings().Revision)
		observed := newObservation()
		heartbeat := &protocol.HeartbeatRequest{Revision: protocol.LatestRevision}
		observed.nodes[nodeID] = nodeObservation{heartbeat: heartbeat}
		f.plan(observed)
	}
	require.Equal(t, protocol.LatestRevision, f.Settings().Revision)

	olderNode := newMetadataNode(4, "")
	olderNode.Revision = protocol.MinRevision
	_, err := f.send(f.newRegistration(olderNode))
	require.ErrorContains(t, err, fmt.Sprintf("supports revision %d, but the cluster is at revision %d",
		protocol.MinRevision, protocol.LatestRevision))

	settings := f.Settings().CloneVT()
	settings.Revision = protocol.MinRevision
	settings.RepairDelayMs++
	require.NoError(t, f.commit(func(d *draft) error { return d.updateSettings(settings) }))
	require.Equal(t, protocol.LatestRevision, f.Settings().Revision)
}
