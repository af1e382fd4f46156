package metadata

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/agent"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/cluster/witness"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	leaseRenewalAge    = time.Second
	leaseRetryInterval = 100 * time.Millisecond
	// leasePollTimeout leaves time for another poll before the lease ends.
	leasePollTimeout = clustermap.GenerationLease / 2
	// Each request of a poll beyond the first delays the start of the next, up to maxPollInterval. So a lone client
	// waits for no timer, and a busy server sends 500 polls a second. See journal/bugs/suspended-server-keeps-lease.md.
	pollIntervalPerRequest = 500 * time.Microsecond
	maxPollInterval        = 2 * time.Millisecond
)

var errGenerationUnconfirmed = protocol.Errorf(protocol.Code_UNAVAILABLE, "this metadata server reaches no quorum "+
	"of the witnesses, so a recovery may have replaced its replicas; 'cpstore status' names them")

// generationLease keeps a server that was paused or partitioned during a recovery from answering for the replicas
// that it replaced. A request is admitted under the lease, for whose duration a recovery waits before it activates a
// replica. A pause can stop all clocks, so its answer also waits for a generationPoll. See docs/internals/recovery.md.
type generationLease struct {
	clock  *agent.Clock
	router *routing.Router
	// getAppliedEpoch returns the epoch of the latest map that the replicas follow.
	getAppliedEpoch func() uint64
	// confirmedAt is the start of the latest poll that revealed no unapplied recovery, or nil.
	confirmedAt atomic.Pointer[leaseTime]
	// requested wakes runPolls.
	requested chan struct{}

	mutex sync.Mutex
	// nextPoll has not begun, or has failed because the server has stopped. It is nil while no request waits.
	nextPoll *generationPoll
	// latestPoll is the last one that a request has joined.
	latestPoll *generationPoll
}

func newGenerationLease(clock *agent.Clock, router *routing.Router, getAppliedEpoch func() uint64) *generationLease {
	return &generationLease{
		clock: clock, router: router, getAppliedEpoch: getAppliedEpoch, requested: make(chan struct{}, 1),
		latestPoll: newFinishedPoll(nil),
	}
}

// leaseTime is a reading of both of the machine's clocks.
type leaseTime struct {
	monotonicTime time.Time
	wallUnixNs    int64
}

func (l *generationLease) readLeaseTime() leaseTime {
	return leaseTime{monotonicTime: l.clock.ReadLeaseTime(), wallUnixNs: l.clock.ReadMachineTime().UnixNano()}
}

// computeLeaseAge returns the higher age on either clock. The monotonic clock stops while the machine is suspended,
// and the wall clock can step back.
func (l *generationLease) computeLeaseAge() time.Duration {
	confirmedAt := l.confirmedAt.Load()
	if confirmedAt == nil {
		return math.MaxInt64
	}
	wallAge := time.Duration(l.clock.ReadMachineTime().UnixNano() - confirmedAt.wallUnixNs)
	return max(l.clock.ReadLeaseTime().Sub(confirmedAt.monotonicTime), wallAge)
}

// checkGenerationLease precedes each client request whose answer depends on a replica.
func (l *generationLease) checkGenerationLease() error {
	if l.computeLeaseAge() < clustermap.GenerationLease {
		return nil
	}
	return errGenerationUnconfirmed
}

// requestPoll returns the next poll, for a request that has arrived and has not yet read a replica. It never blocks.
// Before the witness group exists, a poll would call every storage server, so the lease alone decides.
func (l *generationLease) requestPoll() *generationPoll {
	err := l.checkGenerationLease()
	if (err != nil) || !l.router.View().HasWitnessGroup() {
		return newFinishedPoll(err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.nextPoll == nil {
		l.nextPoll = newGenerationPoll(l.getAppliedEpoch())
		l.latestPoll = l.nextPoll
		async.Notify(l.requested)
	}
	l.nextPoll.requestCount++
	return l.nextPoll
}

// getLatestPoll returns a poll that covers every command in progress. A request that has waited for a change needs it
// besides its own, since that change may have arrived after a recovery.
func (l *generationLease) getLatestPoll() *generationPoll {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.latestPoll
}

// replaceNextPoll returns the poll that requests have joined until now, which may have none.
func (l *generationLease) replaceNextPoll(successor *generationPoll) *generationPoll {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	poll := l.nextPoll
	l.nextPoll = successor
	if poll == nil {
		return newGenerationPoll(l.getAppliedEpoch())
	}
	return poll
}

func (l *generationLease) hasRequestedPoll() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.nextPoll != nil
}

// runPolls polls the witnesses whenever a request waits or the lease has leaseRenewalAge, one poll at a time.
func (l *generationLease) runPolls(ctx context.Context, witnesses *witness.Client, storeID uint64) {
	defer func() { l.replaceNextPoll(newFinishedPoll(newStoppingError())).finishPoll(newStoppingError()) }()
	for retryIndex := 0; ctx.Err() == nil; {
		age := l.computeLeaseAge()
		if (age < leaseRenewalAge) && !l.hasRequestedPoll() {
			_ = async.WaitForSignal(ctx, l.requested, leaseRenewalAge-age)
			continue
		}
		poll := l.replaceNextPoll(nil)
		startTime := time.Now()
		err := l.renewLease(ctx, witnesses, storeID, poll)
		if err == nil {
			retryIndex = 0
			interval := min(time.Duration(poll.requestCount-1)*pollIntervalPerRequest, maxPollInterval)
			_ = async.Sleep(ctx, interval-time.Since(startTime))
			continue
		}
		// Requests join a poll only while the lease lasts, and do not wait for the whole backoff.
		_ = async.Sleep(ctx, leaseRetryInterval)
		backoff := async.ComputeBackoff(retryIndex, leaseRetryInterval, leaseRenewalAge)
		_ = async.WaitForSignal(ctx, l.requested, backoff-leaseRetryInterval)
		retryIndex++
	}
}

// renewLease runs and finishes poll.
func (l *generationLease) renewLease(
	ctx context.Context, witnesses *witness.Client, storeID uint64, poll *generationPoll,
) error {
	startTime := l.readLeaseTime()
	ctx, cancel := context.WithTimeout(ctx, leasePollTimeout)
	defer cancel()
	err := witnesses.FetchMapsForLease(ctx, storeID)
	// The present applied epoch would not do: a request may have read a replica that has since been fenced.
	if (err != nil) || l.router.View().HasRecoveryAfter(poll.appliedEpoch) {
		poll.finishPoll(errGenerationUnconfirmed)
		return errGenerationUnconfirmed
	}
	l.confirmedAt.Store(&startTime)
	poll.finishPoll(nil)
	return nil
}
