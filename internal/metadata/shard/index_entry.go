package shard

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// The index by disk holds, for each disk, a multiset of entries in the order of their issue times.
//
// Invariant: a disk's entries are exactly those that appendIndexEntries yields for the attempts below its watermark.
//
// The watermark trails the clock, so a commit, and a version that is soon replaced, write no index row. IndexAttempts
// raises it, and writes one run of entries per disk for thousands of attempts. A later change to an indexed attempt
// writes one change row per entry, without a read. CompactIndex merges runs and changes. See journal/disk-index.md.

// entryKind values are part of the disk format.
type entryKind uint8

const (
	// kindOriginal is a referenced fragment that the stripe's original attempt staged.
	kindOriginal entryKind = iota
	// kindReplacement is a referenced fragment that a repair attempt staged. It has that attempt's issue time.
	kindReplacement
	// kindRelocated is the same fragment under the original attempt's issue time, by which its stripe is found.
	kindRelocated
	// kindRetired is a replaced copy that readers may still use, under the original attempt's issue time.
	kindRetired
)

func (k entryKind) hasFingerprint() bool { return k <= kindReplacement }

// An encoded entry begins with a varint: the time since the previous entry, above these flags.
const (
	kindMask     = 3
	removalFlag  = 4
	flagBitCount = 3
	hashSize     = 4
)

type indexEntry struct {
	// Hash is 0 unless kind.hasFingerprint.
	protocol.Fingerprint
	kind entryKind
	// isRemoval occurs only in a change row. The entry cancels one that is otherwise equal.
	isRemoval bool
}

func (e indexEntry) getFlags() uint64 {
	if e.isRemoval {
		return uint64(e.kind) | removalFlag
	}
	return uint64(e.kind)
}

// compareEntries sorts a removal directly after the entries that it can cancel.
func compareEntries(a, b indexEntry) int {
	if a.UnixMs != b.UnixMs {
		return cmp.Compare(a.UnixMs, b.UnixMs)
	}
	return cmp.Or(cmp.Compare(a.Hash, b.Hash), cmp.Compare(a.kind, b.kind), cmp.Compare(a.getFlags(), b.getFlags()))
}

type diskEntry struct {
	indexEntry
	diskID protocol.DiskID
}

func newDiskEntry(diskID protocol.DiskID, kind entryKind, fingerprint protocol.Fingerprint) diskEntry {
	return diskEntry{indexEntry: indexEntry{Fingerprint: fingerprint, kind: kind}, diskID: diskID}
}

// appendIndexEntries appends the entries of attemptID, the original or a repair attempt of owner. owner may be nil.
// It omits the disks outside partitions.
func appendIndexEntries(
	entries []diskEntry, attemptID protocol.AttemptID, owner *row.Attempt, partitions partitionSet,
) []diskEntry {
	if owner == nil {
		return entries
	}
	stripe := owner.Stripe
	isOriginal := attemptID == protocol.AttemptID(stripe.AttemptId)
	stagedKind := kindReplacement
	timeOnly := protocol.Fingerprint{UnixMs: attemptID.UnixMilli()}
	if isOriginal {
		stagedKind = kindOriginal
		for _, retired := range owner.RetiredCopies {
			if partitions.hasDisk(retired.DiskId) {
				entries = append(entries, newDiskEntry(retired.DiskId, kindRetired, timeOnly))
			}
		}
	}
	for fragmentIndex, diskID := range stripe.DiskIds {
		if !partitions.hasDisk(diskID) {
			continue
		}
		fragmentID := stripe.FragmentID(fragmentIndex)
		if fragmentID.AttemptID() == attemptID {
			fingerprint := protocol.ComputeFingerprint(fragmentID, stripe.Checksums[fragmentIndex])
			entries = append(entries, newDiskEntry(diskID, stagedKind, fingerprint))
		} else if isOriginal {
			entries = append(entries, newDiskEntry(diskID, kindRelocated, timeOnly))
		}
	}
	return entries
}

