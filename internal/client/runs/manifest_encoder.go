package runs

import (
	"encoding/json"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"
)

// manifestBlockBytes is the size from which a block takes no further entry.
const manifestBlockBytes = 32 << 10

// manifestEncoder reads as the JSON of a manifest, of which it holds one block at a time.
// The bytes are those of json.Encoder.
type manifestEncoder struct {
	manifest Manifest
	// fixedVersion, unless 0, replaces the version of each file.
	fixedVersion uint64
	// listIndex, in listTypes, and entryIndex select the first entry of the next block.
	listIndex, entryIndex int
	// unread is the end of block.
	block, unread []byte
	// offset is that of unread in the JSON.
	offset int64
	// segments has one for each block with entries.
	segments []manifestSegment
}

// encodeBlock sets e.unread to the next entries of one list, with the text that precedes them, or returns io.EOF.
func (e *manifestEncoder) encodeBlock() (err error) {
	if e.listIndex == len(listTypes) {
		return io.EOF
	}
	block := e.block[:0]
	if e.offset == 0 {
		block = fmt.Appendf(block, `{"format_version":%d,"files":[`, e.manifest.FormatVersion)
	}
	for (e.listIndex < len(listTypes)) && (e.entryIndex == e.manifest.countList(listTypes[e.listIndex])) {
		e.listIndex++
		e.entryIndex = 0
	}
	if e.listIndex == len(listTypes) {
		block = append(block, "]}\n"...)
		e.unread = block
		return nil
	}
	listType := listTypes[e.listIndex]
	if e.entryIndex > 0 {
		block = append(block, ',')
	} else if listType != typeFile {
		block = fmt.Appendf(block, `],%q:[`, listNames[listType])
	}
	segment := manifestSegment{Type: listType, FirstIndex: e.entryIndex, Offset: e.offset + int64(len(block))}
	segment.FirstPath, _ = e.manifest.getPath(listType, e.entryIndex)
	for entryCount := e.manifest.countList(listType); ; block = append(block, ',') {
		block, err = e.appendNextEntry(block, listType)
		e.entryIndex++
		if (err != nil) || (e.entryIndex == entryCount) || (len(block) >= manifestBlockBytes) {
			break
		}
	}
	segment.Length = e.offset + int64(len(block)) - segment.Offset
	e.segments = append(e.segments, segment)
	e.block = block
	e.unread = block
	return err
}

func (e *manifestEncoder) appendNextEntry(encoded []byte, listType entryType) ([]byte, error) {
	if (listType != typeFile) || (e.fixedVersion == 0) {
		return e.manifest.appendEntry(encoded, listType, e.entryIndex)
	}
	file := e.manifest.Files[e.entryIndex]
	file.Version = e.fixedVersion
	return file.appendEntry(encoded)
}

func (m *Manifest) appendEntry(encoded []byte, listType entryType, index int) ([]byte, error) {
	switch listType {
	case typeFile:
		return m.Files[index].appendEntry(encoded)
	case typeDirectory:
		return m.Directories[index].appendEntry(encoded)
	}
	return appendJSON(encoded, &m.Links[index])
}

func appendJSON(encoded []byte, value any) ([]byte, error) {
	text, err := json.Marshal(value)
	return append(encoded, text...), err
}

func (e *manifestEncoder) Read(destination []byte) (int, error) {
	if len(e.unread) == 0 {
		err := e.encodeBlock()
		if err != nil {
			return 0, err
		}
	}
	readCount := copy(destination, e.unread)
	e.unread = e.unread[readCount:]
	e.offset += int64(readCount)
	return readCount, nil
}

// Seek can only return the offset, or rewind. Put needs that to stage expired data again.
func (e *manifestEncoder) Seek(offset int64, whence int) (int64, error) {
	if (offset != 0) || (whence == io.SeekEnd) {
		return 0, fmt.Errorf("cannot seek in a manifest to offset %d with whence %d", offset, whence)
	}
	if whence == io.SeekStart {
		*e = manifestEncoder{manifest: e.manifest, fixedVersion: e.fixedVersion}
	}
	return e.offset, nil
}

// computeEncodedBytes returns the size of the JSON.
func (m Manifest) computeEncodedBytes() (int64, error) {
	return io.Copy(io.Discard, &manifestEncoder{manifest: m})
}

// computeIndex returns the size of the JSON, and an index with one segment for each block.
func (m Manifest) computeIndex() (sizeBytes int64, _ segmentIndex, err error) {
	encoder := &manifestEncoder{manifest: m}
	hasher := xxh3.New()
	sizeBytes, err = io.Copy(hasher, encoder)
	index := segmentIndex{Checksum: hasher.Sum128().Bytes(), FormatVersion: m.FormatVersion, Segments: encoder.segments}
	return sizeBytes, index, err
}
