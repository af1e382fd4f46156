package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// sendSurveyOfRevision4 sends a survey request of v0.5.0's recover to one server of each role, and returns the errors.
func (f *fixture) sendSurveyOfRevision4() map[string]error {
	pool := f.NewNodeRouter(operatorHost).Pool()
	errorsByRole := map[string]error{}
	for role, request := range map[string]rpc.Request{
		config.RoleMetadata: {Method: protocol.Method_GET_REPLICAS, Response: new(protocol.GetReplicasResponse)},
		config.RoleStorage:  {Method: protocol.Method_GET_CACHED_MAP, Response: new(protocol.GetCachedMapResponse)},
	} {
		request.Message = &protocol.SurveyRequest{Revision: protocol.Revision4}
		payload, err := pool.Call(f.t.Context(), f.ListNodes(role)[0].Config.Address, request)
		payload.Release()
		errorsByRole[role] = err
	}
	return errorsByRole
}

func (f *fixture) requireRefusalOfRevision4Survey() {
	for role, err := range f.sendSurveyOfRevision4() {
		require.ErrorContains(f.t, err, "run recover of v0.6.0 or later", role)
	}
}

// The recover of v0.5.0 lacks the later refusals, such as that of an abandoned backup.
func TestUpgradeEndsWithRefusalOfRevision4Survey(t *testing.T) {
	runSimulation(t, useRevision4, func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		for role, err := range f.sendSurveyOfRevision4() {
			require.NoError(t, err, role)
		}
		f.upgradeMetadataServers()
		f.requireRefusalOfRevision4Survey()
	})
}

// The recover of v0.5.0 would take half of the witnesses and one more for a quorum.
func TestHalfQuorumRefusesTheSurveyOfRevision4(t *testing.T) {
	runSimulation(t, halfQuorumLayout.configure, func(_ *testing.T, f *fixture) {
		f.waitForHalfQuorum()
		f.requireRefusalOfRevision4Survey()
	})
}
