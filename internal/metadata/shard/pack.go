package shard

import (
	"errors"
	"maps"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/base/rangeset"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A pack has two sets of offsets. The stored ones are those that its present stripe holds, and only a rewrite changes
// them. The live ones are those of its spans that have not died, and they never grow. A pack that is accepted has all
// its offsets in both sets, and needs no row but its attempt's. See journal/pack-rewrite.md.
//
// Invariant: a pack exists exactly while it has a live offset.

// pack is the present location of a pack.
type pack struct {
	// attempt is the row of the present stripe.
	attempt      *row.Attempt
	storedRanges rangeset.Set
}

// unsavedUsage is a row that flushPackUsages has yet to write. Its DeadBytes omits the deaths of the present entry.
type unsavedUsage struct {
	*row.PackUsage
	storedRanges rangeset.Set
}

func (p keyspace) makePackLocationKey(packID []byte) rowKey {
	return p.makeKey(tablePackLocations).addBytes(packID)
}

func (p keyspace) makePackUsageKey(packID []byte) rowKey {
	return p.makeKey(tablePackUsages).addBytes(packID)
}

// findPack returns nil if the pack does not exist. Unless r is a snapshot or a transaction, it may also return nil
// for a pack that is being rewritten.
func (r *reader) findPack(packID []byte) *pack {
	attempt := r.getAttempt(packID)
	if (attempt.GetStripe() != nil) && !attempt.IsRetired && (len(attempt.PackId) == 0) {
		return &pack{attempt: attempt, storedRanges: rangeset.New(0, attempt.Stripe.Size)}
	}
	location := &row.PackLocation{}
	if !r.getRow(r.makePackLocationKey(packID), location) {
		return nil
	}
	attempt = r.getAttempt(location.AttemptId)
	if attempt.GetStripe() == nil {
		return nil
	}
	return &pack{attempt: attempt, storedRanges: location.StoredRanges}
}

// isRewritten reports whether the pack has left its first stripe. No version row may then embed its stripe.
func (p *pack) isRewritten() bool { return len(p.attempt.PackId) > 0 }

// readPackUsage also describes a pack without a row, whose stored offsets are all live.
func (r *reader) readPackUsage(packID []byte, located *pack) *row.PackUsage {
	usage := &row.PackUsage{}
	if !r.getRow(r.makePackUsageKey(packID), usage) {
		usage.LiveRanges = located.storedRanges
	}
	return usage
}

// releasePackRange records the death of the span at some offsets of a pack, and deletes the pack if that was its last.
// It is idempotent. No row may reference the span, and no reader may have a lease on it.
// It returns its cost beyond one row of a tick's budget.
func (t *transaction) releasePackRange(packID []byte, offset, storedSize uint32, wasVisible bool) (cost int) {
	if t.result == nil {
		t.recordError(errors.New("a span is released outside a log entry, which cannot queue deletes"))
		return 0
	}
	located := t.findReleasedPack(packID)
	if located == nil {
		return 0
	}
	usage := t.packUsages[string(packID)].PackUsage
	if usage == nil {
		usage = t.readPackUsage(packID, located)
		usage.LiveRanges = slices.Clone(usage.LiveRanges)
	}
	liveRanges, hasChanged := rangeset.Set(usage.LiveRanges).RemoveRange(offset, storedSize)
	switch {
	case len(liveRanges) == 0:
		return t.deletePack(packID, located)
	case !hasChanged:
		return 0
	case usage.DeadBytes == 0:
		usage.FirstDeathMs = t.state.ShardTimeMs
	}
	usage.LastDeathMs = t.state.ShardTimeMs
	usage.HasAbortedSpan = usage.HasAbortedSpan || !wasVisible
	usage.LiveRanges = liveRanges
	if t.packUsages == nil {
		t.packUsages = map[string]unsavedUsage{}
	}
	t.packUsages[string(packID)] = unsavedUsage{PackUsage: usage, storedRanges: located.storedRanges}
	return 0
}

// findReleasedPack is findPack, which it calls once for the many deaths that an entry may record in one pack.
// The caller must not modify the result.
func (t *transaction) findReleasedPack(packID []byte) *pack {
	located, isCached := t.releasedPacks[string(packID)]
	if isCached && !t.usesPointReads {
		return located
	}
	located = t.findPack(packID)
	if t.releasedPacks == nil {
		t.releasedPacks = map[string]*pack{}
	}
	t.releasedPacks[string(packID)] = located
	return located
}

// deletePack leaves a retired stripe of the pack to its own garbage row.
func (t *transaction) deletePack(packID []byte, located *pack) (cost int) {
	delete(t.packUsages, string(packID))
	if t.getRow(t.makePackUsageKey(packID), nil) {
		t.deleteRow(t.makePackUsageKey(packID))
	}
	if located.isRewritten() {
		t.deleteRow(t.makePackLocationKey(packID))
	}
	return t.queueAttemptDeletion(located.attempt)
}

// flushPackUsages runs after each command, so that an entry writes one row for all the deaths in a pack.
func (t *transaction) flushPackUsages() {
	if len(t.packUsages) == 0 {
		return
	}
	for _, packID := range slices.Sorted(maps.Keys(t.packUsages)) {
		usage := t.packUsages[packID]
		usage.DeadBytes = usage.storedRanges.Subtract(usage.LiveRanges).CountBytes()
		t.setRow(t.makePackUsageKey([]byte(packID)), usage.PackUsage)
	}
}

// releaseSpan is releasePackRange for a span, which may be nil, that was never visible or has its pack to itself.
func (t *transaction) releaseSpan(span *protocol.Span) (cost int) {
	if span == nil {
		return 0
	}
	return t.releasePackRange(span.PackId, span.PackOffset, uint32(span.ComputeStoredSize()), false)
}

// releaseVersionSpan is releasePackRange for the span of a version, if it has one.
func (t *transaction) releaseVersionSpan(version *row.Version) (cost int) {
	span := version.ResolveSpan()
	if span == nil {
		return 0
	}
	return t.releasePackRange(span.PackId, span.PackOffset, uint32(span.ComputeStoredSize()), true)
}
