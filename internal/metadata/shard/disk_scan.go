package shard

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// entriesPerScannedRow is the number of index entries that a page may decode for each attempt that it may read.
const entriesPerScannedRow = 4

// MaxMergedDiskCount is the most disks whose indexes a scan merges. For more, it reads every stripe, which costs less.
const MaxMergedDiskCount = 512

// DiskReference says that a stripe has a fragment, or a retired copy, on a disk.
type DiskReference struct {
	unixMs    int64
	DiskID    protocol.DiskID
	IsRetired bool
}

// StripeFilter decides from the index alone whether to read stripes. It receives all the references to the scanned
// disks from the indexed stripes of one millisecond, usually one stripe, and must not retain the slice.
// Stripes for which it is not called are read. None is passed to it again after it has returned false.
type StripeFilter func([]DiskReference) bool

// ScanDiskStripes is ScanStripes for the stripes that have a fragment or a retired copy on one of diskIDs. It returns
// them in the order of their original attempt IDs, so the oldest first. A cursor is the lowest attempt ID to return,
// or a prefix of it. A page may be empty before the last. Below the watermark, it does not read other disks' stripes.
func (s *Shard) ScanDiskStripes(
	db *pebble.DB, diskIDs []protocol.DiskID, cursor []byte, limit int,
) (records []StripeRecord, nextCursor []byte, err error) {
	return s.ScanFilteredStripes(db, diskIDs, nil, cursor, limit)
}

// ScanFilteredStripes is ScanDiskStripes without the stripes that filter rejects. filter may be nil.
func (s *Shard) ScanFilteredStripes(
	db *pebble.DB, diskIDs []protocol.DiskID, filter StripeFilter, cursor []byte, limit int,
) (records []StripeRecord, nextCursor []byte, err error) {
	return s.runDiskScan(db, &diskScan{diskIDs: diskIDs, filter: filter, rowLimit: limit}, cursor)
}

// ScanStagedStripes is ScanDiskStripes in the order of the attempts that staged the referenced fragments on diskIDs,
// so it finds a recently moved fragment of an old stripe. It returns a stripe once for each such attempt.
func (s *Shard) ScanStagedStripes(
	db *pebble.DB, diskIDs []protocol.DiskID, cursor []byte, limit int,
) (records []StripeRecord, nextCursor []byte, err error) {
	return s.runDiskScan(db, &diskScan{diskIDs: diskIDs, isByStagingAttempt: true, rowLimit: limit}, cursor)
}

func (s *Shard) runDiskScan(db *pebble.DB, scan *diskScan, cursor []byte) ([]StripeRecord, []byte, error) {
	if len(scan.diskIDs) == 0 {
		return nil, nil, nil
	}
	scan.diskIDs = slices.Compact(slices.Sorted(slices.Values(scan.diskIDs)))
	rowLimit := scan.rowLimit
	nextCursor, err := runSnapshotQuery(s, db, func(r *reader) ([]byte, error) {
		scan.reader = r
		return scan.readPage(cursor), nil
	})
	s.scannedRowCount.Add(int64(rowLimit - scan.rowLimit))
	return scan.records, nextCursor, err
}

// diskScan reads one page of the stripes of some disks.
type diskScan struct {
	*reader
	// diskIDs is sorted.
	diskIDs []protocol.DiskID
	filter  StripeFilter
	// isByStagingAttempt selects the order of ScanStagedStripes.
	isByStagingAttempt bool
	// rowLimit is the number of attempts that may still be read.
	rowLimit int
	attempts *pebble.Iterator
	records  []StripeRecord
	// entries is reused for each attempt.
	entries []diskEntry
}

// readPage returns the next cursor.
func (s *diskScan) readPage(cursor []byte) []byte {
	watermark := s.readState().IndexWatermark
	isIndexed := (bytes.Compare(cursor, watermark) < 0) && (len(s.diskIDs) <= MaxMergedDiskCount)
	end := s.makeKey(tableAttempts).computeEnd()
	if isIndexed {
		end = s.makeAttemptKey(watermark)
	}
	s.attempts = s.openIterator(s.makeAttemptKey(cursor), end)
	if s.attempts == nil {
		return nil
	}
	defer func() { s.recordError(s.attempts.Close()) }()
	if isIndexed {
		return s.readIndexedPage(cursor, watermark)
	}
	return s.readAttempts(nil)
}

