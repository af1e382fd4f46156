package stripeio

import (
	"context"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripe/erasure"
)

// ExtentRead is the read of an extent of a stripe. It ends with one call of either ReadPieces or CancelRequests,
// and is not safe for concurrent use.
type ExtentRead struct {
	reading *reading
	extent  erasure.Extent
}

// NewExtentRead requires a valid stripe, and sends nothing. ctx provides only the deadline of the requests.
func (t *Transfer) NewExtentRead(ctx context.Context, stripe *protocol.Stripe, extent erasure.Extent) ExtentRead {
	required := protocol.FragmentSet(1<<extent.FragmentCount-1) << extent.FirstFragment
	selected := fragmentRange{firstBlock: extent.FirstBlock, blockCount: extent.BlockCount}
	if extent.IsByteRange {
		selected.byteOffset, selected.byteCount = extent.Skip, extent.Length
	}
	r := t.newReading(ctx, stripe, required, selected)
	r.enableSpreading()
	return ExtentRead{reading: r, extent: extent}
}

// ReadExtent is NewExtentRead followed by ReadPieces.
func (t *Transfer) ReadExtent(
	ctx context.Context, stripe *protocol.Stripe, extent erasure.Extent,
) ([]*buffer.Buffer, error) {
	return t.NewExtentRead(ctx, stripe, extent).ReadPieces(ctx)
}

// StartRequests sends the first requests ahead of ReadPieces, without blocking. Hedges and retries wait for ReadPieces.
func (e ExtentRead) StartRequests() { e.reading.startReads() }

// CancelRequests also releases the replies that have arrived.
func (e ExtentRead) CancelRequests() { e.reading.close() }

// ReadPieces returns the bytes of the extent, in order. They are verified unless it is a byte range.
// The caller releases the buffers.
func (e ExtentRead) ReadPieces(ctx context.Context) ([]*buffer.Buffer, error) {
	blocks, err := e.reading.readBlocks(ctx)
	if err != nil {
		return nil, err
	}
	pieces := blocks[e.extent.FirstFragment:][:e.extent.FragmentCount]
	skip := e.extent.Skip - e.reading.byteOffset
	remainingBytes := e.extent.Length
	for _, piece := range pieces {
		piece.Bytes = piece.Bytes[skip:min(len(piece.Bytes), skip+remainingBytes)]
		skip = int(e.reading.stripe.HeaderSize)
		remainingBytes -= len(piece.Bytes)
	}
	return pieces, nil
}
