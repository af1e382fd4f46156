package multiraft

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	snapshotChunkBytes   = 1 << 20
	snapshotChunkTimeout = time.Minute
	maxOutgoingSnapshots = 8
	anyTerm              = 0
)

// chunkHeader starts the body of a kindSnapshotChunk batch. Keys and values follow.
type chunkHeader struct {
	groupID                         protocol.GroupID
	replicaID, transferID, sequence uint64
}

// Flag of a kindSnapshotChunk batch.
const flagLastChunk = 1

// snapshotAdmission divides maxOutgoingSnapshots among the nodes that are receiving one. A node gets its share even
// while another exceeds it, so a hung or slow receiver blocks no other. The zero value has no receiver.
type snapshotAdmission struct {
	// activeCounts holds no 0.
	activeCounts map[protocol.NodeID]int
	// waitingGroups holds the groups that were refused a slot, by receiver.
	waitingGroups map[protocol.NodeID]map[*group]bool
}

// acquireSlot reports whether g may send to nodeID now. If so, the caller later calls releaseSnapshotSlot.
func (a *snapshotAdmission) acquireSlot(g *group, nodeID protocol.NodeID) bool {
	if a.activeCounts == nil {
		a.activeCounts, a.waitingGroups = map[protocol.NodeID]int{}, map[protocol.NodeID]map[*group]bool{}
	}
	activeCount := a.activeCounts[nodeID]
	if (activeCount == 0) || (activeCount < maxOutgoingSnapshots/len(a.activeCounts)) {
		a.activeCounts[nodeID]++
		delete(a.waitingGroups[nodeID], g)
		return true
	}
	if a.waitingGroups[nodeID] == nil {
		a.waitingGroups[nodeID] = map[*group]bool{}
	}
	a.waitingGroups[nodeID][g] = true
	return false
}

// releaseSnapshotSlot sends a waiting group a heartbeat, whose response makes Raft ask again.
func (l *eventLoop) releaseSnapshotSlot(nodeID protocol.NodeID) {
	a := &l.snapshotAdmission
	a.activeCounts[nodeID]--
	if a.activeCounts[nodeID] == 0 {
		delete(a.activeCounts, nodeID)
	}
	for g := range a.waitingGroups[nodeID] {
		delete(a.waitingGroups[nodeID], g)
		if g.leadership != nil {
			l.stepLocal(g, raftpb.MsgBeat)
			return
		}
	}
}

// startSnapshot sends the snapshot that Raft asked for in the background, and reports the outcome.
func (l *eventLoop) startSnapshot(g *group, message *raftpb.Message) {
	h := l.host
	leader := g.leadership
	replicaID := message.GetTo()
	if leader == nil {
		return
	}
	nodeID := getNodeID(replicaID)
	hasSlot := l.snapshotAdmission.acquireSlot(g, nodeID)
	if !hasSlot {
		// Raft chooses a new index when it asks again. A snapshot that waited would need the log from its present one.
		g.node.ReportSnapshot(replicaID, raft.SnapshotFailure)
		return
	}
	sentBytes := &atomic.Int64{}
	leader.snapshotBytes[replicaID] = sentBytes
	h.tasks.Go(func() {
		startTime := time.Now()
		err := h.sendSnapshot(g, leader.term, replicaID, newRandomID(), sentBytes)
		isRefused := (err != nil) && (protocol.GetCode(err) == protocol.Code_DISK_FULL)
		if isRefused {
			h.inbox.addCommand(func() { l.releaseSnapshotSlot(nodeID) })
			h.waitAfterRefusal(time.Since(startTime))
		}
		h.inbox.addCommand(func() {
			if !isRefused {
				l.releaseSnapshotSlot(nodeID)
			}
			if g.leadership != leader {
				return
			}
			if err != nil {
				h.options.Logger.Warn(
					"snapshot was not sent", "group_id", g.GroupID, "peer_node_id", nodeID, "error", err,
				)
				g.node.ReportSnapshot(replicaID, raft.SnapshotFailure)
				return
			}
			h.metrics.sentSnapshots.Inc()
			g.node.ReportSnapshot(replicaID, raft.SnapshotFinish)
			l.stepLocal(g, raftpb.MsgBeat) // Its response resumes replication.
		})
	})
}

// openGroupIterator returns an iterator over a group's present keys, positioned at the first: the applied state.
func (h *Host) openGroupIterator(groupID protocol.GroupID) (*pebble.Iterator, error) {
	// Unlike a Pebble snapshot, an iterator is not affected by a later excision of the group.
	span := getGroupSpan(groupID)
	iterator, err := h.db.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	if err != nil {
		return nil, err
	}
	if !iterator.First() || !bytes.Equal(iterator.Key(), span.Start) {
		return nil, errors.Join(newNoReplicaError(groupID), iterator.Close())
	}
	return iterator, nil
}

// sendSnapshot streams a group's keys. It stops when the leadership of term ends, unless that is anyTerm.
func (h *Host) sendSnapshot(g *group, term, replicaID, transferID uint64, sentBytes *atomic.Int64) (err error) {
	iterator, err := h.openGroupIterator(g.GroupID)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	// One chunk is read while its predecessor is in flight. The receiver still gets them one at a time, in order.
	var chunk, sentChunk []byte
	var sender errgroup.Group
	defer func() { err = cmp.Or(sender.Wait(), err) }()
	nodeID := getNodeID(replicaID)
	for sequence := uint64(0); iterator.Valid(); sequence++ {
		chunk = codec.AppendUints(startBatch(chunk), uint64(g.GroupID), replicaID, transferID, sequence)
		chunk, err = appendRows(chunk, iterator, snapshotChunkBytes)
		err = cmp.Or(err, sender.Wait())
		if err != nil {
			return err
		}
		view := g.view.Load()
		if (term != anyTerm) && (!view.isElected || (view.term != term)) {
			return newNotLeaderError(g.GroupID, view.leaderID)
		}
		sentBytes.Add(int64(len(chunk)))
		var flags byte
		if !iterator.Valid() {
			flags = flagLastChunk
		}
		batch := h.finishBatch(chunk, nodeID, kindSnapshotChunk, flags)
		sender.Go(func() error { return h.sendChunk(nodeID, batch) })
		chunk, sentChunk = sentChunk, batch
	}
	return nil
}

func appendRows(chunk []byte, iterator *pebble.Iterator, targetBytes int) ([]byte, error) {
	for ; iterator.Valid() && len(chunk) < targetBytes; iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil {
			return nil, err
		}
		chunk = codec.AppendBytes(codec.AppendBytes(chunk, iterator.Key()), value)
	}
	return chunk, iterator.Error()
}

func (h *Host) sendChunk(nodeID protocol.NodeID, chunk []byte) error {
	ctx, cancel := context.WithTimeout(h.ctx, snapshotChunkTimeout)
	defer cancel()
	return h.options.Transport.SendSnapshotChunk(ctx, nodeID, chunk)
}
