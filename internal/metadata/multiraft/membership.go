package multiraft

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// configuration is an immutable Raft configuration. Its lists are sorted.
type configuration struct {
	// outgoingVoters is empty unless the configuration is joint.
	voters, outgoingVoters, learners []uint64
	replicaIDs                       []uint64 // the union of the three
	// epoch is that of the last change. completedEpoch is the last one whose voters were reached.
	epoch, completedEpoch uint64
}

func newConfiguration(members *raftpb.ConfState, epoch, completedEpoch uint64) *configuration {
	replicaIDs := slices.Concat(members.Voters, members.VotersOutgoing, members.Learners)
	slices.Sort(replicaIDs)
	return &configuration{
		members.Voters, members.VotersOutgoing, members.Learners, slices.Compact(replicaIDs), epoch, completedEpoch,
	}
}

func (c *configuration) makeConfState() *raftpb.ConfState {
	return &raftpb.ConfState{Voters: c.voters, VotersOutgoing: c.outgoingVoters, Learners: c.learners}
}

func (c *configuration) isInitialized() bool { return len(c.voters) > 0 }

func (c *configuration) isVoter(replicaID uint64) bool {
	return slices.Contains(c.voters, replicaID) || slices.Contains(c.outgoingVoters, replicaID)
}

// hasQuorum reports whether the counted replicas are a majority of the voters, and of the outgoing voters if there are
// any.
func (c *configuration) hasQuorum(isCounted func(replicaID uint64) bool) bool {
	return hasMajority(c.voters, isCounted) && (len(c.outgoingVoters) == 0 || hasMajority(c.outgoingVoters, isCounted))
}

// allowsUnanimity is false if the voters or the outgoing voters are one replica. Its old copy would be their quorum.
func (c *configuration) allowsUnanimity() bool {
	return (len(c.voters) > 1) && (len(c.outgoingVoters) != 1)
}

// isSoleVoter reports whether replicaID is the only voter, or the only outgoing voter.
func (c *configuration) isSoleVoter(replicaID uint64) bool {
	return slices.Equal(c.voters, []uint64{replicaID}) || slices.Equal(c.outgoingVoters, []uint64{replicaID})
}

// isUnanimous reports whether every voter is counted, and that suffices for a decision.
func (c *configuration) isUnanimous(isCounted func(replicaID uint64) bool) bool {
	return c.allowsUnanimity() && !slices.ContainsFunc(c.replicaIDs, func(replicaID uint64) bool {
		return c.isVoter(replicaID) && !isCounted(replicaID)
	})
}

func hasMajority(voters []uint64, isCounted func(replicaID uint64) bool) bool {
	count := 0
	for _, replicaID := range voters {
		if isCounted(replicaID) {
			count++
		}
	}
	return count > len(voters)/2
}

// normalizeVoters returns a sorted copy of voterIDs, which must be on distinct nodes.
func normalizeVoters(voterIDs []uint64) ([]uint64, error) {
	voters := slices.Sorted(slices.Values(voterIDs))
	isValid := len(voters) > 0
	for i, replicaID := range voters {
		nodeID := getNodeID(replicaID)
		isValid = isValid && nodeID != 0 && nodeID != math.MaxUint32 && (i == 0 || nodeID != getNodeID(voters[i-1]))
	}
	if !isValid {
		return nil, fmt.Errorf("replica IDs are %#x, expected at least one, on distinct nodes with valid IDs", voterIDs)
	}
	return voters, nil
}

type desiredMembership struct {
	epoch  uint64
	voters []uint64
}

// SetMembership sets the voters that the local replica works toward whenever it
// leads. It never blocks. An epoch below the configuration's, or below that of an
// earlier call, is ignored. The setting is not persistent.
func (h *Host) SetMembership(groupID protocol.GroupID, epoch uint64, voterIDs []uint64) {
	voters, err := normalizeVoters(voterIDs)
	if err != nil {
		h.options.Logger.Error("ignoring invalid membership", "group_id", groupID, "epoch", epoch, "error", err)
		return
	}
	h.inbox.addCommand(func() {
		g := h.getGroup(groupID)
		if g != nil && epoch >= g.desired.epoch {
			g.desired = desiredMembership{epoch, voters}
			h.loop.advanceMembership(g)
		}
	})
}

