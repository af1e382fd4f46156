package agent

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/ballot"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
)

const witnessCount = 5

// ballotFixture has witnessCount storage servers, whose names and addresses are their indexes.
type ballotFixture struct {
	t           *testing.T
	network     *simnet.Network
	pool        *rpc.Pool
	fileSystems [witnessCount]*filesystem.Memory
	agents      [witnessCount]*Agent
}

func runBallotTest(t *testing.T, test func(*ballotFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &ballotFixture{t: t, network: simnet.New()}
		f.pool = newRouter(t, f.network.Host("proposer"), protocol.NodeKeyID).Pool()
		for index := range witnessCount {
			f.fileSystems[index] = filesystem.NewMemory()
			f.startWitness(index)
		}
		test(f)
	})
}

func (f *ballotFixture) startWitness(index int) {
	name := fmt.Sprint(index)
	f.network.Crash(name)
	router := newRouter(f.t, f.network.Host(name), protocol.NodeKeyID)
	agent, err := Open(Options{
		FS: f.fileSystems[index], Directory: testDirectory, ClusterID: testClusterID, NodeName: name, Router: router,
		Server: serve(f.t, f.network, name, router.GetSecrets), Logger: testLogger,
	})
	require.NoError(f.t, err)
	f.t.Cleanup(agent.Close)
	f.agents[index] = agent
}

func newWitnessMap(epoch uint64) *protocol.ClusterMap {
	clusterMap := newTestMap(epoch)
	for index := range witnessCount {
		clusterMap.Nodes = append(clusterMap.Nodes, &protocol.Node{
			Id: protocol.NodeID(index + 1), Name: fmt.Sprint(index), Role: protocol.Role_ROLE_STORAGE,
		})
	}
	return clusterMap
}

func (f *ballotFixture) prepareRound(addresses ...string) *ballot.Round {
	round, err := ballot.PrepareRound(f.t.Context(), f.pool, clustermap.New(newWitnessMap(1)), addresses)
	require.NoError(f.t, err)
	return round
}

// acceptOnMinority makes only witness 0 accept a map at epoch 9.
func (f *ballotFixture) acceptOnMinority() {
	round := f.prepareRound("0", "1", "2")
	f.network.Partition([]string{"proposer"}, []string{"1", "2"})
	_, err := round.DecideMap(f.t.Context(), newWitnessMap(9))
	require.ErrorContains(f.t, err, "needs a majority")
	f.network.Crash("proposer")
	require.Nil(f.t, f.agents[0].options.Router.View(), "an undecided map must have no effect")
	for index := range witnessCount {
		f.startWitness(index)
	}
	f.network.Heal()
	f.pool = newRouter(f.t, f.network.Host("proposer"), protocol.NodeKeyID).Pool()
}

func TestLaterRoundPreemptsAnEarlierOne(t *testing.T) {
	runBallotTest(t, func(f *ballotFixture) {
		earlier := f.prepareRound("0", "1", "2")
		later := f.prepareRound("2", "3", "4")
		_, err := earlier.DecideMap(f.t.Context(), newWitnessMap(9))
		require.ErrorIs(f.t, err, ballot.ErrPreempted)
		_, err = later.DecideMap(f.t.Context(), newWitnessMap(5))
		require.NoError(f.t, err)
		require.EqualValues(f.t, 5, f.prepareRound("0", "1", "2").PreviousMap.GetEpoch())
	})
}

func TestRoundCompletesAMapThatMayBeDecided(t *testing.T) {
	runBallotTest(t, func(f *ballotFixture) {
		f.acceptOnMinority()
		decidedMap, err := f.prepareRound("0", "1", "2").DecideMap(f.t.Context(), newWitnessMap(5))
		require.NoError(f.t, err)
		require.EqualValues(f.t, 9, decidedMap.Epoch)
		require.EqualValues(f.t, 9, f.agents[1].options.Router.View().Epoch())
	})
}

func TestRoundDropsAMapThatAQuorumLacks(t *testing.T) {
	runBallotTest(t, func(f *ballotFixture) {
		f.acceptOnMinority()
		require.Nil(f.t, f.prepareRound("0", "1", "2", "3").PreviousMap)
	})
}

func TestEmptyDecisionOverridesAnUnseenMap(t *testing.T) {
	runBallotTest(t, func(f *ballotFixture) {
		f.acceptOnMinority()
		_, err := f.prepareRound("2", "3", "4").DecideMap(f.t.Context(), nil)
		require.NoError(f.t, err)
		require.Nil(f.t, f.prepareRound("0", "1", "2").PreviousMap)
	})
}

func TestOpenBallotRefusesAnActivationUntilItIsDecided(t *testing.T) {
	runBallotTest(t, func(f *ballotFixture) {
		f.acceptOnMinority()
		activate := func() error { return nil }
		require.Equal(f.t, protocol.Code_STALE_MAP, protocol.GetCode(f.agents[1].RunWithoutOpenBallot(activate)))
		_, err := f.prepareRound("1", "2", "3").DecideMap(f.t.Context(), nil)
		require.NoError(f.t, err)
		require.NoError(f.t, f.agents[1].RunWithoutOpenBallot(activate))
	})
}
