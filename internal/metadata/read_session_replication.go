package metadata

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/readsession"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// A leader copies read sessions to the shard's other replicas, so that they outlive its leadership.
// No request waits for a copy, and a lost copy is not repeated.
const (
	// minSessionRoundInterval bounds the message rate, and under load the changes that a crash loses.
	minSessionRoundInterval = 20 * time.Millisecond
	// Changes beyond maxQueuedSessions in one round are not copied.
	maxQueuedSessions     = 64 << 10
	maxSessionsPerMessage = 4096
	// sessionHandOverTimeout bounds the delay that the copies add to a graceful shutdown.
	sessionHandOverTimeout = time.Second
)

func (r *readSessions) queueSession(session readsession.Session) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.changedSessions) < maxQueuedSessions {
		r.changedSessions = append(r.changedSessions, session)
	}
	async.Notify(r.hasWork)
}

// queueShard sends all of a shard's sessions, since its new leader may have just started.
func (r *readSessions) queueShard(shardID uint32) {
	if !r.hasTable.Load() {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lostShardIDs = append(r.lostShardIDs, shardID)
	async.Notify(r.hasWork)
}

// runReplication sends the queued sessions, in one-way messages, until ctx ends.
func (r *readSessions) runReplication(ctx context.Context, pool *rpc.Pool, localName string) {
	for async.Sleep(ctx, minSessionRoundInterval) == nil {
		select {
		case <-r.hasWork:
		case <-ctx.Done():
			return
		}
		r.mutex.Lock()
		changedSessions := r.changedSessions
		lostShardIDs := r.lostShardIDs
		r.changedSessions = nil
		r.lostShardIDs = nil
		r.mutex.Unlock()
		r.sendSessions(changedSessions, lostShardIDs, localName, pool.Send)
	}
}

// handOverReadSessions copies the sessions of the led shards and waits for the replies,
// since the server exits before runReplication would notice that it has lost those shards.
func (s *Server) handOverReadSessions(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, sessionHandOverTimeout)
	defer cancel()
	var shardIDs []uint32
	for _, state := range s.shards {
		if state.isLeader() {
			shardIDs = append(shardIDs, state.id)
		}
	}
	pool := s.options.Router.Pool()
	var calls sync.WaitGroup
	s.readSessions.sendSessions(nil, shardIDs, s.options.Node.Name, func(address string, request rpc.Request) {
		calls.Go(func() {
			// A replica that does not reply will not be the next leader.
			_, _ = pool.Call(ctx, address, request)
		})
	})
	calls.Wait()
}

// sendSessions sends sessions, and all sessions of shardIDs, to the replicas on nodes other than localName.
func (r *readSessions) sendSessions(
	sessions []readsession.Session, shardIDs []uint32, localName string, send func(string, rpc.Request),
) {
	view := r.getView()
	if !r.hasTable.Load() {
		return
	}
	sender := sessionSender{
		send:        send,
		view:        view,
		localNodeID: view.NodeByName(localName).GetId(),
		nowSeconds:  r.getTable().GetSeconds(),
		batches:     map[uint32][]*protocol.ReadSession{},
	}
	for _, session := range sessions {
		sender.addSession(session)
	}
	if len(shardIDs) > 0 {
		for session := range r.getTable().ListSessions() {
			if slices.Contains(shardIDs, uint32(session.ShardID)) {
				sender.addSession(session)
			}
		}
	}
	for nodeID := range sender.batches {
		sender.sendBatch(nodeID)
	}
}

// sessionSender batches the sessions of one round by receiving node.
type sessionSender struct {
	send        func(address string, request rpc.Request)
	view        *clustermap.View
	localNodeID uint32
	nowSeconds  uint32
	batches     map[uint32][]*protocol.ReadSession
}

func (s *sessionSender) addSession(session readsession.Session) {
	encoded := &protocol.ReadSession{
		Id:               session.ID,
		Version:          session.Version,
		ContentHash:      session.ContentHash,
		RemainingSeconds: max(session.ExpirySeconds, s.nowSeconds) - s.nowSeconds,
		ShardId:          uint32(session.ShardID),
		IsHighPriority:   session.IsHighPriority,
	}
	for _, replica := range s.view.Group(encoded.ShardId).GetReplicas() {
		nodeID := replica.NodeID()
		if nodeID == s.localNodeID {
			continue
		}
		s.batches[nodeID] = append(s.batches[nodeID], encoded)
		if len(s.batches[nodeID]) == maxSessionsPerMessage {
			s.sendBatch(nodeID)
		}
	}
}

func (s *sessionSender) sendBatch(nodeID uint32) {
	message := &protocol.CopyReadSessionsRequest{Sessions: s.batches[nodeID]}
	delete(s.batches, nodeID)
	if node := s.view.Node(nodeID); node != nil {
		s.send(node.Address, rpc.Request{Method: protocol.Method_COPY_READ_SESSIONS, Message: message, IsBulk: true})
	}
}

func (r *readSessions) handleCopy(call *rpc.Call, request *protocol.CopyReadSessionsRequest) {
	table := r.getTable()
	nowSeconds := table.GetSeconds()
	for _, session := range request.Sessions {
		table.Update(readsession.Session{
			ID:             session.Id,
			Version:        session.Version,
			ContentHash:    session.ContentHash,
			ExpirySeconds:  nowSeconds + session.RemainingSeconds,
			ShardID:        uint16(session.ShardId),
			IsHighPriority: session.IsHighPriority,
		}, openRule)
	}
	call.Reply(nil)
}
