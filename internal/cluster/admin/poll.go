package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	// pollTimeout is how long a status waits for a server's heartbeat.
	pollTimeout = time.Second
	// ShortLeaderWait covers the control leader's own poll of a silent server.
	ShortLeaderWait = 2 * pollTimeout
)

// PollResult is a server's answer to GET_HEARTBEAT.
type PollResult struct {
	// Heartbeat is nil if the server did not answer, or answered with an error.
	Heartbeat *protocol.HeartbeatRequest
	// HasAnswered also holds for a server that is starting.
	HasAnswered bool
	// IsDenied means that the key is not an administrator's.
	IsDenied bool
}

// PollServers asks nodes for their present heartbeats. The result, by node ID, omits removed nodes, and gateways,
// which have no native listener.
func PollServers(ctx context.Context, pool *rpc.Pool, nodes []*protocol.Node) map[protocol.NodeID]PollResult {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	results := map[protocol.NodeID]PollResult{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range nodes {
		if (node.Role == protocol.Role_ROLE_GATEWAY) || (node.State == protocol.State_STATE_REMOVED) {
			continue
		}
		calls.Go(func() {
			result := PollServer(ctx, pool, node)
			mutex.Lock()
			defer mutex.Unlock()
			results[node.Id] = result
		})
	}
	calls.Wait()
	return results
}

// PollServer asks one server for its present heartbeat, until ctx ends.
func PollServer(ctx context.Context, pool *rpc.Pool, node *protocol.Node) PollResult {
	heartbeat := new(protocol.HeartbeatRequest)
	request := rpc.Request{Method: protocol.Method_GET_HEARTBEAT, Message: new(protocol.Empty), Response: heartbeat}
	_, err := pool.Call(ctx, node.Address, request)
	switch {
	case err != nil:
		return PollResult{
			HasAnswered: (ctx.Err() == nil) && pool.IsConnected(node.Address) && pool.IsResponsive(node.Address),
			IsDenied:    protocol.GetCode(err) == protocol.Code_PERMISSION_DENIED,
		}
	case heartbeat.NodeId != node.Id:
		return PollResult{}
	}
	return PollResult{Heartbeat: heartbeat, HasAnswered: true}
}

// DiagnoseCluster is GetStatus for a cluster that may have no control leader. It waits for one until maxWait, or
// until minWait if no majority of the control group answers by then. With the error, it returns a status that
// has IsPartial set, unless the router has no map or the servers refuse its key.
func DiagnoseCluster(ctx context.Context, router *routing.Router, minWait, maxWait time.Duration) (*Status, error) {
	deadline := time.Now().Add(maxWait)
	status, err := getStatusOrPoll(ctx, router, min(minWait, maxWait))
	isFinal := (err == nil) || ((status != nil) && !status.hasControlMajority())
	if isFinal || (time.Until(deadline) <= 0) {
		return status, err
	}
	return getStatusOrPoll(ctx, router, time.Until(deadline))
}

func getStatusOrPoll(ctx context.Context, router *routing.Router, leaderWait time.Duration) (*Status, error) {
	leaderCtx, cancel := context.WithTimeout(ctx, leaderWait)
	defer cancel()
	status, err := GetStatus(leaderCtx, router)
	view := router.View()
	if (err == nil) || (view == nil) || (ctx.Err() != nil) {
		return status, err
	}
	results := PollServers(ctx, router.Pool(), view.Nodes())
	for _, result := range results {
		if result.IsDenied {
			return nil, err
		}
	}
	status = Summarize(buildPartialDetails(view, results))
	status.IsPartial = true
	status.Verdict = status.computeVerdict()
	return status, err
}

func buildPartialDetails(view *clustermap.View, results map[protocol.NodeID]PollResult) *protocol.ClusterStatus {
	details := &protocol.ClusterStatus{Map: view.Delta(0)}
	details.Map.Buckets = nil
	details.Map.Keys = nil
	groups := map[protocol.GroupID]*protocol.GroupStatus{}
	for _, group := range view.Groups() {
		groups[group.Id] = &protocol.GroupStatus{GroupId: group.Id}
		details.Groups = append(details.Groups, groups[group.Id])
	}
	for _, node := range view.Nodes() {
		result, isPolled := results[node.Id]
		reported := ConvertHeartbeat(node.Id, result.Heartbeat)
		reported.IsDown = isPolled && !result.HasAnswered
		details.Nodes = append(details.Nodes, reported)
		for _, report := range result.Heartbeat.GetGroups() {
			group := groups[report.GroupId]
			if (group != nil) && (report.Term >= group.Report.GetTerm()) {
				group.LeaderNodeId = node.Id
				group.Report = report
			}
		}
	}
	for _, group := range details.Groups {
		isUnhealthy := func(replica *protocol.Replica) bool {
			isCaughtUp := slices.Contains(group.Report.GetHealthyVoterIds(), replica.Id)
			return !isCaughtUp || (results[replica.NodeID()].Heartbeat == nil)
		}
		group.IsUnderReplicated = slices.ContainsFunc(view.Group(group.GroupId).Replicas, isUnhealthy)
		if group.IsUnderReplicated {
			details.UnderReplicatedShardCount++
		}
	}
	return details
}

// ConvertHeartbeat returns the fields of a node's status that come from heartbeat, which may be nil.
func ConvertHeartbeat(nodeID protocol.NodeID, heartbeat *protocol.HeartbeatRequest) *protocol.NodeStatus {
	return &protocol.NodeStatus{
		NodeId:               nodeID,
		Disks:                heartbeat.GetDisks(),
		Activity:             heartbeat.GetActivity(),
		Divergences:          heartbeat.GetDivergences(),
		RecommendedSysctls:   heartbeat.GetRecommendedSysctls(),
		Version:              heartbeat.GetVersion(),
		MetadataSpace:        heartbeat.GetMetadataSpace(),
		EnforcedEpoch:        heartbeat.GetEnforcedEpoch(),
		MapEpoch:             heartbeat.GetMapEpoch(),
		WitnessFailure:       heartbeat.GetWitnessFailure(),
		IsReadLogFailing:     heartbeat.GetIsReadLogFailing(),
		DiskHangMs:           heartbeat.GetDiskHangMs(),
		IsUnverified:         heartbeat.GetIsUnverified(),
		LacksGenerationLease: heartbeat.GetLacksGenerationLease(),
	}
}

// hasControlMajority reports whether enough servers answer to elect a control leader.
func (s *Status) hasControlMajority() bool {
	replicas := clustermap.New(s.Details.Map).Group(protocol.ControlGroupID).GetReplicas()
	upCount := 0
	for _, node := range s.Nodes {
		isOnNode := func(replica *protocol.Replica) bool { return replica.NodeID() == node.ID }
		if !node.IsDown && slices.ContainsFunc(replicas, isOnNode) {
			upCount++
		}
	}
	return upCount > len(replicas)/2
}
