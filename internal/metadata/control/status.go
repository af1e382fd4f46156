package control

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// pollTimeout is how long a status request waits for a server before it discards the server's heartbeat.
const pollTimeout = time.Second

func (s *Service) getStatus(ctx context.Context, _ *rpc.Call, _ *protocol.Empty) (rpc.Message, error) {
	view, err := s.readView(ctx)
	if err != nil {
		return nil, err
	}
	heartbeats := s.pollServers(ctx, view)
	view, term, err := s.getLeaderView()
	if err != nil {
		return nil, err
	}
	observed := s.observer.observe(view, term)
	for nodeID, heartbeat := range heartbeats {
		observed.nodes[nodeID] = nodeObservation{silence: observed.nodes[nodeID].silence, heartbeat: heartbeat}
	}
	observed.indexReports(view)
	status := buildStatus(view, observed)
	status.History = s.observer.listSamples()
	return status, nil
}

// pollServers returns each metadata and storage server's present heartbeat, or nil if it has none. The periodic
// heartbeats would hide a server that was killed or emptied a moment ago.
func (s *Service) pollServers(ctx context.Context, view *clustermap.View) map[uint32]*protocol.HeartbeatRequest {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	heartbeats := map[uint32]*protocol.HeartbeatRequest{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range view.Nodes() {
		if node.Role == protocol.Role_ROLE_GATEWAY || node.State == stateRemoved || node.IsDown {
			continue
		}
		calls.Go(func() {
			heartbeat := new(protocol.HeartbeatRequest)
			_, err := s.options.Router.Pool().Call(ctx, node.Address, rpc.Request{Method: protocol.Method_GET_HEARTBEAT, Message: new(protocol.Empty), Response: heartbeat})
			if err != nil || heartbeat.NodeId != node.Id {
				heartbeat = nil
			}
			mutex.Lock()
			defer mutex.Unlock()
			heartbeats[node.Id] = heartbeat
		})
	}
	calls.Wait()
	return heartbeats
}

func buildStatus(view *clustermap.View, observed *observation) *protocol.ClusterStatus {
	status := &protocol.ClusterStatus{Map: view.Delta(0)}
	status.Map.Buckets, status.Map.Keys = nil, nil
	for _, node := range view.Nodes() {
		state := observed.nodes[node.Id]
		status.Nodes = append(status.Nodes, &protocol.NodeStatus{
			NodeId:         node.Id,
			HeartbeatAgeMs: uint64(state.silence.Milliseconds()),
			ClockSkewMs:    observed.clockSkewsMs[node.Id],
			Disks:          state.heartbeat.GetDisks(),
			Activity:       state.heartbeat.GetActivity(),
			Divergences:    state.heartbeat.GetDivergences(),
			IsDown:         node.IsDown || node.Role == protocol.Role_ROLE_METADATA && state.heartbeat == nil,

			RecommendedSysctls: state.heartbeat.GetRecommendedSysctls(),
			Version:            state.heartbeat.GetVersion(),
			MetadataSpace:      state.heartbeat.GetMetadataSpace(),
		})
	}
	for _, group := range view.Groups() {
		isUnderReplicated := !isFullyReplicated(view, group, observed)
		if isUnderReplicated {
			status.UnderReplicatedShardCount++
		}
		status.Groups = append(status.Groups, &protocol.GroupStatus{
			GroupId: group.Id, LeaderNodeId: observed.leaderNodeIDs[group.Id], Report: observed.groupReports[group.Id], IsUnderReplicated: isUnderReplicated,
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
