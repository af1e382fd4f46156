package metadata

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	// An unanswered batch holds back the next one for the leader's latency over batchDelayDivisor, within these limits.
	// So batching adds little to a lookup's latency, and a saturated leader receives fewer batches.
	minBatchDelay     = 2 * time.Millisecond
	maxBatchDelay     = 20 * time.Millisecond
	batchDelayDivisor = 3
	// maxBatchLookupCount bounds the distinct lookups in a batch.
	maxBatchLookupCount = 128
)

// lookupForwarding is a server's state for spreading the lookups of busy shards over all metadata servers.
type lookupForwarding struct {
	// forwarders maps a forwardingTarget to its *lookupForwarder.
	forwarders sync.Map
	// receivedBatchCount counts the FORWARD_LOOKUPS calls since the last sample of rates.
	receivedBatchCount atomic.Uint64
	// rates is the last sample.
	rates atomic.Pointer[requestRates]

	forwardedLookups   prometheus.Counter
	forwardedBatches   prometheus.Counter
	provisionalReplies prometheus.Counter
	leadershipClaims   prometheus.Counter
}

// startLookupForwarding must precede the registration of the LOOKUP handler.
func (s *Server) startLookupForwarding() {
	newCounter := func(name, help string) prometheus.Counter {
		options := prometheus.CounterOpts{Name: "cpstore_metadata_" + name + "_total", Help: help}
		return promauto.With(s.options.Registerer).NewCounter(options)
	}
	s.forwarding.forwardedLookups = newCounter("forwarded_lookups", "Lookups forwarded to a busy shard's leader.")
	s.forwarding.forwardedBatches = newCounter("forwarded_batches", "Batches of forwarded lookups.")
	s.forwarding.provisionalReplies = newCounter("provisional_replies", "Replies sent before a confirmation.")
	s.forwarding.leadershipClaims = newCounter("leadership_claims", "Lookups that their client had to confirm.")
	s.forwarding.rates.Store(&requestRates{})
	rpc.HandleAsync(s.options.Server, protocol.Method_FORWARD_LOOKUPS, rpc.AccessNode, s.handleForwardedLookups)
	rpc.HandleAsync(s.options.Server, protocol.Method_GET_REQUEST_RATE, rpc.AccessNode, s.handleGetRequestRate)
	rpc.HandleAsync(s.options.Server, protocol.Method_GET_TERM, rpc.AccessKey, s.handleGetTerm)
	s.workers.Go(s.runRouteUpdates)
}

type forwardingTarget struct {
	shardID      protocol.ShardID
	leaderNodeID protocol.NodeID
}

// lookupForwarder sends the lookups of one shard to one leader, in batches.
//
// Invariant: a call joins only a batch that has not been sent. So the leader reads each row
// after all the calls that receive the row have arrived.
type lookupForwarder struct {
	forwardingTarget
	server *Server
	// callCount counts the forwarded calls since the last sample of rates.
	callCount atomic.Uint64
	// latencyNanoseconds is the duration of the last batch that ended.
	latencyNanoseconds atomic.Int64

	mutex sync.Mutex
	// openBatch is nil if no call is waiting.
	openBatch *lookupBatch
	// awaitedBatch is the last batch sent, until it is answered or the batch delay has passed.
	awaitedBatch *lookupBatch
}

type lookupBatch struct {
	lookups []*protocol.ForwardedLookup
	calls   []forwardedCall
}

type forwardedCall struct {
	call        *rpc.Call
	caller      *protocol.Caller
	lookupIndex int
	startTime   time.Time
}

// forwardLookup answers an authorized call with the result from request.LeaderNodeId. It does not retry:
// after a failure, the client looks for the leader itself.
func (s *Server) forwardLookup(call *rpc.Call, request *protocol.LookupRequest, state *shardState) {
	if s.options.Router.View().Node(request.LeaderNodeId).GetRole() != protocol.Role_ROLE_METADATA {
		call.Fail(protocol.Errorf(protocol.Code_STALE_MAP,
			"leader_node_id %d is not a metadata server in the cluster map", request.LeaderNodeId))
		return
	}
	target := forwardingTarget{shardID: state.id, leaderNodeID: request.LeaderNodeId}
	value, isFound := s.forwarding.forwarders.Load(target)
	if !isFound {
		value, _ = s.forwarding.forwarders.LoadOrStore(target, &lookupForwarder{forwardingTarget: target, server: s})
	}
	value.(*lookupForwarder).addCall(call, request)
}

