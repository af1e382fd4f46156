package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClaimNeedsAQuorumOfItsFollowers(t *testing.T) {
	claim := &LeadershipClaim{
		Term: 5, LeaderNodeId: 1, RequiredCount: 2,
		FollowerReplicaIds: []uint64{2, 3, 4, 5}, FollowerStoreIds: []uint64{20, 30, 40, 50},
	}
	first := &ReplicaTerm{ReplicaId: 2, StoreId: 20, Term: 5, LeaderNodeId: 1}
	for name, test := range map[string]struct {
		second      *ReplicaTerm
		isConfirmed bool
	}{
		"same term":                {&ReplicaTerm{ReplicaId: 3, StoreId: 30, Term: 5, LeaderNodeId: 1}, true},
		"same term without leader": {&ReplicaTerm{ReplicaId: 3, StoreId: 30, Term: 5}, true},
		"earlier term":             {&ReplicaTerm{ReplicaId: 3, StoreId: 30, Term: 4, LeaderNodeId: 3}, true},
		"later term":               {&ReplicaTerm{ReplicaId: 3, StoreId: 30, Term: 6}, false},
		"other leader of the term": {&ReplicaTerm{ReplicaId: 3, StoreId: 30, Term: 5, LeaderNodeId: 4}, false},
		"no voter":                 {&ReplicaTerm{ReplicaId: 6, StoreId: 30, Term: 5}, false},
		"other store":              {&ReplicaTerm{ReplicaId: 3, StoreId: 31, Term: 5}, false},
		"first follower again":     {first, false},
	} {
		require.Equal(t, test.isConfirmed, claim.IsConfirmedBy([]*ReplicaTerm{first, test.second}), name)
	}
	require.False(t, (&LeadershipClaim{}).IsConfirmedBy(nil))
	require.False(t, (&LeadershipClaim{FollowerReplicaIds: []uint64{2}}).IsConfirmedBy([]*ReplicaTerm{first}))
}
