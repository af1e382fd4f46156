package multiraft

// A busy host sends a round only to a quorum, and to the other voters if that round is late. This file selects peers
// and times. It cannot affect safety: a round completes with the responses of any quorum, whenever it was asked.
// See journal/raft-packets.md.

import (
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// One round in fullRoundInterval goes to every voter. The hedge delay follows the latency of the selected peers, so
// nothing else would replace a slow one.
const fullRoundInterval = 64

// roundHedging is guarded by readTracker.mutex.
type roundHedging struct {
	// unhedgedRounds were sent only to a quorum. The oldest is first.
	unhedgedRounds []*round
	// timer hedges them if no later round starts. It is nil until the first of them.
	timer *time.Timer
	// lastConfirmedRoundIDs holds, for each peer, the last round in which its response came before a quorum's.
	lastConfirmedRoundIDs map[protocol.NodeID]uint64
}

func (h *roundHedging) recordConfirmation(nodeID protocol.NodeID, roundID uint64) {
	h.lastConfirmedRoundIDs[nodeID] = max(h.lastConfirmedRoundIDs[nodeID], roundID)
}

// getHedgeDelay returns 1.5 times the latency of the last round, but at least 3 ms.
func (c *confirmationState) getHedgeDelay() time.Duration {
	return c.getOverlapDelay() * overlappingRoundCount * 3 / 2
}

// sendFirstRequests sends a new round, and hedges the late ones. The caller holds the mutex.
func (r *readTracker) sendFirstRequests(started *round) {
	c := &r.confirmation
	hedgedNodeIDs := r.hedgeRounds(started.startTime.Add(-c.getHedgeDelay()))
	if (r.pendingCount < busyReadCount) || (started.id%fullRoundInterval == 0) {
		r.sendRound(started, selectAllPeers)
		return
	}
	started.quorumNodeIDs = c.selectQuorum(started)
	// A request to a peer that receives a hedge shares its packet.
	r.sendRound(started, func(nodeID protocol.NodeID) bool {
		return slices.Contains(started.quorumNodeIDs, nodeID) || slices.Contains(hedgedNodeIDs, nodeID)
	})
	c.unhedgedRounds = append(c.unhedgedRounds, started)
	if c.timer == nil {
		c.timer = time.AfterFunc(c.getHedgeDelay(), r.hedgeAllRounds)
	} else {
		c.timer.Reset(c.getHedgeDelay())
	}
}

func selectAllPeers(protocol.NodeID) bool { return true }

// selectQuorum returns peers that complete a quorum in each group of a round. It prefers the recently fastest.
func (h *roundHedging) selectQuorum(round *round) (nodeIDs []protocol.NodeID) {
	for slot := range round.batches {
		batch := &round.batches[slot]
		isSelected := func(replicaID uint64) bool {
			nodeID := getNodeID(replicaID)
			return (nodeID == getNodeID(batch.group.ReplicaID)) || slices.Contains(nodeIDs, nodeID)
		}
		for (batch.callbacks != nil) && !batch.view.configuration.hasQuorum(isSelected) {
			nodeIDs = append(nodeIDs, h.selectVoter(batch.view.configuration, isSelected))
		}
	}
	return nodeIDs
}

// selectVoter requires a voter that is not selected yet.
func (h *roundHedging) selectVoter(members *configuration, isSelected func(replicaID uint64) bool) protocol.NodeID {
	var bestNodeID protocol.NodeID
	for _, replicaID := range members.replicaIDs {
		nodeID := getNodeID(replicaID)
		isBetter := (bestNodeID == 0) || (h.lastConfirmedRoundIDs[nodeID] > h.lastConfirmedRoundIDs[bestNodeID])
		if isBetter && members.isVoter(replicaID) && !isSelected(replicaID) {
			bestNodeID = nodeID
		}
	}
	return bestNodeID
}

// hedgeRounds sends the incomplete rounds that started by maxStartTime to their other voters, and returns those.
// The caller holds the mutex.
func (r *readTracker) hedgeRounds(maxStartTime time.Time) (nodeIDs []protocol.NodeID) {
	c := &r.confirmation
	c.unhedgedRounds = slices.DeleteFunc(c.unhedgedRounds, func(round *round) bool { return round.pendingCount == 0 })
	for (len(c.unhedgedRounds) > 0) && !c.unhedgedRounds[0].startTime.After(maxStartTime) {
		late := c.unhedgedRounds[0]
		c.unhedgedRounds = slices.Delete(c.unhedgedRounds, 0, 1)
		isOther := func(nodeID protocol.NodeID) bool { return !slices.Contains(late.quorumNodeIDs, nodeID) }
		nodeIDs = append(nodeIDs, r.sendRound(late, isOther)...)
	}
	return nodeIDs
}

func (r *readTracker) hedgeAllRounds() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hedgeRounds(time.Now())
}
