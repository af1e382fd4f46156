package routing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	minClockReadingBackoff = time.Millisecond
	minElectedBackoff      = 2 * time.Millisecond
	minStaleMapBackoff     = 5 * time.Millisecond
	minOverloadBackoff     = 20 * time.Millisecond
	// staleMapTryCount refusals suggest that the server is cut off, so the leader is looked up again.
	staleMapTryCount = 3
)

// CallGroup sends an idempotent request to the leader of a shard or of protocol.ControlGroupID, and retries until it
// is answered or ctx ends. It then fails with UNAVAILABLE if no try can have taken effect, else with OUTCOME_UNKNOWN.
//
// STALE_MAP is retried too, unless the request (or its Command) names a bucket that the map shows as
// deleted, which gives BUCKET_NOT_FOUND. A refusal speaks for the last try only: see MayHaveTakenEffect.
//
// OVERLOADED ends a long-poll (IsBackground): room for one may take long to appear, so its caller backs off.
//
// A failed change of a bucket returns only once it can no longer enter the log, even if ctx is cancelled.
func (r *Router) CallGroup(ctx context.Context, groupID protocol.GroupID, request rpc.Request) error {
	r.SetBucketNameHash(request.Message)
	request.Deadline, _ = ctx.Deadline()
	if request.OnProgress != nil {
		request.SlowCalls = new(rpc.SlowCallBudget)
	}
	deadlines := newTryDeadlines(ctx, request)
	err := r.callLeader(ctx, groupID, request, deadlines)
	if (deadlines != nil) && (err != nil) && MayHaveTakenEffect(err) {
		deadlines.abandonTries()
	}
	return err
}

func (r *Router) callLeader(
	ctx context.Context, groupID protocol.GroupID, request rpc.Request, deadlines *tryDeadlines,
) error {
	cache, err := r.getLeaderCache(ctx, groupID)
	if err != nil {
		return err
	}
	tries := newTrySet(r.pool)
	leaderChanged := cache.watch()
	address := r.getUsableLeader(cache)
	if address != "" && ctx.Err() == nil {
		r.setProposalDeadline(address, request, deadlines)
		first := try{address: address, pending: r.pool.StartWithEvents(address, request, tries.events)}
		select {
		case <-tries.events:
		case <-leaderChanged:
		case <-ctx.Done():
		}
		if first.pending.IsDone() && first.getError() == nil {
			return first.decodeResult(nil)
		}
		tries.open = append(tries.open, first)
	}
	call := groupCall{router: r, cache: cache, request: request, tries: tries, deadlines: deadlines}
	return call.run(ctx)
}

// uncertainError is a refusal that followed a try without an answer.
type uncertainError struct{ error }

func (e uncertainError) Unwrap() error { return e.error }

// MayHaveTakenEffect reports whether a request for which CallGroup returned err may have taken effect, or still may.
// That holds for OUTCOME_UNKNOWN, for INTERNAL, and for any refusal that followed a try without an answer.
func MayHaveTakenEffect(err error) bool {
	_, isUncertain := errors.AsType[uncertainError](err)
	code := protocol.GetCode(err)
	return isUncertain || code == protocol.Code_OUTCOME_UNKNOWN || code == protocol.Code_INTERNAL
}

// groupCall is the state of a CallGroup whose first try did not simply succeed.
type groupCall struct {
	router    *Router
	cache     *leaderCache
	request   rpc.Request
	tries     trySet
	startTime time.Time
	// deadlines is nil if the request has no proposal deadline.
	deadlines *tryDeadlines
	// handoverTime is when the call noticed that none of its tries is at the cached leader, or zero.
	handoverTime time.Time
	// announcementCount is the latest value of cache.announcementCount that the call has acted on.
	announcementCount uint32
	// retryTimes holds the earliest time for the next try at each address.
	retryTimes                 map[string]time.Time
	backoffCount               int
	authenticationFailureCount int
	mayHaveTakenEffect         bool
	lastError                  error
	// lastErrorAddress is the server that returned lastError.
	lastErrorAddress string
}

