package metadata_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/metadata/recovery"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func (f *fixture) surveyServer(node *simcluster.Node) *protocol.GetReplicasResponse {
	response := new(protocol.GetReplicasResponse)
	payload, err := f.NewNodeRouter(operatorHost).Pool().Call(f.t.Context(), node.Config.Address, rpc.Request{
		Method:  protocol.Method_GET_REPLICAS,
		Message: &protocol.SurveyRequest{Revision: protocol.LatestRevision}, Response: response,
	})
	require.NoError(f.t, err)
	payload.Release()
	return response
}

func TestServerWithFullDiskRemovesReplacedReplica(t *testing.T) {
	for _, isShardDown := range []bool{false, true} {
		t.Run(fmt.Sprint("isShardDown=", isShardDown), func(t *testing.T) {
			runSimulation(t, configureFourMetadataServers, func(t *testing.T, f *fixture) {
				replaced := f.GetLeader(0)
				others := f.listOtherMetadataNodes(replaced)
				// These rows are unflushed, and larger than the reserve file.
				for range 100 {
					require.NoError(t, f.putInlineObject())
				}
				replaced.PowerOff()
				f.waitForNoReplicas(replaced, 30*time.Minute)
				time.Sleep(15 * time.Second)
				f.setFreeBytes(0, replaced)
				if isShardDown {
					powerOffNodes(others)
				}
				f.startNodes(replaced)
				if isShardDown {
					time.Sleep(time.Minute)
					f.startNodes(others...)
				}
				time.Sleep(30 * time.Second)
				require.NotZero(t, f.surveyServer(replaced).AppliedEpoch)
				f.requireContents()
			})
		})
	}
}

func TestRecoveryContinuesFromReplicaReplacedDuringPartition(t *testing.T) {
	runSimulation(t, configureFourMetadataServers, func(t *testing.T, f *fixture) {
		survivor, others := f.stopFollowers()
		f.putWithoutQuorum()
		f.Network.Isolate(survivor.Config.Name)
		f.runElections(others, 1)
		f.waitForNoReplicas(survivor, 30*time.Minute)
		time.Sleep(15 * time.Second)
		powerOffNodes(others)
		f.Network.Heal()
		time.Sleep(time.Minute)
		f.emptyNodes(others...)
		time.Sleep(time.Minute)
		require.GreaterOrEqual(t, f.surveyServer(survivor).AppliedEpoch, f.router.View().Group(0).Epoch)
		require.ErrorContains(t, f.recoverGroups(nil), "--accept-unverified-writes")

		options := f.newRecoveryOptions(nil)
		options.AcceptsUnverifiedWrites = true
		require.NoError(t, recovery.RecoverGroups(f.newContext(10*time.Minute), options))
		f.requireContents()
	})
}
