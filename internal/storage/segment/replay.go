package segment

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/stripe/checksum"
)

// recordCheck is how recovery tells whether a record's data is stored. Other corruption is the scrubber's job.
type recordCheck int

const (
	checkNothing recordCheck = iota
	// checkForHole verifies the data if its first page is zero. A hole is all that marks an old delete.
	checkForHole
	checkAllData
)

type recoveredRecord struct {
	record
	check recordCheck
}

// segmentContents describes a segment from some position on.
type segmentContents struct {
	// Both slices are in the order of their pages. allocated may include holes.
	records   []recoveredRecord
	allocated []pageRange
	// summaryError is errSummaryUnreadable, or nil.
	summaryError error
}

// replaySegment adds the fragments from start on to the index, and punches the pages that none of them uses.
func (m *maintainer) replaySegment(start Position) error {
	s := m.store
	segmentID := start.getSegmentID()
	indexedEndPage := s.index.getUsage(segmentID).endPage
	if indexedEndPage > start.getPage() {
		return fmt.Errorf("%w: it covers the segment up to page %d, but has fragments up to page %d",
			ErrIndexCorrupt, start.getPage(), indexedEndPage)
	}
	contents, err := s.readContents(start)
	if err != nil {
		return err
	}
	used := []pageRange{{0, start.getPage()}}
	for _, r := range contents.records {
		isStored, err := s.checkRecord(r)
		if (err == nil) && isStored {
			used = append(used, pageRange{r.headerPage, r.headerPage + 1}, pageRange{r.dataPage, r.getEndPage()})
			err = m.replayRecord(r.record)
		}
		if err != nil {
			return err
		}
	}
	unused := subtractRanges(contents.allocated, used)
	s.index.removeUnreadablePages(segmentID, used[1:])
	if contents.summaryError != nil {
		// The unused pages may hold fragments with a damaged header, which only the summary locates.
		if len(unused) > 0 {
			s.index.addUnreadablePage(newPosition(segmentID, summaryPage))
		}
		err = s.replaceSummary(segmentID, contents.summaryError)
		if err != nil {
			return err
		}
	}
	if s.index.hasUnreadablePage(segmentID) {
		s.options.Logger.Warn("a segment with an unreadable page may hold fragments that the index lacks; "+
			"it is kept, and the page is read again when the disk is next opened", "segment", segmentID)
		unused = nil
	}
	unused = slices.DeleteFunc(unused, func(pages pageRange) bool {
		// A hard disk keeps many dead headers, and each would cost a seek.
		return s.isHardDisk() && s.index.state.IsRebuilding && (pages.end-pages.start == 1)
	})
	err = m.punchHoles(segmentID, unused)
	if (err != nil) && !filesystem.IsFull(err) {
		return err
	}
	s.index.apply(nil, newPosition(segmentID+1, 0))
	_, isUrgent, _ := s.index.getBacklog()
	if !isUrgent || !s.index.state.IsRebuilding {
		return nil
	}
	write, err := m.prepareCheckpoint()
	if err != nil {
		return err
	}
	return write()
}

// subtractRanges returns the parts of the sorted ranges that are not in used.
// Each element of used must follow the earlier ones, or repeat one of them.
func subtractRanges(ranges, used []pageRange) (remaining []pageRange) {
	for _, pages := range ranges {
		for pages.start < pages.end {
			switch {
			case (len(used) == 0) || (used[0].start >= pages.end):
				remaining = append(remaining, pages)
				pages.start = pages.end
			case used[0].end <= pages.start:
				used = used[1:]
			default:
				if pages.start < used[0].start {
					remaining = append(remaining, pageRange{pages.start, used[0].start})
				}
				pages.start = used[0].end
			}
		}
	}
	return remaining
}

func (m *maintainer) replayRecord(r record) error {
	x := m.store.index
	previous, err := x.get(r.id)
	if err != nil {
		return err
	}
	if previous.isPresent() {
		if previous.getPosition() >= r.getPosition() {
			return fmt.Errorf("%w: it has fragment %s at position %x, but covers only those before %x",
				ErrIndexCorrupt, r.id, previous.getPosition(), r.getPosition())
		}
		m.addDeadSpace(tombstone{r.id, previous.location}, notLogged)
	}
	// A second copy may be a write that followed the delete of the first, so it is unconfirmed too.
	x.apply([]change{{id: r.id, previous: previous, next: r.entry, isNew: true}}, 0)
	return nil
}

