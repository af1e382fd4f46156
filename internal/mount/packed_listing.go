package mount

import (
	"encoding/binary"
	"iter"
	"sort"
	"strings"
	"unique"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/curlew-genomics/cpstore/internal/mount/namespace"
)

const (
	// A chunk ends with each entry whose inode number, a hash, is a multiple of meanChunkEntryCount.
	meanChunkEntryCount = 256
	// A record is the inode number, the mode, the name and a NUL.
	recordModeOffset = 8
	recordNameOffset = 12
)

// packedListing holds the entries that no manifest lists. Its chunks are interned, and their bounds depend only on
// their content. So the handles of a directory share all chunks except those that have changed between them.
type packedListing []listingChunk

type listingChunk struct {
	// endIndex follows that of the last record.
	endIndex int
	records  unique.Handle[string]
}

func packListing(entries []namespace.Entry) (chunks packedListing) {
	var records []byte
	for index := range entries {
		name := convertEntry(&entries[index])
		records = binary.LittleEndian.AppendUint64(records, name.Ino)
		records = binary.LittleEndian.AppendUint32(records, name.Mode)
		records = append(append(records, name.Name...), 0)
		if (name.Ino%meanChunkEntryCount == 0) || (index == len(entries)-1) {
			chunks = append(chunks, listingChunk{endIndex: index + 1, records: unique.Make(string(records))})
			records = records[:0]
		}
	}
	return chunks
}

func (l packedListing) iterateFrom(startIndex int) iter.Seq2[int, fuse.DirEntry] {
	return func(yield func(int, fuse.DirEntry) bool) {
		firstChunk := sort.Search(len(l), func(chunkIndex int) bool { return l[chunkIndex].endIndex > startIndex })
		index := 0
		if firstChunk > 0 {
			index = l[firstChunk-1].endIndex
		}
		for _, chunk := range l[firstChunk:] {
			for records := chunk.records.Value(); records != ""; index++ {
				header := []byte(records[:recordNameOffset])
				entry := fuse.DirEntry{Ino: binary.LittleEndian.Uint64(header)}
				entry.Mode = binary.LittleEndian.Uint32(header[recordModeOffset:])
				entry.Name, records, _ = strings.Cut(records[recordNameOffset:], "\x00")
				if (index >= startIndex) && !yield(index, entry) {
					return
				}
			}
		}
	}
}
