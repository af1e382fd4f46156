package metadata

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/ballot"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	peerPollInterval = time.Second
	// The storage servers are polled once the lease has this age, which means that a metadata server is silent.
	storagePollLeaseAge = 3 * peerPollInterval / 2
	leaseRetryInterval  = 100 * time.Millisecond
)

var errGenerationUnconfirmed = protocol.Errorf(protocol.Code_UNAVAILABLE, "this metadata server reaches neither all "+
	"other metadata servers nor half of the storage servers, so a recovery may have replaced its replicas")

// generationLease keeps a server that was paused or partitioned during a recovery from answering for the replicas
// that it replaced. A recovery waits for the lease's duration before it activates a replica. See docs/recovery.md.
type generationLease struct {
	// confirmedAt is the start of the latest poll that revealed no unapplied recovery, or nil.
	confirmedAt atomic.Pointer[leaseTime]
	// durationNs caches View.GetGenerationLease, which visits every node.
	durationNs atomic.Int64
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

func (l *generationLease) extend(pollStartTime leaseTime) {
	for {
		previous := l.confirmedAt.Load()
		isOutdated := (previous != nil) && previous.monotonicTime.After(pollStartTime.monotonicTime)
		if isOutdated || l.confirmedAt.CompareAndSwap(previous, &pollStartTime) {
			return
		}
	}
}

// checkGenerationLease precedes each client request whose answer depends on a replica.
func (s *Server) checkGenerationLease() error {
	if s.computeLeaseAge() < time.Duration(s.generationLease.durationNs.Load()) {
		return nil
	}
	return errGenerationUnconfirmed
}

// startLeaseRenewals uses two workers, so that a silent metadata server delays no poll of the storage servers.
func (s *Server) startLeaseRenewals(nodeID protocol.NodeID) {
	s.workers.Go(func() { s.renewLease(peerPollInterval, func() bool { return s.pollPeers(nodeID) }) })
	s.workers.Go(func() {
		s.renewLease(storagePollLeaseAge, func() bool {
			return s.deletionGuard.checkGeneration(s.ctx, s.options.Router.View().Epoch()) == nil
		})
	})
}

// renewLease calls poll whenever the lease has maxAge. poll installs the maps of the witnesses that it asks.
func (s *Server) renewLease(maxAge time.Duration, poll func() (hasQuorum bool)) {
	for retryIndex := 0; s.ctx.Err() == nil; {
		age := s.computeLeaseAge()
		if age < maxAge {
			retryIndex = 0
			_ = async.Sleep(s.ctx, maxAge-age)
			continue
		}
		startTime := s.readLeaseTime()
		hasQuorum := poll()
		view := s.options.Router.View()
		if hasQuorum && !view.HasRecoveryAfter(s.member.GetAppliedEpoch()) {
			s.generationLease.durationNs.Store(int64(view.GetGenerationLease()))
			s.generationLease.extend(startTime)
			continue
		}
		_ = async.Sleep(s.ctx, async.ComputeBackoff(retryIndex, leaseRetryInterval, peerPollInterval))
		retryIndex++
	}
}

// pollPeers reports whether all other metadata servers answer. They include every survivor of a recovery.
func (s *Server) pollPeers(nodeID protocol.NodeID) bool {
	ctx, cancel := context.WithTimeout(s.ctx, guardPollTimeout)
	defer cancel()
	view := s.options.Router.View()
	isSelf := func(node *protocol.Node) bool { return node.Id == nodeID }
	peers := slices.DeleteFunc(ballot.ListWitnessesByRole(view, protocol.Role_ROLE_METADATA), isSelf)
	return ballot.PollNodes(ctx, peers, len(peers), func(ctx context.Context, node *protocol.Node) bool {
		return s.deletionGuard.fetchChanges(ctx, node, view.Epoch())
	})
}
