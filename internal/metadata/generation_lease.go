package metadata

import (
	"context"
	"math"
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
)

var errGenerationUnconfirmed = protocol.Errorf(protocol.Code_UNAVAILABLE, "this metadata server reaches no quorum "+
	"of the witnesses, so a recovery may have replaced its replicas; 'cpstore status' names them")

// generationLease keeps a server that was paused or partitioned during a recovery from answering for the replicas
// that it replaced. A recovery waits for the lease's duration before it activates a replica.
// See docs/internals/recovery.md.
type generationLease struct {
	clock *agent.Clock
	// confirmedAt is the start of the latest poll that revealed no unapplied recovery, or nil.
	confirmedAt atomic.Pointer[leaseTime]
	// needsTunnels means that the polls have had a quorum only through tunnels for the duration of a lease.
	needsTunnels atomic.Bool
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

// hasDirectLease selects the servers that should lead. Administrative changes and the witnesses' transfers use no
// tunnels.
func (l *generationLease) hasDirectLease() bool {
	return (l.checkGenerationLease() == nil) && !l.needsTunnels.Load()
}

// runLeaseRenewals polls the witnesses whenever the lease has leaseRenewalAge.
func (l *generationLease) runLeaseRenewals(
	ctx context.Context, witnesses *witness.Client, router *routing.Router, storeID uint64,
	getAppliedEpoch func() uint64,
) {
	var directPollTime time.Time
	for retryIndex := 0; ctx.Err() == nil; {
		age := l.computeLeaseAge()
		if age < leaseRenewalAge {
			retryIndex = 0
			_ = async.Sleep(ctx, leaseRenewalAge-age)
			continue
		}
		startTime := l.readLeaseTime()
		pollCtx, cancel := context.WithTimeout(ctx, leasePollTimeout)
		err := witnesses.FetchMapsForLease(pollCtx, storeID)
		cancel()
		if (err == nil) && !router.View().HasRecoveryAfter(getAppliedEpoch()) {
			if witnesses.HasDirectQuorum() {
				directPollTime = time.Now()
			}
			l.needsTunnels.Store(time.Since(directPollTime) >= clustermap.GenerationLease)
			l.confirmedAt.Store(&startTime)
			continue
		}
		_ = async.Sleep(ctx, async.ComputeBackoff(retryIndex, leaseRetryInterval, leaseRenewalAge))
		retryIndex++
	}
}