// advanceMembership proposes the next step toward the desired voters, if one is due.
func (l *eventLoop) advanceMembership(g *group) {
	leader := g.leadership
	current := g.configuration
	desired := g.desired
	if leader == nil || !leader.isEstablished || leader.isChangingConfiguration || leader.isTransferring {
		return
	}
	if len(current.outgoingVoters) > 0 {
		if slices.Contains(current.voters, g.ReplicaID) {
			l.proposeChange(g, &raftpb.ConfChangeV2{}, current.epoch, false) // Leaves the joint configuration.
		} else {
			l.transferLeadership(g, current.isVoter)
		}
		return
	}
	if desired.voters == nil || desired.epoch < current.epoch || desired.epoch <= current.completedEpoch {
		return
	}
	proposeSingle := func(changeType raftpb.ConfChangeType, replicaID uint64, isFinal bool) {
		l.proposeChange(
			g, &raftpb.ConfChangeV2{Changes: makeChanges(changeType, []uint64{replicaID})}, desired.epoch, isFinal,
		)
	}
	obsolete := subtractIDs(current.learners, desired.voters)
	missing := subtractIDs(desired.voters, current.replicaIDs)
	switch {
	case len(obsolete) > 0:
		proposeSingle(raftpb.ConfChangeRemoveNode, obsolete[0], false)
	case len(missing) > 0:
		proposeSingle(raftpb.ConfChangeAddLearnerNode, missing[0], false)
	case slices.Equal(current.voters, desired.voters):
		proposeSingle(raftpb.ConfChangeUpdateNode, g.ReplicaID, true) // Only records the epoch.
	default:
		l.replaceVoters(g)
	}
}

// replaceVoters enters a joint configuration once every learner has caught up and
// the desired voters have a healthy majority. Voters that leave may be dead.
func (l *eventLoop) replaceVoters(g *group) {
	current := g.configuration
	desired := g.desired
	healthy := l.listHealthyReplicas(g)
	if len(subtractIDs(current.learners, healthy)) > 0 || !hasMajority(desired.voters, func(replicaID uint64) bool {
		return slices.Contains(healthy, replicaID)
	}) {
		return
	}
	changes := slices.Concat(
		makeChanges(raftpb.ConfChangeAddNode, current.learners),
		makeChanges(raftpb.ConfChangeRemoveNode, subtractIDs(current.voters, desired.voters)),
	)
	l.proposeChange(
		g, &raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(), Changes: changes},
		desired.epoch, false,
	)
}

func subtractIDs(replicaIDs, excludedIDs []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(replicaIDs), func(replicaID uint64) bool {
		return slices.Contains(excludedIDs, replicaID)
	})
}

func makeChanges(changeType raftpb.ConfChangeType, replicaIDs []uint64) (changes []*raftpb.ConfChangeSingle) {
	for _, replicaID := range replicaIDs {
		changes = append(changes, &raftpb.ConfChangeSingle{Type: &changeType, NodeId: &replicaID})
	}
	return changes
}

// proposeChange proposes change with the epochs that the configuration will have.
func (l *eventLoop) proposeChange(g *group, change *raftpb.ConfChangeV2, epoch uint64, isFinal bool) {
	completedEpoch := g.configuration.completedEpoch
	if isFinal {
		completedEpoch = epoch
	}
	change.Context = codec.AppendUints(nil, epoch, completedEpoch)
	status := g.node.BasicStatus()
	if status.RaftState == raft.StateLeader && status.GetTerm() == g.leadership.term {
		l.proposeHistoryID(g)
		g.leadership.isChangingConfiguration = g.node.ProposeConfChange(change) == nil
		l.markDirty(g)
	}
}

// applyConfigurationChange activates a committed change. The applier stores the result with the entry.
func (l *eventLoop) applyConfigurationChange(g *group, entry *raftpb.Entry) {
	change := &raftpb.ConfChangeV2{}
	err := proto.Unmarshal(entry.Data, change)
	if err != nil {
		panic(fmt.Errorf("decode configuration change %d of group %d: %w", entry.GetIndex(), g.GroupID, err))
	}
	decoder := codec.Decoder{Remaining: change.Context}
	if change.LeaveJoint() && !slices.Contains(g.configuration.voters, g.ReplicaID) {
		l.nominateSuccessor(g)
	}
	g.configuration = newConfiguration(g.node.ApplyConfChange(change), decoder.ReadUint(), decoder.ReadUint())
	l.arePeersStale = true
	if g.leadership != nil {
		l.updateHealth(g)
		l.stepLocal(g, raftpb.MsgBeat) // Reaches a new learner, and announces the commit.
	}
	l.publishView(g)
	l.markDirty(g)
}

// nominateSuccessor makes the remaining voter with the longest log campaign, if g is a leader that is about to apply
// its own removal. That happens if it was elected with the entry in its log. Raft then steps down without a message.
func (l *eventLoop) nominateSuccessor(g *group) {
	status := g.node.Status()
	if status.RaftState != raft.StateLeader {
		return
	}
	successorID := slices.MaxFunc(g.configuration.voters, func(a, b uint64) int {
		return cmp.Compare(status.Progress[a].Match, status.Progress[b].Match)
	})
	l.sendMessage(g, &raftpb.Message{
		Type: raftpb.MsgTimeoutNow.Enum(), From: &g.ReplicaID, To: &successorID, Term: status.Term,
	})
}
