package multiraft

// A damaged replica has lost its rows in a salvage, and has kept its log, term and vote. It runs no Raft node until a
// peer has sent it a snapshot that its log continues. See docs/internals/formats/raft.md#damaged-tables.

import (
	"math"
	"math/rand/v2"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// messageTypeSnapshotRequest extends raftpb.MessageType, and is never given to Raft. Index is the least index that
// the sender accepts from an unconfirmed replica.
const messageTypeSnapshotRequest raftpb.MessageType = 65

// snapshotRequestTicks is the least interval between two requests of one replica.
const snapshotRequestTicks = 10

// conflictRequestTicks replaces snapshotRequestTicks after a snapshot of another history.
const conflictRequestTicks = 1200

// replicaDamage is owned by the event loop.
type replicaDamage struct {
	// hasLogPosition is false if the log was empty at the start. Only the lost rows then held the last index.
	hasLogPosition bool
	// hasHistoryIDs means that the group's history spans cover its log.
	hasHistoryIDs   bool
	nextRequestTick int64
}

// makeDamageKey returns the key of the record that names a damaged replica. A snapshot replaces it.
func makeDamageKey(groupID protocol.GroupID) []byte {
	return append(makeGroupKey(groupID, keyTagAppliedState), 3)
}

func (g *group) hasDamageRecord(reader pebble.Reader) (bool, error) {
	replicaID, err := readReplicaRecord(reader, makeDamageKey(g.GroupID))
	return replicaID == g.ReplicaID, err
}

func (g *group) getTruncatedIndex() uint64 {
	firstIndex, _ := g.log.FirstIndex() // It cannot fail.
	return firstIndex - 1
}

// startDamagedReplica takes the place of startNode.
func (l *eventLoop) startDamagedReplica(g *group) {
	g.damage = &replicaDamage{hasLogPosition: g.log.GetLastIndex() > g.getTruncatedIndex()}
	g.configuration = newConfiguration(&raftpb.ConfState{}, 0, 0)
	// The snapshot will hold the committed entries, so they need not keep the shared log from being truncated.
	g.flushedIndex = max(g.log.HardState().Commit, g.getTruncatedIndex())
	l.publishView(g)
}

// loadSalvagedHistory starts the history of a damaged replica, if the salvage has kept a record that the log continues.
func (g *group) loadSalvagedHistory(reader pebble.Reader) error {
	decoder, err := readComparisonRecord(reader, makeDamageKey(g.GroupID))
	if err != nil {
		return err
	}
	decoder.ReadUint() // The replica ID.
	if !decoder.HasMore() {
		return nil
	}
	appliedIndex := decoder.ReadUint()
	if (decoder.Err != nil) || (appliedIndex < g.getMinSnapshotIndex()) {
		return decoder.Err
	}
	g.damage.hasHistoryIDs = true
	return g.startHistory(appliedIndex)
}

// getMinSnapshotIndex returns the least index from which the log of a damaged replica is known to continue.
func (g *group) getMinSnapshotIndex() uint64 {
	if !g.damage.hasLogPosition {
		return math.MaxUint64
	}
	return g.getTruncatedIndex()
}

// requestSnapshot answers a leader or a candidate. A damaged replica knows no configuration, so it cannot ask first.
func (l *eventLoop) requestSnapshot(g *group, m *incomingMessage) {
	isFromSource := (m.messageType == raftpb.MsgHeartbeat) || (m.messageType == raftpb.MsgPreVote)
	if !isFromSource || g.isFenced.Load() || (l.tickCount < g.damage.nextRequestTick) {
		return
	}
	g.damage.nextRequestTick = l.tickCount + snapshotRequestTicks
	l.sendMessage(g, &raftpb.Message{
		Type: messageTypeSnapshotRequest.Enum(), To: &m.from, From: &g.ReplicaID, Term: &m.term,
		Index: new(g.getMinSnapshotIndex()),
	})
}

// newConfirmedTransferID returns an ID whose upper half is that of the receiver's incarnation. It tells the receiver
// that the snapshot holds every entry that was committed before that incarnation began.
func newConfirmedTransferID(incarnation uint64) uint64 { return incarnation ^ uint64(rand.Uint32()) }

// acceptRequestedSnapshot ends the damage of g if the snapshot and the log together hold all that g has acknowledged.
func (h *Host) acceptRequestedSnapshot(g *group, snapshot *incomingSnapshot) bool {
	isConfirmed := (snapshot.next.transferID >> 32) == (h.incarnation >> 32)
	if g.isFenced.Load() || (!isConfirmed && (snapshot.state.index < g.getMinSnapshotIndex())) {
		return false
	}
	if g.damage.hasHistoryIDs && g.contradictsSnapshot(snapshot) {
		g.damage.nextRequestTick = h.loop.tickCount + conflictRequestTicks
		h.options.Logger.Error("a damaged replica refuses a snapshot of another history after a rollback; "+
			"if the group has a leader, start this server with an empty data directory", "group_id", g.GroupID)
		return false
	}
	g.damage = nil
	g.flushedIndex = min(g.flushedIndex, snapshot.state.index)
	return true
}

// receiveSnapshotRequest sends one snapshot at a time: from a leader after a confirmed read, and otherwise only if the
// group has no leader. The damaged replica repeats a request that is ignored.
func (l *eventLoop) receiveSnapshotRequest(g *group, m *incomingMessage) {
	h := l.host
	isLeader := g.leadership != nil
	canReplaceLeader := (g.leaderID == raft.None) && (g.appliedIndex.Load() >= m.index)
	if (!isLeader && !canReplaceLeader) || g.isSendingRequestedSnapshot || g.isInMinority.Load() {
		return
	}
	nodeID := getNodeID(m.from)
	hasSlot := l.snapshotAdmission.acquireSlot(g, nodeID)
	if !hasSlot {
		return
	}
	g.isSendingRequestedSnapshot = true
	h.tasks.Go(func() {
		err := h.sendRequestedSnapshot(g, m, isLeader)
		if err != nil {
			h.options.Logger.Warn("requested snapshot was not sent",
				"group_id", g.GroupID, "peer_node_id", nodeID, "error", err)
		} else {
			h.metrics.sentSnapshots.Inc()
		}
		h.inbox.addCommand(func() {
			g.isSendingRequestedSnapshot = false
			l.releaseSnapshotSlot(nodeID)
		})
	})
}

func (h *Host) sendRequestedSnapshot(g *group, request *incomingMessage, isLeader bool) error {
	transferID := newRandomID()
	if isLeader {
		result := make(chan error, 1)
		h.ConfirmRead(g.GroupID, func(err error) { result <- err })
		err := h.waitForResult(result)
		if err != nil {
			return err
		}
		transferID = newConfirmedTransferID(request.incarnation)
	}
	return h.sendSnapshot(g, anyTerm, request.from, transferID, &atomic.Int64{})
}