// readContents uses the segment's summary and the file system's map of its holes, or else the segment's headers.
func (s *Store) readContents(start Position) (segmentContents, error) {
	records, hasSummary, err := s.loadSummary(start.getSegmentID())
	if errors.Is(err, errSummaryUnreadable) {
		contents, headersErr := s.readHeaders(start)
		contents.summaryError = err
		return contents, headersErr
	}
	if hasSummary && s.wasOpenedByEarlierRelease {
		hasSummary, err = s.keepSummaryIfCurrent(start.getSegmentID(), records)
	}
	if err != nil {
		return segmentContents{}, err
	}
	if !hasSummary {
		return s.readHeaders(start)
	}
	var contents segmentContents
	contents.allocated, err = s.listAllocatedPages(start.getSegmentID())
	remaining := contents.allocated
	for _, r := range records {
		for (len(remaining) > 0) && (remaining[0].end <= r.dataPage) {
			remaining = remaining[1:]
		}
		check := checkForHole
		if (len(remaining) > 0) && (remaining[0].start <= r.dataPage) && !s.index.state.RetainsHoles {
			check = checkNothing
		}
		if r.headerPage >= start.getPage() {
			contents.records = append(contents.records, recoveredRecord{r, check})
		}
	}
	return contents, err
}

func (s *Store) listAllocatedPages(segmentID uint32) (allocated []pageRange, err error) {
	err = s.files.use(segmentID, func(file filesystem.DataFile) error {
		extents, err := file.ListExtents()
		for _, extent := range extents {
			allocated = append(allocated, pageRange{uint32(extent.Start / pageSize), countPages(extent.End)})
		}
		return err
	})
	return allocated, err
}

func (s *Store) readHeaders(start Position) (contents segmentContents, err error) {
	// The last commit may be in the page cache only, and a repeated write would be acknowledged from it.
	err = s.syncBeforeReplay(s.getFilePath(segmentsDirectory, start.getSegmentID()))
	if err != nil {
		return contents, err
	}
	var groups []group
	isFromCopy := map[uint32]bool{}
	endPage := start.getPage()
	err = s.scanGroups(start, math.MaxUint32, func(g group) (bool, error) {
		if g.getHeaderPage() > endPage {
			previous, hasCopy := g.parsePreviousGroup()
			if hasCopy && (previous.getHeaderPage() >= endPage) {
				groups = append(groups, previous)
				isFromCopy[previous.getHeaderPage()] = true
			}
		}
		g.previousHeader = nil
		groups = append(groups, g)
		endPage = g.getEndPage()
		return true, nil
	})
	if err != nil {
		return contents, err
	}
	for _, g := range groups {
		check := checkNothing
		// A later commit proves that one was synced. A group without its own header may have been punched.
		if (g.commitPage == groups[len(groups)-1].commitPage) || isFromCopy[g.getHeaderPage()] {
			check = checkAllData
		} else if s.index.state.IsRebuilding {
			check = checkForHole
		}
		for _, r := range g.records {
			contents.records = append(contents.records, recoveredRecord{r, check})
		}
	}
	contents.allocated, err = s.listAllocatedPages(start.getSegmentID())
	return contents, err
}

// checkRecord reports whether a record passes its check. Reading a hole does not use the device.
func (s *Store) checkRecord(r recoveredRecord) (isStored bool, err error) {
	if r.check == checkNothing {
		return true, nil
	}
	file, err := s.files.acquire(r.segmentID)
	if err != nil {
		return false, err
	}
	defer file.release()
	block := buffer.Get(checksum.BlockSize)
	defer block.Release()
	if r.check == checkForHole {
		_, err = s.salvageSegmentPages(r.segmentID, file, block.Bytes[:pageSize], getOffset(r.dataPage))
		if (err != nil) || !bytes.Equal(block.Bytes[:pageSize], zeroPage[:]) {
			return err == nil, ignoreEOF(err)
		}
	}
	for blockIndex := range checksum.CountBlocks(int(r.size)) {
		offset, size := BlockRange{First: uint32(blockIndex), Count: 1}.locate(r.location)
		_, err = s.salvageSegmentPages(r.segmentID, file, block.Bytes[:getOffset(countPages(size))], offset)
		if (err != nil) || (checksum.VerifyBlocks(r.table, r.seed, blockIndex, block.Bytes[:size]) != nil) {
			return false, ignoreEOF(err)
		}
	}
	return true, nil
}

func ignoreEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
