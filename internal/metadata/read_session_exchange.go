package metadata

import (
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/metadata/readsession"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxQueuedExchanges bounds the exchanges that wait for one node.
const maxQueuedExchanges = 16 << 10

var errSessionQuorum = protocol.Errorf(protocol.Code_UNAVAILABLE,
	"no majority of the shard's replicas has answered the exchange of read sessions")

// sessionExchange writes sessions to a majority of a shard's replicas, and reads queriedIDs from it.
type sessionExchange struct {
	shardID    protocol.ShardID
	sessions   []readsession.Session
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
func (s *Server) exchangeSessions(
	shardID protocol.ShardID, sessions []readsession.Session, queriedIDs []uint64,
	done func(lostUnixMs int64, err error),
) {
	view := s.readSessions.getView()
	if (len(sessions) == 0) && (len(queriedIDs) == 0) {
		done(0, nil)
		return
	}
	var nodeIDs []protocol.NodeID
	for _, replica := range view.Group(shardID).GetReplicas() {
		if !slices.Contains(nodeIDs, replica.NodeID()) {
			nodeIDs = append(nodeIDs, replica.NodeID())
		}
	}
	exchange := &sessionExchange{
		shardID: shardID, sessions: sessions, queriedIDs: queriedIDs, done: done,
		missingCount: len(nodeIDs)/2 + 1, pendingCount: len(nodeIDs),
	}
	localNodeID := view.NodeByName(s.options.Node.Name).GetId()
	for _, nodeID := range nodeIDs {
		if nodeID == localNodeID {
			s.recordAnswer(exchange, 0, true)
		} else if !s.queueExchange(nodeID, exchange) {
			s.recordAnswer(exchange, 0, false)
		}
	}
}

func (s *Server) recordAnswer(exchange *sessionExchange, lostUnixMs int64, hasSucceeded bool) {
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
			s.readSessions.getTable().MarkReplicated(session)
		}
		exchange.done(lostUnixMs, nil)
	case isDecisive:
		exchange.done(0, errSessionQuorum)
	}
}

// queueExchange returns false if the node's queue is full. A node has an entry in queues while its sender runs.
func (s *Server) queueExchange(nodeID protocol.NodeID, exchange *sessionExchange) bool {
	r := s.readSessions
	r.mutex.Lock()
	defer r.mutex.Unlock()
	queue, isSending := r.queues[nodeID]
	if len(queue) >= maxQueuedExchanges {
		r.failedNodeIDs[nodeID] = true
		return false
	}
	r.queues[nodeID] = append(queue, exchange)
	if !isSending {
		go s.sendExchanges(nodeID)
	}
	return true
}

// takeExchanges returns the exchanges for one message. If there are none, the node's sender must exit.
func (r *readSessions) takeExchanges(nodeID protocol.NodeID) []*sessionExchange {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	queue := r.queues[nodeID]
	if len(queue) == 0 {
		delete(r.queues, nodeID)
		return nil
	}
	count := 0
	for sessionCount := 0; (count < len(queue)) && (sessionCount < maxSessionsPerMessage); count++ {
		sessionCount += len(queue[count].sessions) + len(queue[count].queriedIDs)
	}
	r.queues[nodeID] = queue[count:]
	return queue[:count]
}

// sendExchanges sends one message at a time, so that the exchanges of one round trip share the next message.
func (s *Server) sendExchanges(nodeID protocol.NodeID) {
	r := s.readSessions
	for exchanges := r.takeExchanges(nodeID); exchanges != nil; exchanges = r.takeExchanges(nodeID) {
		var sessions []readsession.Session
		query := &protocol.CopyReadSessionsRequest{}
		for _, exchange := range exchanges {
			sessions = append(sessions, exchange.sessions...)
			for _, id := range exchange.queriedIDs {
				query.QueriedIds = append(query.QueriedIds, id)
				query.QueriedShardIds = append(query.QueriedShardIds, exchange.shardID)
			}
		}
		answers, err := s.sendSessions(s.ctx, nodeID, sessions, query, false)
		lossTimes := map[uint64]int64{}
		for _, answer := range answers {
			lossTimes[answer.Id] = answer.LostUnixMs
		}
		for _, exchange := range exchanges {
			var lostUnixMs int64
			for _, id := range exchange.queriedIDs {
				lostUnixMs = max(lostUnixMs, lossTimes[id])
			}
			s.recordAnswer(exchange, lostUnixMs, err == nil)
		}
	}
}

// convertToClusterTime returns the cluster's time at localTime, which has a monotonic reading or is zero.
func (s *Server) convertToClusterTime(localTime time.Time) int64 {
	if localTime.IsZero() {
		return 0
	}
	return s.options.Clock.ReadTime().Add(-time.Since(localTime)).UnixMilli()
}

// getLossUnixMs returns the time until which this server may have lost a session, by an eviction or a restart.
func (s *Server) getLossUnixMs(shardID protocol.ShardID, sessionID uint64) int64 {
	evictionTime := s.readSessions.getTable().GetEvictionTime(sessionID)
	return max(s.getHistoryStartUnixMs(shardID), s.convertToClusterTime(evictionTime))
}

// mergeAnswers adds the queried sessions that are newer than the local ones, whose flags are more recent otherwise.
func (r *readSessions) mergeAnswers(answers []*protocol.ReadSession) {
	table := r.getTable()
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
