package metadata

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/metadata/readsession"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// A leader copies read sessions to the shard's other replicas, so that they outlive its leadership. No request waits
// for a copy. A replica gets each change, and all of the shard's sessions whenever it may lack some: after a failed
// copy, its own restart, or a change of leader.
const (
	// minSessionRoundInterval bounds the message rate, and under load the changes that a crash loses.
	minSessionRoundInterval = 20 * time.Millisecond
	// fullCopyInterval is far shorter than the time for which a replica must be healthy to get its leadership back.
	fullCopyInterval = 500 * time.Millisecond
	// Changes beyond maxQueuedSessions in one round are not copied.
	maxQueuedSessions     = 64 << 10
	maxSessionsPerMessage = 4096
	sessionMessageTimeout = 5 * time.Second
	// sessionHandOverTimeout bounds the delay that the copies add to a graceful shutdown.
	sessionHandOverTimeout = time.Second
)

// sessionReplica is another node's replica of a shard.
type sessionReplica struct {
	shardID protocol.ShardID
	nodeID  protocol.NodeID
}

// fullCopyStamp holds the values whose change makes a sessionReplica need a full copy.
type fullCopyStamp struct{ leadershipChangeCount, replicaID, startID uint64 }

// sessionBatches holds sessions by the ID of the receiving node.
type sessionBatches map[protocol.NodeID][]readsession.Session

func (r *readSessions) queueSession(session readsession.Session) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.changedSessions) < maxQueuedSessions {
		r.changedSessions = append(r.changedSessions, session)
	}
	async.Notify(r.hasChanges)
}

func (r *readSessions) reportLeaderChange() { async.Notify(r.hasNewLeader) }

// runSessionReplication copies sessions until the server stops.
func (s *Server) runSessionReplication() {
	var calls sync.WaitGroup
	defer calls.Wait()
	ticker := time.NewTicker(fullCopyInterval)
	defer ticker.Stop()
	stamps := map[sessionReplica]fullCopyStamp{}
	for async.Sleep(s.ctx, minSessionRoundInterval) == nil {
		var batches sessionBatches
		select {
		case <-s.readSessions.hasChanges:
			batches = s.takeChangedSessions()
		case <-s.readSessions.hasNewLeader:
			batches = s.planFullCopies(stamps)
		case <-ticker.C:
			s.readSessions.dropFailedStamps(stamps)
			batches = s.planFullCopies(stamps)
		case <-s.ctx.Done():
		}
		s.startSessionCopies(s.ctx, batches, &calls)
	}
}

// handOverReadSessions copies all sessions and waits for the replies, since
// the server exits before runSessionReplication would notice that it has lost its shards.
func (s *Server) handOverReadSessions(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, sessionHandOverTimeout)
	defer cancel()
	var calls sync.WaitGroup
	s.startSessionCopies(ctx, s.planFullCopies(map[sessionReplica]fullCopyStamp{}), &calls)
	calls.Wait()
}

func (s *Server) takeChangedSessions() sessionBatches {
	r := s.readSessions
	r.mutex.Lock()
	sessions := r.changedSessions
	r.changedSessions = nil
	r.mutex.Unlock()

	view := r.getView()
	localNodeID := view.NodeByName(s.options.Node.Name).GetId()
	batches := sessionBatches{}
	for _, session := range sessions {
		for _, replica := range view.Group(protocol.GroupID(session.ShardID)).GetReplicas() {
			if replica.NodeID() != localNodeID {
				batches[replica.NodeID()] = append(batches[replica.NodeID()], session)
			}
		}
	}
	return batches
}

func (r *readSessions) dropFailedStamps(stamps map[sessionReplica]fullCopyStamp) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(stamps, func(replica sessionReplica, _ fullCopyStamp) bool {
		return r.failedNodeIDs[replica.nodeID]
	})
	clear(r.failedNodeIDs)
}

