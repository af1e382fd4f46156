package multiraft

import (
	"bytes"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/base/async"
)

const (
	// compactionPassInterval separates the passes of compactWhileFull.
	compactionPassInterval = 10 * time.Second
	// stepMemTableCount sizes a manual compaction. Pebble extends its input to whole tables, which the rest of
	// compactionMemTableCount allows for.
	stepMemTableCount = 8
)

// compactWhileFull returns the space of deleted rows, until the host closes. Pebble would compact only after
// further writes, which are being refused.
func (h *Host) compactWhileFull() {
	for async.Sleep(h.ctx, compactionPassInterval) == nil {
		h.compactInSteps(func() bool {
			space := h.GetSpace()
			return space.IsFull() && space.canCompact
		})
	}
}

// compactInSteps compacts the database in half of the time, for as long as mayContinue holds. Pebble does not limit
// a manual compaction, and keeps its input until it has written all of its output, so each step covers few tables.
func (h *Host) compactInSteps(mayContinue func() bool) {
	if !mayContinue() || (h.flushDatabase() != nil) {
		return
	}
	levels, err := h.db.SSTables()
	if err != nil {
		return
	}
	stepBytes := uint64(stepMemTableCount * h.options.Sizes.MemTableBytes)
	for _, step := range splitKeySpace(slices.Concat(levels...), stepBytes) {
		startTime := time.Now()
		// An I/O error also reaches the event listener, which fails the host.
		_ = h.db.Compact(h.ctx, step.Start, step.End, false)
		err = async.Sleep(h.ctx, time.Since(startTime))
		if (err != nil) || !mayContinue() {
			return
		}
	}
}

// splitKeySpace returns consecutive ranges that cover tables. The tables that end in one have about stepBytes.
func splitKeySpace(tables []pebble.SSTableInfo, stepBytes uint64) (steps []pebble.KeyRange) {
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int {
		return bytes.Compare(a.Largest.UserKey, b.Largest.UserKey)
	})
	var start []byte
	var sizeBytes uint64
	for index, table := range tables {
		sizeBytes += table.Size
		end := table.Largest.UserKey
		if ((sizeBytes >= stepBytes) || (index == len(tables)-1)) && !bytes.Equal(start, end) {
			steps = append(steps, pebble.KeyRange{Start: start, End: end})
			start = end
			sizeBytes = 0
		}
	}
	return steps
}
