package objectio

import (
	"context"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripe/stripeio"
)

// provisionalFetch reads a small range from the span in a lookup's provisional reply, while the shard's leader
// confirms the lookup. Its data is used only if the confirmed reply has the same span and location.
type provisionalFetch struct {
	client *Client
	ctx    context.Context
	// The lookup asks for the bytes [offset, end) of the object.
	offset, end int64

	mutex sync.Mutex
	// isClosed is set once no fetch may start any more. Then only the caller that claims the fetch uses it.
	isClosed bool
	// isInProgress holds from the start of a fetch until claimRead.
	isInProgress bool
	read         plannedRead
	spanRead     *stripeio.SpanRead
}

// start is an rpc.Request.OnProvisional. It ignores all errors: the confirmed lookup and the regular read report them.
func (f *provisionalFetch) start(message []byte) {
	provisional := &protocol.ProvisionalStripes{}
	err := provisional.UnmarshalVT(message)
	if err != nil {
		return
	}
	located := window{spans: protocol.DecodeLocations(provisional)}.findSpan(f.offset)
	if located == nil || located.Validate() != nil {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClosed {
		return
	}
	f.isClosed = true
	f.isInProgress = true
	f.read = planSpanRead(located, f.offset, f.end, BaseTransferBytes)
	f.spanRead = f.client.transfer.NewSpanRead(f.ctx, f.read.SpanRange)
	f.spanRead.StartRequests()
}

// claimRead prevents a later start, and reports whether the caller must end spanRead.
func (f *provisionalFetch) claimRead() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isInProgress := f.isInProgress
	f.isClosed = true
	f.isInProgress = false
	return isInProgress
}

// takePieces ends the fetch. It returns the data of a confirmed read, or nil if no fetch has obtained those bytes.
func (f *provisionalFetch) takePieces(ctx context.Context, read plannedRead) []*buffer.Buffer {
	isClaimed := f.claimRead()
	if !isClaimed {
		return nil
	}
	// Only the confirmed reply has the key.
	f.read.Located.Span.Key = read.Located.Span.Key
	if (f.read.Offset != read.Offset) || (f.read.End != read.End) || !f.read.Located.EqualVT(read.Located) {
		f.spanRead.CancelRequests()
		return nil
	}
	// The slot is taken only now, so that a Reader that is not being read holds none.
	step := f.client.limiter.StartStep(ctx, fragmentReads)
	pieces, err := f.spanRead.ReadPieces(ctx)
	endStep(step, read.CountBytes(), err)
	return pieces
}

func (f *provisionalFetch) stop() {
	isClaimed := f.claimRead()
	if isClaimed {
		f.spanRead.CancelRequests()
	}
}
