package shard

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/base/rangeset"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func validateReplaceStripe(command *protocol.Command, replace *protocol.ReplaceStripe) error {
	if (command.Revision < protocol.Revision4) || (command.ObjectLayout < protocol.ObjectLayout2) {
		return newInvalidError("a rewrite has revision %d and object layout %d, expected at least %d and %d",
			command.Revision, command.ObjectLayout, protocol.Revision4, protocol.ObjectLayout2)
	}
	if len(replace.GetStripe().GetReplacements()) > 0 {
		return newInvalidError("a rewritten stripe has %d replacements, expected none",
			len(replace.Stripe.Replacements))
	}
	return validateRewrittenStripe(replace.GetPackId(), replace.GetStripe(), replace.GetRanges())
}

func validateRewrittenStripe(packID []byte, stripe *protocol.Stripe, ranges rangeset.Set) error {
	err := cmp.Or(stripe.ValidateRanges(ranges), protocol.ValidateSuccessor(packID, stripe.GetAttemptId()))
	if (err == nil) && (stripe.HeaderSize == 0) {
		return newInvalidError("a rewritten stripe has header_size 0, expected a header")
	}
	return err
}

func (t *transaction) applyReplaceStripe(replace *protocol.ReplaceStripe) *protocol.Error {
	stripe := replace.Stripe
	if bytes.Equal(t.getAttempt(stripe.AttemptId).GetPackId(), replace.PackId) {
		return nil
	}
	err := t.fenceAttempt(stripe.AttemptId, stripe.DiskIds)
	if err != nil {
		return err
	}
	located := t.findPack(replace.PackId)
	if (located == nil) || !bytes.Equal(located.attempt.Stripe.AttemptId, replace.ExpectedAttemptId) {
		t.recordDeadAttempt(stripe.AttemptId)
		return protocol.Errorf(
			protocol.Code_PRECONDITION_FAILED, "pack %x is not in stripe %x", replace.PackId, replace.ExpectedAttemptId,
		)
	}
	usage := t.readPackUsage(replace.PackId, located)
	droppedRanges := rangeset.Set(usage.LiveRanges).Intersect(located.storedRanges).Subtract(replace.Ranges)
	mayDrop := replace.MayDropLiveRanges && (t.state.RecoveryUnixMs != 0)
	if (len(droppedRanges) > 0) && !mayDrop {
		t.recordDeadAttempt(stripe.AttemptId)
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"stripe %x lacks %d live bytes of pack %x", stripe.AttemptId, droppedRanges.CountBytes(), replace.PackId)
	}
	t.movePack(replace.PackId, located, usage, stripe, replace.Ranges)
	return nil
}

// movePack accepts stripe, which holds ranges of the pack, and retires the present one.
func (t *transaction) movePack(
	packID []byte, located *pack, usage *row.PackUsage, stripe *protocol.Stripe, ranges rangeset.Set,
) {
	stripe.Offset = located.attempt.Stripe.Offset
	attempt := &row.Attempt{Stripe: stripe, PackId: packID}
	t.saveAttempt(attempt)
	t.saveRepairAttempts(nil, attempt)
	location := &row.PackLocation{AttemptId: stripe.AttemptId, StoredRanges: ranges}
	if !ranges.Contains(usage.LiveRanges) && (t.getRevision() >= protocol.Revision5) {
		present := &protocol.RewriteSource{Stripe: located.attempt.Stripe, Ranges: located.storedRanges}
		location.Displaced = cmp.Or(t.findDisplacedStripe(packID), present)
	}
	t.setRow(t.makePackLocationKey(packID), location)
	t.resetPackUsage(packID, usage, ranges)
	t.retireStripe(located.attempt)
}

// findDisplacedStripe returns PackLocation.displaced, or nil.
func (r *reader) findDisplacedStripe(packID []byte) *protocol.RewriteSource {
	location := &row.PackLocation{}
	r.getRow(r.makePackLocationKey(packID), location)
	return location.Displaced
}

// resetPackUsage follows a rewrite. The spans that have died since its plan count as dead from now on.
func (t *transaction) resetPackUsage(packID []byte, usage *row.PackUsage, storedRanges rangeset.Set) {
	if slices.Equal(usage.LiveRanges, storedRanges) {
		t.deleteRow(t.makePackUsageKey(packID))
		return
	}
	usage.FirstDeathMs = t.state.ShardTimeMs
	usage.LastDeathMs = t.state.ShardTimeMs
	usage.DeadBytes = storedRanges.Subtract(usage.LiveRanges).CountBytes()
	t.setRow(t.makePackUsageKey(packID), usage)
}

