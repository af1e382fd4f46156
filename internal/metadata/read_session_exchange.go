package metadata

import (
	"cmp"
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
	sessions   []readsession.Session
	queriedIDs []uint64
	done       func(evictedUnixMs int64, err error)

	// mutex guards the remaining fields.
	mutex sync.Mutex
	// missingCount is the number of answers that a majority lacks, and pendingCount that of the nodes yet to answer.
	missingCount, pendingCount int
	evictedUnixMs              int64
	isDone                     bool
}

// exchangeSessions does not block. It calls done once, when a majority holds sessions and the local table has
// that majority's sessions for queriedIDs. evictedUnixMs is the latest time at which it may have evicted one of those.
func (s *Server) exchangeSessions(
	shardID protocol.ShardID, sessions []readsession.Session, queriedIDs []uint64,
	done func(evictedUnixMs int64, err error),
) {
	view := s.readSessions.getView()
	if view.Settings().Revision < protocol.Revision3 {
		queriedIDs = nil
	}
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
		sessions: sessions, queriedIDs: queriedIDs, done: done,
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

func (s *Server) recordAnswer(exchange *sessionExchange, evictedUnixMs int64, hasSucceeded bool) {
	exchange.mutex.Lock()
	exchange.pendingCount--
	if hasSucceeded {
		exchange.missingCount--
	}
	exchange.evictedUnixMs = max(exchange.evictedUnixMs, evictedUnixMs)
	evictedUnixMs = exchange.evictedUnixMs
	hasMajority := exchange.missingCount == 0
	isDecisive := !exchange.isDone && (hasMajority || (exchange.missingCount > exchange.pendingCount))
	exchange.isDone = exchange.isDone || isDecisive
	exchange.mutex.Unlock()
	switch {
	case isDecisive && hasMajority:
		for _, session := range exchange.sessions {
			s.readSessions.getTable().MarkReplicated(session)
		}
		exchange.done(evictedUnixMs, nil)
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
		var queriedIDs []uint64
		for _, exchange := range exchanges {
			sessions = append(sessions, exchange.sessions...)
			queriedIDs = append(queriedIDs, exchange.queriedIDs...)
		}
		answers, err := s.sendSessions(s.ctx, nodeID, sessions, queriedIDs, false)
		evictionTimes := map[uint64]int64{}
		for _, answer := range answers {
			evictionTimes[answer.Id] = answer.EvictedUnixMs
		}
		for _, exchange := range exchanges {
			var evictedUnixMs int64
			for _, id := range exchange.queriedIDs {
				evictedUnixMs = max(evictedUnixMs, evictionTimes[id])
			}
			s.recordAnswer(exchange, evictedUnixMs, err == nil)
		}
	}
}

// convertToClusterTime returns the cluster's time at localTime, which has a monotonic reading.
func (s *Server) convertToClusterTime(localTime time.Time) int64 {
	return s.options.Clock.ReadTime().Add(-time.Since(localTime)).UnixMilli()
}

// getEvictionUnixMs returns when this server last evicted a session that may have had the given ID, or 0.
func (s *Server) getEvictionUnixMs(sessionID uint64) int64 {
	evictionTime := s.readSessions.getTable().GetEvictionTime(sessionID)
	if evictionTime.IsZero() {
		return 0
	}
	return s.convertToClusterTime(evictionTime)
}

// getHistoryStartUnixMs returns the time before which all sessions are lost. A rolling restart does not advance it.
func (s *Server) getHistoryStartUnixMs() int64 {
	r := s.readSessions
	startUnixMs := s.convertToClusterTime(r.startTime)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.peerHistoryStartUnixMs == 0 {
		return startUnixMs
	}
	return min(startUnixMs, r.peerHistoryStartUnixMs)
}

// mergeAnswers adds the queried sessions that are newer than the local ones, whose flags are more recent otherwise.
func (r *readSessions) mergeAnswers(answers []*protocol.ReadSession) {
	table := r.getTable()
	for _, answer := range answers {
		stored := table.FindSession(answer.Id)
		if (answer.RemainingSeconds != 0) && ((stored.ID == 0) || (answer.Version > stored.Version)) {
			table.Update(decodeSession(answer, table.GetSeconds()), openRule)
		}
	}
}

func (r *readSessions) mergeHistoryStart(historyStartUnixMs int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if historyStartUnixMs != 0 {
		r.peerHistoryStartUnixMs = min(cmp.Or(r.peerHistoryStartUnixMs, historyStartUnixMs), historyStartUnixMs)
	}
}
