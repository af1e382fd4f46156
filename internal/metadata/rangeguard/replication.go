package rangeguard

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// A request waits until a majority holds its session; see exchangeSessions. The copies in this file restore the
// redundancy in the background: a replica gets all of the shard's sessions whenever it may lack some, which is after
// a failed copy, its own restart, or a change of leader. No guarantee depends on them; see sessionHistory.
const (
	// minSessionRoundInterval bounds the rate of the background copies.
	minSessionRoundInterval = 20 * time.Millisecond
	// fullCopyInterval is far shorter than the time for which a replica must be healthy to get its leadership back.
	fullCopyInterval      = 500 * time.Millisecond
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
type sessionBatches map[protocol.NodeID][]Session

// ReportLeaderChange follows each start and end of the server's leadership of a shard. It does not block.
func (g *Guard) ReportLeaderChange(shardID protocol.ShardID) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.leaderChangeCounts[shardID]++
	async.Notify(g.hasNewLeader)
}

func (g *Guard) copyLeaderChangeCounts() map[protocol.ShardID]uint64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return maps.Clone(g.leaderChangeCounts)
}

// runSessionReplication copies sessions until the server stops.
func (g *Guard) runSessionReplication() {
	var calls sync.WaitGroup
	defer calls.Wait()
	ticker := time.NewTicker(fullCopyInterval)
	defer ticker.Stop()
	stamps := map[sessionReplica]fullCopyStamp{}
	for async.Sleep(g.ctx, minSessionRoundInterval) == nil {
		var batches sessionBatches
		select {
		case <-g.hasNewLeader:
			batches = g.planFullCopies(stamps)
		case <-ticker.C:
			g.dropFailedStamps(stamps)
			batches = g.planFullCopies(stamps)
		case <-g.ctx.Done():
		}
		g.startSessionCopies(g.ctx, batches, &calls)
	}
}

// HandOver copies all sessions and waits for the replies, since
// the server exits before runSessionReplication would notice that it has lost its shards.
func (g *Guard) HandOver(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, sessionHandOverTimeout)
	defer cancel()
	var calls sync.WaitGroup
	g.startSessionCopies(ctx, g.planFullCopies(map[sessionReplica]fullCopyStamp{}), &calls)
	calls.Wait()
}

func (g *Guard) dropFailedStamps(stamps map[sessionReplica]fullCopyStamp) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	maps.DeleteFunc(stamps, func(replica sessionReplica, _ fullCopyStamp) bool {
		return g.failedNodeIDs[replica.nodeID]
	})
	clear(g.failedNodeIDs)
}

// planFullCopies returns the sessions for each responsive replica whose stamp is outdated, and updates that stamp.
// It covers the shards that the server leads or has led.
func (g *Guard) planFullCopies(stamps map[sessionReplica]fullCopyStamp) sessionBatches {
	if !g.hasTable.Load() {
		return nil
	}
	view := g.getView()
	nodeIDsByShard := map[protocol.ShardID][]protocol.NodeID{}
	for shardID, changeCount := range g.copyLeaderChangeCounts() {
		for _, replica := range view.Group(shardID).GetReplicas() {
			node := view.Node(replica.NodeID())
			if (node == nil) || (node.Name == g.options.NodeName) {
				continue
			}
			receiver := sessionReplica{shardID: shardID, nodeID: node.Id}
			stamp := fullCopyStamp{leadershipChangeCount: changeCount, replicaID: replica.Id, startID: node.StartId}
			if (stamps[receiver] != stamp) && g.options.Router.Pool().IsResponsive(node.Address) {
				stamps[receiver] = stamp
				nodeIDsByShard[shardID] = append(nodeIDsByShard[shardID], node.Id)
			}
		}
	}
	if len(nodeIDsByShard) == 0 {
		return nil
	}
	batches := sessionBatches{}
	for session := range g.getTable().ListSessions() {
		for _, nodeID := range nodeIDsByShard[protocol.ShardID(session.ShardID)] {
			batches[nodeID] = append(batches[nodeID], session)
		}
	}
	return batches
}