// ownerReadCost is the cost of reading a repair attempt's original, in sequentially read rows.
const ownerReadCost = 32

// appendRowEntries appends the entries of a decoded row of tableAttempts, whose stripe then references attemptID.
func (r *reader) appendRowEntries(
	entries []diskEntry, attemptID []byte, attempt *row.Attempt, partitions partitionSet,
) (_ []diskEntry, rowCost int) {
	id := protocol.AttemptID(attemptID)
	if attempt.Stripe != nil {
		attempt.Stripe.AttemptId = attemptID
		return appendIndexEntries(entries, id, attempt, partitions), 1
	}
	if len(attempt.IndexedFragments) == 0 {
		return appendIndexEntries(entries, id, r.getAttempt(attempt.OriginalAttemptId), partitions), ownerReadCost
	}
	for _, fragment := range attempt.IndexedFragments {
		if partitions.hasDisk(fragment.DiskId) {
			fingerprint := protocol.Fingerprint{UnixMs: id.UnixMilli(), Hash: fragment.Hash}
			entries = append(entries, newDiskEntry(fragment.DiskId, kindReplacement, fingerprint))
		}
	}
	return entries, 1
}

// deriveEntries passes the entries of the attempts in [start, end), two attempt IDs or prefixes, to visit. After about
// rowLimit rows it stops, and returns the first attempt ID that it has not visited. Otherwise it returns nil.
func (r *reader) deriveEntries(start, end []byte, partitions partitionSet, rowLimit int, visit func(diskEntry)) []byte {
	var entries []diskEntry
	for key, value := range r.scanRange(r.makeAttemptKey(start), r.makeAttemptKey(end)) {
		attempt := &row.Attempt{}
		if (rowLimit <= 0) || !r.decodeRow(key, value, attempt) {
			return slices.Clone(r.trimTable(key))
		}
		var rowCost int
		entries, rowCost = r.appendRowEntries(entries[:0], r.trimTable(key), attempt, partitions)
		rowLimit -= rowCost
		for _, entry := range entries {
			visit(entry)
		}
	}
	return nil
}

// encodeEntries appends entries, which are in the order of their times. The row's key holds the first time.
func encodeEntries(encoded []byte, entries []indexEntry) []byte {
	previousUnixMs := entries[0].UnixMs
	for _, entry := range entries {
		encoded = binary.AppendUvarint(encoded, (uint64(entry.UnixMs-previousUnixMs)<<flagBitCount)|entry.getFlags())
		if entry.kind.hasFingerprint() {
			encoded = binary.BigEndian.AppendUint32(encoded, entry.Hash)
		}
		previousUnixMs = entry.UnixMs
	}
	return encoded
}

// decodeEntries appends the entries of a row whose first time is unixMs.
func decodeEntries(entries []indexEntry, unixMs int64, encoded []byte) ([]indexEntry, error) {
	for len(encoded) > 0 {
		header, size := binary.Uvarint(encoded)
		entry := indexEntry{kind: entryKind(header & kindMask), isRemoval: (header & removalFlag) != 0}
		if (size <= 0) || (entry.kind.hasFingerprint() && (len(encoded) < size+hashSize)) {
			return entries, fmt.Errorf("the index entry after issue time %d is truncated", unixMs)
		}
		unixMs += int64(header >> flagBitCount)
		entry.UnixMs = unixMs
		encoded = encoded[size:]
		if entry.kind.hasFingerprint() {
			entry.Hash = binary.BigEndian.Uint32(encoded)
			encoded = encoded[hashSize:]
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// encodeTimePrefix returns the prefix of the attempt IDs that were issued at unixMs.
func encodeTimePrefix(unixMs int64) []byte { return rowKey{}.addUnixMilli(unixMs) }

// decodeTimePrefix returns the issue time of the lowest attempt ID with a prefix of any length.
func decodeTimePrefix(prefix []byte) int64 {
	var id protocol.AttemptID
	copy(id[:], prefix)
	return id.UnixMilli()
}
