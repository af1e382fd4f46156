package control

import (
	"context"
	"slices"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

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
	results := s.pollServers(ctx, upNodes)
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

// pollServers also asks the peer of each storage server that only a peer's probe has reached.
func (s *Service) pollServers(ctx context.Context, nodes []*protocol.Node) map[protocol.NodeID]admin.PollResult {
	ctx, cancel := context.WithTimeout(ctx, peerProbeDelay)
	defer cancel()
	pool := s.options.Router.Pool()
	peerResponses := make([]*protocol.ProbeServerResponse, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		peerAddress := s.observer.getProbePeer(node.Id)
		if peerAddress != "" {
			calls.Go(func() { peerResponses[index] = probeThroughPeer(ctx, pool, peerAddress, node) })
		}
	}
	results := admin.PollServers(ctx, pool, nodes)
	calls.Wait()
	for index, response := range peerResponses {
		if response.GetResult() == probeAnswered {
			results[nodes[index].Id] = admin.PollResult{Heartbeat: response.Heartbeat, HasAnswered: true}
		}
	}
	return results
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
