package metadata

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/rangeguard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// maxForwardedReplyBytes bounds the results in a reply to FORWARD_LOOKUPS. The clients of the others ask the leader.
const maxForwardedReplyBytes = 1 << 20

var errForwardedReplyTooLarge = protocol.Errorf(protocol.Code_UNAVAILABLE,
	"the results of the forwarded lookups exceed %d bytes", maxForwardedReplyBytes)

// lookupCall is a LOOKUP or FORWARD_LOOKUPS call at a shard's leader. It has one of three orders;
// see docs/internals/reads.md.
//
//	confirmed:    confirmation round, read the rows, reply
//	provisional:  read the rows, provisional reply, confirmation round, reply
//	claimed:      claim the leadership, read the rows, reply; the client confirms the claim
type lookupCall struct {
	server      *Server
	call        *rpc.Call
	shard       *shardState
	startTime   time.Time
	isForwarded bool
	lookups     []lookup
	// firstLookup saves an allocation in a call with one lookup.
	firstLookup [1]lookup
	unreadCount atomic.Int32
	// provisionalRead spans the reads and either their later confirmation or claim. The confirmed order has neither.
	provisionalRead shardRead
	isProvisional   bool
	claim           *protocol.LeadershipClaim
	// isOpenCandidate is the result of mayBeFirstOpen. It selects the provisional order, also without that reply.
	isOpenCandidate bool
	// sendsProvisionalReply means that a client can use the time of the round.
	sendsProvisionalReply bool
}

func (s *Server) newLookupCall(call *rpc.Call, state *shardState) *lookupCall {
	c := &lookupCall{server: s, call: call, shard: state, startTime: time.Now()}
	c.lookups = c.firstLookup[:0]
	return c
}

// addLookup adds a lookup, which fails with refusal unless that is nil.
func (c *lookupCall) addLookup(request *protocol.LookupRequest, refusal error) {
	if refusal == nil {
		refusal = request.DecodeRevision3Guard()
	}
	c.lookups = append(c.lookups, lookup{lookupCall: c, request: request, err: refusal})
}

func (s *Server) handleForwardedLookups(call *rpc.Call, request *protocol.ForwardLookupsRequest) {
	err := s.validateForwardedLookups(request)
	if err != nil {
		call.Fail(err)
		return
	}
	state := s.shards[request.ShardId]
	c := s.newLookupCall(call, state)
	c.isForwarded = true
	view := s.options.Router.View()
	for _, forwarded := range request.Lookups {
		state.lookups.forwardedCount.Add(uint64(forwarded.CallCount))
		// The sender has checked the grant too, but its map may be older.
		target := clustermap.RequireKey(forwarded.Request.Key)
		_, refusal := s.authorizeBucket(view, forwarded.KeyId, forwarded.Request.BucketId, clustermap.Read, target)
		c.addLookup(forwarded.Request, cmp.Or(refusal, s.options.Router.CheckBucketNameHash(forwarded.Request)))
	}
	s.forwarding.receivedBatchCount.Add(1)
	c.start()
}

func (s *Server) validateForwardedLookups(request *protocol.ForwardLookupsRequest) error {
	if len(request.Lookups) == 0 || len(request.Lookups) > maxBatchLookupCount {
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"the request has %d lookups, expected 1 to %d", len(request.Lookups), maxBatchLookupCount)
	}
	for index, forwarded := range request.Lookups {
		r := forwarded.Request
		if r == nil || r.WaitMs != 0 || s.shards.computeShardID(r.BucketId, r.Key) != request.ShardId {
			return protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
				"lookup %d must have a key of shard %d and no wait_ms", index, request.ShardId)
		}
	}
	return nil
}

// start prefers the claimed order, and then the provisional one if a client or the range guard can use the time of
// the round.
func (c *lookupCall) start() {
	c.provisionalRead = c.shard.beginRead()
	c.claim = c.claimLeadership()
	if c.claim != nil {
		c.readRows(nil)
		return
	}
	c.isOpenCandidate = c.mayBeFirstOpen()
	c.sendsProvisionalReply = c.isProvisionalReplyUseful()
	if c.isOpenCandidate || (c.sendsProvisionalReply && c.allowsProvisionalRead()) {
		c.isProvisional = c.server.host.AllowsProvisionalRead(c.shard.id)
	}
	if c.isProvisional {
		c.readRows(nil)
		return
	}
	c.confirmLeadership()
}

func (c *lookupCall) isProvisionalReplyUseful() bool {
	isWorthwhile := c.server.host.HasSlowRounds() && !c.server.host.IsBusy()
	for index := range c.lookups {
		request := c.lookups[index].request
		if (request.AcceptsProvisional && isWorthwhile) || request.ForcesProvisional {
			return true
		}
	}
	return false
}

func (c *lookupCall) allowsProvisionalRead() bool {
	for index := range c.lookups {
		request := c.lookups[index].request
		// A read session that is reopened during the round would refuse to continue with the earlier row.
		if request.WaitMs != 0 || rangeguard.MayContinue(request.Guard) {
			return false
		}
	}
	return true
}

func (c *lookupCall) confirmLeadership() {
	endWait := c.server.shards.monitorShards(c.server.host, c.call, c.shard.id)
	c.server.host.ConfirmRowRead(c.shard.id, func(err error) {
		endWait(err)
		c.readRows(err)
	})
}

// readRows continues in finishReads, unless the Raft host reports err.
func (c *lookupCall) readRows(err error) {
	if err != nil {
		c.call.Fail(err)
		return
	}
	c.unreadCount.Store(int32(len(c.lookups)))
	for index := range c.lookups {
		c.lookups[index].readRow()
	}
}