// planFullCopies returns the sessions for each responsive replica whose stamp is outdated, and updates that stamp.
// It covers the shards that the server leads or has led.
func (s *Server) planFullCopies(stamps map[sessionReplica]fullCopyStamp) sessionBatches {
	if !s.readSessions.hasTable.Load() {
		return nil
	}
	view := s.options.Router.View()
	nodeIDsByShard := map[protocol.ShardID][]protocol.NodeID{}
	for _, state := range s.shards {
		changeCount := state.leadershipChangeCount.Load()
		for _, replica := range view.Group(state.id).GetReplicas() {
			node := view.Node(replica.NodeID())
			if (changeCount == 0) || (node == nil) || (node.Name == s.options.Node.Name) {
				continue
			}
			receiver := sessionReplica{shardID: state.id, nodeID: node.Id}
			stamp := fullCopyStamp{leadershipChangeCount: changeCount, replicaID: replica.Id, startID: node.StartId}
			if (stamps[receiver] != stamp) && s.options.Router.Pool().IsResponsive(node.Address) {
				stamps[receiver] = stamp
				nodeIDsByShard[state.id] = append(nodeIDsByShard[state.id], node.Id)
			}
		}
	}
	if len(nodeIDsByShard) == 0 {
		return nil
	}
	batches := sessionBatches{}
	for session := range s.readSessions.getTable().ListSessions() {
		// v0.2.0 would refuse every range in a session without a version.
		if session.Version == 0 {
			continue
		}
		for _, nodeID := range nodeIDsByShard[protocol.ShardID(session.ShardID)] {
			batches[nodeID] = append(batches[nodeID], session)
		}
	}
	return batches
}

// startSessionCopies sends each node's batch on a goroutine of calls, and records failures.
func (s *Server) startSessionCopies(ctx context.Context, batches sessionBatches, calls *sync.WaitGroup) {
	r := s.readSessions
	for nodeID, sessions := range batches {
		address := r.getView().Node(nodeID).GetAddress()
		calls.Go(func() {
			for chunk := range slices.Chunk(sessions, maxSessionsPerMessage) {
				err := r.sendSessions(ctx, s.options.Router.Pool(), address, chunk)
				if err != nil {
					r.mutex.Lock()
					r.failedNodeIDs[nodeID] = true
					r.mutex.Unlock()
					return
				}
			}
		})
	}
}

func (r *readSessions) sendSessions(
	ctx context.Context, pool *rpc.Pool, address string, sessions []readsession.Session,
) error {
	nowSeconds := r.getTable().GetSeconds()
	message := &protocol.CopyReadSessionsRequest{Sessions: make([]*protocol.ReadSession, len(sessions))}
	for index, session := range sessions {
		message.Sessions[index] = &protocol.ReadSession{
			Id:               session.ID,
			Version:          session.Version,
			ContentHash:      session.ContentHash,
			Crc64:            session.CRC64,
			RemainingSeconds: max(session.ExpirySeconds, nowSeconds) - nowSeconds,
			ShardId:          protocol.ShardID(session.ShardID),
			IsHighPriority:   session.IsHighPriority,
			FollowsListings:  session.FollowsListings,
		}
	}
	ctx, cancel := context.WithTimeout(ctx, sessionMessageTimeout)
	defer cancel()
	request := rpc.Request{Method: protocol.Method_COPY_READ_SESSIONS, Message: message, IsBulk: true}
	_, err := pool.Call(ctx, address, request)
	return err
}

func (r *readSessions) handleCopy(call *rpc.Call, request *protocol.CopyReadSessionsRequest) {
	table := r.getTable()
	nowSeconds := table.GetSeconds()
	for _, session := range request.Sessions {
		table.Update(readsession.Session{
			ID:              session.Id,
			Version:         session.Version,
			ContentHash:     session.ContentHash,
			CRC64:           session.Crc64,
			ExpirySeconds:   nowSeconds + session.RemainingSeconds,
			ShardID:         uint16(session.ShardId),
			IsHighPriority:  session.IsHighPriority,
			FollowsListings: session.FollowsListings,
		}, openRule)
	}
	call.Reply(nil)
}
