package multiraft

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// acceptsAttestation reports whether host serves a read of group 0 without a round.
func (c *testCluster) acceptsAttestation(host *Host, attestation Attestation) bool {
	completed := make(chan error, 1)
	isStarted := host.TryAttestedRead(0, attestation, func(err error) { completed <- err })
	if isStarted {
		require.NoError(c.t, <-completed)
	}
	return isStarted
}

func TestAttestationMustCompleteAQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.moveLeaders(1)
		leader := c.getHost(1)
		attestation := c.getHost(2).AttestTerm(0)
		require.True(t, c.acceptsAttestation(leader, attestation))
		require.False(t, c.acceptsAttestation(c.getHost(3), attestation), "a follower served the read")
		require.False(t, c.acceptsAttestation(leader, leader.AttestTerm(0)), "the leader counted itself twice")
		require.False(t, c.acceptsAttestation(leader, c.getHost(2).AttestTerm(7)), "the host has no replica")
		successor := Attestation{ReplicaID: attestation.ReplicaID + 1, Term: attestation.Term}
		require.False(t, c.acceptsAttestation(leader, successor), "another replica on the node was counted")

		// No time passes below, so the event loop publishes no view of its own.
		synctest.Wait()
		g := leader.getGroup(0)
		defer g.view.Store(g.view.Load())
		with, without := makeReplicaIDs(1, 2, 3), makeReplicaIDs(1, 3, 4)
		for name, test := range map[string]struct {
			members    *raftpb.ConfState
			isAccepted bool
		}{
			"one of five voters": {&raftpb.ConfState{Voters: makeReplicaIDs(1, 2, 3, 4, 5)}, false},
			"learner":            {&raftpb.ConfState{Voters: without, Learners: makeReplicaIDs(2)}, false},
			"removed":            {&raftpb.ConfState{Voters: without}, false},
			"incoming voter":     {&raftpb.ConfState{Voters: with, VotersOutgoing: without}, false},
			"outgoing voter":     {&raftpb.ConfState{Voters: without, VotersOutgoing: with}, false},
			"remaining voter":    {&raftpb.ConfState{Voters: makeReplicaIDs(1, 2, 4), VotersOutgoing: with}, true},
		} {
			view := *g.view.Load()
			view.configuration = newConfiguration(test.members, 0, 0)
			g.view.Store(&view)
			require.Equal(t, test.isAccepted, c.acceptsAttestation(leader, attestation), name)
		}
	})
}

func TestDeposedLeaderRefusesAttestation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.moveLeaders(1)
		c.isolate(1)
		c.waitForLeaders(1)
		status, _ := c.getHost(1).GetStatus(0)
		require.True(t, status.IsLeader)
		require.False(t, c.acceptsAttestation(c.getHost(1), c.getHost(2).AttestTerm(0)))
		require.False(t, c.acceptsAttestation(c.getHost(1), c.getHost(3).AttestTerm(0)))
	})
}
