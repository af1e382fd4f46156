package client

import (
	"context"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/buffer"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripeio"
)

// provisionalFetch reads a small range from the stripe in a lookup's provisional reply, while the shard's leader
// confirms the lookup. Its data is used only if the confirmed reply has the same stripe.
type provisionalFetch struct {
	client *Client
	ctx    context.Context
	// The lookup asks for the bytes [offset, end) of the object.
	offset, end int64

	mutex sync.Mutex
	// isClosed is set once no fetch may start any more. The other fields do not change afterwards.
	isClosed bool
	// cancel is nil unless a fetch has started.
	cancel context.CancelFunc
	read   plannedRead
	// pieces is unbuffered, so that the fetch releases the data that nobody takes. It is closed afterwards.
	pieces chan []*buffer.Buffer
}

// start is an rpc.Request.OnProvisional. It ignores all errors: the confirmed lookup and the regular read report them.
func (f *provisionalFetch) start(message []byte) {
	provisional := &protocol.ProvisionalStripes{}
	err := provisional.UnmarshalVT(message)
	if err != nil {
		return
	}
	stripe := window{stripes: provisional.Stripes}.findStripe(f.offset)
	if stripe == nil || stripe.Validate() != nil {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClosed {
		return
	}
	ctx, cancel := context.WithCancel(f.ctx)
	f.isClosed = true
	f.cancel = cancel
	f.read = planStripeRead(stripe, f.offset, f.end)
	f.pieces = make(chan []*buffer.Buffer)
	go f.fetchPieces(ctx)
}

func (f *provisionalFetch) fetchPieces(ctx context.Context) {
	defer close(f.pieces)
	pieces, err := f.client.readExtent(ctx, f.read, true)
	if err != nil {
		return
	}
	select {
	case f.pieces <- pieces:
	case <-ctx.Done():
		stripeio.ReleaseAll(pieces)
	}
}

// preventStart reports whether a fetch has started already.
func (f *provisionalFetch) preventStart() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isClosed = true
	return f.cancel != nil
}

// takePieces ends the fetch. It returns the data of a confirmed read, or nil if no fetch has obtained those bytes.
func (f *provisionalFetch) takePieces(read plannedRead) []*buffer.Buffer {
	hasStarted := f.preventStart()
	if !hasStarted {
		return nil
	}
	defer f.cancel()
	if f.read.extent != read.extent || !f.read.stripe.EqualVT(read.stripe) {
		return nil
	}
	return <-f.pieces
}

func (f *provisionalFetch) stop() {
	hasStarted := f.preventStart()
	if hasStarted {
		f.cancel()
	}
}
