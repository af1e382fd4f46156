package control

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	probeInterval = 2 * time.Second
	// probeTimeout is how long a storage server must fail its probes before its heartbeats stop counting.
	probeTimeout = 10 * time.Second
)

// runProber has the leader call each storage server that sends heartbeats. A heartbeat uses a connection that the
// server opens, so it does not show that anybody can read from the server's address.
func (s *Service) runProber() {
	for async.Sleep(s.ctx, probeInterval) == nil {
		view, _, err := s.getLeaderView()
		if err != nil {
			continue
		}
		var probes sync.WaitGroup
		for _, node := range view.Nodes() {
			if (node.Role == protocol.Role_ROLE_STORAGE) && s.observer.hasRecentHeartbeat(node.Id) {
				probes.Go(func() { s.probeServer(node) })
			}
		}
		probes.Wait()
	}
}

func (s *Service) probeServer(node *protocol.Node) {
	ctx, cancel := context.WithTimeout(s.ctx, probeTimeout)
	defer cancel()
	startTime := time.Now()
	pool := s.options.Router.Pool()
	err := pool.CheckDial(ctx, node.Address)
	if errors.Is(err, rpc.ErrLocalResource) {
		return
	}
	hasAnswered := (err == nil) && admin.PollServer(ctx, pool, node).HasAnswered
	hasBecomeUnreachable := s.observer.recordProbe(node.Id, startTime, hasAnswered)
	if hasBecomeUnreachable {
		s.options.Logger.Warn("a storage server sends heartbeats but does not answer at its address; it counts as down",
			"node", node.Name, "address", node.Address)
	}
}

// probeState describes the probes of a node during an uninterrupted series of its heartbeats.
type probeState struct {
	// seriesStartTime is that of the first heartbeat. An earlier probe may have failed because the node was down.
	seriesStartTime time.Time
	// failureStartTime is the start of the first of the consecutive failed probes, or zero.
	failureStartTime time.Time
	isUnreachable    bool
	// hasAnswered is the result of the latest probe.
	hasAnswered bool
}

func (o *observer) hasRecentHeartbeat(nodeID protocol.NodeID) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	record := o.nodes[nodeID]
	return (record != nil) && (time.Since(record.heardAt) < reportLifetime)
}

// recordProbe takes the result of a probe that began at startTime. The node must have sent a heartbeat.
func (o *observer) recordProbe(
	nodeID protocol.NodeID, startTime time.Time, hasAnswered bool,
) (hasBecomeUnreachable bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	state := &o.nodes[nodeID].probes
	if hasAnswered {
		*state = probeState{seriesStartTime: state.seriesStartTime, hasAnswered: true}
		return false
	}
	state.hasAnswered = false
	// The server, or this process, may have been paused or cut off during the probe.
	isInterrupted := startTime.Before(state.seriesStartTime) || (time.Since(o.nodes[nodeID].heardAt) >= downTimeout)
	if state.isUnreachable || isInterrupted {
		return false
	}
	if state.failureStartTime.IsZero() {
		state.failureStartTime = startTime
	}
	state.isUnreachable = time.Since(state.failureStartTime) >= probeTimeout
	return state.isUnreachable
}
