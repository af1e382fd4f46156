package multiraft

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// claimGroupID is the first group of a testCluster that only its leader reads.
const claimGroupID = 1

func TestClaimRequiresAMajorityOfPlainVoters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 2)
		c.moveLeaders(1)
		host := c.getHost(1)
		require.NoError(t, c.read(host, claimGroupID))
		require.Nil(t, host.ClaimLeadership(0), "followers may show entries of group 0")
		require.Nil(t, c.getHost(2).ClaimLeadership(claimGroupID))
		synctest.Wait()
		g := host.getGroup(claimGroupID)
		original := g.view.Load()
		defer g.view.Store(original)
		three := makeReplicaIDs(1, 2, 3)
		for name, test := range map[string]struct {
			members *raftpb.ConfState
			// expectedCount is 0 if no claim is expected.
			expectedCount uint32
		}{
			"sole voter":    {&raftpb.ConfState{Voters: three[:1], Learners: three[1:]}, 0},
			"two voters":    {&raftpb.ConfState{Voters: three[:2], Learners: three[2:]}, 1},
			"three voters":  {&raftpb.ConfState{Voters: three}, 1},
			"four voters":   {&raftpb.ConfState{Voters: makeReplicaIDs(1, 2, 3, 4)}, 2},
			"five voters":   {&raftpb.ConfState{Voters: makeReplicaIDs(1, 2, 3, 4, 5)}, 2},
			"joint":         {&raftpb.ConfState{Voters: three, VotersOutgoing: makeReplicaIDs(1, 4, 5)}, 0},
			"removed voter": {&raftpb.ConfState{Voters: makeReplicaIDs(2, 3, 4)}, 0},
		} {
			changed := *original
			changed.configuration = newConfiguration(test.members, 0, 0)
			g.view.Store(&changed)
			claim := host.ClaimLeadership(claimGroupID)
			require.Equal(t, test.expectedCount, claim.GetRequiredCount(), name)
			require.Equal(t, test.expectedCount > 0, claim != nil, name)
			if claim != nil {
				require.Equal(t, test.members.Voters[1:], claim.FollowerReplicaIds, name)
			}
		}
		electedOnly := *original
		electedOnly.isLeader = false
		g.view.Store(&electedOnly)
		require.Nil(t, host.ClaimLeadership(claimGroupID), "the leader has not applied the entries of earlier terms")
	})
}

func TestUnverifiedStoreTakesNoPartInAClaim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 2)
		c.moveLeaders(1)
		leader, follower := c.getHost(1), c.getHost(2)
		require.NoError(t, c.read(leader, claimGroupID))
		claim := leader.ClaimLeadership(claimGroupID)
		expected := &protocol.ReplicaTerm{
			ReplicaId: claim.FollowerReplicaIds[0], StoreId: follower.storeID, Term: claim.Term, LeaderNodeId: 1,
		}
		require.True(t, expected.EqualVT(follower.GetReplicaTerm(claimGroupID)))
		c.witnesses.cutOff(isAnyNode)
		leader.RequireVerification()
		follower.RequireVerification()
		require.Nil(t, leader.ClaimLeadership(claimGroupID))
		require.Nil(t, follower.GetReplicaTerm(claimGroupID))
	})
}

func TestFencedOrConflictingReplicaReportsNoTerm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 2)
		c.moveLeaders(1)
		synctest.Wait()
		host := c.getHost(2)
		g := host.getGroup(claimGroupID)
		for _, store := range []func(bool){g.isFenced.Store, g.hasLostCommits.Store} {
			store(true)
			require.Nil(t, host.GetReplicaTerm(claimGroupID))
			store(false)
			require.NotNil(t, host.GetReplicaTerm(claimGroupID))
		}
		require.Nil(t, host.GetReplicaTerm(2))
	})
}
