package metadata

import (
	"context"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// generationPoll is a poll of the witnesses that begins after all of its requests have arrived. If it succeeds, no
// recovery had replaced this server's replicas at their arrival, whatever the clocks did.
type generationPoll struct {
	// appliedEpoch is that of the server's replicas before the first request arrived.
	appliedEpoch uint64
	// requestCount is guarded by generationLease.mutex.
	requestCount int
	// done is closed once err is set.
	done chan struct{}
	err  error

	mutex     sync.Mutex
	callbacks []func(error)
}

func newGenerationPoll(appliedEpoch uint64) *generationPoll {
	return &generationPoll{appliedEpoch: appliedEpoch, done: make(chan struct{})}
}

func newFinishedPoll(err error) *generationPoll {
	poll := newGenerationPoll(0)
	poll.finishPoll(err)
	return poll
}

// finishPoll is called once. The callbacks run on another goroutine, so they do not delay the next poll.
func (p *generationPoll) finishPoll(err error) {
	p.mutex.Lock()
	p.err = err
	close(p.done)
	callbacks := p.callbacks
	p.callbacks = nil
	p.mutex.Unlock()
	if len(callbacks) == 0 {
		return
	}
	go func() {
		for _, callback := range callbacks {
			callback(err)
		}
	}()
}

// runAfterPoll calls callback with the poll's result, possibly before it returns. callback must not block.
func (p *generationPoll) runAfterPoll(callback func(error)) {
	p.mutex.Lock()
	select {
	case <-p.done:
		p.mutex.Unlock()
		callback(p.err)
	default:
		p.callbacks = append(p.callbacks, callback)
		p.mutex.Unlock()
	}
}

// waitForPoll returns the poll's result.
func (p *generationPoll) waitForPoll(ctx context.Context) error {
	select {
	case <-p.done:
		return p.err
	case <-ctx.Done():
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "the witnesses have not answered: %v", context.Cause(ctx))
	}
}

// isIndependentOfReplicas reports whether err only makes its caller try again, so that it needs no poll.
func isIndependentOfReplicas(err error) bool {
	if err == nil {
		return false
	}
	code := protocol.GetCode(err)
	return (code == protocol.Code_NOT_LEADER) || (code == protocol.Code_OVERLOADED) ||
		(code == protocol.Code_UNAVAILABLE) || (code == protocol.Code_OUTCOME_UNKNOWN)
}
