// Package sharedread lets concurrent reads of the same bytes share one fetch.
//
// It is no cache. A read joins only a fetch that has not delivered its first byte, and the bytes are released when
// the last of those reads has ended. A read that nobody has joined copies nothing.
package sharedread

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
)

// WaitTimeout bounds the delay that a stalled fetch adds to the reads that have joined it.
const WaitTimeout = time.Second

// Group tracks the fetches in flight. The zero value is ready, and it is safe for concurrent use.
// Equal keys must name equal bytes.
type Group[Key comparable] struct {
	mutex sync.Mutex
	// fetches holds those that a read may still join.
	fetches map[Key]*fetch
}

// fetch is the result of one source, for its owner and the reads that have joined it.
type fetch struct {
	// done is nil until a read joins. It is guarded by Group.mutex while the fetch is in Group.fetches.
	done chan struct{}
	// content is complete or nil once done is closed.
	content *buffer.Buffer
	// userCount counts the owner and the joined reads. The last of them releases content.
	userCount atomic.Int32
}

func (f *fetch) release() {
	userCount := f.userCount.Add(-1)
	if userCount == 0 {
		f.content.Release()
	}
}

// CopyBytes writes the sizeBytes bytes that key names to destination. It takes them from source, unless another call
// with that key is fetching them and succeeds within WaitTimeout. No call waits for another's destination.
func (g *Group[Key]) CopyBytes(
	ctx context.Context, key Key, sizeBytes int, destination io.Writer, source io.WriterTo,
) error {
	shared, isOwner := g.joinFetch(key)
	defer shared.release()
	var content *buffer.Buffer
	if isOwner {
		owner := &fetchOwner[Key]{group: g, key: key, fetch: shared, sizeBytes: sizeBytes, destination: destination}
		err := owner.runFetch(source)
		if (err != nil) || (shared.content == nil) {
			return err
		}
		content = shared.content
	} else {
		content = shared.waitForContent(ctx)
	}
	if content == nil {
		_, err := source.WriteTo(destination)
		return err
	}
	_, err := destination.Write(content.Bytes)
	return err
}

func (g *Group[Key]) joinFetch(key Key) (joined *fetch, isOwner bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	joined = g.fetches[key]
	isOwner = joined == nil
	switch {
	case isOwner:
		if g.fetches == nil {
			g.fetches = map[Key]*fetch{}
		}
		joined = &fetch{}
		g.fetches[key] = joined
	case joined.done == nil:
		joined.done = make(chan struct{})
	}
	joined.userCount.Add(1)
	return joined, isOwner
}

// waitForContent returns nil if the fetch fails, or if ctx or WaitTimeout ends first.
func (f *fetch) waitForContent(ctx context.Context) *buffer.Buffer {
	timer := time.NewTimer(WaitTimeout)
	defer timer.Stop()
	select {
	case <-f.done:
		return f.content
	case <-timer.C:
	case <-ctx.Done():
	}
	return nil
}

// fetchOwner receives the bytes of a source. It passes them to destination unless a read has joined the fetch.
type fetchOwner[Key comparable] struct {
	group       *Group[Key]
	key         Key
	fetch       *fetch
	sizeBytes   int
	destination io.Writer

	isClosedToJoins bool
	// collected is nil unless a read has joined.
	collected *buffer.Buffer
}

// runFetch sets fetch.content if a read has joined and source has succeeded.
func (o *fetchOwner[Key]) runFetch(source io.WriterTo) error {
	defer o.finishFetch()
	_, err := source.WriteTo(o)
	if err == nil {
		o.fetch.content = o.collected
	} else {
		o.collected.Release()
	}
	return err
}

func (o *fetchOwner[Key]) finishFetch() {
	o.closeToJoins()
	if o.fetch.done != nil {
		close(o.fetch.done)
	}
}

// closeToJoins is idempotent. fetch.done is constant afterwards.
func (o *fetchOwner[Key]) closeToJoins() {
	if o.isClosedToJoins {
		return
	}
	o.isClosedToJoins = true
	o.group.mutex.Lock()
	defer o.group.mutex.Unlock()
	delete(o.group.fetches, o.key)
}

func (o *fetchOwner[Key]) Write(data []byte) (int, error) {
	o.closeToJoins()
	if o.fetch.done == nil {
		return o.destination.Write(data)
	}
	if o.collected == nil {
		o.collected = buffer.Get(o.sizeBytes)
		o.collected.Bytes = o.collected.Bytes[:0]
	}
	o.collected.Bytes = append(o.collected.Bytes, data...)
	return len(data), nil
}
