package multiraft

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/base/async"
)

const (
	// compactionPassInterval separates the passes of compactWhileFull, unless Space.needsCompaction is set.
	compactionPassInterval = 10 * time.Second
	// stepMemTableCount sizes a manual compaction. Pebble extends its input to whole tables, which the rest of
	// compactionMemTableCount allows for.
	stepMemTableCount = 8
)

// wholeKeySpace is one range without bounds.
var wholeKeySpace = []pebble.KeyRange{{}}

// CompactRanges removes the tombstones in ranges, unless the disk lacks the space. It blocks for the compactions,
// and returns early once ctx ends.
func (h *Host) CompactRanges(ctx context.Context, ranges []pebble.KeyRange) {
	isRunning := h.beginTask()
	if !isRunning {
		return
	}
	defer h.tasks.Done()
	h.compactInSteps(ranges, func() bool {
		space := h.GetSpace()
		return (ctx.Err() == nil) && (!space.IsFull() || space.canCompact)
	})
}

// compactWhileFull returns the space of deleted rows, until the host closes. Pebble would compact only after
// further writes, which are being refused.
func (h *Host) compactWhileFull() {
	for h.ctx.Err() == nil {
		_ = async.WaitForSignal(h.ctx, h.compactionRequests, compactionPassInterval)
		h.compactInSteps(wholeKeySpace, func() bool {
			space := h.GetSpace()
			return (h.ctx.Err() == nil) && space.IsFull() && space.canCompact
		})
	}
}

// compactInSteps compacts ranges for as long as mayContinue holds, in half of the time unless deletes wait for it.
// Pebble does not limit a manual compaction, and keeps its input until it has written all of its output, so each step
// covers few tables.
func (h *Host) compactInSteps(ranges []pebble.KeyRange, mayContinue func() bool) {
	if !mayContinue() {
		return
	}
	err := h.flushDatabase()
	if err != nil {
		return
	}
	levels, err := h.db.SSTables()
	if err != nil {
		return
	}
	stepBytes := uint64(stepMemTableCount * h.options.Sizes.MemTableBytes)
	for _, step := range intersectRanges(splitKeySpace(slices.Concat(levels...), stepBytes), ranges) {
		startTime := time.Now()
		// An I/O error also reaches the event listener, which fails the host.
		_ = h.db.Compact(h.ctx, step.Start, step.End, false)
		if !h.GetSpace().needsCompaction {
			_ = async.Sleep(h.ctx, time.Since(startTime))
		}
		if (h.ctx.Err() != nil) || !mayContinue() {
			return
		}
	}
}

// intersectRanges returns the parts of steps that lie in one of ranges. A nil End of a range is no bound.
func intersectRanges(steps, ranges []pebble.KeyRange) (parts []pebble.KeyRange) {
	for _, bounds := range ranges {
		for _, part := range steps {
			if bytes.Compare(part.Start, bounds.Start) < 0 {
				part.Start = bounds.Start
			}
			if (bounds.End != nil) && (bytes.Compare(part.End, bounds.End) > 0) {
				part.End = bounds.End
			}
			if bytes.Compare(part.Start, part.End) < 0 {
				parts = append(parts, part)
			}
		}
	}
	return parts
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
