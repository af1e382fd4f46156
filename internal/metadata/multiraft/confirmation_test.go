package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestConfirmationMustCompleteAQuorum(t *testing.T) {
	host := &Host{}
	leader := &group{}
	leader.ReplicaID = makeReplicaIDs(1)[0]
	with := makeReplicaIDs(1, 2, 3)
	without := makeReplicaIDs(1, 3, 4)
	for name, test := range map[string]struct {
		members     *raftpb.ConfState
		isConfirmed bool
	}{
		"one of three voters":  {&raftpb.ConfState{Voters: with}, true},
		"one of five voters":   {&raftpb.ConfState{Voters: makeReplicaIDs(1, 2, 3, 4, 5)}, false},
		"learner":              {&raftpb.ConfState{Voters: without, Learners: makeReplicaIDs(2)}, false},
		"removed":              {&raftpb.ConfState{Voters: without}, false},
		"replaced on its node": {&raftpb.ConfState{Voters: []uint64{with[0], with[1] + 1, with[2]}}, false},
		"incoming voter":       {&raftpb.ConfState{Voters: with, VotersOutgoing: without}, false},
		"outgoing voter":       {&raftpb.ConfState{Voters: without, VotersOutgoing: with}, false},
		"remaining voter":      {&raftpb.ConfState{Voters: makeReplicaIDs(1, 2, 4), VotersOutgoing: with}, true},
	} {
		view := &groupView{configuration: newConfiguration(test.members, 0, 0)}
		batch := readBatch{group: leader, view: view, confirmedBy: makeReplicaIDs(1, 2)}
		require.Equal(t, test.isConfirmed, host.isConfirmed(&batch), name)
	}
}
