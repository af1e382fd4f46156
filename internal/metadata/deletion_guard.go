package metadata

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/ballot"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	guardPollTimeout = 5 * time.Second
	// guardPollIntervalPerServer limits the polls to 200 requests a second.
	guardPollIntervalPerServer = 5 * time.Millisecond
)

var errNoStorageQuorum = errors.New("most storage servers do not answer, so they may have replaced this generation")

// deletionGuard keeps a generation that was replaced behind a partition from deleting fragments on the storage servers
// that are isolated with it. A recovery installs its map on a majority of the storage servers before it activates a
// replica, so any half of them reveals it.
type deletionGuard struct {
	router *routing.Router
	// startWorker runs a function that the server waits for when it closes.
	startWorker func(func())
	ctx         context.Context

	mutex sync.Mutex
	// nextPoll has not yet sent a request. It is nil if no caller waits for one.
	nextPoll     *guardPoll
	nextPollTime time.Time
}

type guardPoll struct {
	done      chan struct{}
	hasQuorum bool
}

// checkGeneration succeeds if no recovery after mapEpoch had activated a replica when the call began.
// Concurrent calls share a poll.
func (g *deletionGuard) checkGeneration(ctx context.Context, mapEpoch uint64) error {
	poll := g.schedulePoll()
	select {
	case <-poll.done:
	case <-ctx.Done():
		return ctx.Err()
	}
	if !poll.hasQuorum {
		return errNoStorageQuorum
	}
	return g.router.View().CheckDeletionEpoch(mapEpoch)
}

// holdUnconfirmedVerdicts replaces each DEAD in response by HELD, unless checkGeneration succeeds.
func (g *deletionGuard) holdUnconfirmedVerdicts(ctx context.Context, response *protocol.GetVerdictsResponse) {
	dead := []byte{byte(protocol.Verdict_VERDICT_DEAD)}
	if !bytes.Contains(response.Verdicts, dead) {
		return
	}
	err := g.checkGeneration(ctx, response.MapEpoch)
	if err != nil {
		response.Verdicts = bytes.ReplaceAll(response.Verdicts, dead, []byte{byte(protocol.Verdict_VERDICT_HELD)})
	}
}

func (g *deletionGuard) schedulePoll() *guardPoll {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.nextPoll == nil {
		poll := &guardPoll{done: make(chan struct{})}
		g.nextPoll = poll
		delay := time.Until(g.nextPollTime)
		g.startWorker(func() { g.runPoll(poll, delay) })
	}
	return g.nextPoll
}

// runPoll installs the later maps of the storage servers, and ends poll once half of them have answered.
func (g *deletionGuard) runPoll(poll *guardPoll, delay time.Duration) {
	_ = async.Sleep(g.ctx, delay) // The calls fail if the server is closing.
	view := g.router.View()
	nodes := ballot.ListWitnessesByRole(view, protocol.Role_ROLE_STORAGE)
	g.mutex.Lock()
	g.nextPoll = nil
	g.nextPollTime = time.Now().Add(time.Duration(len(nodes)) * guardPollIntervalPerServer)
	g.mutex.Unlock()

	ctx, cancel := context.WithTimeout(g.ctx, guardPollTimeout)
	defer cancel()
	poll.hasQuorum = ballot.PollStorageServers(ctx, view, func(ctx context.Context, node *protocol.Node) bool {
		return g.fetchChanges(ctx, node, view.Epoch())
	})
	close(poll.done)
}

// fetchChanges installs the changes of the map that node has after knownEpoch, and reports whether it has answered.
func (g *deletionGuard) fetchChanges(ctx context.Context, node *protocol.Node, knownEpoch uint64) bool {
	response := new(protocol.GetWitnessResponse)
	message := &protocol.GetWitnessRequest{KnownEpoch: knownEpoch}
	request := rpc.Request{Method: protocol.Method_GET_WITNESS, Message: message, Response: response}
	payload, err := g.router.Pool().Call(ctx, g.router.GetAddress(node), request)
	payload.Release()
	if err != nil {
		return false
	}
	g.router.Install(response.Changes)
	// Another node may have taken over the address. v0.1.0 sends no name.
	return (response.NodeName == node.Name) || (response.NodeName == "")
}
