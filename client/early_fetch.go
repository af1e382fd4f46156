package client

import (
	"context"
	"sync/atomic"

	"github.com/curlew-genomics/cpstore/internal/buffer"
	"github.com/curlew-genomics/cpstore/internal/erasure"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripeio"
)

// maxEarlyFetchBytes bounds the transfer that an outdated hint wastes.
const maxEarlyFetchBytes = 256 << 10

// earlyFetch reads a whole small object from the locations in an unconfirmed lookup, while the
// shard's leader confirms the real one. Its data is used only if both return the same stripe.
type earlyFetch struct {
	cancel context.CancelFunc
	// read is set when the fragments are requested.
	read atomic.Pointer[plannedRead]
	// pieces is unbuffered, so that the fetch releases the data that nobody takes. It is closed afterwards.
	pieces chan []*buffer.Buffer
}

func (c *Client) startEarlyFetch(ctx context.Context, t target) *earlyFetch {
	fetch := &earlyFetch{pieces: make(chan []*buffer.Buffer)}
	ctx, fetch.cancel = context.WithCancel(ctx)
	go func() {
		defer close(fetch.pieces)
		// After any failure, the confirmed lookup and the regular read report the error.
		hint, err := c.lookUpKey(ctx, t, &protocol.LookupRequest{Length: 1, IsHint: true})
		if err != nil || len(hint.Stripes) != 1 || hint.Stripes[0].Validate() != nil {
			return
		}
		stripe, size := hint.Stripes[0], hint.Object.GetSize()
		if size > maxEarlyFetchBytes || size != uint64(stripe.Size) {
			return
		}
		extent := erasure.PlanExtent(stripe, 0, int(size), baseTransferBytes)
		fetch.read.Store(&plannedRead{stripe: stripe, extent: extent})
		pieces, err := c.transfer.ReadExtent(ctx, stripe, extent)
		if err != nil {
			return
		}
		select {
		case fetch.pieces <- pieces:
		case <-ctx.Done():
			stripeio.ReleaseAll(pieces)
		}
	}()
	return fetch
}

// takePieces returns the data of a confirmed read, or nil if the fetch is for other bytes or has failed. It ends the fetch.
func (f *earlyFetch) takePieces(read plannedRead) []*buffer.Buffer {
	if f == nil {
		return nil
	}
	defer f.cancel()
	if fetched := f.read.Load(); fetched == nil || fetched.extent != read.extent || !fetched.stripe.EqualVT(read.stripe) {
		return nil
	}
	return <-f.pieces
}

// stop ignores a nil fetch.
func (f *earlyFetch) stop() {
	if f != nil {
		f.cancel()
	}
}