func (f *lookupForwarder) addCall(call *rpc.Call, request *protocol.LookupRequest) {
	f.callCount.Add(1)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.openBatch == nil {
		f.openBatch = &lookupBatch{}
	}
	f.openBatch.addCall(call, request)
	if f.awaitedBatch == nil || len(f.openBatch.lookups) == maxBatchLookupCount {
		f.startBatchLocked()
	}
}

// addCall merges identical requests of one access key.
func (b *lookupBatch) addCall(call *rpc.Call, request *protocol.LookupRequest) {
	caller := call.GetCaller(request.Caller)
	request.Caller = nil
	index := slices.IndexFunc(b.lookups, func(other *protocol.ForwardedLookup) bool {
		return other.Request.EqualVT(request) && other.KeyId == call.KeyID()
	})
	if index < 0 {
		index = len(b.lookups)
		b.lookups = append(b.lookups, &protocol.ForwardedLookup{Request: request, KeyId: call.KeyID()})
	}
	b.lookups[index].CallCount++
	b.calls = append(b.calls, forwardedCall{call: call, caller: caller, lookupIndex: index, startTime: time.Now()})
}

// startBatchLocked closes the open batch and sends it.
func (f *lookupForwarder) startBatchLocked() {
	batch := f.openBatch
	f.openBatch = nil
	f.awaitedBatch = batch
	latency := time.Duration(f.latencyNanoseconds.Load())
	delay := max(min(latency/batchDelayDivisor, maxBatchDelay), minBatchDelay)
	timer := time.AfterFunc(delay, func() { f.stopAwaiting(batch) })
	go func() {
		startTime := time.Now()
		results, err := f.callLeader(batch)
		f.latencyNanoseconds.Store(int64(time.Since(startTime)))
		timer.Stop()
		f.stopAwaiting(batch)
		f.answerCalls(batch, results, err)
	}()
}

func (f *lookupForwarder) stopAwaiting(batch *lookupBatch) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.awaitedBatch != batch {
		return
	}
	f.awaitedBatch = nil
	if f.openBatch != nil {
		f.startBatchLocked()
	}
}

// callLeader returns one result for each lookup of a closed batch.
func (f *lookupForwarder) callLeader(batch *lookupBatch) ([]*protocol.LookupResult, error) {
	s := f.server
	s.forwarding.forwardedBatches.Inc()
	s.forwarding.forwardedLookups.Add(float64(len(batch.calls)))
	message := &protocol.ForwardLookupsRequest{ShardId: f.shardID, Lookups: batch.lookups}
	response := &protocol.ForwardLookupsResponse{}
	address := s.options.Router.View().Node(f.leaderNodeID).GetAddress()
	err := s.options.Router.CallUntilLeaderChange(s.ctx, f.shardID, address, rpc.Request{
		Method: protocol.Method_FORWARD_LOOKUPS, Message: message, Response: response,
		OnProvisional: func(encoded []byte) { f.relayProvisionalStripes(batch, encoded) },
	})
	if err == nil && len(response.Results) != len(batch.lookups) {
		err = protocol.Errorf(protocol.Code_INTERNAL,
			"%s returned %d results for %d lookups", address, len(response.Results), len(batch.lookups))
	}
	return response.Results, err
}

func (f *lookupForwarder) relayProvisionalStripes(batch *lookupBatch, encoded []byte) {
	provisional := &protocol.ProvisionalStripes{}
	err := provisional.UnmarshalVT(encoded)
	spans := protocol.DecodeLocations(provisional)
	if err != nil || len(spans) != len(batch.lookups) || f.server.host.IsBusy() {
		return
	}
	for _, forwarded := range batch.calls {
		index := forwarded.lookupIndex
		if batch.lookups[index].Request.AcceptsProvisional && spans[index].Span.GetSize() > 0 {
			f.server.sendProvisionalReply(forwarded.call, spans[index:index+1])
		}
	}
}

func (f *lookupForwarder) answerCalls(batch *lookupBatch, results []*protocol.LookupResult, err error) {
	for _, forwarded := range batch.calls {
		if err != nil {
			forwarded.call.Fail(err)
			continue
		}
		f.server.metrics.lookupLatency.Observe(time.Since(forwarded.startTime).Seconds())
		result := results[forwarded.lookupIndex]
		request := batch.lookups[forwarded.lookupIndex].Request
		f.server.answerLookup(forwarded.call, forwarded.caller, request, result.Response, result.Error)
	}
}
