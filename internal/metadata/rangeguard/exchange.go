package rangeguard

import (
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxQueuedExchanges bounds the exchanges that wait for one node.
const maxQueuedExchanges = 16 << 10

var errSessionQuorum = protocol.Errorf(protocol.Code_UNAVAILABLE,
	"no majority of the shard's replicas has answered the exchange of read sessions")

// sessionExchange writes sessions to a majority of a shard's replicas, and reads queriedIDs from it.
type sessionExchange struct {
	shardID    protocol.ShardID
	sessions   []Session
	queriedIDs []uint64
	done       func(lostUnixMs int64, err error)

	// mutex guards the remaining fields.
	mutex sync.Mutex
	// missingCount is the number of answers that a majority lacks, and pendingCount that of the nodes yet to answer.
	missingCount, pendingCount int
	lostUnixMs                 int64
	isDone                     bool
}

// exchangeSessions does not block. It calls done once, when a majority holds sessions and the local table has
// that majority's sessions for queriedIDs. lostUnixMs is the latest time at which it may have lost one of those.
func (g *Guard) exchangeSessions(
	shardID protocol.ShardID, sessions []Session, queriedIDs []uint64,
	done func(lostUnixMs int64, err error),
) {
	view := g.getView()
	if (len(sessions) == 0) && (len(queriedIDs) == 0) {
		done(0, nil)
		return
	}
	nodeIDs := listReplicaNodeIDs(view.Group(shardID))
	exchange := &sessionExchange{
		shardID: shardID, sessions: sessions, queriedIDs: queriedIDs, done: done,
		missingCount: computeMajority(len(nodeIDs)), pendingCount: len(nodeIDs),
	}
	localNodeID := view.NodeByName(g.options.NodeName).GetId()
	for _, nodeID := range nodeIDs {
		if nodeID == localNodeID {
			g.recordAnswer(exchange, 0, true)
		} else if !g.queueExchange(nodeID, exchange) {
			g.recordAnswer(exchange, 0, false)
		}
	}
}

// listReplicaNodeIDs returns the distinct nodes of group, which may be nil.
func listReplicaNodeIDs(group *protocol.Group) (nodeIDs []protocol.NodeID) {
	for _, replica := range group.GetReplicas() {
		if !slices.Contains(nodeIDs, replica.NodeID()) {
			nodeIDs = append(nodeIDs, replica.NodeID())
		}
	}
	return nodeIDs
}

func computeMajority(nodeCount int) int { return nodeCount/2 + 1 }

func (g *Guard) recordAnswer(exchange *sessionExchange, lostUnixMs int64, hasSucceeded bool) {
	exchange.mutex.Lock()
	exchange.pendingCount--
	if hasSucceeded {
		exchange.missingCount--
	}
	exchange.lostUnixMs = max(exchange.lostUnixMs, lostUnixMs)
	lostUnixMs = exchange.lostUnixMs
	hasMajority := exchange.missingCount == 0
	isDecisive := !exchange.isDone && (hasMajority || (exchange.missingCount > exchange.pendingCount))
	exchange.isDone = exchange.isDone || isDecisive
	exchange.mutex.Unlock()
	switch {
	case isDecisive && hasMajority:
		for _, session := range exchange.sessions {
			g.getTable().MarkReplicated(session)
		}
		exchange.done(lostUnixMs, nil)
	case isDecisive:
		exchange.done(0, errSessionQuorum)
	}
}

// queueExchange returns false if the node's queue is full. A node has an entry in queues while its sender runs.
func (g *Guard) queueExchange(nodeID protocol.NodeID, exchange *sessionExchange) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	queue, isSending := g.queues[nodeID]
	if len(queue) >= maxQueuedExchanges {
		g.failedNodeIDs[nodeID] = true
		return false
	}
	g.queues[nodeID] = append(queue, exchange)
	if !isSending {
		go g.sendExchanges(nodeID)
	}
	return true
}

// takeExchanges returns the exchanges for one message. If there are none, the node's sender must exit.
func (g *Guard) takeExchanges(nodeID protocol.NodeID) []*sessionExchange {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	queue := g.queues[nodeID]
	if len(queue) == 0 {
		delete(g.queues, nodeID)
		return nil
	}
	count := 0
	for sessionCount := 0; (count < len(queue)) && (sessionCount < maxSessionsPerMessage); count++ {
		sessionCount += len(queue[count].sessions) + len(queue[count].queriedIDs)
	}
	g.queues[nodeID] = queue[count:]
	return queue[:count]
}

// sendExchanges sends one message at a time, so that the exchanges of one round trip share the next message.
func (g *Guard) sendExchanges(nodeID protocol.NodeID) {
	for exchanges := g.takeExchanges(nodeID); exchanges != nil; exchanges = g.takeExchanges(nodeID) {
		var sessions []Session
		query := &protocol.CopyReadSessionsRequest{}
		for _, exchange := range exchanges {
			sessions = append(sessions, exchange.sessions...)
			for _, id := range exchange.queriedIDs {
				query.QueriedIds = append(query.QueriedIds, id)
				query.QueriedShardIds = append(query.QueriedShardIds, exchange.shardID)
			}
		}
		answers, err := g.sendSessions(g.ctx, nodeID, sessions, query, false)
		lossTimes := map[uint64]int64{}
		for _, answer := range answers {
			lossTimes[answer.Id] = answer.LostUnixMs
		}
		for _, exchange := range exchanges {
			var lostUnixMs int64
			for _, id := range exchange.queriedIDs {
				lostUnixMs = max(lostUnixMs, lossTimes[id])
			}
			g.recordAnswer(exchange, lostUnixMs, err == nil)
		}
	}
}

// convertToClusterTime returns the cluster's time at localTime, which has a monotonic reading or is zero.
func (g *Guard) convertToClusterTime(localTime time.Time) int64 {
	if localTime.IsZero() {
		return 0
	}
	return g.options.ReadTime().Add(-time.Since(localTime)).UnixMilli()
}

// getLossUnixMs returns the time until which this server may have lost a session, by an eviction or a restart.
func (g *Guard) getLossUnixMs(shardID protocol.ShardID, sessionID uint64) int64 {
	evictionTime := g.getTable().GetEvictionTime(sessionID)
	return max(g.getHistoryStartUnixMs(shardID), g.convertToClusterTime(evictionTime))
}

// mergeAnswers adds the queried sessions that are newer than the local ones, whose flags are more recent otherwise.
func (g *Guard) mergeAnswers(answers []*protocol.ReadSession) {
	table := g.getTable()
	for _, answer := range answers {
		stored := table.FindSession(answer.Id)
		clearsOldSize := (answer.Version == stored.Version) && stored.MayUseOldSize && !answer.MayUseOldSize
		session := decodeSession(answer, table.GetSeconds())
		addsAmbiguity := (answer.Version == stored.Version) && session.IsAmbiguous() && !stored.IsAmbiguous()
		isNewer := (answer.Version > stored.Version) || (answer.SignedUnixSeconds > stored.SignedUnixSeconds)
		if (answer.RemainingSeconds != 0) && ((stored.ID == 0) || isNewer || clearsOldSize || addsAmbiguity) {
			table.Update(session, openRule)
		}
	}
}
