package multiraft

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// The shape of the database. None of it is part of the format. See journal/metadata-levels.md.
const (
	// Each flush spans all groups. So it adds a sublevel to L0, and a compaction of L0 rewrites the whole base level.
	// These two values keep the base level smaller than the L0 that is merged into it.
	compactedSublevelCount = 16
	baseLevelMemTableCount = 6
	stalledSublevelCount   = 64
	// levelMultiplier lets the six levels below L0 hold about 1.5 TB with the default memtable. Pebble then raises it.
	levelMultiplier = 6

	// A filter covers a whole table and is read whole, so it costs more than it saves unless it stays cached.
	// Get never uses those of the last level. Those of the level above have 0.2% of the database's size, and are
	// written while they take at most a quarter of the block cache.
	maxFilteredCacheMultiple = 128
	filterBitsPerKey         = 10
)

// optionalFilterPolicy writes Bloom filters while isEnabled returns true, and otherwise matchAllFilter.
type optionalFilterPolicy struct {
	bloom.FilterPolicy
	isEnabled func() bool
}

func (p optionalFilterPolicy) NewWriter(filterType pebble.FilterType) pebble.FilterWriter {
	if p.isEnabled() {
		return p.FilterPolicy.NewWriter(filterType)
	}
	return matchAllFilter{}
}

// matchAllFilter writes a Bloom filter of constant size in which every bit is set.
type matchAllFilter struct{}

func (matchAllFilter) AddKey([]byte) {}

// Finish appends the lines, the probe count and the line count, as in RocksDB's table format.
func (matchAllFilter) Finish(block []byte) []byte {
	const lineBytes, probeCount, lineCount = 64, 1, 1
	block = append(block, bytes.Repeat([]byte{0xff}, lineCount*lineBytes)...)
	return binary.LittleEndian.AppendUint32(append(block, probeCount), lineCount)
}

// configureLevels sets the sizes, filters and compression of the levels.
func (h *Host) configureLevels(options *pebble.Options) {
	memTableBytes := h.options.Sizes.MemTableBytes
	options.L0CompactionThreshold = 2 * compactedSublevelCount // Pebble counts each sublevel twice.
	options.L0StopWritesThreshold = stalledSublevelCount
	options.LBaseMaxBytes = baseLevelMemTableCount * memTableBytes
	options.Experimental.LevelMultiplier = levelMultiplier
	// These are L0, the base level and the next one; each further level doubles the size. Most rows are appended to a
	// range that is ordered by time, and a small table overlaps few older ones.
	for index := range 3 {
		options.TargetFileSizes[index] = memTableBytes / 4
	}
	lastLevel := len(options.Levels) - 1
	for level := range lastLevel - 1 {
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(filterBitsPerKey)
	}
	options.Levels[lastLevel-1].FilterPolicy = optionalFilterPolicy{filterBitsPerKey, func() bool {
		return h.GetSpace().StoreBytes <= maxFilteredCacheMultiple*uint64(h.options.Sizes.BlockCacheBytes)
	}}
	options.Levels[lastLevel].FilterPolicy = pebble.NoFilterPolicy
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
}