func (c *groupCall) run(ctx context.Context) error {
	c.startTime = time.Now()
	c.announcementCount = c.cache.announcementCount.Load()
	for {
		ended := c.tries.takeEnded()
		for index := range ended {
			if c.isOutdatedSpaceRefusal(&ended[index]) {
				continue
			}
			err := ended[index].getError()
			if err == nil || c.recordFailure(ended[index].address, err) {
				return c.finish(ended, err)
			}
		}
		if c.router.getStopCause(ctx) != nil {
			return c.newStopError(ctx)
		}
		err := c.checkBucket()
		if err != nil {
			return c.finish(nil, err)
		}
		leaderChanged := c.cache.watch()
		address, delay := c.chooseAddress()
		if address != "" {
			c.handoverTime = time.Time{}
			c.router.setProposalDeadline(address, c.request, c.deadlines)
			c.markRepeatedProposal()
			c.tries.start(address, c.request)
			continue
		}
		var timer <-chan time.Time
		if delay > 0 {
			timer = time.After(delay)
		}
		select {
		case <-c.tries.events:
		case <-leaderChanged:
		case <-timer:
		case <-ctx.Done():
		case <-c.router.ctx.Done():
		}
	}
}

// markRepeatedProposal sets FollowsUnansweredTry of a proposal if one of its tries may have taken effect.
func (c *groupCall) markRepeatedProposal() {
	proposal, isProposal := c.request.Message.(*protocol.ProposeRequest)
	if isProposal && (c.mayHaveTakenEffect || (len(c.tries.open) > 0)) {
		proposal.FollowsUnansweredTry = true
	}
}

// isOutdatedSpaceRefusal reports whether a full shard refused t, which lacks FollowsUnansweredTry, after a try with
// that flag had started. Ending the call would leave the outcome of that try unknown.
func (c *groupCall) isOutdatedSpaceRefusal(t *try) bool {
	err := t.getError()
	isRefused := (err != nil) && (protocol.GetCode(err) == protocol.Code_DISK_FULL)
	return isRefused && !t.followsUnansweredTry && followsUnansweredTry(c.request)
}

// chooseAddress returns the server to try now, or else how long to wait, where 0 means until the next event.
func (c *groupCall) chooseAddress() (address string, delay time.Duration) {
	expectsAnswer := c.tries.hasResponsiveServer()
	leader := c.router.getUsableLeader(c.cache)
	if (leader == "") || c.tries.isOpenAt(leader) {
		if expectsAnswer {
			return "", 0
		}
		return c.chooseProbeAddress()
	}
	announcementCount := c.cache.announcementCount.Load()
	if announcementCount != c.announcementCount {
		// A refusal from before the server's election must not delay the next try.
		c.announcementCount = announcementCount
		delete(c.retryTimes, leader)
	}
	delay = time.Until(c.retryTimes[leader])
	if expectsAnswer {
		// After a graceful handover the previous leader answers, so that the request is not duplicated.
		c.handoverTime = cmp.Or(c.handoverTime, time.Now())
		delay = max(delay, handoverGracePeriod-time.Since(c.handoverTime))
	}
	if delay > 0 {
		return "", delay
	}
	return leader, 0
}

// chooseProbeAddress returns a replica that may know the leader, or else how long to wait.
func (c *groupCall) chooseProbeAddress() (address string, delay time.Duration) {
	delay = computeRetryInterval(c.startTime)
	candidates := slices.DeleteFunc(c.router.listCandidates(c.cache.groupID), func(address string) bool {
		remaining := max(time.Until(c.retryTimes[address]), time.Until(c.cache.getProbeTime(address)))
		if remaining > 0 {
			delay = min(delay, remaining)
		}
		return remaining > 0 || c.tries.isOpenAt(address)
	})
	if len(candidates) == 0 || (!c.hasOneReplica() && !c.cache.probeLimiter.Allow()) {
		return "", delay
	}
	return c.cache.rotate(candidates), 0
}

// hasOneReplica reports whether there is no follower whose hint could release the calls that wait for a leader.
func (c *groupCall) hasOneReplica() bool {
	view := c.router.View()
	return view != nil && len(view.Group(c.cache.groupID).GetReplicas()) == 1
}

// expectsAnnouncement reports whether the group has no usable leader, and each replica would announce its election.
func (c *groupCall) expectsAnnouncement() bool {
	return (c.router.View() != nil) && (c.router.getUsableLeader(c.cache) == "")
}

