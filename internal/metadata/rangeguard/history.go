package rangeguard

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// sessionRecoveryInterval is the delay before a failed fetch is repeated, or a new replica is noticed.
const sessionRecoveryInterval = 250 * time.Millisecond

// sessionHistory states which sessions of a shard a local replica has. A replica that has restarted or joined
// lacks the earlier ones until it has fetched those of every other replica, since any one may be their only holder.
type sessionHistory struct {
	replicaID uint64
	// startTime is when this process first saw the replica in the map.
	startTime time.Time
	// peerStartsUnixMs holds the history start of each replica whose sessions have been fetched, by replica ID.
	peerStartsUnixMs map[uint64]int64
	// recoveredStartUnixMs is the maximum of peerStartsUnixMs once that covers all other replicas, and 0 before.
	recoveredStartUnixMs int64
	// shrinkTime is when the shard last had too few nodes for every majority to hold the earlier sessions, or zero.
	shrinkTime time.Time
	// maxNodeCount is the highest number of the shard's nodes since startTime and shrinkTime.
	maxNodeCount int
}

// recordNodeCount records a loss if the nodes that may lack a session could be a majority of nodeCount. They are a
// minority of maxNodeCount, since a replica that joins fetches the sessions or reports a loss.
func (h *sessionHistory) recordNodeCount(nodeCount int) {
	h.maxNodeCount = max(h.maxNodeCount, nodeCount)
	if h.maxNodeCount-computeMajority(h.maxNodeCount) >= computeMajority(nodeCount) {
		h.shrinkTime = time.Now()
		h.maxNodeCount = nodeCount
	}
}

// getHistoryLocked returns nil if the server has no replica of the shard.
func (g *Guard) getHistoryLocked(shardID protocol.ShardID) *sessionHistory {
	view := g.getView()
	localNodeID := view.NodeByName(g.options.NodeName).GetId()
	// A node has two replicas while its store is replaced. The later one has the higher ID.
	var replicaID uint64
	for _, replica := range view.Group(shardID).GetReplicas() {
		if replica.NodeID() == localNodeID {
			replicaID = max(replicaID, replica.Id)
		}
	}
	if replicaID == 0 {
		return nil
	}
	if (g.histories[shardID] == nil) || (g.histories[shardID].replicaID != replicaID) {
		g.histories[shardID] = &sessionHistory{
			replicaID: replicaID, startTime: time.Now(), peerStartsUnixMs: map[uint64]int64{},
		}
	}
	g.histories[shardID].recordNodeCount(len(listReplicaNodeIDs(view.Group(shardID))))
	return g.histories[shardID]
}

// getHistoryStartUnixMs returns the time until which the local replica may have lost sessions of the shard.
// It is math.MaxInt64 without such a replica.
func (g *Guard) getHistoryStartUnixMs(shardID protocol.ShardID) int64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	history := g.getHistoryLocked(shardID)
	if history == nil {
		return math.MaxInt64
	}
	startUnixMs := g.convertToClusterTime(history.startTime)
	if history.recoveredStartUnixMs != 0 {
		startUnixMs = min(startUnixMs, history.recoveredStartUnixMs)
	}
	return max(startUnixMs, g.convertToClusterTime(history.shrinkTime))
}

// sessionFetch is the fetch of one shard's sessions from the replica with peerID.
type sessionFetch struct {
	history *sessionHistory
	peerID  uint64
}

// runSessionRecovery completes the histories of the local replicas until the server stops.
func (g *Guard) runSessionRecovery() {
	for {
		var calls sync.WaitGroup
		for nodeID, fetches := range g.planSessionFetches() {
			calls.Go(func() { g.fetchSessions(nodeID, fetches) })
		}
		calls.Wait()
		g.completeHistories()
		if async.Sleep(g.ctx, sessionRecoveryInterval) != nil {
			return
		}
	}
}

// listUnfetchedPeers returns the other nodes' replicas of the shard that history lacks.
func (g *Guard) listUnfetchedPeers(shardID protocol.ShardID, history *sessionHistory) (peers []*protocol.Replica) {
	view := g.getView()
	for _, replica := range view.Group(shardID).GetReplicas() {
		_, isFetched := history.peerStartsUnixMs[replica.Id]
		if !isFetched && (view.Node(replica.NodeID()).GetName() != g.options.NodeName) {
			peers = append(peers, replica)
		}
	}
	return peers
}

