package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	pageBytes = 4096
	marker    = "aborted write of the soak test: "
)

// newMarkedContent returns size bytes in which every page names writeIndex. The parity of
// equal fragments is equal to them, so every stored page of the write is recognizable.
func newMarkedContent(writeIndex, size int) []byte {
	page := make([]byte, pageBytes)
	binary.BigEndian.PutUint64(page[copy(page, marker):], uint64(writeIndex))
	return bytes.Repeat(page, size/pageBytes)
}

type markedPage struct {
	offset     int64
	writeIndex int
}

type segmentState struct {
	scannedBytes int64
	pages        []markedPage
}

// pageHistory is what the file system showed of one write.
type pageHistory struct {
	// foundCount includes the copies that compaction made.
	foundCount, allocatedCount int
	lastFreedAt                time.Time
}

// pageTracker finds marked pages in the segment files, and asks the file system which of them
// are still allocated. It does not consult any server.
type pageTracker struct {
	segmentPattern string
	segments       map[string]*segmentState
	writes         map[int]pageHistory
}

// poll scans what was appended since the last call, and records the pages that were freed.
func (p *pageTracker) poll() error {
	paths, err := filepath.Glob(p.segmentPattern)
	for _, path := range paths {
		if p.segments[path] == nil {
			p.segments[path] = new(segmentState)
		}
	}
	for path, segment := range p.segments {
		err = errors.Join(err, p.pollSegment(path, segment))
	}
	return err
}

func (p *pageTracker) pollSegment(path string, segment *segmentState) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		p.removeFreedPages(segment, func(int64) bool { return true })
		delete(p.segments, path)
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	p.removeFreedPages(segment, func(offset int64) bool {
		dataOffset, err := file.Seek(offset, unix.SEEK_DATA)
		return errors.Is(err, unix.ENXIO) || (err == nil && dataOffset > offset)
	})
	for chunk := make([]byte, 256*pageBytes); ; {
		byteCount, err := file.ReadAt(chunk, segment.scannedBytes)
		for page := range slices.Chunk(chunk[:byteCount-byteCount%pageBytes], pageBytes) {
			suffix, isMarked := bytes.CutPrefix(page, []byte(marker))
			if isMarked {
				writeIndex := int(binary.BigEndian.Uint64(suffix))
				segment.pages = append(segment.pages, markedPage{segment.scannedBytes, writeIndex})
				history := p.writes[writeIndex]
				history.foundCount++
				history.allocatedCount++
				p.writes[writeIndex] = history
			}
			segment.scannedBytes += pageBytes
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func (p *pageTracker) removeFreedPages(segment *segmentState, isFreed func(offset int64) bool) {
	segment.pages = slices.DeleteFunc(segment.pages, func(page markedPage) bool {
		if !isFreed(page.offset) {
			return false
		}
		history := p.writes[page.writeIndex]
		history.allocatedCount--
		history.lastFreedAt = time.Now()
		p.writes[page.writeIndex] = history
		return true
	})
}

func (p *pageTracker) getAllocatedBytes() (total int64) {
	for _, history := range p.writes {
		total += int64(history.allocatedCount) * pageBytes
	}
	return total
}
