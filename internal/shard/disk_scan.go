package shard

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// ScanDiskStripes is ScanStripes for the stripes that have a fragment or a retired copy on one of diskIDs. It returns
// them in the order of their original attempt IDs, so the oldest first. A cursor is the lowest attempt ID to return,
// or a prefix of it. A page may be empty before the last.
func (s *Shard) ScanDiskStripes(
	db *pebble.DB, diskIDs []uint32, cursor []byte, limit int,
) (records []StripeRecord, nextCursor []byte, err error) {
	records, nextCursor, err = s.ScanStripes(db, cursor, limit)
	isSelected := func(diskID uint32) bool { return slices.Contains(diskIDs, diskID) }
	records = slices.DeleteFunc(records, func(record StripeRecord) bool {
		return !slices.ContainsFunc(slices.Concat(record.Stripe.DiskIds, record.RetiredDiskIDs), isSelected)
	})
	return records, nextCursor, err
}
