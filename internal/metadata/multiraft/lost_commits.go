package multiraft

// After a rollback that no node witnessed, a quorum can commit other entries in place of those that a stopped replica
// has committed. Both histories may then hold acknowledged writes, so only an operator can choose. The replica that
// finds this keeps its state, and suspends its group for as long as it runs.
// See docs/internals/formats/raft.md#lost-commits.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// messageTypeLostCommits extends raftpb.MessageType, and is never given to Raft. It suspends the receiver.
const messageTypeLostCommits raftpb.MessageType = 66

// suspensionTicks is the duration of a suspension after the last message of messageTypeLostCommits.
const suspensionTicks = 6 * ticksPerRaftTick

// makeLostCommitsKey returns the key of the record that names a replica whose commits the others have lost.
func makeLostCommitsKey(groupID protocol.GroupID) []byte {
	return append(makeGroupKey(groupID, keyTagAppliedState), 4)
}

// makeTermStartPrefix returns the prefix of the records that hold the first position of each term.
func makeTermStartPrefix(groupID protocol.GroupID) []byte {
	return append(makeGroupKey(groupID, keyTagAppliedState), 5)
}

func (g *group) loadLostCommitsRecord(reader pebble.Reader) error {
	replicaID, err := readReplicaRecord(reader, makeLostCommitsKey(g.GroupID))
	g.hasLostCommits.Store(replicaID == g.ReplicaID)
	return err
}

// deleteHistoryRecords begins a generation, whose positions are not comparable with those of its source.
func deleteHistoryRecords(db *pebble.DB, groupID protocol.GroupID) error {
	return db.DeleteRange(makeLostCommitsKey(groupID), append(makeTermStartPrefix(groupID), 0xff, 0), pebble.NoSync)
}

// recordTermStart applies an empty entry, such as begins a term. A snapshot then shows where its history could differ
// from the receiver's. Any subset of the records is valid, so the replicas need not agree on them, and they belong to
// no revision.
func (h *Host) recordTermStart(batch *pebble.Batch, g *group, entry *raftpb.Entry) error {
	previousTerm, err := readAppliedTerm(batch, g)
	if (err != nil) || (previousTerm == entry.GetTerm()) {
		return err
	}
	key := binary.BigEndian.AppendUint64(makeTermStartPrefix(g.GroupID), entry.GetTerm())
	value := codec.AppendUints(nil, comparisonVersion, entry.GetTerm(), entry.GetIndex(), previousTerm)
	return batch.Set(key, value, nil)
}

// readAppliedTerm returns the term of the last entry that batch reflects, also in the middle of an applyTask.
func readAppliedTerm(batch *pebble.Batch, g *group) (uint64, error) {
	// A bootstrapped replica has no applied state until its first task ends.
	state := appliedState{index: 1, term: 1}
	encoded, closer, err := batch.Get(g.appliedStateKey)
	if err == nil {
		state, err = decodeAppliedState(encoded)
		err = errors.Join(err, closer.Close())
	}
	if (err != nil) && !errors.Is(err, pebble.ErrNotFound) {
		return 0, err
	}
	// state precedes the task. A term that has begun since then has a record.
	latest, err := readTermStartRecords(batch, g.GroupID, 1)
	if (len(latest) > 0) && (latest[0].Index > state.index) {
		return latest[0].Term, err
	}
	return state.term, err
}

// collectTermStart keeps the position in a row of the snapshot, if that is a record of recordTermStart.
func (s *incomingSnapshot) collectTermStart(prefix, key, value []byte) error {
	if !bytes.HasPrefix(key, prefix) {
		return nil
	}
	decoder, err := newComparisonDecoder(value)
	if err != nil {
		return err
	}
	s.termStarts = append(s.termStarts, logPosition{term: decoder.ReadUint(), index: decoder.ReadUint()})
	return decoder.Err
}

// contradictsCommits reports whether no log can hold both an entry at position and g's committed entries.
// The terms in a log never decrease.
func (g *group) contradictsCommits(position logPosition) bool {
	index := min(max(position.index, g.getTruncatedIndex()), g.log.HardState().Commit)
	term, err := g.log.Term(index)
	if (err != nil) || (term == 0) || (position.term == 0) {
		return false
	}
	return ((position.index <= index) && (position.term > term)) ||
		((position.index >= index) && (position.term < term))
}

