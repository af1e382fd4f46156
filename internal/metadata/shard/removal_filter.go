package shard

import "github.com/zeebo/xxh3"

// filterWordsPerCachedRow gives the two filters together 1/32 of the row cache's limit.
const filterWordsPerCachedRow = MaxCachedRowBytes / 32 / 2 / 8

// removalFilter proves that a key has no row in tableRemovals, which saves the put of a new key the Pebble reads that
// would miss. It changes no result, so it need not be equal on the replicas.
//
// Invariant: each row of a period from firstPeriod on is in the Bloom filter of that period.
type removalFilter struct {
	firstPeriod uint64
	wordCount   int
	// periods is indexed by the lowest bit of a period, since only the last two are read.
	periods [2]periodFilter
}

type periodFilter struct {
	period uint64
	// words is nil until the first row. A row has three bits in one word.
	words []uint64
}

// newRemovalFilter returns a filter that knows nothing about the periods below endPeriod, which may have rows already.
func newRemovalFilter(endPeriod uint64, cachedRowCount int) removalFilter {
	return removalFilter{firstPeriod: endPeriod, wordCount: max(cachedRowCount*filterWordsPerCachedRow, 1)}
}

func (f *removalFilter) locateBits(key rowKey) (wordIndex, mask uint64) {
	hash := xxh3.Hash(key)
	mask = (1 << (hash & 63)) | (1 << ((hash >> 6) & 63)) | (1 << ((hash >> 12) & 63))
	return (hash >> 18) % uint64(f.wordCount), mask
}

func (f *removalFilter) addRow(period uint64, key rowKey) {
	if period < f.firstPeriod {
		return
	}
	filter := &f.periods[period%2]
	if (filter.words != nil) && (filter.period != period) {
		f.firstPeriod = max(f.firstPeriod, filter.period+1)
		filter.words = nil
	}
	if filter.words == nil {
		*filter = periodFilter{period: period, words: make([]uint64, f.wordCount)}
	}
	wordIndex, mask := f.locateBits(key)
	filter.words[wordIndex] |= mask
}

func (f *removalFilter) mayHaveRow(period uint64, key rowKey) bool {
	filter := &f.periods[period%2]
	switch {
	case period < f.firstPeriod:
		return true
	case (filter.words == nil) || (filter.period != period):
		return false
	}
	wordIndex, mask := f.locateBits(key)
	return (filter.words[wordIndex] & mask) == mask
}
