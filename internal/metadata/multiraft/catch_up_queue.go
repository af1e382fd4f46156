package multiraft

// Raft answers a lagging replica's response by reading the next entries from the log files, inside the event loop.
// A server that returns from an outage responds in all groups at once, which stalled a leader for up to a second.
// So those responses wait in a queue, and each iteration serves only a few. To Raft that is a delay in the network.
// See journal/fleet-comparison.md.

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// catchUpTimeSlice is how long one iteration of the event loop takes further responses from the queue.
	catchUpTimeSlice = time.Millisecond
	// Responses beyond maxCatchUpQueueLength are processed regardless of catchUpTimeSlice.
	maxCatchUpQueueLength = 1 << 14
)

// catchUpQueue is owned by the event loop.
type catchUpQueue struct {
	responses []*incomingMessage
	// countsBySender holds no 0.
	countsBySender map[responseSender]int
}

type responseSender struct {
	groupID   protocol.GroupID
	replicaID uint64
}

// deferResponse queues m if it may cause a read of the log files, or would overtake a response of its sender.
// It drops such a heartbeat response if its sender has a queued response, since Raft would read the same entries again.
func (q *catchUpQueue) deferResponse(g *group, m *incomingMessage) (isDeferred bool) {
	isResponse := (m.messageType == raftpb.MsgAppResp) || (m.messageType == raftpb.MsgHeartbeatResp)
	if !isResponse || (g.leadership == nil) {
		return false
	}
	sender := responseSender{m.groupID, m.from}
	storedIndex := g.getAcknowledgedIndex(m.from)
	if (m.messageType == raftpb.MsgAppResp) && !m.isRejection {
		storedIndex = max(storedIndex, m.index)
	}
	if (storedIndex+1 >= g.log.GetFirstCachedIndex()) && (q.countsBySender[sender] == 0) {
		return false
	}
	if (m.messageType == raftpb.MsgHeartbeatResp) && (q.countsBySender[sender] > 0) {
		return true
	}
	if q.countsBySender == nil {
		q.countsBySender = map[responseSender]int{}
	}
	q.countsBySender[sender]++
	q.responses = append(q.responses, m)
	return true
}

// takeResponse requires that the queue is not empty.
func (q *catchUpQueue) takeResponse() *incomingMessage {
	m := q.responses[0]
	q.responses[0] = nil
	q.responses = q.responses[1:]
	sender := responseSender{m.groupID, m.from}
	q.countsBySender[sender]--
	if q.countsBySender[sender] == 0 {
		delete(q.countsBySender, sender)
	}
	return m
}

// serveCatchUpQueue processes at least one queued response, and requests another iteration for the remaining ones.
func (l *eventLoop) serveCatchUpQueue() {
	q := &l.catchUpQueue
	if len(q.responses) == 0 {
		return
	}
	startTime := time.Now()
	for len(q.responses) > 0 {
		m := q.takeResponse()
		g := l.host.getGroup(m.groupID)
		if (g != nil) && (g.ReplicaID == m.to) && (g.node != nil) {
			l.receiveMessage(g, m)
		}
		if (time.Since(startTime) >= catchUpTimeSlice) && (len(q.responses) <= maxCatchUpQueueLength) {
			async.Notify(l.host.inbox.wake)
			return
		}
	}
}
