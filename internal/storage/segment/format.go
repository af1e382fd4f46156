package segment

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripe/checksum"
)

const pageSize = filesystem.PageSize

// Layout of a header page, which holds two identical copies of the header.
const (
	headerMagic      = 0x31535043 // "CPS1", little-endian
	headerCopySize   = pageSize / 2
	headerPrefixSize = 12
	headerChecksumAt = headerCopySize - 8
	// A header uses at most half of its space, so that the previous header fits after it. v0.1.0 used all of it.
	headerRecordSpace = headerChecksumAt/2 - headerPrefixSize
	recordPrefixSize  = protocol.FragmentIDSize + 12
)

// Encoded sizes.
const (
	locationSize    = 16
	entryPrefixSize = locationSize + 9
	tombstoneSize   = protocol.FragmentIDSize + locationSize + 8
)

var byteOrder = binary.LittleEndian

// Position is a page of a segment. A later copy of a fragment has a greater position.
type Position uint64

func newPosition(segmentID, page uint32) Position { return Position(segmentID)<<32 | Position(page) }

func (p Position) getSegmentID() uint32 { return uint32(p >> 32) }
func (p Position) getPage() uint32      { return uint32(p) }

func countPages(size int64) uint32 { return uint32((size + pageSize - 1) / pageSize) }
func getOffset(page uint32) int64  { return int64(page) * pageSize }

func getTableSize(dataSize int) int { return checksum.CountBlocks(dataSize) * checksum.EntrySize }

// location is where one copy of a fragment is stored.
type location struct {
	segmentID, headerPage, dataPage uint32
	size                            uint32
}

func (l location) getPosition() Position { return newPosition(l.segmentID, l.dataPage) }
func (l location) getEndPage() uint32    { return l.dataPage + countPages(int64(l.size)) }

func (l location) isValid() bool {
	return l.size > 0 && l.size <= protocol.MaxRewrittenFragmentBytes &&
		l.headerPage < l.dataPage && l.dataPage < l.getEndPage()
}

func appendLocation(encoded []byte, l location) []byte {
	for _, field := range [...]uint32{l.segmentID, l.headerPage, l.dataPage, l.size} {
		encoded = byteOrder.AppendUint32(encoded, field)
	}
	return encoded
}

func parseLocation(encoded []byte) location {
	return location{
		byteOrder.Uint32(encoded), byteOrder.Uint32(encoded[4:]), byteOrder.Uint32(encoded[8:]),
		byteOrder.Uint32(encoded[12:]),
	}
}

// entry is the index value of a fragment. The zero entry means that it is absent.
type entry struct {
	location
	seed uint64
	// table is immutable.
	table     []byte
	isCorrupt bool
}

func (e entry) isPresent() bool { return e.size != 0 }

func appendEntry(encoded []byte, e entry) []byte {
	encoded = byteOrder.AppendUint64(appendLocation(encoded, e.location), e.seed)
	var flags byte
	if e.isCorrupt {
		flags = 1
	}
	return append(append(encoded, flags), e.table...)
}

func parseEntry(encoded []byte) (entry, bool) {
	if len(encoded) < entryPrefixSize {
		return entry{}, false
	}
	parsed := entry{
		location:  parseLocation(encoded),
		seed:      byteOrder.Uint64(encoded[locationSize:]),
		isCorrupt: encoded[entryPrefixSize-1] != 0,
		table:     slices.Clone(encoded[entryPrefixSize:]),
	}
	return parsed, parsed.isValid() && len(parsed.table) == getTableSize(int(parsed.size))
}

// record is a fragment as a header or the index describes it.
type record struct {
	id protocol.FragmentID
	entry
}

// group is a header page and the data of its records, each padded to whole pages.
type group struct {
	// commitPage is the first page of the commit that wrote the group.
	commitPage uint32
	// records is not empty.
	records []record
	// previousHeader is the header of the segment's previous group, with its page in place of the magic number.
	// So each header but the last is in two sectors. It is empty or zero in a first group, and in those of v0.1.0.
	previousHeader []byte
}

func (g group) parsePreviousGroup() (group, bool) {
	if len(g.previousHeader) < headerPrefixSize {
		return group{}, false
	}
	return parseRecords(g.previousHeader, newPosition(g.records[0].segmentID, byteOrder.Uint32(g.previousHeader)))
}

