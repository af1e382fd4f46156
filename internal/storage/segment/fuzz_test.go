package segment

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

// FuzzRecovery overwrites part of one file of a crashed store. Recovery must
// keep every fragment whose header and data the damage did not touch.
func FuzzRecovery(f *testing.F) {
	f.Add(uint8(0), uint32(0), []byte{1}, false)
	f.Add(uint8(1), uint32(pageSize), make([]byte, 3*pageSize), true)
	f.Add(uint8(2), uint32(30), []byte("CPS1"), false)
	f.Add(uint8(0), uint32(1<<20), []byte("CPS1"), true)
	f.Fuzz(func(t *testing.T, fileIndex uint8, offset uint32, damage []byte, isIndexLost bool) {
		runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
			fragments := newFragments(12, 40_000)
			writeEach(t, store, fragments[:2]...)
			require.NoError(t, errors.Join(writeAll(store, fragments[2:7]...)...))
			writeEach(t, store, fragments[7:]...)
			require.NoError(t, store.Delete(listIDs(fragments[0])))
			crashed := memory.CrashClone()
			if isIndexLost {
				require.NoError(t, crashed.RemoveAll(store.joinPath(indexDirectory)))
			}
			paths := []string{
				store.getFilePath(segmentsDirectory, 1), store.getFilePath(segmentsDirectory, 2),
				store.getFilePath(deletesDirectory, 1),
			}
			damagedPath := paths[int(fileIndex)%len(paths)]
			start := int64(offset % (400 << 10))
			file, err := crashed.OpenDataFile(damagedPath)
			require.NoError(t, err)
			require.NoError(t, file.WriteVectorAt([][]byte{damage}, start))
			overlaps := func(offset, size int64) bool {
				return offset < start+int64(len(damage)) && start < offset+size
			}

			recovered := openTestStore(t, crashed)
			defer recovered.Close()
			for _, fragment := range fragments[1:] {
				path, headerOffset, dataOffset := findPage(t, store, fragment)
				isHeaderLost := overlaps(headerOffset, headerCopySize) &&
					overlaps(headerOffset+headerCopySize, headerCopySize)
				if path != damagedPath || (!isHeaderLost && !overlaps(dataOffset, int64(len(fragment.Data)))) {
					requirePresence(t, recovered, true, fragment)
				} else {
					_, err := recovered.Verify(fragment.ID)
					if err == nil {
						requirePresence(t, recovered, true, fragment)
					}
				}
			}
		})
	})
}

// FuzzParsers gives arbitrary bytes valid checksums, so that they reach the code behind them.
func FuzzParsers(f *testing.F) {
	valid := record{newID(1), entry{location: location{1, 2, 3, 100}, table: make([]byte, 8)}}
	page := make([]byte, pageSize)
	encodeHeader(page, 0, group{records: []record{valid}})
	f.Add(page[:100])
	f.Add(appendEntry(nil, valid.entry))
	f.Add(appendTombstone(nil, 0, tombstone{valid.id, valid.location}))
	f.Fuzz(func(t *testing.T, input []byte) {
		page := make([]byte, pageSize)
		position := newPosition(1, 2)
		copy(page[:headerChecksumAt], input)
		byteOrder.PutUint64(page[headerChecksumAt:], hashHeader(page, 0, position))
		parsed, isHeader := parseHeader(page, 0, position)
		if isHeader {
			encodeHeader(page, 0, parsed)
			reparsed, _ := parseHeader(page, 0, position)
			require.Equal(t, parsed, reparsed)
			_, isHeader = parseHeader(page, 0, position+1)
			require.False(t, isHeader)
		}
		if parsed, isValid := parseEntry(input); isValid {
			reparsed, _ := parseEntry(appendEntry(nil, parsed))
			require.Equal(t, parsed, reparsed)
		}
		for _, parsed := range parseTombstones(input, 0) {
			require.Contains(t, string(input), string(appendTombstone(nil, 0, parsed)))
		}
	})
}
