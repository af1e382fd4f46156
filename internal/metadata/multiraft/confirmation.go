package multiraft

import (
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// On a slow network, up to overlappingRoundCount evenly spaced rounds are in flight, so that a read does not wait for
// the previous one. On a fast one, a round follows the previous one's response. See journal/metadata-mechanisms.md.
const (
	overlappingRoundCount = 4
	minOverlapDelay       = 500 * time.Microsecond
)

// A round asks each peer once whether this host still leads the groups that have
// pending reads. It gives the guarantee of Raft's ReadIndex: a quorum had not
// entered a higher term at some moment after the reads arrived.
type round struct {
	id           uint64
	batches      []readBatch
	pendingCount int
	startTime    time.Time
	hasResponse  bool
	// quorumNodeIDs is nil unless the round was first sent only to these peers.
	quorumNodeIDs []protocol.NodeID
}

type confirmationState struct {
	// A round is identified by the host's incarnation and its ID.
	lastRoundID uint64
	rounds      map[uint64]*round
	// isAwaitingResponse holds back the next round until the last one gets a response, a tick passes, or
	// overlapDelay has passed since lastStartTime.
	isAwaitingResponse bool
	lastStartTime      time.Time
	overlapDelay       time.Duration
	requests           map[protocol.NodeID]*confirmRequest
	// witnessesNeeded wakes runWitnessRounds.
	witnessesNeeded chan struct{}
	roundHedging
}

type confirmRequest struct{ batch []byte }

func (c *confirmationState) initialize() {
	c.rounds = map[uint64]*round{}
	c.requests = map[protocol.NodeID]*confirmRequest{}
	c.witnessesNeeded = make(chan struct{}, 1)
	c.lastConfirmedRoundIDs = map[protocol.NodeID]uint64{}
}

func (c *confirmationState) getOverlapDelay() time.Duration {
	return max(c.overlapDelay, minOverlapDelay)
}

// isConfirmed reports whether a quorum of verified stores or all voters have confirmed the term of batch. The leader
// is one of them. An unverified store may have forgotten a higher term.
func (h *Host) isConfirmed(batch *readBatch) bool {
	if h.needsWitnesses(batch) {
		return batch.isWitnessed
	}
	members := batch.view.configuration
	hasConfirmed := func(replicaID uint64) bool {
		return (replicaID == batch.group.ReplicaID) || slices.Contains(batch.confirmedBy, replicaID)
	}
	isCounted := func(replicaID uint64) bool {
		if replicaID == batch.group.ReplicaID {
			return h.IsVerified()
		}
		return hasConfirmed(replicaID) && !slices.Contains(batch.unverifiedIDs, replicaID)
	}
	return members.hasQuorum(isCounted) || members.isUnanimous(hasConfirmed)
}

// addConfirmation reports whether it has changed batch.
func (batch *readBatch) addConfirmation(replicaID uint64, isVerified bool) bool {
	if !slices.Contains(batch.confirmedBy, replicaID) {
		batch.confirmedBy = append(batch.confirmedBy, replicaID)
		if !isVerified {
			batch.unverifiedIDs = append(batch.unverifiedIDs, replicaID)
		}
		return true
	}
	index := slices.Index(batch.unverifiedIDs, replicaID)
	if !isVerified || (index < 0) {
		return false
	}
	batch.unverifiedIDs = slices.Delete(batch.unverifiedIDs, index, index+1)
	return true
}

// startRound sends a round for all queued reads, unless one is awaited. A read
// never joins a round that was already sent. The caller holds the mutex.
func (r *readTracker) startRound() {
	c := &r.confirmation
	isHeld := c.isAwaitingResponse && (time.Since(c.lastStartTime) < c.getOverlapDelay())
	if isHeld || (len(r.queuedGroups) == 0) {
		return
	}
	c.lastRoundID++
	started := &round{
		id: c.lastRoundID, batches: make([]readBatch, len(r.queuedGroups)), pendingCount: len(r.queuedGroups),
	}
	tick := r.host.tickCount.Load()
	for slot, g := range r.queuedGroups {
		started.batches[slot] = newReadBatch(g, tick)
		started.batches[slot].callbacks = slices.Concat(g.reads.queuedRowReads, g.reads.queued)
		started.batches[slot].rowReadCount = len(g.reads.queuedRowReads)
		g.reads.queuedRowReads = resetSlice(g.reads.queuedRowReads)
		g.reads.queued = nil
		r.completeDecidedBatch(started, &started.batches[slot])
	}
	r.queuedGroups = resetSlice(r.queuedGroups)
	if started.pendingCount > 0 {
		c.rounds[started.id] = started
		c.isAwaitingResponse = true
		started.startTime = time.Now()
		c.lastStartTime = started.startTime
		r.sendFirstRequests(started)
		r.host.metrics.readRounds.Inc()
	}
}

// completeDecidedBatch removes batch from its round if its leadership is confirmed or lost.
func (r *readTracker) completeDecidedBatch(round *round, batch *readBatch) {
	view := batch.group.view.Load()
	switch {
	case !batch.view.isElected || !view.isElected || view.term != batch.view.term:
		r.redirectLocked(batch)
	case r.host.isConfirmed(batch) && batch.group.announcedTerm.Load() == view.term:
		r.awaitApplyLocked(batch)
	case r.host.tickCount.Load()-batch.tick > requestTimeoutTicks:
		r.completeLocked(batch, errReadTimeout)
	default:
		if r.host.needsWitnesses(batch) {
			async.Notify(r.confirmation.witnessesNeeded)
		}
		return
	}
	round.pendingCount--
	if round.pendingCount == 0 {
		delete(r.confirmation.rounds, round.id)
	}
}

// sendRound asks the selected voters of the round's unconfirmed groups, and returns their nodes.
func (r *readTracker) sendRound(round *round, isSelected func(protocol.NodeID) bool) (nodeIDs []protocol.NodeID) {
	h := r.host
	requests := r.confirmation.requests
	for slot := range round.batches {
		batch := &round.batches[slot]
		if batch.callbacks == nil {
			continue
		}
		for _, replicaID := range batch.view.configuration.replicaIDs {
			nodeID := getNodeID(replicaID)
			isLocal := nodeID == getNodeID(batch.group.ReplicaID)
			if isLocal || !batch.view.configuration.isVoter(replicaID) || !isSelected(nodeID) {
				continue
			}
			request := requests[nodeID]
			if request == nil {
				request = &confirmRequest{}
				requests[nodeID] = request
			}
			if len(request.batch) == 0 {
				request.batch = codec.AppendUints(startBatch(request.batch), round.id)
			}
			request.batch = codec.AppendUints(
				request.batch, uint64(slot), uint64(batch.group.GroupID), uint64(uint32(replicaID)), batch.view.term,
			)
		}
	}
	for nodeID, request := range requests {
		if len(request.batch) > 0 {
			h.options.Transport.Send(nodeID, h.finishBatch(request.batch, nodeID, kindConfirmRequest, 0))
			request.batch = request.batch[:0]
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	return nodeIDs
}

func (v *groupView) permitsLeader(nodeID protocol.NodeID, term uint64) bool {
	return (&protocol.ReplicaTerm{Term: v.term, LeaderNodeId: getNodeID(v.leaderID)}).PermitsLeader(nodeID, term)
}

func (g *group) mayConfirmReads() bool { return !g.isFenced.Load() && !g.hasLostCommits.Load() }

// answerConfirmRequest confirms each named replica that is here and has not entered a
// higher term. The event loop publishes a term before it votes in it.
func (h *Host) answerConfirmRequest(header batchHeader, body []byte) error {
	decoder := codec.Decoder{Remaining: body}
	response := codec.AppendUints(
		startBatch(make([]byte, 0, 2*batchHeaderBytes+len(body))), header.incarnation, decoder.ReadUint(),
	)
	groups := *h.groups.Load()
	nodeID := h.nodeID.Load()
	for decoder.HasMore() {
		slot := decoder.ReadUint()
		groupID := protocol.GroupID(decoder.ReadUint32())
		sequence := decoder.ReadUint32()
		term := decoder.ReadUint()
		g := groups[groupID]
		if g != nil && g.mayConfirmReads() && g.ReplicaID == protocol.NewReplicaID(protocol.NodeID(nodeID), sequence) &&
			g.view.Load().permitsLeader(header.nodeID, term) {
			response = codec.AppendUints(response, slot, uint64(sequence))
		}
	}
	if decoder.Err != nil {
		return newBatchError("confirmation request: %v", decoder.Err)
	}
	h.options.Transport.Send(header.nodeID, h.finishBatch(response, header.nodeID, kindConfirmResponse, 0))
	return nil
}

func (r *readTracker) receiveResponse(header batchHeader, body []byte) error {
	nodeID := header.nodeID
	decoder := codec.Decoder{Remaining: body}
	incarnation := decoder.ReadUint()
	roundID := decoder.ReadUint()
	r.mutex.Lock()
	round := r.confirmation.rounds[roundID]
	if round != nil && incarnation == r.host.incarnation {
		if !round.hasResponse {
			r.recordRoundLatency(time.Since(round.startTime))
			round.hasResponse = true
		}
		for decoder.HasMore() {
			slot := decoder.ReadUint()
			replicaID := protocol.NewReplicaID(nodeID, decoder.ReadUint32())
			if decoder.Err != nil || slot >= uint64(len(round.batches)) {
				decoder.Fail()
			} else {
				batch := &round.batches[slot]
				if batch.callbacks != nil && batch.addConfirmation(replicaID, header.syncCount != unverifiedCount) {
					r.confirmation.recordConfirmation(nodeID, roundID)
					r.completeDecidedBatch(round, batch)
				}
			}
		}
		if roundID == r.confirmation.lastRoundID {
			r.confirmation.isAwaitingResponse = false
		}
		r.startRound()
	}
	r.unlockAndDeliver(true)
	if decoder.Err != nil {
		return newBatchError("confirmation response: %v", decoder.Err)
	}
	return nil
}

func (r *readTracker) completeDecidedBatches(round *round) {
	for slot := range round.batches {
		batch := &round.batches[slot]
		if batch.callbacks != nil {
			r.completeDecidedBatch(round, batch)
		}
	}
}

// completeDecidedRounds releases the reads that waited only for OnLeaderChange.
func (r *readTracker) completeDecidedRounds() {
	r.mutex.Lock()
	for _, round := range r.confirmation.rounds {
		r.completeDecidedBatches(round)
	}
	r.confirmation.isAwaitingResponse = false
	r.startRound()
	r.unlockAndDeliver(false)
}

// retryRounds fails the reads that lost their leader, and resends the rounds that
// may have been lost, at doubling intervals. The caller holds the mutex.
func (r *readTracker) retryRounds(tickCount int64) {
	for _, round := range r.confirmation.rounds {
		r.completeDecidedBatches(round)
		age := tickCount - round.batches[0].tick
		if round.pendingCount > 0 && age >= 2 && age&(age-1) == 0 {
			r.sendRound(round, selectAllPeers)
		}
	}
	r.confirmation.isAwaitingResponse = false
	r.startRound()
}
