package multiraft

import (
	"bytes"
	"math"
	"sync"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/base/invariants"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const neverTick = math.MinInt32

// contact is what the batches of one peer have shown.
type contact struct {
	incarnation uint64
	// The ticks of the last batch of any kind, with flagHasContact, and with flagSharesGroup.
	heardTick, liveTick, sharedTick int64
	refusesLeadership               bool
	isCatchingUp, lacksLease        bool
	spaceFlags                      byte
}

// peerTable is updated by Receive, so a backlog in the inbox cannot make a peer look silent.
type peerTable struct {
	mutex           sync.Mutex
	contacts        map[protocol.NodeID]*contact
	witnessedCounts map[uint64]uint64
}

func (t *peerTable) initialize(witnessedCounts map[uint64]uint64) {
	t.contacts = map[protocol.NodeID]*contact{}
	t.witnessedCounts = witnessedCounts
}

func newContact() *contact {
	return &contact{heardTick: neverTick, liveTick: neverTick, sharedTick: neverTick}
}

func (t *peerTable) recordBatch(header batchHeader, tick int64) (hasSpaceChanged bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if header.syncCount > t.witnessedCounts[header.storeID] {
		t.witnessedCounts[header.storeID] = header.syncCount
	}
	c := t.contacts[header.nodeID]
	if c == nil {
		c = newContact()
		t.contacts[header.nodeID] = c
	}
	c.heardTick = tick
	if header.kind != kindMessages {
		return false // Only batches from the event loop prove that it runs.
	}
	c.incarnation = header.incarnation
	c.refusesLeadership = header.flags&flagRefusesLeadership != 0
	c.isCatchingUp = header.flags&flagIsCatchingUp != 0
	c.lacksLease = header.flags&flagLacksLease != 0
	previousSpaceFlags := c.spaceFlags
	c.spaceFlags = header.flags & spaceFlagMask
	if header.flags&flagHasContact != 0 {
		c.liveTick = tick
	}
	if header.flags&flagSharesGroup != 0 {
		c.sharedTick = tick
	}
	return c.spaceFlags != previousSpaceFlags
}

// GetWitnessedCount returns the highest SyncCount that a batch from the store has
// carried, or 0. The counts become durable with the next log write.
func (h *Host) GetWitnessedCount(storeID uint64) uint64 {
	h.peers.mutex.Lock()
	defer h.peers.mutex.Unlock()
	return h.peers.witnessedCounts[storeID]
}

// Receive processes a batch from a peer's Transport.Send. It never blocks and does
// not retain batch. It may run a few ConfirmRead callbacks.
func (h *Host) Receive(batch []byte) error {
	header, body, err := parseBatch(batch)
	nodeID := protocol.NodeID(h.nodeID.Load())
	if err != nil || nodeID == 0 || !h.beginTask() {
		return err
	}
	defer h.tasks.Done()
	// An address may have passed to another server. Votes and commit indexes are valid for their addressee only.
	if header.toNodeID != nodeID {
		return newBatchError("it is addressed to node %d, but this is node %d", header.toNodeID, nodeID)
	}
	err = h.checkSender(header)
	if err != nil {
		return err
	}
	hasSpaceChanged := h.peers.recordBatch(header, h.tickCount.Load())
	if hasSpaceChanged {
		h.inbox.addCommand(h.loop.publishFullNodes)
	}
	switch header.kind {
	case kindMessages:
		messages, err := decodeMessages(bytes.Clone(body), header.nodeID, nodeID)
		for _, m := range messages {
			m.storeID, m.incarnation, m.syncCount = header.storeID, header.incarnation, header.syncCount
		}
		if len(messages) > 0 && !h.inbox.addMessages(messages, len(body)) {
			h.metrics.drops.Inc()
		}
		return err
	case kindConfirmRequest:
		return h.answerConfirmRequest(header, body)
	case kindConfirmResponse:
		return h.reads.receiveResponse(header, body)
	}
	return newBatchError("unknown kind %d", header.kind)
}

// checkSender compares store IDs, because every genesis assigns the same node IDs and replica IDs.
func (h *Host) checkSender(header batchHeader) error {
	if h.options.IsStoreListed(header.nodeID, header.storeID) {
		return nil
	}
	return protocol.Errorf(protocol.Code_STALE_MAP,
		"the cluster map does not list store %016x for node %d", header.storeID, header.nodeID)
}

// peer is the event loop's state of another node.
type peer struct {
	nodeID      protocol.NodeID
	contact     contact // as of the last tick
	sharesGroup bool
	// isLive: batches pass in both directions. It affects only timing, never safety.
	isLive bool
	// hasChanged: during this tick the peer became live, became silent or restarted.
	hasChanged, hasRestarted bool
	batch                    []byte
	isBatchQueued            bool
}

func (l *eventLoop) getPeer(nodeID protocol.NodeID) *peer {
	p := l.peers[nodeID]
	if p == nil {
		p = &peer{nodeID: nodeID, contact: *newContact(), batch: startBatch(nil)}
		l.peers[nodeID] = p
	}
	return p
}

// isReplicaLive reports whether a replica is g itself or is on another, live node.
func (l *eventLoop) isReplicaLive(g *group, replicaID uint64) bool {
	p := l.peers[getNodeID(replicaID)]
	return replicaID == g.ReplicaID || (p != nil && p.isLive)
}

func (l *eventLoop) hasLiveQuorum(g *group) bool {
	return g.configuration.hasQuorum(func(replicaID uint64) bool { return l.isReplicaLive(g, replicaID) })
}

// hasTimedOut reports whether a peer is no longer live after silentTicks.
func (l *eventLoop) hasTimedOut(nodeID protocol.NodeID, silentTicks int64) bool {
	return silentTicks > peerTimeoutTicks ||
		(silentTicks > unreachableTimeoutTicks && !l.host.options.Transport.IsReachable(nodeID))
}

// tickPeers updates liveness, queues one heartbeat per peer, and reports whether any peer changed.
func (l *eventLoop) tickPeers() (hasChanges bool) {
	if l.arePeersStale {
		l.findSharingPeers()
	}
	table := &l.host.peers
	table.mutex.Lock()
	for nodeID, c := range table.contacts {
		p := l.getPeer(nodeID)
		isLive := !l.hasTimedOut(nodeID, l.tickCount-c.liveTick)
		p.hasRestarted = p.contact.incarnation != 0 && p.contact.incarnation != c.incarnation
		p.hasChanged = p.hasRestarted || isLive != p.isLive
		p.contact = *c
		p.isLive = isLive
	}
	table.mutex.Unlock()
	for _, p := range l.peers {
		if p.hasChanged {
			hasChanges = true
			l.host.options.Logger.Info(
				"Raft peer changed", "peer_node_id", p.nodeID, "is_live", p.isLive, "has_restarted", p.hasRestarted,
			)
		}
		if p.sharesGroup || l.tickCount-p.contact.sharedTick <= peerTimeoutTicks {
			l.queueBatch(p)
		}
	}
	return hasChanges
}

func (l *eventLoop) findSharingPeers() {
	l.arePeersStale = false
	for _, p := range l.peers {
		p.sharesGroup = false
	}
	for _, g := range *l.host.groups.Load() {
		for _, replicaID := range g.configuration.replicaIDs {
			nodeID := getNodeID(replicaID)
			if nodeID != getNodeID(g.ReplicaID) {
				l.getPeer(nodeID).sharesGroup = true
			}
		}
	}
}

// sendMessage adds message to its peer's batch.
func (l *eventLoop) sendMessage(g *group, message *raftpb.Message) {
	nodeID := getNodeID(message.GetTo())
	if nodeID == getNodeID(g.ReplicaID) {
		return // The addressee is a former replica on this node.
	}
	if message.GetTo() == raft.None {
		return // It answers the heartbeat of raiseCommitIndex.
	}
	if isElectionMessage(message.GetType()) {
		g.attachCommitPosition(message)
	}
	g.addressVote(message)
	g.noteAcknowledgement(message)
	claim, isCurrent := l.makeHistoryClaim(g, message)
	if !isCurrent {
		return
	}
	commitIndex := l.computeAnnouncedIndex(g, message)
	if invariants.Enabled {
		g.assertMessage(message, commitIndex)
	}
	p := l.getPeer(nodeID)
	p.batch = appendMessage(p.batch, g.GroupID, message, commitIndex, claim)
	if len(p.batch) >= targetBatchBytes {
		l.sendBatch(p)
	} else {
		l.queueBatch(p)
	}
}

func (l *eventLoop) queueBatch(p *peer) {
	if !p.isBatchQueued {
		p.isBatchQueued = true
		l.queuedPeers = append(l.queuedPeers, p)
	}
}

func (l *eventLoop) sendQueuedBatches() {
	for _, p := range l.queuedPeers {
		p.isBatchQueued = false
		l.sendBatch(p)
	}
	l.queuedPeers = l.queuedPeers[:0]
}

func (l *eventLoop) sendBatch(p *peer) {
	flags := l.getSpaceFlags()
	if l.tickCount-p.contact.heardTick <= peerTimeoutTicks {
		flags |= flagHasContact
	}
	if l.refusesLeadership() || l.isLogSlow() {
		flags |= flagRefusesLeadership
	}
	if p.sharesGroup {
		flags |= flagSharesGroup
	}
	if l.host.IsCatchingUp() {
		flags |= flagIsCatchingUp
	}
	if l.lacksLease() {
		flags |= flagLacksLease
	}
	l.host.options.Transport.Send(p.nodeID, l.host.finishBatch(p.batch, p.nodeID, kindMessages, flags))
	p.batch = startBatch(p.batch)
}