// startSessionCopies sends each node's batch on a goroutine of calls.
func (g *Guard) startSessionCopies(ctx context.Context, batches sessionBatches, calls *sync.WaitGroup) {
	for nodeID, sessions := range batches {
		calls.Go(func() {
			for chunk := range slices.Chunk(sessions, maxSessionsPerMessage) {
				_, err := g.sendSessions(ctx, nodeID, chunk, &protocol.CopyReadSessionsRequest{}, true)
				if err != nil {
					return
				}
			}
		})
	}
}

// sendSessions adds sessions to message and sends it. It merges the node's sessions for message.QueriedIds into
// the table, and returns them. It records a failure.
func (g *Guard) sendSessions(
	ctx context.Context, nodeID protocol.NodeID, sessions []Session,
	message *protocol.CopyReadSessionsRequest, isBulk bool,
) ([]*protocol.ReadSession, error) {
	view := g.getView()
	nowSeconds := g.getTable().GetSeconds()
	for _, session := range sessions {
		message.Sessions = append(message.Sessions, encodeSession(session, nowSeconds))
	}
	ctx, cancel := context.WithTimeout(ctx, sessionMessageTimeout)
	defer cancel()
	response := &protocol.CopyReadSessionsResponse{}
	request := rpc.Request{
		Method: protocol.Method_COPY_READ_SESSIONS, Message: message, Response: response, IsBulk: isBulk,
	}
	_, err := g.options.Router.Pool().Call(ctx, view.Node(nodeID).GetAddress(), request)
	if err != nil {
		g.mutex.Lock()
		g.failedNodeIDs[nodeID] = true
		g.mutex.Unlock()
		return nil, err
	}
	g.mergeAnswers(response.Sessions)
	return response.Sessions, nil
}

func (g *Guard) handleCopySessions(call *rpc.Call, request *protocol.CopyReadSessionsRequest) {
	if len(request.QueriedShardIds) != len(request.QueriedIds) {
		call.Fail(protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "queried_ids and queried_shard_ids differ in length"))
		return
	}
	g.mergeSessions(request.Sessions)
	response := &protocol.CopyReadSessionsResponse{}
	for index, id := range request.QueriedIds {
		// A fetch lowers the time of loss after it has added the session, and an eviction raises it as it drops that.
		lostUnixMs := g.getLossUnixMs(request.QueriedShardIds[index], id)
		table := g.getTable()
		answer := encodeSession(table.FindSession(id), table.GetSeconds())
		answer.Id = id
		answer.LostUnixMs = max(lostUnixMs, g.convertToClusterTime(table.GetEvictionTime(id)))
		response.Sessions = append(response.Sessions, answer)
	}
	call.Reply(response)
}

func (g *Guard) mergeSessions(sessions []*protocol.ReadSession) {
	for _, session := range sessions {
		table := g.getTable()
		table.Update(decodeSession(session, table.GetSeconds()), openRule)
	}
}

func encodeSession(session Session, nowSeconds uint32) *protocol.ReadSession {
	return &protocol.ReadSession{
		Id:                session.ID,
		Version:           session.Version,
		ContentHash:       session.ContentHash,
		Crc64:             session.CRC64,
		Size:              uint64(session.SizeBytes),
		RemainingSeconds:  max(session.ExpirySeconds, nowSeconds) - nowSeconds,
		ShardId:           protocol.ShardID(session.ShardID),
		IsHighPriority:    session.IsHighPriority,
		FollowsListings:   session.FollowsListings,
		MayUseOldSize:     session.MayUseOldSize,
		IsLossPresumed:    session.IsLossPresumed,
		SignedUnixSeconds: session.SignedUnixSeconds,
	}
}

func decodeSession(session *protocol.ReadSession, nowSeconds uint32) Session {
	return Session{
		ID:                session.Id,
		Version:           session.Version,
		ContentHash:       session.ContentHash,
		CRC64:             session.Crc64,
		SizeBytes:         uint32(session.Size),
		ExpirySeconds:     nowSeconds + session.RemainingSeconds,
		ShardID:           uint16(session.ShardId),
		IsHighPriority:    session.IsHighPriority,
		FollowsListings:   session.FollowsListings,
		MayUseOldSize:     session.MayUseOldSize,
		IsLossPresumed:    session.IsLossPresumed,
		SignedUnixSeconds: session.SignedUnixSeconds,
	}
}