// recordFailure updates the leader cache and the backoff, and reports whether err ends the call.
func (c *groupCall) recordFailure(address string, err error) (isFinal bool) {
	c.recordError(address, err)
	var delay time.Duration
	switch protocol.GetCode(err) {
	case protocol.Code_NOT_LEADER:
		refusal, _ := errors.AsType[*protocol.Error](err)
		if c.router.isNodeAt(refusal.LeaderNodeId, address) {
			// The server was elected after the request had arrived.
			c.cache.setAddress(address)
			delay = c.computeBackoff(minElectedBackoff)
			break
		}
		c.router.recordRedirect(c.cache, address, refusal.LeaderNodeId)
		if c.expectsAnnouncement() {
			c.cache.pauseProbes(address)
		}
	case protocol.Code_OUTCOME_UNKNOWN:
		c.mayHaveTakenEffect = true
		c.cache.forget(address)
	case protocol.Code_UNAVAILABLE:
		hasReading := c.router.monotonicClocks.recordReading(address, err)
		if hasReading {
			c.deadlines.recordRefusal()
			delay = c.computeBackoff(minClockReadingBackoff)
			break
		}
		c.cache.forget(address)
	case protocol.Code_OVERLOADED:
		if c.request.IsBackground {
			return true
		}
		delay = c.computeBackoff(minOverloadBackoff)
	case protocol.Code_STALE_MAP:
		c.router.PromptRefresh()
		delay = c.computeBackoff(minStaleMapBackoff)
		if c.backoffCount%staleMapTryCount == 0 {
			c.cache.forget(address)
		}
	case protocol.Code_UNAUTHENTICATED:
		// One refusal may come from an address that now belongs to another cluster.
		c.cache.forget(address)
		c.authenticationFailureCount++
		if c.authenticationFailureCount > 1 {
			return true
		}
	default:
		if c.router.getUsableLeader(c.cache) == "" {
			// An answer such as NOT_FOUND comes from the leader; if not, the next call is redirected.
			c.cache.setAddress(address)
		}
		return true
	}
	c.router.retryCount.Add(1)
	if c.retryTimes == nil {
		c.retryTimes = map[string]time.Time{}
	}
	c.retryTimes[address] = time.Now().Add(cmp.Or(delay, computeRetryInterval(c.startTime)))
	return false
}

// recordError keeps the error of a leader when a follower merely redirects to it, since that error has the cause.
func (c *groupCall) recordError(address string, err error) {
	refusal, _ := errors.AsType[*protocol.Error](err)
	isRedirect := (protocol.GetCode(err) == protocol.Code_NOT_LEADER) && (address != c.lastErrorAddress)
	if isRedirect && (c.lastError != nil) && c.router.isNodeAt(refusal.LeaderNodeId, c.lastErrorAddress) {
		return
	}
	c.lastError = err
	c.lastErrorAddress = address
}

func (c *groupCall) computeBackoff(minBackoff time.Duration) time.Duration {
	c.backoffCount++
	return async.ComputeBackoff(c.backoffCount-1, minBackoff, maxRetryInterval)
}

// checkBucket returns BUCKET_NOT_FOUND if the request was refused because its bucket is deleted.
func (c *groupCall) checkBucket() error {
	view := c.router.View()
	if c.lastError == nil || protocol.GetCode(c.lastError) != protocol.Code_STALE_MAP || view == nil {
		return nil
	}
	bucketID := protocol.GetRequestBucketID(c.request.Message)
	if view.IsBucketDeleted(bucketID) {
		return protocol.Errorf(protocol.Code_BUCKET_NOT_FOUND, "bucket ID %d was deleted", bucketID)
	}
	return nil
}

// collectTries cancels the open tries and returns a successful one among them and ended, if there is any.
func (c *groupCall) collectTries(ended []try) (success *try) {
	for _, t := range append(ended, c.tries.cancelAll()...) {
		err := t.getError()
		switch {
		case err != nil:
			c.mayHaveTakenEffect = c.mayHaveTakenEffect || MayHaveTakenEffect(err)
		case success == nil || t.reply == nil:
			// A try without reply has already filled the caller's Response.
			success = &t
		}
	}
	return success
}

// finish returns the result of a successful try or else refusal.
func (c *groupCall) finish(ended []try, refusal error) error {
	success := c.collectTries(ended)
	if success != nil {
		if c.handoverTime.IsZero() {
			c.cache.setAddress(success.address)
		}
		return success.decodeResult(c.request.Response)
	}
	if c.mayHaveTakenEffect {
		return uncertainError{refusal}
	}
	return refusal
}

func (c *groupCall) newStopError(ctx context.Context) error {
	success := c.collectTries(nil)
	if success != nil {
		return success.decodeResult(c.request.Response)
	}
	operation := fmt.Sprintf("%s on shard %d", c.request.Method, c.cache.groupID)
	if c.cache.groupID == protocol.ControlGroupID {
		operation = fmt.Sprintf("%s on the control group", c.request.Method)
	}
	lastError := cmp.Or(c.router.GetUnformedClusterError(), c.lastError)
	return newRetryStopError(operation, c.mayHaveTakenEffect, lastError, c.router.getStopCause(ctx))
}
