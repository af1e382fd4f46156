package control

import (
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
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
		status, _ := s.options.Host.GetStatus(protocol.ControlGroupID)
		peerAddresses := listProbePeers(view, s.options.Router.Pool(), status.LeaderNodeID)
		var probes sync.WaitGroup
		for _, node := range view.Nodes() {
			if (node.Role == protocol.Role_ROLE_STORAGE) && s.observer.hasRecentHeartbeat(node.Id) {
				probes.Go(func() { s.probeServer(node, peerAddresses) })
			}
		}
		probes.Wait()
	}
}

func (s *Service) probeServer(node *protocol.Node, peerAddresses []string) {
	startTime := time.Now()
	verdict := probeWithPeers(s.ctx, s.options.Router.Pool(), node, peerAddresses)
	if verdict.result == probeInconclusive {
		return
	}
	hasBecomeUnreachable := s.observer.recordProbe(node.Id, startTime, verdict)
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
	// peerAddress is that of the metadata server whose probe was answered in place of the leader's, or "".
	peerAddress string
}

// getProbePeer returns probeState.peerAddress.
func (o *observer) getProbePeer(nodeID protocol.NodeID) string {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	record := o.nodes[nodeID]
	if record == nil {
		return ""
	}
	return record.probes.peerAddress
}

func (o *observer) hasRecentHeartbeat(nodeID protocol.NodeID) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	record := o.nodes[nodeID]
	return (record != nil) && (time.Since(record.heardAt) < reportLifetime)
}

// recordProbe takes the conclusive verdict of probes that began at startTime. The node must have sent a heartbeat.
func (o *observer) recordProbe(
	nodeID protocol.NodeID, startTime time.Time, verdict probeVerdict,
) (hasBecomeUnreachable bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	state := &o.nodes[nodeID].probes
	if verdict.result == probeAnswered {
		*state = probeState{seriesStartTime: state.seriesStartTime, hasAnswered: true, peerAddress: verdict.peerAddress}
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
