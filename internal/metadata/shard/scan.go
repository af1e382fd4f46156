package shard

import (
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// StripeRecord is a stripe of a version, of an upload, or of garbage that is not yet queued for deletion.
type StripeRecord struct {
	// Stripe.Offset is relative to the stripe's part.
	Stripe *protocol.Stripe
	// RetiredDiskIDs hold replaced copies that readers may still use.
	RetiredDiskIDs []protocol.DiskID
	// PackID is that of the pack which Stripe holds or, if IsRetired, held until a rewrite.
	PackID    protocol.AttemptID
	IsRetired bool
}

// newStripeRecord takes ownership of attemptID and attempt.
func newStripeRecord(attemptID []byte, attempt *row.Attempt) StripeRecord {
	attempt.Stripe.AttemptId = attemptID
	record := StripeRecord{Stripe: attempt.Stripe, PackID: protocol.AttemptID(attemptID), IsRetired: attempt.IsRetired}
	if len(attempt.PackId) > 0 {
		record.PackID = protocol.AttemptID(attempt.PackId)
	}
	for _, retired := range attempt.RetiredCopies {
		record.RetiredDiskIDs = append(record.RetiredDiskIDs, retired.DiskId)
	}
	return record
}

// ScanStripes reads up to limit attempts, starting at cursor (nil at first), and
// returns their stripes and the next cursor (nil at the end). Stripes never move
// between keys, so a complete scan returns each one that exists throughout it.
func (s *Shard) ScanStripes(db *pebble.DB, cursor []byte, limit int) (
	records []StripeRecord, nextCursor []byte, err error,
) {
	nextCursor, err = runQuery(s, db, func(r *reader) ([]byte, error) {
		for key, value := range r.scanRange(r.makeAttemptKey(cursor), r.makeKey(tableAttempts).computeEnd()) {
			attemptID := slices.Clone(r.trimTable(key))
			attempt := &row.Attempt{}
			limit--
			if limit < 0 {
				return attemptID, nil
			}
			if r.decodeRow(key, value, attempt) && attempt.Stripe != nil {
				records = append(records, newStripeRecord(attemptID, attempt))
			}
		}
		return nil, nil
	})
	s.scannedRowCount.Add(int64(len(records)))
	return records, nextCursor, err
}

// TakeScannedRowCount returns the number of attempts that scans of stripes have read since the previous call.
func (s *Shard) TakeScannedRowCount() int64 { return s.scannedRowCount.Swap(0) }

// FindStripe returns the stripe that an original or a repair attempt belongs to, or nil if it has none.
func (s *Shard) FindStripe(db *pebble.DB, attemptID protocol.AttemptID) (*protocol.Stripe, error) {
	return runQuery(s, db, func(r *reader) (*protocol.Stripe, error) {
		return r.findOwner(attemptID[:]).GetStripe(), nil
	})
}

// ObjectRecord is a current or a retained version with all its stripes.
type ObjectRecord struct {
	BucketID protocol.BucketID
	Key      string
	Version  uint64
	// RetainedVersionID is 0 for a current version.
	RetainedVersionID uint64
	Stripes           []*protocol.Stripe
	// HasLostSpan means that no stripe holds one of its spans.
	HasLostSpan bool
}

// ScanObjects reads whole objects of all buckets from one snapshot, starting at
// cursor (nil at first), until their number plus that of their stripes reaches
// limit. The next cursor is nil at the end.
func (s *Shard) ScanObjects(db *pebble.DB, cursor []byte, limit int) ([]ObjectRecord, []byte, error) {
	return s.scanVersions(db, tableVersions, cursor, limit)
}

// ScanRetainedVersions is ScanObjects for the retained versions. Delete markers only count towards limit.
func (s *Shard) ScanRetainedVersions(db *pebble.DB, cursor []byte, limit int) ([]ObjectRecord, []byte, error) {
	return s.scanVersions(db, tableRetained, cursor, limit)
}

func (s *Shard) scanVersions(
	db *pebble.DB, table table, cursor []byte, limit int,
) (records []ObjectRecord, nextCursor []byte, err error) {
	nextCursor, err = runSnapshotQuery(s, db, func(r *reader) ([]byte, error) {
		for key, value := range r.scanRange(r.makeKey(table).addBytes(cursor), r.makeKey(table).computeEnd()) {
			if limit <= 0 {
				return slices.Clone(r.trimTable(key)), nil
			}
			record, isVersion := r.decodeObjectRecord(key, value)
			if isVersion {
				records = append(records, record)
			}
			limit -= 1 + len(record.Stripes)
		}
		return nil, nil
	})
	return records, nextCursor, err
}

// decodeObjectRecord accepts a row of tableVersions or tableRetained.
func (r *reader) decodeObjectRecord(key, value []byte) (record ObjectRecord, isVersion bool) {
	position := r.trimTable(key)
	record.BucketID = protocol.BucketID(binary.BigEndian.Uint32(position))
	version := &row.Version{Object: &protocol.Object{}}
	if r.getTable(key) == tableVersions {
		r.decodeRow(key, value, version)
		record.Key = string(position[4:])
	} else {
		r.decodeRow(key, value, &row.Retained{Version: version})
		r.refreshStripe(version)
		record.Key = string(decodeRetainedKey(position[4:]))
		record.RetainedVersionID = version.Object.ResolveVersionID()
	}
	record.Version = version.Object.Version
	for offset := uint64(0); ; {
		spans := r.locateRange(version, offset, version.Object.Size)
		if len(spans) == 0 {
			return record, !version.Object.IsDeleteMarker
		}
		for _, located := range spans {
			offset = located.GetEndOffset()
			if located.Stripe == nil {
				record.HasLostSpan = true
				continue
			}
			located.Stripe.Offset = located.ObjectOffset
			record.Stripes = append(record.Stripes, located.Stripe)
		}
	}
}
