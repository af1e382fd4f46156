package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestRevisionRisesOnlyAfterEveryMetadataServerSupportsIt(t *testing.T) {
	f := newMapFixture(t)
	f.addStorageNodes(1)
	for nodeID := uint32(1); nodeID <= 3; nodeID++ {
		require.Equal(t, protocol.Revision0, f.Settings().Revision)
		observed := newObservation()
		observed.nodes[nodeID] = nodeObservation{heartbeat: &protocol.HeartbeatRequest{Revision: protocol.Revision1}}
		f.plan(observed)
	}
	require.Equal(t, protocol.Revision1, f.Settings().Revision)

	_, err := f.send(f.newRegistration(newMetadataNode(4, "")))
	require.ErrorContains(t, err, "supports revision 0, but the cluster is at revision 1")

	settings := f.Settings().CloneVT()
	settings.Revision = protocol.Revision0
	settings.RepairDelayMs++
	require.NoError(t, f.commit(func(d *draft) error { return d.updateSettings(settings) }))
	require.Equal(t, protocol.Revision1, f.Settings().Revision)
}
