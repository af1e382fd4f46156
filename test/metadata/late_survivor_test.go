package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/metadata/recovery"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func configureFourMetadataServers(options *simcluster.Options) {
	configureShortTimers(options)
	options.MetadataCount = 4
	options.Settings.ShardCount = 1
}

// replaceLeaderWithUncommittedPut returns a stopped server whose replicas have been replaced.
func (f *fixture) replaceLeaderWithUncommittedPut() *simcluster.Node {
	replaced, others := f.stopFollowers()
	f.putWithoutQuorum()
	replaced.PowerOff()
	f.runElections(others, 1)
	f.waitForNoReplicas(replaced, 30*time.Minute)
	time.Sleep(15 * time.Second)
	return replaced
}

func TestRecoveryContinuesFromReplacedReplica(t *testing.T) {
	runSimulation(t, configureFourMetadataServers, func(t *testing.T, f *fixture) {
		survivor := f.replaceLeaderWithUncommittedPut()
		f.loseAllMetadataExcept(survivor)
		survivor.PowerOff()
		f.startNodes(survivor)
		require.ErrorContains(t, f.recoverGroups(nil), "--accept-unverified-writes")

		options := f.newRecoveryOptions(nil)
		options.AcceptsUnverifiedWrites = true
		require.NoError(t, recovery.RecoverGroups(f.newContext(10*time.Minute), options))
		f.requireContents()
	})
}

func TestReplacedReplicaIsRemovedOnceItsShardAnswers(t *testing.T) {
	runSimulation(t, configureFourMetadataServers, func(t *testing.T, f *fixture) {
		replaced := f.replaceLeaderWithUncommittedPut()
		pool := f.NewNodeRouter(operatorHost).Pool()
		listReplicaIDs := func() (replicaIDs []uint64) {
			response := new(protocol.GetReplicasResponse)
			payload, err := pool.Call(t.Context(), replaced.Config.Address, rpc.Request{
				Method:  protocol.Method_GET_REPLICAS,
				Message: &protocol.SurveyRequest{Revision: protocol.LatestRevision}, Response: response,
			})
			require.NoError(t, err)
			payload.Release()
			for _, report := range response.Replicas {
				replicaIDs = append(replicaIDs, report.ReplicaId)
			}
			return replicaIDs
		}
		others := f.listOtherMetadataNodes(replaced)
		powerOffNodes(others)
		f.startNodes(replaced)
		time.Sleep(time.Minute)
		keptIDs := listReplicaIDs()
		require.Len(t, keptIDs, 1)

		f.startNodes(others...)
		time.Sleep(20 * time.Second)
		require.NotContains(t, listReplicaIDs(), keptIDs[0])
		f.requireContents()
	})
}

func TestRecoveryStartsSurvivorThatKnowsNoCurrentStorageServer(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		survivor, others := f.stopFollowers()
		survivor.PowerOff()
		f.runElections(others, 1)
		drained := f.ListNodes(config.RoleStorage)
		var added *simcluster.Node
		for range drained {
			added = f.AddNode(config.RoleStorage)
		}
		time.Sleep(5 * time.Second)
		f.drainAndStopNodes(drained)
		time.Sleep(5 * time.Second)
		f.loseAllMetadataExcept(survivor)

		options := f.newRecoveryOptions(nil)
		options.Addresses = append(options.Addresses, added.Config.Address)
		require.NoError(t, recovery.RecoverGroups(f.newContext(10*time.Minute), options))
		f.requireContents()
	})
}
