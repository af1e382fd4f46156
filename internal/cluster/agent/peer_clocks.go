package agent

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	maxPolledPeerCount = 5
	// maxPolledMetadataCount leaves two storage servers, which can agree while the metadata servers are down.
	maxPolledMetadataCount = maxPolledPeerCount - minAgreeingPeerCount
	minAgreeingPeerCount   = 2
	// maxSparePeerCount further storage servers replace the peers that fail.
	maxSparePeerCount = maxPolledMetadataCount
	peerPollInterval  = heartbeatInterval / 4
	// sampleRefreshAge is the age at which a poll replaces the clock's sample.
	sampleRefreshAge = sampleLifetime / 2
)

// StartPeerClockPolling reads the clocks of other servers whenever the node's clock lacks a recent sample. The control
// leader supplies none while it is down or for seconds after its election, while shards accept writes.
func (a *Agent) StartPeerClockPolling() {
	a.workers.Go(func() {
		mapChanged, unsubscribe := a.options.Router.Subscribe()
		defer unsubscribe()
		for a.ctx.Err() == nil {
			a.refreshClock(sampleRefreshAge)
			_ = async.WaitForSignal(a.ctx, mapChanged, peerPollInterval) // The loop's condition checks a.ctx.
		}
	})
}

// RefreshExpiredClock waits for one poll, heartbeatTimeout at most, unless Clock.ReadRecentTime would succeed.
func (a *Agent) RefreshExpiredClock() { a.refreshClock(sampleLifetime) }

// refreshClock polls unless the clock's sample is younger than maxAge. Concurrent calls share a poll.
func (a *Agent) refreshClock(maxAge time.Duration) {
	clock := a.options.Clock
	previous := clock.sample.Load()
	if previous.isYoungerThan(maxAge) {
		return
	}
	<-a.clockPolls.DoChan("", func() (any, error) {
		sample := a.pollPeerClocks(choosePeers(a.options.Router.View()))
		if sample != nil {
			clock.recordPeerSample(previous, sample)
		}
		return sample, nil
	})
}

// WaitForClockSample gives a starting node the chance to correct its clock. Its timeout exceeds that of a poll.
func (a *Agent) WaitForClockSample() {
	_ = async.WaitForSignal(a.ctx, a.options.Clock.sampled, heartbeatTimeout+peerPollInterval)
}

// choosePeers returns random servers on distinct machines. It begins with metadata servers,
// which are the first to run when a cluster starts. view may be nil.
func choosePeers(view *clustermap.View) (peers []*protocol.Node) {
	if view == nil {
		return nil
	}
	nodes := view.Nodes()
	isChosen := map[string]bool{}
	addPeers := func(role protocol.Role, maxPeerCount int) {
		for _, nodeIndex := range rand.Perm(len(nodes)) {
			node := nodes[nodeIndex]
			isCandidate := (node.Role == role) && (node.State != protocol.State_STATE_REMOVED)
			if isCandidate && !isChosen[node.Machine] && (len(peers) < maxPeerCount) {
				isChosen[node.Machine] = true
				peers = append(peers, node)
			}
		}
	}
	addPeers(protocol.Role_ROLE_METADATA, maxPolledMetadataCount)
	addPeers(protocol.Role_ROLE_STORAGE, maxPolledPeerCount+maxSparePeerCount)
	return peers
}

// pollPeerClocks returns the time on which most of the answering peers agree, or nil.
// It asks maxPolledPeerCount of them, and the next one for each that fails, so that two wrong clocks stay a minority.
// It waits for the remaining peers only while they could change the result.
func (a *Agent) pollPeerClocks(peers []*protocol.Node) *clockSample {
	if len(peers) < minAgreeingPeerCount {
		return nil
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(a.ctx, heartbeatTimeout)
	defer cancel()
	replies := make(chan *clockSample, len(peers))
	askPeer := func(peer *protocol.Node) { calls.Go(func() { replies <- a.readPeerClock(ctx, peer) }) }
	voterCount := min(len(peers), maxPolledPeerCount)
	for _, peer := range peers[:voterCount] {
		askPeer(peer)
	}
	spares := peers[voterCount:]
	var samples []*clockSample
	for len(samples) < voterCount {
		sample := <-replies
		switch {
		case sample != nil:
			samples = append(samples, sample)
		case len(spares) > 0:
			askPeer(spares[0])
			spares = spares[1:]
		default:
			voterCount--
		}
		agreed := findAgreedSample(samples, max(voterCount/2+1, minAgreeingPeerCount))
		if agreed != nil {
			return agreed
		}
	}
	return nil
}

// findAgreedSample returns a sample that agrees with minCount of samples, itself included, or nil.
func findAgreedSample(samples []*clockSample, minCount int) *clockSample {
	for _, sample := range samples {
		agreeingCount := 0
		for _, other := range samples {
			if sample.agreesWith(other) {
				agreeingCount++
			}
		}
		if agreeingCount >= minCount {
			return sample
		}
	}
	return nil
}

// readPeerClock returns nil unless peer itself sends its time promptly.
// Another server may have taken over the address, and must not vote twice.
func (a *Agent) readPeerClock(ctx context.Context, peer *protocol.Node) *clockSample {
	router := a.options.Router
	response := new(protocol.GetWitnessResponse)
	message := new(protocol.GetWitnessRequest)
	request := rpc.Request{Method: protocol.Method_GET_WITNESS, Message: message, Response: response}
	sentAt := time.Now()
	_, err := router.Pool().Call(ctx, router.GetAddress(peer), request)
	if (err != nil) || (response.NodeName != peer.Name) {
		return nil
	}
	return newClockSample(response.ClockUnixMs, sentAt)
}