func (c *lookupCall) finishReads() {
	if c.claim != nil {
		c.finishProvisionalRead(nil)
		return
	}
	if !c.isProvisional {
		c.checkSessions()
		return
	}
	if c.isOpenCandidate {
		isStarted := c.startFirstOpen()
		if isStarted {
			return
		}
	}
	if !c.allowsProvisionalRead() {
		// Only a candidate that is no first open gets here. It starts again in the confirmed order.
		c.isProvisional = false
		c.lookups[0].err = nil
		c.confirmLeadership()
		return
	}
	c.startProvisionalRound(c.finishProvisionalRead)
}

// startProvisionalRound follows the reads of the provisional order. done must call checkProvisionalRound.
func (c *lookupCall) startProvisionalRound(done func(roundErr error)) {
	if c.sendsProvisionalReply {
		c.sendProvisionalStripes()
	}
	c.server.host.ConfirmRowRead(c.shard.id, done)
}

// checkProvisionalRound returns nil if the round has confirmed the rows. One in a later term says nothing about them.
func (c *lookupCall) checkProvisionalRound(roundErr error) error {
	if roundErr != nil {
		return roundErr
	}
	return c.provisionalRead.checkResult(nil)
}

func (c *lookupCall) finishProvisionalRead(err error) {
	err = c.checkProvisionalRound(err)
	if err != nil {
		c.call.Fail(err)
		return
	}
	c.checkSessions()
}

// checkSessions applies the guarded lookups to their read sessions, and continues in sendResults.
func (c *lookupCall) checkSessions() {
	var guarded []rangeguard.Lookup
	var indexes []int
	for index := range c.lookups {
		l := &c.lookups[index]
		if l.request.Guard != nil {
			guarded = append(guarded, rangeguard.Lookup{Request: l.request, Response: l.response, Err: l.err})
			indexes = append(indexes, index)
		}
	}
	if len(guarded) == 0 {
		c.sendResults()
		return
	}
	c.server.rangeGuard.CheckLookups(c.shard.id, guarded, func(err error) {
		if err != nil {
			c.call.Fail(err)
			return
		}
		for guardedIndex, index := range indexes {
			c.lookups[index].err = guarded[guardedIndex].Err
		}
		c.sendResults()
	})
}

// sendProvisionalStripes sends nothing if no lookup has a stripe to prefetch.
func (c *lookupCall) sendProvisionalStripes() {
	spans := make([]*protocol.LocatedSpan, len(c.lookups))
	hasSpan := false
	for index := range c.lookups {
		spans[index] = c.lookups[index].selectProvisionalSpan()
		hasSpan = hasSpan || (spans[index].Span != nil)
	}
	if hasSpan {
		c.server.sendProvisionalReply(c.call, spans)
	}
}

// selectProvisionalSpan returns a span without its key, which only a confirmed reply may carry.
// If there is nothing to prefetch, the result has only an empty stripe.
func (l *lookup) selectProvisionalSpan() *protocol.LocatedSpan {
	// A location must not precede the record of its read.
	if (l.err != nil) || !l.request.AllowsPrefetch(l.response) || l.server.auditsReads(l.request.BucketId) {
		return &protocol.LocatedSpan{Stripe: &protocol.Stripe{}}
	}
	provisional := protocol.DecodeLocations(l.response)[0].CloneVT()
	provisional.Span.Key = nil
	return provisional
}

func (s *Server) sendProvisionalReply(call *rpc.Call, spans []*protocol.LocatedSpan) {
	s.forwarding.provisionalReplies.Inc()
	provisional := &protocol.ProvisionalStripes{}
	provisional.Stripes, provisional.Spans = protocol.EncodeLocations(spans)
	call.SendProvisional(provisional)
}

// sendResults answers the call with rows that are known to be current, or with their claim.
func (c *lookupCall) sendResults() {
	if !c.isForwarded {
		// The server that received a lookup from its client records and counts it.
		request := c.lookups[0].request
		response, refusal := c.lookups[0].buildResult()
		c.server.answerLookup(c.call, c.call.GetCaller(request.Caller), request, response, refusal)
		return
	}
	results := make([]*protocol.LookupResult, len(c.lookups))
	totalBytes := 0
	for index := range c.lookups {
		response, refusal := c.lookups[index].buildResult()
		results[index] = &protocol.LookupResult{Response: response, Error: refusal}
		resultBytes := results[index].SizeVT()
		if totalBytes+resultBytes > maxForwardedReplyBytes {
			results[index] = &protocol.LookupResult{Error: errForwardedReplyTooLarge}
		} else {
			totalBytes += resultBytes
		}
	}
	c.call.Reply(&protocol.ForwardLookupsResponse{Results: results})
}

// buildResult adds the call's claim and the hints for later lookups. Exactly one result is nil.
func (l *lookup) buildResult() (*protocol.LookupResponse, *protocol.Error) {
	err := l.err
	if err == nil {
		err = protocol.CheckAcceptsSpans(l.request.AcceptsSpans, l.response)
	}
	if (err == nil) && !l.request.IsRunCheck {
		err = checkManifestAccess(l.server.options.Router.View(), l.request.Key)
	}
	if l.request.WaitMs == 0 && !l.isForwarded {
		l.server.metrics.lookupLatency.Observe(time.Since(l.startTime).Seconds())
	}
	route := l.shard.lookups.route.Load()
	suggestsClaims := l.server.suggestsClaims()
	if err != nil {
		refusal := rpc.ConvertError(err)
		refusal.Route, refusal.SuggestsClaims = route, suggestsClaims
		refusal.LeadershipClaim = l.claim
		return nil, refusal
	}
	l.response.Route, l.response.SuggestsClaims = route, suggestsClaims
	l.response.LeadershipClaim = l.claim
	return l.response, nil
}
