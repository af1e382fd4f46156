package metadata

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	// routeUpdateInterval is the mean time between two samples of a server's request rates.
	routeUpdateInterval = 250 * time.Millisecond
	// ratePollTimeout exceeds the queueing delay of a saturated leader, which needs the rates most.
	ratePollTimeout = time.Second
	// congestionRetention keeps the routes that have ended a congestion.
	congestionRetention = 30 * time.Second
)

// shardLookups describes the lookups, waits excluded, that a server has received as a shard's leader.
type shardLookups struct {
	// directCount came from clients, and forwardedCount through other servers. Both are cumulative.
	directCount    atomic.Uint64
	forwardedCount atomic.Uint64
	// route is immutable. It is nil while clients should send all lookups to the leader.
	route atomic.Pointer[protocol.LookupRoute]
}

// requestRates is an immutable sample of a server's requests per second.
type requestRates struct {
	// commits, and the batches that it received as a leader.
	commits float64
	batches float64
	// directLookups are those that clients sent for the shards that it leads.
	directLookups float64
	// lookupsByShardID has the direct and forwarded lookups of those shards.
	lookupsByShardID map[protocol.ShardID]float64
	// forwardedByLeaderID has the lookups that it forwarded.
	forwardedByLeaderID map[protocol.NodeID]float64
}

func sumRates[ID comparable](rates map[ID]float64) (sum float64) {
	for _, rate := range rates {
		sum += rate
	}
	return sum
}

// rateSampler holds the cumulative counts at the time of the previous sample.
type rateSampler struct {
	server      *Server
	sampleTime  time.Time
	commitCount uint64
	// These are indexed by shard ID.
	directCounts    []uint64
	forwardedCounts []uint64
}

func (r *rateSampler) sampleRates() *requestRates {
	s := r.server
	seconds := time.Since(r.sampleTime).Seconds()
	r.sampleTime = time.Now()
	advanceCount := func(previous *uint64, current uint64) (rate float64) {
		rate = float64(current-*previous) / seconds
		*previous = current
		return rate
	}
	_, commitCount := listLatencyCounts(s.metrics.commitLatency)
	rates := &requestRates{
		commits:             advanceCount(&r.commitCount, commitCount),
		batches:             float64(s.forwarding.receivedBatchCount.Swap(0)) / seconds,
		lookupsByShardID:    map[protocol.ShardID]float64{},
		forwardedByLeaderID: map[protocol.NodeID]float64{},
	}
	for _, state := range s.shards {
		directRate := advanceCount(&r.directCounts[state.id], state.lookups.directCount.Load())
		forwardedRate := advanceCount(&r.forwardedCounts[state.id], state.lookups.forwardedCount.Load())
		rates.directLookups += directRate
		if state.isLeader() && directRate+forwardedRate > 0 {
			rates.lookupsByShardID[state.id] = directRate + forwardedRate
		}
	}
	for _, value := range s.forwarding.forwarders.Range {
		forwarder := value.(*lookupForwarder)
		rates.forwardedByLeaderID[forwarder.leaderNodeID] += float64(forwarder.callCount.Swap(0)) / seconds
	}
	return rates
}

func (s *Server) handleGetRequestRate(call *rpc.Call, request *protocol.GetRequestRateRequest) {
	if s.host.IsCatchingUp() {
		call.Fail(protocol.Errorf(protocol.Code_UNAVAILABLE, "the server has a backlog of log entries to apply"))
		return
	}
	rates := s.forwarding.rates.Load()
	forwardedRate := sumRates(rates.forwardedByLeaderID) - rates.forwardedByLeaderID[request.LeaderNodeId]
	rate := rates.commits + rates.batches + rates.directLookups + forwardedRate
	call.Reply(&protocol.GetRequestRateResponse{RequestsPerSecond: uint32(rate)})
}

// runRouteUpdates samples the server's request rates, and keeps the routes of its shards matched to them.
func (s *Server) runRouteUpdates() {
	sampler := rateSampler{
		server: s, sampleTime: time.Now(),
		directCounts: make([]uint64, len(s.shards)), forwardedCounts: make([]uint64, len(s.shards)),
	}
	var congestionEndTime time.Time
	// The jitter keeps two leaders from choosing the same idle server at the same time, again and again.
	for async.Sleep(s.ctx, async.AddJitter(routeUpdateInterval, 75, 125)) == nil {
		rates := sampler.sampleRates()
		s.forwarding.rates.Store(rates)
		if s.host.IsCongested() {
			congestionEndTime = time.Now().Add(congestionRetention)
		}
		routes := s.computeRoutes(rates, time.Now().Before(congestionEndTime))
		for _, state := range s.shards {
			state.lookups.route.Store(routes[state.id])
		}
	}
}

// computeRoutes returns the routes by shard ID. It sends no message unless the server has a busy shard.
func (s *Server) computeRoutes(rates *requestRates, isCongested bool) map[protocol.ShardID]*protocol.LookupRoute {
	view := s.options.Router.View()
	plan := routePlan{
		leaderNodeID: view.NodeByName(s.options.Node.Name).GetId(),
		leaderRate:   rates.commits + sumRates(rates.lookupsByShardID) + sumRates(rates.forwardedByLeaderID),
		isCongested:  isCongested,
	}
	minShardRate, minLeaderRate := plan.getMinRates()
	for shardID, rate := range rates.lookupsByShardID {
		if rate < minShardRate {
			continue
		}
		busy := busyShard{id: shardID, lookupRate: rate, previousRoute: s.shards[shardID].lookups.route.Load()}
		plan.shards = append(plan.shards, busy)
	}
	if len(plan.shards) == 0 || plan.leaderRate <= minLeaderRate {
		return nil
	}
	plan.peerRates = s.pollRequestRates(plan.leaderNodeID)
	return plan.computeRoutes()
}

// pollRequestRates returns, by node ID, the rates of the metadata servers that answer. It omits those on this
// server's host, which share its network interface and processors.
func (s *Server) pollRequestRates(nodeID protocol.NodeID) map[protocol.NodeID]float64 {
	ctx, cancel := context.WithTimeout(s.ctx, ratePollTimeout)
	defer cancel()
	localHost, _, _ := net.SplitHostPort(s.options.Node.Address)
	message := &protocol.GetRequestRateRequest{LeaderNodeId: nodeID}
	rates := map[protocol.NodeID]float64{}
	var mutex sync.Mutex
	var polls sync.WaitGroup
	for _, node := range s.options.Router.View().Nodes() {
		host, _, _ := net.SplitHostPort(node.Address)
		isUsable := node.State == protocol.State_STATE_ACTIVE && !node.IsSlow
		if node.Role != protocol.Role_ROLE_METADATA || !isUsable || host == localHost {
			continue
		}
		polls.Go(func() {
			response := &protocol.GetRequestRateResponse{}
			request := rpc.Request{Method: protocol.Method_GET_REQUEST_RATE, Message: message, Response: response}
			err := s.options.Router.CallWhileResponsive(ctx, node.Address, request)
			if err != nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			rates[node.Id] = float64(response.RequestsPerSecond)
		})
	}
	polls.Wait()
	return rates
}
