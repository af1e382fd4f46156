package metadata

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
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
// that it replaced. A recovery waits for the lease's duration before it activates a replica. See docs/recovery.md.
type generationLease struct {
	// confirmedAt is the start of the latest poll that revealed no unapplied recovery, or nil.
	confirmedAt atomic.Pointer[leaseTime]
}

// leaseTime is a reading of both of the machine's clocks.
type leaseTime struct {
	monotonicTime time.Time
	wallUnixNs    int64
}

func (s *Server) readLeaseTime() leaseTime {
	return leaseTime{monotonicTime: time.Now(), wallUnixNs: s.options.Clock.ReadMachineTime().UnixNano()}
}

// computeLeaseAge returns the higher age on either clock. The monotonic clock stops while the machine is suspended,
// and the wall clock can step back.
func (s *Server) computeLeaseAge() time.Duration {
	confirmedAt := s.generationLease.confirmedAt.Load()
	if confirmedAt == nil {
		return math.MaxInt64
	}
	wallAge := time.Duration(s.options.Clock.ReadMachineTime().UnixNano() - confirmedAt.wallUnixNs)
	return max(time.Since(confirmedAt.monotonicTime), wallAge)
}

// checkGenerationLease precedes each client request whose answer depends on a replica.
func (s *Server) checkGenerationLease() error {
	if s.computeLeaseAge() < clustermap.GenerationLease {
		return nil
	}
	return errGenerationUnconfirmed
}

// runLeaseRenewals polls the witnesses whenever the lease has leaseRenewalAge.
func (s *Server) runLeaseRenewals() {
	for retryIndex := 0; s.ctx.Err() == nil; {
		age := s.computeLeaseAge()
		if age < leaseRenewalAge {
			retryIndex = 0
			_ = async.Sleep(s.ctx, leaseRenewalAge-age)
			continue
		}
		startTime := s.readLeaseTime()
		ctx, cancel := context.WithTimeout(s.ctx, leasePollTimeout)
		err := s.options.Agent.GetWitnessClient().FetchMaps(ctx)
		cancel()
		if (err == nil) && !s.options.Router.View().HasRecoveryAfter(s.member.GetAppliedEpoch()) {
			s.generationLease.confirmedAt.Store(&startTime)
			continue
		}
		_ = async.Sleep(s.ctx, async.ComputeBackoff(retryIndex, leaseRetryInterval, leaseRenewalAge))
		retryIndex++
	}
}