func (g *Guard) planSessionFetches() map[protocol.NodeID]map[protocol.ShardID]sessionFetch {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	fetchesByNode := map[protocol.NodeID]map[protocol.ShardID]sessionFetch{}
	for shardID := range protocol.ShardID(g.getView().Settings().ShardCount) {
		history := g.getHistoryLocked(shardID)
		if (history == nil) || (history.recoveredStartUnixMs != 0) {
			continue
		}
		for _, peer := range g.listUnfetchedPeers(shardID, history) {
			if fetchesByNode[peer.NodeID()] == nil {
				fetchesByNode[peer.NodeID()] = map[protocol.ShardID]sessionFetch{}
			}
			fetchesByNode[peer.NodeID()][shardID] = sessionFetch{history: history, peerID: peer.Id}
		}
	}
	return fetchesByNode
}

func (g *Guard) completeHistories() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for shardID, history := range g.histories {
		isPending := (history.recoveredStartUnixMs == 0) && (len(history.peerStartsUnixMs) != 0)
		if isPending && (len(g.listUnfetchedPeers(shardID, history)) == 0) {
			history.recoveredStartUnixMs = slices.Max(slices.Collect(maps.Values(history.peerStartsUnixMs)))
		}
	}
}

// fetchSessions merges the node's sessions into the table, and records the fetches that it has completed.
func (g *Guard) fetchSessions(nodeID protocol.NodeID, fetches map[protocol.ShardID]sessionFetch) {
	node := g.getView().Node(nodeID)
	request := &protocol.FetchReadSessionsRequest{ReplicaIds: map[uint32]uint64{}}
	startsUnixMs := map[protocol.ShardID]int64{}
	for shardID, fetch := range fetches {
		request.ReplicaIds[uint32(shardID)] = fetch.history.replicaID
		startsUnixMs[shardID] = 0
	}
	for hasMorePages := true; hasMorePages; hasMorePages = request.Cursor != nil {
		ctx, cancel := context.WithTimeout(g.ctx, sessionMessageTimeout)
		response := &protocol.FetchReadSessionsResponse{}
		_, err := g.options.Router.Pool().Call(ctx, node.GetAddress(), rpc.Request{
			Method: protocol.Method_FETCH_READ_SESSIONS, Message: request, Response: response, IsBulk: true,
		})
		cancel()
		if err != nil {
			return
		}
		g.mergeSessions(response.Sessions)
		for shardID, startUnixMs := range startsUnixMs {
			pageStartUnixMs, isAnswered := response.HistoryStartsUnixMs[uint32(shardID)]
			startsUnixMs[shardID] = max(startUnixMs, pageStartUnixMs)
			if !isAnswered {
				delete(startsUnixMs, shardID)
			}
		}
		request.Cursor = response.NextCursor
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for shardID, startUnixMs := range startsUnixMs {
		fetches[shardID].history.peerStartsUnixMs[fetches[shardID].peerID] = startUnixMs
	}
}

func (g *Guard) handleFetchSessions(call *rpc.Call, request *protocol.FetchReadSessionsRequest) {
	response := &protocol.FetchReadSessionsResponse{HistoryStartsUnixMs: map[uint32]int64{}}
	for shardID, replicaID := range request.ReplicaIds {
		// Until this server's map has the requester's replica, its exchanges count majorities without that replica.
		hasRequester := slices.ContainsFunc(g.getView().Group(protocol.ShardID(shardID)).GetReplicas(),
			func(replica *protocol.Replica) bool { return replica.Id == replicaID })
		startUnixMs := g.getHistoryStartUnixMs(protocol.ShardID(shardID))
		if hasRequester && (startUnixMs != math.MaxInt64) {
			response.HistoryStartsUnixMs[shardID] = startUnixMs
		}
	}
	if g.hasTable.Load() && (len(response.HistoryStartsUnixMs) != 0) {
		g.fillSessionPage(request.Cursor, response)
	}
	call.Reply(response)
}

// fillSessionPage adds the sessions of the shards in response.HistoryStartsUnixMs, and raises those for evictions.
func (g *Guard) fillSessionPage(cursor *protocol.ReadSessionCursor, response *protocol.FetchReadSessionsResponse) {
	table := g.getTable()
	firstSetIndex := 0
	if cursor.GetTableId() == g.tableID {
		firstSetIndex = int(cursor.GetSetIndex())
	}
	nowSeconds := table.GetSeconds()
	page := table.ReadPage(firstSetIndex, maxSessionsPerMessage)
	for _, session := range page.Sessions {
		if response.HistoryStartsUnixMs[uint32(session.ShardID)] != 0 {
			response.Sessions = append(response.Sessions, encodeSession(session, nowSeconds))
		}
	}
	for shardID, startUnixMs := range response.HistoryStartsUnixMs {
		response.HistoryStartsUnixMs[shardID] = max(startUnixMs, g.convertToClusterTime(page.EvictionTime))
	}
	if page.NextSetIndex != 0 {
		response.NextCursor = &protocol.ReadSessionCursor{TableId: g.tableID, SetIndex: uint64(page.NextSetIndex)}
	}
}
