package stripeio

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/base/tracing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripe/encryption"
	"github.com/curlew-genomics/cpstore/internal/stripe/erasure"
)

// streamedChunkCount is the size and the alignment of the reads in which a client streams a span.
const streamedChunkCount = 16

// SpanRange is the non-empty range [Offset, End) of a span's plaintext.
type SpanRange struct {
	Located     *protocol.LocatedSpan
	Offset, End int
}

// PlanSpanRange returns the first read of the non-empty range [offset, end) of a valid span. The blocks or chunks
// that it needs hold at most maxBytes of plaintext, which is a positive multiple of their size.
func PlanSpanRange(located *protocol.LocatedSpan, offset, end, maxBytes int) SpanRange {
	if located.Span.IsEncrypted() {
		return SpanRange{located, offset, min(end, offset-offset%protocol.ChunkBytes+maxBytes)}
	}
	stripeOffset := int(located.StripeOffset)
	extent := erasure.PlanExtent(located.Stripe, stripeOffset+offset, stripeOffset+end, maxBytes)
	return SpanRange{located, offset, offset + extent.Length}
}

// CountBytes returns the length of the range.
func (r SpanRange) CountBytes() int { return r.End - r.Offset }

// ComputeStripeBounds returns the range [offset, end) of the stripe that a read of r needs.
func (r SpanRange) ComputeStripeBounds() (offset, end int) {
	offset, end = r.Offset, r.End
	if r.Located.Span.IsEncrypted() {
		offset, end = encryption.FindChunks(offset, end).ComputeStoredBounds(r.Located.Span)
	}
	return int(r.Located.StripeOffset) + offset, int(r.Located.StripeOffset) + end
}

// decode returns the plaintext of r, from pieces that hold exactly the bytes of ComputeStripeBounds.
func (r SpanRange) decode(pieces [][]byte) (*buffer.Buffer, error) {
	span := r.Located.Span
	if !span.IsEncrypted() {
		plaintext := buffer.Get(r.CountBytes())
		plaintext.Bytes = plaintext.Bytes[:0]
		for _, piece := range pieces {
			plaintext.Bytes = append(plaintext.Bytes, piece...)
		}
		return plaintext, nil
	}
	chunks := encryption.FindChunks(r.Offset, r.End)
	offset, end := chunks.ComputePlaintextBounds(span)
	plaintext := buffer.Get(end - offset)
	err := encryption.DecryptChunks(plaintext.Bytes, span, chunks, pieces...)
	if err != nil {
		plaintext.Release()
		return nil, fmt.Errorf("decrypt the span at offset %d: %w", r.Located.ObjectOffset, err)
	}
	plaintext.Bytes = plaintext.Bytes[r.Offset-offset : r.End-offset]
	return plaintext, nil
}

// SpanRead is the read of one or more ranges of the spans in one stripe, and of the bytes between them.
// It ends with one call of ReadPieces, FetchRanges or CancelRequests, and is not safe for concurrent use.
//
// Invariant: each byte that it returns has passed a block checksum, a GCM tag or both.
type SpanRead struct {
	transfer *Transfer
	stripe   *protocol.Stripe
	ranges   []SpanRange
	// The read fetches the bytes [offset, end) of stripe.
	offset, end int
	extentReads []ExtentRead
}

// NewSpanRead sends nothing. ranges belong to valid spans of one stripe. Only ReadPieces needs their keys.
// ctx provides only the deadline of the requests.
func (t *Transfer) NewSpanRead(ctx context.Context, ranges ...SpanRange) *SpanRead {
	s := &SpanRead{transfer: t, stripe: ranges[0].Located.Stripe, ranges: ranges, offset: math.MaxInt}
	hasOnlyTaggedBytes := true
	for _, selected := range ranges {
		offset, end := selected.ComputeStripeBounds()
		s.offset, s.end = min(s.offset, offset), max(s.end, end)
		hasOnlyTaggedBytes = hasOnlyTaggedBytes && selected.Located.Span.IsEncrypted()
	}
	s.planExtents(ctx, hasOnlyTaggedBytes)
	return s
}

// planExtents replaces extentReads. Without allowsByteRanges, each of them verifies its block checksums.
func (s *SpanRead) planExtents(ctx context.Context, allowsByteRanges bool) {
	const streamedBytes = streamedChunkCount * protocol.ChunkBytes
	isStreamed := (s.end-s.offset >= streamedBytes) && (s.ranges[0].Offset%streamedBytes == 0)
	s.extentReads = s.extentReads[:0]
	for offset := s.offset; offset < s.end; {
		var extent erasure.Extent
		if allowsByteRanges {
			extent = erasure.PlanExactExtent(s.stripe, offset, s.end)
		} else {
			extent = erasure.PlanExtent(s.stripe, offset, s.end, math.MaxInt32)
		}
		read := s.transfer.NewExtentRead(ctx, s.stripe, extent)
		read.reading.isStreamed = isStreamed && allowsByteRanges
		s.extentReads = append(s.extentReads, read)
		offset += extent.Length
	}
}

