package multiraft

import (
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
	// The last two levels hold 97% of a large database.
	unfilteredLevelCount = 2
	filterBitsPerKey     = 10
)

// configureLevels sets the sizes, filters and compression of the levels.
func configureLevels(options *pebble.Options, memTableBytes int64) {
	options.L0CompactionThreshold = 2 * compactedSublevelCount // Pebble counts each sublevel twice.
	options.L0StopWritesThreshold = stalledSublevelCount
	options.LBaseMaxBytes = baseLevelMemTableCount * memTableBytes
	options.Experimental.LevelMultiplier = levelMultiplier
	// These are L0, the base level and the next one; each further level doubles the size. Most rows are appended to a
	// range that is ordered by time, and a small table overlaps few older ones.
	for index := range 3 {
		options.TargetFileSizes[index] = memTableBytes / 4
	}
	for level := range options.Levels {
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(filterBitsPerKey)
		if level >= len(options.Levels)-unfilteredLevelCount {
			options.Levels[level].FilterPolicy = pebble.NoFilterPolicy
		}
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
}