// retireStripe keeps a stripe for one read lease, during which it is still repaired but no lookup returns it.
func (t *transaction) retireStripe(attempt *row.Attempt) {
	previous := attempt.CloneVT()
	attempt.IsRetired = true
	t.replaceAttempt(previous, attempt)
	t.queueGarbage(t.index, &row.Garbage{RetiredAttemptId: attempt.Stripe.AttemptId})
	if attempt.Key != "" {
		t.updateEmbeddedStripe(attempt)
	}
}

// PackRecord is the state of a pack.
type PackRecord struct {
	ID     protocol.AttemptID
	Stripe *protocol.Stripe
	// LiveRanges is a subset of StoredRanges, unless an adoption has lost spans.
	StoredRanges, LiveRanges rangeset.Set
	// Displaced is nil, or the stripe that held those spans. Its fragments are deleted after the confirmation.
	Displaced *protocol.RewriteSource
	// HasAbortedSpan means that the stripe holds a file that never committed.
	HasAbortedSpan bool
}

// FindPack returns nil if the pack does not exist.
func (s *Shard) FindPack(db *pebble.DB, packID protocol.AttemptID) (*PackRecord, error) {
	return runSnapshotQuery(s, db, func(r *reader) (*PackRecord, error) {
		located := r.findPack(packID[:])
		if located == nil {
			return nil, nil
		}
		usage := r.readPackUsage(packID[:], located)
		return &PackRecord{
			ID: packID, Stripe: located.attempt.Stripe, StoredRanges: located.storedRanges,
			LiveRanges: usage.LiveRanges, Displaced: r.findDisplacedStripe(packID[:]),
			HasAbortedSpan: usage.HasAbortedSpan,
		}, nil
	})
}

// ListPacksWithLostSpans returns the IDs of the packs whose stripe lacks a live span. Only an adoption leaves one.
func (s *Shard) ListPacksWithLostSpans(db *pebble.DB) ([]protocol.AttemptID, error) {
	if s.GetStats().RecoveryUnixMs == 0 {
		return nil, nil
	}
	return runSnapshotQuery(s, db, func(r *reader) (packIDs []protocol.AttemptID, _ error) {
		for key, value := range r.scanPrefix(r.makeKey(tablePackUsages)) {
			usage, location := &row.PackUsage{}, &row.PackLocation{}
			isRewritten := r.decodeRow(key, value, usage) && r.getRow(r.makePackLocationKey(r.trimTable(key)), location)
			if isRewritten && !rangeset.Set(location.StoredRanges).Contains(usage.LiveRanges) {
				packIDs = append(packIDs, protocol.AttemptID(r.trimTable(key)))
			}
		}
		return packIDs, nil
	})
}

// SparsePack is a pack whose stripe holds bytes of dead spans.
type SparsePack struct {
	ID                   protocol.AttemptID
	LiveBytes, DeadBytes uint32
	// FirstDeathMs and LastDeathMs are shard times.
	FirstDeathMs, LastDeathMs uint64
	// HasAbortedSpan means that some dead bytes may never have been visible.
	HasAbortedSpan bool
}

// ScanSparsePacks reads up to limit rows, starting at cursor (nil at first). The next cursor is nil at the end.
func (s *Shard) ScanSparsePacks(
	db *pebble.DB, cursor []byte, limit int,
) (packs []SparsePack, nextCursor []byte, err error) {
	nextCursor, err = runQuery(s, db, func(r *reader) ([]byte, error) {
		for key, value := range r.scanRange(r.makePackUsageKey(cursor), r.makeKey(tablePackUsages).computeEnd()) {
			limit--
			if limit < 0 {
				return slices.Clone(r.trimTable(key)), nil
			}
			usage := &row.PackUsage{}
			if r.decodeRow(key, value, usage) && (usage.DeadBytes > 0) {
				packs = append(packs, SparsePack{
					ID: protocol.AttemptID(r.trimTable(key)), LiveBytes: rangeset.Set(usage.LiveRanges).CountBytes(),
					DeadBytes: usage.DeadBytes, FirstDeathMs: usage.FirstDeathMs, LastDeathMs: usage.LastDeathMs,
					HasAbortedSpan: usage.HasAbortedSpan,
				})
			}
		}
		return nil, nil
	})
	return packs, nextCursor, err
}
