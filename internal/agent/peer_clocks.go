package agent

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/async"
	"github.com/curlew-genomics/cpstore/internal/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	maxPolledPeerCount = 5
	peerPollInterval   = heartbeatInterval / 4
)

// StartPeerClockPolling reads the clocks of other servers until the node's clock has a sample. The control leader
// supplies none during an election or for seconds afterwards, while shards already accept writes.
func (a *Agent) StartPeerClockPolling() {
	a.workers.Go(func() {
		mapChanged, unsubscribe := a.options.Router.Subscribe()
		defer unsubscribe()
		for (a.ctx.Err() == nil) && !a.options.Clock.HasClusterTime() {
			a.pollPeerClocks(choosePeers(a.options.Router.View()))
			_ = async.WaitForSignal(a.ctx, mapChanged, peerPollInterval) // The loop's condition checks a.ctx.
		}
	})
}

// WaitForClockSample gives a starting node the chance to correct its clock. It waits for heartbeatTimeout at most.
func (a *Agent) WaitForClockSample() {
	_ = async.WaitForSignal(a.ctx, a.options.Clock.sampled, heartbeatTimeout)
}

// choosePeers returns random servers on distinct machines. It prefers metadata servers,
// because a storage server answers only after its registration. view may be nil.
func choosePeers(view *clustermap.View) (peers []*protocol.Node) {
	if view == nil {
		return nil
	}
	nodes := view.Nodes()
	isChosen := map[string]bool{}
	for _, role := range []protocol.Role{protocol.Role_ROLE_METADATA, protocol.Role_ROLE_STORAGE} {
		for _, nodeIndex := range rand.Perm(len(nodes)) {
			node := nodes[nodeIndex]
			isCandidate := (node.Role == role) && (node.State != protocol.State_STATE_REMOVED)
			if isCandidate && !isChosen[node.Machine] && (len(peers) < maxPolledPeerCount) {
				isChosen[node.Machine] = true
				peers = append(peers, node)
			}
		}
	}
	return peers
}

// pollPeerClocks records the first time on which two of peers agree, so one wrong clock cannot supply it.
func (a *Agent) pollPeerClocks(peers []*protocol.Node) {
	if len(peers) < 2 {
		return
	}
	replies := make(chan *clockSample, len(peers))
	for _, peer := range peers {
		a.workers.Go(func() { replies <- a.readPeerClock(peer.Address) })
	}
	var samples []*clockSample
	for range peers {
		sample := <-replies
		if sample == nil {
			continue
		}
		if slices.ContainsFunc(samples, sample.agreesWith) {
			a.options.Clock.recordPeerSample(sample)
			return
		}
		samples = append(samples, sample)
	}
}

// readPeerClock returns nil if the server at address sends no time within heartbeatTimeout. v0.1.0 never does.
func (a *Agent) readPeerClock(address string) *clockSample {
	ctx, cancel := context.WithTimeout(a.ctx, heartbeatTimeout)
	defer cancel()
	heartbeat := new(protocol.HeartbeatRequest)
	request := rpc.Request{Method: protocol.Method_GET_HEARTBEAT, Message: new(protocol.Empty), Response: heartbeat}
	_, err := a.options.Router.Pool().Call(ctx, address, request)
	if (err != nil) || (heartbeat.ClockUnixMs == 0) {
		return nil
	}
	return &clockSample{clusterTime: time.UnixMilli(heartbeat.ClockUnixMs), receivedAt: time.Now()}
}
