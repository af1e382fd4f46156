package objectio

import (
	"math/bits"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	maxReadAheadBytes = 32 << 20
	// These bound how far a read may be from the end of a sequence, and still belong to it.
	minReorderBytes = 128 << 10
	maxReorderBytes = 1 << 20
	// A speculative sequence that has consumed minSequentialBytes gets a read-ahead of at least minReadAheadBytes.
	minSequentialBytes = 16 << 10
	minReadAheadBytes  = 256 << 10
	// maxPredictedBytes lasts until such a read-ahead has arrived.
	maxPredictedBytes = 2 * minReadAheadBytes
)

// readAheadWindow decides what a sequence of reads fetches. It grows with the bytes that the sequence has consumed,
// so an abandoned one wastes at most a multiple of those. journal/extent-reader.md has the measurements.
type readAheadWindow struct {
	// The sequence has begun at start, and ends at end or earlier.
	start, end int64
	// isSpeculative means that nothing suggests that the sequence will reach end.
	isSpeculative bool
	// predictedBytes are fetched from start on, with the first read. An earlier sequence has consumed that many.
	predictedBytes int64
	// maxBytes, if larger, replaces maxReadAheadBytes for a sequence that is not speculative.
	maxBytes int64
}

// WithReadAhead raises the bytes that Read and WriteTo fetch ahead, for a link with a long round trip.
func WithReadAhead(maxBytes int64) Option {
	return func(c *Client) { c.readAheadBytes = maxBytes }
}

// newReadAheadWindow reads a short remainder in one step, as a provisional fetch does.
func newReadAheadWindow(start, end int64, isEndExpected bool) readAheadWindow {
	return readAheadWindow{start: start, end: end, isSpeculative: !isEndExpected && (end-start > minReadAheadBytes)}
}

// computeSize returns the number of bytes to fetch ahead of position.
func (w readAheadWindow) computeSize(position int64) int64 {
	consumedBytes := max(position-w.start, 0)
	switch {
	case !w.isSpeculative:
		// On a long link, each doubling from a small window would take several round trips.
		firstBytes := max(BaseTransferBytes, w.maxBytes/8)
		return min(firstBytes+2*consumedBytes, max(maxReadAheadBytes, w.maxBytes))
	case consumedBytes < minSequentialBytes:
		return 0
	}
	return min(max(consumedBytes/2, minReadAheadBytes), maxReadAheadBytes)
}

// computeEnd returns the offset below which extents may start.
func (w readAheadWindow) computeEnd(position, requiredEnd int64) int64 {
	end := max(position, requiredEnd) + w.computeSize(position)
	return min(max(end, w.start+w.predictedBytes), w.end)
}

// selectExtentBounds returns a range that holds offset, in the span that begins at spanOffset.
func (w readAheadWindow) selectExtentBounds(spanOffset, offset, position, requiredEnd int64) (start, end int64) {
	start = offset
	if offset < requiredEnd {
		// A whole chunk is fetched anyway, and may serve the next ReadAt.
		start -= (offset - spanOffset) % protocol.ChunkBytes
	}
	if !w.isSpeculative {
		return start, w.end
	}
	// Aligned extents of a power of two become those of a whole read, which the caches of hot objects hold.
	size := min(max(w.computeSize(position), protocol.ChunkBytes), BaseTransferBytes)
	if (offset >= requiredEnd) && (w.predictedBytes > 0) {
		size = max(size, minReadAheadBytes)
	}
	size = 1 << (bits.Len64(uint64(size)) - 1)
	lastOffset := max(offset, requiredEnd-1) - spanOffset
	return start, min(spanOffset+lastOffset-lastOffset%size+size, w.end)
}
