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
	RetiredDiskIDs []uint32
}

// newStripeRecord takes ownership of attemptID and attempt.
func newStripeRecord(attemptID []byte, attempt *row.Attempt) StripeRecord {
	attempt.Stripe.AttemptId = attemptID
	record := StripeRecord{Stripe: attempt.Stripe}
	for _, retired := range attempt.RetiredCopies {
		record.RetiredDiskIDs = append(record.RetiredDiskIDs, retired.DiskId)
	}
	return record
}

// ScanStripes reads up to limit attempts, starting at cursor (nil at first), and
// returns their stripes and the next cursor (nil at the end). Stripes never move
// between keys, so a complete scan returns each one that exists throughout it.
func (s *Shard) ScanStripes(db *pebble.DB, cursor []byte, limit int) (records []StripeRecord, nextCursor []byte, err error) {
	nextCursor, err = runQuery(s, db, func(r *reader) ([]byte, error) {
		for key, value := range r.scanRange(r.makeAttemptKey(cursor), r.makeKey(tableAttempts).computeEnd()) {
			attemptID, attempt := slices.Clone(r.trimTable(key)), &row.Attempt{}
			if limit--; limit < 0 {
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
	return runQuery(s, db, func(r *reader) (*protocol.Stripe, error) { return r.findOwner(attemptID[:]).GetStripe(), nil })
}

// ObjectRecord is a current version with all its stripes.
type ObjectRecord struct {
	BucketID uint32
	Key      string
	Version  uint64
	Stripes  []*protocol.Stripe
}

// ScanObjects reads whole objects of all buckets from one snapshot, starting at
// cursor (nil at first), until their number plus that of their stripes reaches
// limit. The next cursor is nil at the end.
func (s *Shard) ScanObjects(db *pebble.DB, cursor []byte, limit int) (records []ObjectRecord, nextCursor []byte, err error) {
	nextCursor, err = runSnapshotQuery(s, db, func(r *reader) ([]byte, error) {
		for key, value := range r.scanRange(r.makeKey(tableVersions).addBytes(cursor), r.makeKey(tableVersions).computeEnd()) {
			position, version := r.trimTable(key), &row.Version{}
			if limit <= 0 {
				return slices.Clone(position), nil
			}
			if !r.decodeRow(key, value, version) {
				break
			}
			record := ObjectRecord{BucketID: binary.BigEndian.Uint32(position), Key: string(position[4:]), Version: version.Object.Version}
			for offset := uint64(0); ; {
				stripes := r.readRange(version, offset, version.Object.Size).Stripes
				if len(stripes) == 0 {
					break
				}
				record.Stripes = append(record.Stripes, stripes...)
				offset = stripes[len(stripes)-1].Offset + uint64(stripes[len(stripes)-1].Size)
			}
			records = append(records, record)
			limit -= 1 + len(record.Stripes)
		}
		return nil, nil
	})
	return records, nextCursor, err
}