// StartRequests sends the first requests ahead of ReadPieces, without blocking. Hedges and retries wait for ReadPieces.
func (s *SpanRead) StartRequests() {
	for _, read := range s.extentReads {
		read.StartRequests()
	}
}

// CancelRequests also releases the replies that have arrived.
func (s *SpanRead) CancelRequests() { cancelReads(s.extentReads) }

func cancelReads(reads []ExtentRead) {
	for _, read := range reads {
		read.CancelRequests()
	}
}

// ReadPieces returns the verified plaintext of the ranges, in order, in buffers that the caller releases. Each range
// has one buffer, except that the only range of an unencrypted span may have several.
// If intact fragments do not decrypt, the error is encryption.ErrTagMismatch.
func (s *SpanRead) ReadPieces(ctx context.Context) ([]*buffer.Buffer, error) {
	if (len(s.ranges) == 1) && !s.ranges[0].Located.Span.IsEncrypted() {
		return s.fetchStoredBytes(ctx)
	}
	return s.readRanges(ctx)
}

// StoredRanges holds the unverified bytes of a SpanRead. It must be released.
type StoredRanges struct {
	read   *SpanRead
	stored []*buffer.Buffer
}

// FetchRanges is ReadPieces for a caller that decodes one range at a time, so that its plaintexts stay in the
// processor's cache. It does not search for the fragment that makes a tag fail.
func (s *SpanRead) FetchRanges(ctx context.Context) (StoredRanges, error) {
	stored, err := s.fetchStoredBytes(ctx)
	return StoredRanges{read: s, stored: stored}, err
}

// DecodeRange returns the verified plaintext of one range, in a buffer that the caller releases.
func (r StoredRanges) DecodeRange(index int) (*buffer.Buffer, error) {
	var pieces [2][]byte
	selected := r.read.ranges[index]
	offset, end := selected.ComputeStripeBounds()
	return selected.decode(appendSlices(pieces[:0], r.stored, offset-r.read.offset, end-r.read.offset))
}

// Release accepts the zero value.
func (r StoredRanges) Release() { ReleaseAll(r.stored) }

func (s *SpanRead) readRanges(ctx context.Context) ([]*buffer.Buffer, error) {
	plaintexts, err := s.fetchAndDecode(ctx)
	if !errors.Is(err, encryption.ErrTagMismatch) {
		return plaintexts, err
	}
	// A tag does not tell which fragment is damaged. The block checksums do, and that fragment is then reported.
	s.planExtents(ctx, false)
	plaintexts, err = s.fetchAndDecode(ctx)
	// A server can forge a block checksum, so the last resort is to decode without each fragment in turn.
	for index := 0; (index < len(s.stripe.DiskIds)) && errors.Is(err, encryption.ErrTagMismatch); index++ {
		s.planExtents(ctx, false)
		for _, read := range s.extentReads {
			read.reading.excludeFragment(index)
		}
		var decodingErr error
		plaintexts, decodingErr = s.fetchAndDecode(ctx)
		if !errors.Is(decodingErr, ErrUnreadable) {
			err = decodingErr
		}
	}
	return plaintexts, err
}

func (s *SpanRead) fetchAndDecode(ctx context.Context) ([]*buffer.Buffer, error) {
	stored, err := s.FetchRanges(ctx)
	if err != nil {
		return nil, err
	}
	defer stored.Release()
	span := tracing.StartSpan(ctx, "decrypt")
	defer span.End()
	plaintexts := make([]*buffer.Buffer, len(s.ranges))
	for index := range s.ranges {
		plaintexts[index], err = stored.DecodeRange(index)
		if err != nil {
			ReleaseAll(plaintexts)
			return nil, err
		}
	}
	return plaintexts, nil
}

// fetchStoredBytes ends extentReads, and returns their bytes.
func (s *SpanRead) fetchStoredBytes(ctx context.Context) ([]*buffer.Buffer, error) {
	if len(s.extentReads) == 1 {
		return s.extentReads[0].ReadPieces(ctx)
	}
	s.StartRequests()
	var stored []*buffer.Buffer
	for index, read := range s.extentReads {
		pieces, err := read.ReadPieces(ctx)
		if err != nil {
			cancelReads(s.extentReads[index+1:])
			ReleaseAll(stored)
			return nil, err
		}
		stored = append(stored, pieces...)
	}
	return stored, nil
}

// appendSlices appends the parts of buffers that hold the range [offset, end) of their concatenation.
func appendSlices(pieces [][]byte, buffers []*buffer.Buffer, offset, end int) [][]byte {
	for _, source := range buffers {
		size := len(source.Bytes)
		if (offset < size) && (end > 0) {
			pieces = append(pieces, source.Bytes[max(offset, 0):min(end, size)])
		}
		offset, end = offset-size, end-size
	}
	return pieces
}
