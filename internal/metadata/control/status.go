package control

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// indirectPollDelay leaves most of a poll's time to a peer, and spares it the polls of servers that answer.
const indirectPollDelay = 200 * time.Millisecond

func (s *Service) getStatus(ctx context.Context, _ *rpc.Call, _ *protocol.Empty) (rpc.Message, error) {
	view, observed, err := s.pollCluster(ctx)
	if err != nil {
		return nil, err
	}
	status := s.buildStatusWithHistory(view, observed)
	s.describeWitnessChange(status, view, observed)
	return status, nil
}

func (s *Service) buildStatusWithHistory(view *clustermap.View, observed *observation) *protocol.ClusterStatus {
	status := buildStatus(view, observed)
	status.History = s.observer.listSamples()
	status.EarlierClusterHosts = s.listEarlierClusterHosts(view)
	return status
}

// pollCluster returns an observation with the servers' present heartbeats. The periodic ones would hide a server that
// was killed or emptied a moment ago, and a new leader has not yet received them.
func (s *Service) pollCluster(ctx context.Context) (*clustermap.View, *observation, error) {
	view, err := s.readView(ctx)
	if err != nil {
		return nil, nil, err
	}
	upNodes := slices.DeleteFunc(slices.Clone(view.Nodes()), (*protocol.Node).GetIsDown)
	results := s.pollServers(ctx, view, upNodes)
	view, term, err := s.getLeaderView()
	if err != nil {
		return nil, nil, err
	}
	observed := s.observer.observe(view, term)
	for nodeID, result := range results {
		observed.nodes[nodeID] = nodeObservation{
			silence: observed.nodes[nodeID].silence, heartbeat: result.Heartbeat, hasMissedPoll: !result.HasAnswered,
		}
	}
	observed.indexReports(view)
	return view, observed, nil
}

// pollServers also asks a peer for each server that this one may have no link to.
func (s *Service) pollServers(
	ctx context.Context, view *clustermap.View, nodes []*protocol.Node,
) map[protocol.NodeID]admin.PollResult {
	ctx, cancel := context.WithTimeout(ctx, peerProbeDelay)
	defer cancel()
	pool := s.options.Router.Pool()
	status, _ := s.options.Host.GetStatus(protocol.ControlGroupID)
	forwarders := listProbePeers(view, pool, status.LeaderNodeID)
	results := map[protocol.NodeID]admin.PollResult{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range nodes {
		if (node.Role == protocol.Role_ROLE_GATEWAY) || (node.State == stateRemoved) {
			continue
		}
		calls.Go(func() {
			result := pollWithFallbacks(ctx, pool, node, s.listIndirectPolls(node, forwarders))
			mutex.Lock()
			defer mutex.Unlock()
			results[node.Id] = result
		})
	}
	calls.Wait()
	return results
}

// poll asks one server for its heartbeat.
type poll func(context.Context) admin.PollResult

// listIndirectPolls returns the peer's probe for a storage server that only this has reached, and tunnels through
// forwarders for a metadata server whose heartbeats arrive.
func (s *Service) listIndirectPolls(node *protocol.Node, forwarders []string) (polls []poll) {
	pool := s.options.Router.Pool()
	peerAddress := s.observer.getProbePeer(node.Id)
	if peerAddress != "" {
		return []poll{func(ctx context.Context) admin.PollResult {
			response := probeThroughPeer(ctx, pool, peerAddress, node)
			return admin.PollResult{Heartbeat: response.Heartbeat, HasAnswered: response.Result == probeAnswered}
		}}
	}
	if (node.Role != protocol.Role_ROLE_METADATA) || !s.observer.hasRecentHeartbeat(node.Id) {
		return nil
	}
	for _, forwarder := range forwarders {
		if forwarder != node.Address {
			target := &protocol.Node{Id: node.Id, Address: rpc.JoinTunnelAddress(node.Address, forwarder)}
			polls = append(polls, func(ctx context.Context) admin.PollResult {
				return admin.PollServer(ctx, pool, target)
			})
		}
	}
	return polls
}

// pollWithFallbacks returns the first answer. It starts fallbacks once the direct poll has failed, or has taken
// indirectPollDelay.
func pollWithFallbacks(ctx context.Context, pool *rpc.Pool, node *protocol.Node, fallbacks []poll) admin.PollResult {
	if len(fallbacks) == 0 {
		return admin.PollServer(ctx, pool, node)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan admin.PollResult, 1+len(fallbacks))
	go func() { results <- admin.PollServer(ctx, pool, node) }()
	select {
	case direct := <-results:
		if direct.HasAnswered {
			return direct
		}
		results <- direct
	case <-time.After(indirectPollDelay):
	}
	for _, fallback := range fallbacks {
		go func() { results <- fallback(ctx) }()
	}
	for range cap(results) {
		result := <-results
		if result.HasAnswered {
			return result
		}
	}
	return admin.PollResult{}
}

func buildStatus(view *clustermap.View, observed *observation) *protocol.ClusterStatus {
	status := &protocol.ClusterStatus{Map: view.Delta(0)}
	status.Map.Buckets = nil
	status.Map.Keys = nil
	for _, node := range view.Nodes() {
		state := observed.nodes[node.Id]
		reported := admin.ConvertHeartbeat(node.Id, state.heartbeat)
		reported.HeartbeatAgeMs = uint64(state.silence.Milliseconds())
		reported.ClockSkewMs = observed.clockSkewsMs[node.Id]
		isSilentMetadataServer := (node.Role == protocol.Role_ROLE_METADATA) && (state.heartbeat == nil)
		reported.IsDown = node.IsDown || state.hasMissedPoll || isSilentMetadataServer
		status.Nodes = append(status.Nodes, reported)
	}
	for _, group := range view.Groups() {
		isUnderReplicated := !isFullyReplicated(view, group, observed)
		if isUnderReplicated {
			status.UnderReplicatedShardCount++
		}
		status.Groups = append(status.Groups, &protocol.GroupStatus{
			GroupId: group.Id, LeaderNodeId: observed.leaderNodeIDs[group.Id], Report: observed.groupReports[group.Id],
			IsUnderReplicated: isUnderReplicated,
		})
	}
	return status
}

// isFullyReplicated requires evidence for each replica: its server answers with the expected store, and the group's
// leader reports it as a caught-up voter. A leaving replica counts against the group, since it may count toward the
// quorum. A move for balance is the exception: either its source or its target must be such a voter.
func isFullyReplicated(view *clustermap.View, group *protocol.Group, observed *observation) bool {
	healthyVoterIDs := observed.groupReports[group.Id].GetHealthyVoterIds()
	target := view.FindBalanceTarget(group)
	var healthyCount uint32
	for _, replica := range group.Replicas {
		node := view.Node(replica.NodeID())
		reportedStoreID := observed.nodes[node.Id].heartbeat.GetSyncCount().GetStoreId()
		if node.IsDown || replica.StoreId != node.StoreId || replica.StoreId != reportedStoreID {
			return false
		}
		isHealthy := slices.Contains(healthyVoterIDs, replica.Id)
		isBalancing := replica == target || (target != nil && replica.IsLeaving)
		if !isBalancing && (replica.IsLeaving || !isHealthy) {
			return false
		}
		if isHealthy {
			healthyCount++
		}
	}
	return healthyCount >= view.Settings().ReplicaCount
}