func (s *diskScan) readIndexedPage(cursor, watermark []byte) []byte {
	span := timeRange{firstUnixMs: decodeTimePrefix(cursor), endUnixMs: decodeTimePrefix(watermark) + 1}
	references, endUnixMs := s.readReferences(span)
	for len(references) > 0 {
		unixMs := references[0].unixMs
		count := 1
		for (count < len(references)) && (references[count].unixMs == unixMs) {
			count++
		}
		// The references of a millisecond that the cursor splits include stripes of the previous page.
		isSplit := (unixMs == span.firstUnixMs) && (len(cursor) > unixMilliSize)
		// Those of the watermark's millisecond may include stripes of an unfinished batch.
		isSplit = isSplit || (unixMs == span.endUnixMs-1)
		if (s.filter == nil) || isSplit || s.filter(references[:count]) {
			nextCursor := s.readAttempts(encodeTimePrefix(unixMs))
			if nextCursor != nil {
				return nextCursor
			}
		}
		references = references[count:]
	}
	if endUnixMs < span.endUnixMs {
		return encodeTimePrefix(endUnixMs)
	}
	return watermark
}

// readReferences returns the references from the start of span to endUnixMs, in the order of their times.
func (s *diskScan) readReferences(span timeRange) (references []DiskReference, endUnixMs int64) {
	budget := max(entriesPerScannedRow*s.rowLimit/len(s.diskIDs), min(s.rowLimit, 2*maxRunEntries))
	for _, diskID := range s.diskIDs {
		var entries []indexEntry
		entries, span.endUnixMs = s.readIndex(diskID, span, budget)
		for _, entry := range entries {
			if s.isScannedKind(entry.kind) {
				reference := DiskReference{unixMs: entry.UnixMs, DiskID: diskID, IsRetired: entry.kind == kindRetired}
				references = append(references, reference)
			}
		}
	}
	references = slices.DeleteFunc(references, func(r DiskReference) bool { return r.unixMs >= span.endUnixMs })
	slices.SortFunc(references, func(a, b DiskReference) int { return cmp.Compare(a.unixMs, b.unixMs) })
	return references, span.endUnixMs
}

// readAttempts reads the attempts whose ID begins with prefix. If it reaches rowLimit, it returns the next one's ID.
func (s *diskScan) readAttempts(prefix []byte) []byte {
	start := s.makeAttemptKey(prefix)
	for s.attempts.SeekGE(start); s.attempts.Valid() && bytes.HasPrefix(s.attempts.Key(), start); s.attempts.Next() {
		attemptID := slices.Clone(s.trimTable(s.attempts.Key()))
		if s.rowLimit == 0 {
			return attemptID
		}
		s.rowLimit--
		value, err := s.attempts.ValueAndErr()
		s.recordError(err)
		attempt := &row.Attempt{}
		s.decodeRow(s.attempts.Key(), value, attempt)
		s.addRecord(attemptID, attempt)
	}
	s.recordError(s.attempts.Error()) // The next seek clears it.
	return nil
}

// addRecord adds the stripe of an attempt that has a scanned entry.
func (s *diskScan) addRecord(attemptID []byte, attempt *row.Attempt) {
	if (attempt.Stripe == nil) && !s.isByStagingAttempt {
		return
	}
	s.entries, _ = s.appendRowEntries(s.entries[:0], attemptID, attempt, allPartitions)
	isScanned := slices.ContainsFunc(s.entries, func(entry diskEntry) bool {
		_, isFound := slices.BinarySearch(s.diskIDs, entry.diskID)
		return isFound && s.isScannedKind(entry.kind)
	})
	if isScanned && (attempt.Stripe == nil) {
		attemptID = attempt.OriginalAttemptId
		attempt = s.getAttempt(attemptID)
	}
	if isScanned && (attempt != nil) {
		s.records = append(s.records, newStripeRecord(attemptID, attempt))
	}
}

func (s *diskScan) isScannedKind(kind entryKind) bool {
	if s.isByStagingAttempt {
		return kind.hasFingerprint()
	}
	return kind != kindReplacement
}