func (l *eventLoop) isSuspended(g *group) bool {
	return g.hasLostCommits.Load() || (l.tickCount < g.suspensionEndTick)
}

// admitMessage reports whether m may be processed further.
func (l *eventLoop) admitMessage(g *group, m *incomingMessage) bool {
	if m.messageType == messageTypeLostCommits {
		l.receiveLostCommits(g, m)
		return false
	}
	if l.isSuspended(g) || !l.admitHistory(g, m) {
		return false
	}
	// Raft compares the terms of an append that begins above the commit index. It answers a deposed leader with its
	// term, and that replica then finds the contradiction itself.
	state := g.log.HardState()
	if (m.messageType != raftpb.MsgApp) || (m.index > state.Commit) || (m.term < state.Term) {
		return true
	}
	position := logPosition{term: m.logTerm, index: m.index}
	for entries := m.message.Entries; !g.contradictsCommits(position); entries = entries[1:] {
		if len(entries) == 0 {
			return true
		}
		position = logPosition{term: entries[0].GetTerm(), index: entries[0].GetIndex()}
	}
	if position.index <= m.commit {
		l.recordLostCommits(g, position)
	}
	// Raft would answer that the logs match up to the commit index.
	return false
}

// checkSnapshotHistory fails if the snapshot would replace committed entries of g by others.
func (l *eventLoop) checkSnapshotHistory(g *group, snapshot *incomingSnapshot) error {
	positions := append([]logPosition{{term: snapshot.state.term, index: snapshot.state.index}}, snapshot.termStarts...)
	conflictIndex := slices.IndexFunc(positions, g.contradictsCommits)
	// A snapshot of an earlier term may be from the replica with the lost commits.
	if (conflictIndex >= 0) && (snapshot.state.term >= g.log.HardState().Term) {
		l.recordLostCommits(g, positions[conflictIndex])
	}
	hasOtherHistory := g.hasComparableHistory() && g.contradictsSnapshot(snapshot)
	if (conflictIndex >= 0) || g.hasLostCommits.Load() || hasOtherHistory {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"the snapshot of group %d lacks entries that this replica has committed", g.GroupID)
	}
	return nil
}

// recordLostCommits is called when another replica has committed an entry at position that contradicts g's commits.
func (l *eventLoop) recordLostCommits(g *group, position logPosition) {
	h := l.host
	if g.hasLostCommits.Load() {
		return
	}
	g.hasLostCommits.Store(true)
	h.options.Logger.Error("the other replicas have lost entries that this one has committed; the group is suspended",
		"group_id", g.GroupID, "commit_index", g.log.HardState().Commit, "conflict_index", position.index)
	h.tasks.Go(func() { h.saveReplicaRecord(g, makeLostCommitsKey(g.GroupID), &g.hasLostCommits) })
	l.enforceSuspension(g)
}

func (l *eventLoop) receiveLostCommits(g *group, m *incomingMessage) {
	if !slices.Contains(g.configuration.replicaIDs, m.from) {
		return
	}
	if !l.isSuspended(g) {
		l.host.options.Logger.Error("a peer has commits that this replica lacks; the group is suspended",
			"group_id", g.GroupID, "peer_node_id", getNodeID(m.from))
	}
	g.suspensionEndTick = l.tickCount + suspensionTicks
	if g.leadership != nil {
		l.stepDown(g)
	}
}

// enforceSuspension takes the place of a suspended replica's tick.
func (l *eventLoop) enforceSuspension(g *group) {
	if g.leadership != nil {
		l.stepDown(g)
	} else if g.leaderID != raft.None {
		l.forgetLeader(g)
	}
	if !g.hasLostCommits.Load() {
		return
	}
	for _, replicaID := range g.configuration.replicaIDs {
		l.sendMessage(g, &raftpb.Message{
			Type: messageTypeLostCommits.Enum(), To: &replicaID, From: &g.ReplicaID, Term: new(g.log.HardState().Term),
		})
	}
}

// recordCommitIndex is called once per tick. While a replica is down, the others may become the only evidence of their
// last commits, so the commit index does not wait for the next entry to become durable.
func (l *eventLoop) recordCommitIndex(g *group) {
	isDown := func(replicaID uint64) bool { return !l.isReplicaLive(g, replicaID) }
	if g.log.HasUnrecordedCommit() && slices.ContainsFunc(g.configuration.replicaIDs, isDown) {
		g.log.RecordCommit()
	}
}
