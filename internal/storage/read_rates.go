package storage

import (
	"hash/maphash"
	"math"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/storage/segment"
	"github.com/curlew-genomics/cpstore/internal/stripe/stripeio"
)

// journal/hot-objects.md gives the reasons for these values.
const (
	// rateTimeConstant is the age at which a read's weight has fallen to 1/e.
	rateTimeConstant = 250 * time.Millisecond
	// blocksPerSecondPerCopy is the rate at which one server should serve one range of a fragment.
	blocksPerSecondPerCopy = 256
	// Above redirectBlocksPerSecond, clients that do not know of the caches are redirected to them.
	redirectBlocksPerSecond = 4 * blocksPerSecondPerCopy
	// maxCountedBlockCount bounds the weight of one read, so that many reads share each cache fill.
	maxCountedBlockCount = 4
)

var readKeySeed = maphash.MakeSeed()

// readKey identifies the bytes of a read, which never change.
type readKey struct {
	diskID     protocol.DiskID
	blocks     segment.BlockRange
	fragmentID protocol.FragmentID
	// isStreamed is ReadFragmentRequest.is_streamed, which a client derives from the range.
	isStreamed bool
}

// readRates detects hot fragments in constant memory. Keys that share an element
// overestimate their rates, which costs at most a needless cache fill.
type readRates [4096]struct {
	mutex     sync.Mutex
	updatedAt time.Time
	// In blocks per second: the reads that this server has served, and an estimate of those at all copies.
	localRate, totalRate float64
}

// recordRead counts a read that its client spreads over copyCount servers.
// It returns the response, without the checksum table.
func (r *readRates) recordRead(key readKey, copyCount uint32) *protocol.ReadFragmentResponse {
	rates := &r[maphash.Comparable(readKeySeed, key)%uint64(len(r))]
	increment := float64(min(key.blocks.Count, maxCountedBlockCount)) / rateTimeConstant.Seconds()
	rates.mutex.Lock()
	defer rates.mutex.Unlock()
	now := time.Now()
	decayFactor := math.Exp(-float64(now.Sub(rates.updatedAt)) / float64(rateTimeConstant))
	rates.updatedAt = now
	rates.localRate *= decayFactor
	rates.totalRate *= decayFactor

	isRedirect := copyCount == 1 && rates.localRate > redirectBlocksPerSecond
	response := &protocol.ReadFragmentResponse{IsRedirect: isRedirect}
	if !isRedirect {
		rates.localRate += increment
	}
	rates.totalRate += increment * float64(min(max(copyCount, 1), stripeio.MaxCopyCount))
	if rates.totalRate > blocksPerSecondPerCopy {
		response.CopyCount = uint32(min(math.Ceil(rates.totalRate/blocksPerSecondPerCopy), stripeio.MaxCopyCount))
	}
	return response
}
