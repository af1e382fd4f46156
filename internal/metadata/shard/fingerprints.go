package shard

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxUnindexedRows bounds the attempts above the watermark that VisitFingerprints reads.
const maxUnindexedRows = 64

// VisitFingerprints passes to visit the fingerprint of each fragment that a stripe references on a disk and that was
// issued in [firstUnixMs, endUnixMs). isComplete is false if too much of that range is not indexed yet.
func (s *Shard) VisitFingerprints(
	db *pebble.DB, diskID protocol.DiskID, firstUnixMs, endUnixMs int64, visit func(protocol.Fingerprint),
) (isComplete bool, err error) {
	visitEntry := func(entry diskEntry) {
		if (entry.diskID == diskID) && entry.kind.hasFingerprint() {
			visit(entry.Fingerprint)
		}
	}
	return runSnapshotQuery(s, db, func(r *reader) (bool, error) {
		start := max(string(encodeTimePrefix(firstUnixMs)), string(getDiskWatermark(r.readState(), diskID)))
		end := encodeTimePrefix(endUnixMs)
		nextAttemptID := r.deriveEntries([]byte(start), end, allPartitions, maxUnindexedRows, visitEntry)
		if nextAttemptID != nil {
			return false, nil
		}
		r.visitIndex(diskID, timeRange{firstUnixMs: firstUnixMs, endUnixMs: endUnixMs}, visitEntry)
		return true, nil
	})
}

// FindStripesByFingerprint returns the stripes that reference a fragment with fingerprint on a disk.
func (s *Shard) FindStripesByFingerprint(
	db *pebble.DB, diskID protocol.DiskID, fingerprint protocol.Fingerprint,
) ([]*protocol.Stripe, error) {
	return runSnapshotQuery(s, db, func(r *reader) (stripes []*protocol.Stripe, _ error) {
		for key := range r.scanPrefix(r.makeAttemptKey(encodeTimePrefix(fingerprint.UnixMs))) {
			stripe := r.findOwner(r.trimTable(key)).GetStripe()
			index := slices.Index(stripe.GetDiskIds(), diskID)
			if index < 0 {
				continue
			}
			if protocol.ComputeFingerprint(stripe.FragmentID(index), stripe.Checksums[index]) == fingerprint {
				stripes = append(stripes, stripe)
			}
		}
		return stripes, nil
	})
}