func (g group) getHeaderPage() uint32 { return g.records[0].headerPage }
func (g group) getEndPage() uint32    { return g.records[len(g.records)-1].getEndPage() }

// encodeHeader fills page. The checksum binds it to its position, so a misplaced page is not a header.
// body is the part of page from the end of the magic number to the end of the records.
func encodeHeader(page []byte, salt uint64, g group) (body []byte) {
	clear(page[:headerCopySize])
	encoded := byteOrder.AppendUint32(page[:0], headerMagic)
	encoded = byteOrder.AppendUint32(encoded, g.commitPage)
	encoded = byteOrder.AppendUint32(encoded, uint32(len(g.records)))
	for _, r := range g.records {
		encoded = append(encoded, r.id[:]...)
		encoded = byteOrder.AppendUint32(encoded, r.size)
		encoded = append(byteOrder.AppendUint64(encoded, r.seed), r.table...)
	}
	copy(page[len(encoded):headerChecksumAt], g.previousHeader)
	position := newPosition(g.records[0].segmentID, g.getHeaderPage())
	byteOrder.PutUint64(page[headerChecksumAt:], hashHeader(page, salt, position))
	copy(page[headerCopySize:pageSize], page[:headerCopySize])
	return encoded[4:]
}

func hashHeader(header []byte, salt uint64, position Position) uint64 {
	return xxh3.HashSeed(header[:headerChecksumAt], salt^uint64(position))
}

// parseHeader returns the group that begins with page, if either copy of its header is intact.
func parseHeader(page []byte, salt uint64, position Position) (group, bool) {
	for header := range slices.Chunk(page[:pageSize], headerCopySize) {
		if byteOrder.Uint32(header) == headerMagic &&
			byteOrder.Uint64(header[headerChecksumAt:]) == hashHeader(header, salt, position) {
			return parseRecords(header[:headerChecksumAt], position)
		}
	}
	return group{}, false
}

func parseRecords(header []byte, position Position) (group, bool) {
	parsed := group{commitPage: byteOrder.Uint32(header[4:])}
	next := location{
		segmentID: position.getSegmentID(), headerPage: position.getPage(), dataPage: position.getPage() + 1,
	}
	remaining := header[headerPrefixSize:]
	for range byteOrder.Uint32(header[8:]) {
		if len(remaining) < recordPrefixSize {
			return group{}, false
		}
		next.size = byteOrder.Uint32(remaining[protocol.FragmentIDSize:])
		end := recordPrefixSize + getTableSize(int(next.size))
		if !next.isValid() || end > len(remaining) {
			return group{}, false
		}
		parsed.records = append(parsed.records, record{
			id: protocol.FragmentID(remaining),
			entry: entry{
				location: next, seed: byteOrder.Uint64(remaining[recordPrefixSize-8:]),
				table: slices.Clone(remaining[recordPrefixSize:end]),
			},
		})
		next.dataPage = next.getEndPage()
		remaining = remaining[end:]
	}
	parsed.previousHeader = slices.Clone(remaining)
	return parsed, len(parsed.records) > 0
}

// tombstone deletes the copy of a fragment at location, and every earlier copy.
type tombstone struct {
	id protocol.FragmentID
	location
}

func appendTombstone(encoded []byte, salt uint64, t tombstone) []byte {
	start := len(encoded)
	encoded = appendLocation(append(encoded, t.id[:]...), t.location)
	return byteOrder.AppendUint64(encoded, xxh3.HashSeed(encoded[start:], salt))
}

// parseTombstones returns the intact tombstones of a delete log.
func parseTombstones(contents []byte, salt uint64) []tombstone {
	var tombstones []tombstone
	for ; len(contents) >= tombstoneSize; contents = contents[tombstoneSize:] {
		parsed := tombstone{protocol.FragmentID(contents), parseLocation(contents[protocol.FragmentIDSize:])}
		if byteOrder.Uint64(contents[tombstoneSize-8:]) == xxh3.HashSeed(contents[:tombstoneSize-8], salt) &&
			parsed.isValid() {
			tombstones = append(tombstones, parsed)
		}
	}
	return tombstones
}
