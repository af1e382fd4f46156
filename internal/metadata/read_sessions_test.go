package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestReadSessionsRefuseNothingDuringUpgrade(t *testing.T) {
	continueInNewVersion := func(clusterRevision, gatewayRevision uint32) error {
		view := clustermap.New(&protocol.ClusterMap{
			Settings: &protocol.Settings{ShardCount: 1, Revision: clusterRevision},
			Nodes:    []*protocol.Node{{Id: 1, Role: protocol.Role_ROLE_GATEWAY, Revision: gatewayRevision}},
		})
		sessions := newReadSessions(func() *clustermap.View { return view }, 1<<20)
		request := &protocol.LookupRequest{Key: "key", ReaderId: 1, ReadStep: protocol.ReadStep_READ_STEP_OPEN}
		require.NoError(t, sessions.checkLookup(request, &protocol.Object{Version: 1, Checksum: []byte{1}}))
		request.ReadStep = protocol.ReadStep_READ_STEP_CONTINUE
		return sessions.checkLookup(request, &protocol.Object{Version: 2, Checksum: []byte{2}})
	}
	require.NoError(t, continueInNewVersion(protocol.Revision0, protocol.Revision1))
	require.NoError(t, continueInNewVersion(protocol.Revision1, protocol.Revision0))
	require.ErrorContains(t, continueInNewVersion(protocol.Revision1, protocol.Revision1), "opened version 1")
}
