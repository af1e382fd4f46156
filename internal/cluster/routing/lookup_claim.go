package routing

// A lookup takes one round trip if the client asks the followers for their terms while the leader reads the row.
// docs/internals/reads.md has the proof. Only protocol.LeadershipClaim.IsConfirmedBy decides; the rest selects servers
// and times.

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	// minTermHedgeDelay is the least time that a leader's reply waits for the first followers.
	minTermHedgeDelay = time.Millisecond
	// termTimeoutFactor times the hedge delay is the wait for all followers. A confirmed lookup takes about as long.
	termTimeoutFactor = 4
	// typicalFollowerCount sizes the arrays that save allocations.
	typicalFollowerCount = 4
)

// prefersClaim follows the latest reply of any leader, unless the shard's lookups are being forwarded.
func (r *Router) prefersClaim(ctx context.Context, cache *leaderCache, lookup *protocol.LookupRequest) bool {
	if lookup.Guard != nil {
		return false
	}
	if ctx.Value(randomPathKey{}) != nil {
		return rand.IntN(3) == 0
	}
	return r.areClaimsSuggested.Load() && (cache.lookupRoute.Load() == nil)
}

// termPoll holds the GET_TERM requests of one lookup. No other lookup may use their replies.
type termPoll struct {
	pool    *rpc.Pool
	request rpc.Request
	events  chan struct{}
	// unaskedAddresses holds the remaining followers, in order of preference.
	unaskedAddresses []string
	calls            []termCall
}

type termCall struct {
	pending *rpc.Pending
	reply   *protocol.ReplicaTerm
}

// callWithClaim makes one try of request, whose message is lookup, at the leader. If isAnswered, request.Response and
// err are confirmed. Otherwise the caller must discard both.
func (r *Router) callWithClaim(
	ctx context.Context, cache *leaderCache, request rpc.Request, lookup *protocol.LookupRequest,
) (isAnswered bool, err error) {
	leaderChanged := cache.watch()
	leaderAddress := r.getUsableLeader(cache)
	replicas := r.View().Group(cache.groupID).GetReplicas()
	var addresses [typicalFollowerCount]string
	var calls [typicalFollowerCount]termCall
	poll := termPoll{
		pool: r.pool, events: make(chan struct{}, 1), calls: calls[:0],
		unaskedAddresses: r.appendFollowers(addresses[:0], replicas, leaderAddress, cache.followerCursor.Load()),
		request: rpc.Request{
			Method: protocol.Method_GET_TERM, Message: &protocol.GetTermRequest{ShardId: cache.groupID},
			CallLog: request.CallLog,
		},
	}
	requiredCount := len(replicas) / 2
	hasFollowers := (requiredCount > 0) && (len(poll.unaskedAddresses) >= requiredCount)
	if !hasFollowers || (leaderAddress == "") || !r.pool.IsConnected(leaderAddress) {
		return false, nil
	}
	startTime := time.Now()
	poll.askFollowers(requiredCount)
	defer poll.cancelCalls()
	request.Deadline, _ = ctx.Deadline()
	lookup.LeaderNodeId = 0
	lookup.AcceptsClaim = true
	err = r.tryOnce(ctx, leaderAddress, request, leaderChanged)
	lookup.AcceptsClaim = false
	response := request.Response.(*protocol.LookupResponse)
	claim := response.LeadershipClaim
	if err != nil {
		refusal, _ := errors.AsType[*protocol.Error](err)
		claim = refusal.GetLeadershipClaim()
		if (claim == nil) || isRetryable(err) {
			return false, nil
		}
	}
	if (claim == nil) || poll.waitForQuorum(ctx, claim, 0) {
		return true, err
	}
	if lookup.AllowsPrefetch(response) {
		// The message has no field that can fail to encode.
		message, _ := (&protocol.ProvisionalStripes{Stripes: response.Stripes, Spans: response.Spans}).MarshalVT()
		request.OnProvisional(message)
	}
	hedgeDelay := max(time.Since(startTime)/2, minTermHedgeDelay)
	if poll.waitForQuorum(ctx, claim, hedgeDelay) {
		return true, err
	}
	cache.followerCursor.Add(1)
	poll.askFollowers(len(poll.unaskedAddresses))
	return poll.waitForQuorum(ctx, claim, termTimeoutFactor*hedgeDelay), err
}

// appendFollowers appends the addresses of the responsive replicas other than the leader, rotated by cursor.
// A replica that is not connected yet is dialed for later lookups.
func (r *Router) appendFollowers(
	addresses []string, replicas []*protocol.Replica, leaderAddress string, cursor uint32,
) []string {
	view := r.View()
	for _, replica := range replicas {
		address := view.Node(replica.NodeID()).GetAddress()
		switch {
		case (address == "") || (address == leaderAddress) || !r.pool.IsResponsive(address):
		case r.pool.IsConnected(address):
			addresses = append(addresses, address)
		default:
			r.pool.Connect(address)
		}
	}
	if len(addresses) == 0 {
		return addresses
	}
	firstIndex := int(cursor % uint32(len(addresses)))
	return append(addresses, addresses[:firstIndex]...)[firstIndex:]
}

func (p *termPoll) askFollowers(followerCount int) {
	for _, address := range p.unaskedAddresses[:followerCount] {
		reply := &protocol.ReplicaTerm{}
		p.request.Response = reply
		p.calls = append(p.calls, termCall{pending: p.pool.StartWithEvents(address, p.request, p.events), reply: reply})
	}
	p.unaskedAddresses = p.unaskedAddresses[followerCount:]
}

// waitForQuorum reports whether the replies confirm claim, before all calls have ended or timeout has passed.
func (p *termPoll) waitForQuorum(ctx context.Context, claim *protocol.LeadershipClaim, timeout time.Duration) bool {
	var expired <-chan time.Time
	for {
		replies := make([]*protocol.ReplicaTerm, 0, typicalFollowerCount)
		hasOpenCall := false
		for _, call := range p.calls {
			if !call.pending.IsDone() {
				hasOpenCall = true
				continue
			}
			_, err := call.pending.Result()
			if err == nil {
				replies = append(replies, call.reply)
			}
		}
		isConfirmed := claim.IsConfirmedBy(replies)
		if isConfirmed || !hasOpenCall || (timeout == 0) {
			return isConfirmed
		}
		if expired == nil {
			expired = time.After(timeout)
		}
		select {
		case <-p.events:
		case <-expired:
			return false
		case <-ctx.Done():
			return false
		}
	}
}

func (p *termPoll) cancelCalls() {
	for _, call := range p.calls {
		call.pending.Cancel()
	}
}
