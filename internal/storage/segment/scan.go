package segment

import (
	"errors"
	"io"
	"math"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// searchPageCount pages are read at a time when the next header is not where the last group ended.
const searchPageCount = 16

// ScanFragments returns up to limit IDs in order, from cursor on, and the cursor
// of the next page. An empty cursor is the beginning, and the end. A page may be empty before the end.
func (s *Store) ScanFragments(cursor []byte, limit int) (ids []protocol.FragmentID, next []byte, err error) {
	return s.ScanFragmentsBefore(math.MaxUint64, cursor, limit)
}

// ScanFragmentsBefore is ScanFragments without the fragments that were written or moved since GetEndPosition was end.
func (s *Store) ScanFragmentsBefore(
	end Position, cursor []byte, limit int,
) (ids []protocol.FragmentID, next []byte, err error) {
	rows, next, err := s.index.scanEntries(cursor, limit)
	for _, scanned := range rows {
		if scanned.value.getPosition() < end {
			ids = append(ids, scanned.id)
		}
	}
	return ids, next, err
}

// GetEndPosition returns a position that follows every stored fragment.
func (s *Store) GetEndPosition() Position {
	s.index.mutex.RLock()
	defer s.index.mutex.RUnlock()
	return s.index.state.Position
}

// listSegmentFragments returns the live fragments of a sealed segment. It runs on the maintainer.
// If it has no summary and a header is damaged or unreadable, it has to scan the whole index.
func (s *Store) listSegmentFragments(segmentID uint32) ([]protocol.FragmentID, error) {
	expectedCount := s.index.getUsage(segmentID).fragmentCount
	if expectedCount == 0 {
		return nil, nil
	}
	var ids []protocol.FragmentID
	addLiveRecords := func(g group) (bool, error) {
		live, err := s.findLiveRecords(g, len(g.records))
		for _, r := range live {
			ids = append(ids, r.id)
		}
		return uint64(len(ids)) < expectedCount, err
	}
	records, err := s.readSummary(segmentID)
	if err == nil {
		_, err = addLiveRecords(group{records: records})
	} else {
		err = s.scanGroups(newPosition(segmentID, 0), math.MaxUint32, addLiveRecords)
	}
	if uint64(len(ids)) == expectedCount || isOutOfDescriptors(err) {
		return ids, err
	}
	ids = nil
	err = visitRows(s.index.scanEntries, func(scanned indexRow[entry]) error {
		if scanned.value.segmentID == segmentID {
			ids = append(ids, scanned.id)
		}
		return nil
	})
	return ids, err
}

// findLiveRecords returns up to limit of the group's records that the index refers to.
func (s *Store) findLiveRecords(g group, limit int) ([]record, error) {
	var live []record
	for _, r := range g.records {
		current, err := s.index.get(r.id)
		if err != nil {
			return nil, err
		}
		if current.location == r.location {
			live = append(live, r)
			if len(live) == limit {
				break
			}
		}
	}
	return live, nil
}

// scanGroups visits the groups of one segment that begin in [start, endPage),
// until visit returns false or an error. A page that is not a header, whether a
// hole, torn or corrupt, never ends the scan.
func (s *Store) scanGroups(start Position, endPage uint32, visit func(group) (bool, error)) error {
	segmentID := start.getSegmentID()
	chunk := buffer.Get(searchPageCount * pageSize)
	defer chunk.Release()
	return s.files.use(segmentID, func(file filesystem.DataFile) error {
		for page, pageCount := start.getPage(), uint32(1); page < endPage; {
			data := chunk.Bytes[:min(pageCount, endPage-page)*pageSize]
			count, err := s.salvageSegmentPages(segmentID, file, data, getOffset(page))
			if err != nil && !errors.Is(err, io.EOF) {
				return err
			}
			if count < pageSize {
				return nil
			}
			pageCount = searchPageCount
			for contents := chunk.Bytes[:count]; len(contents) >= pageSize; contents = contents[pageSize:] {
				found, isHeader := parseHeader(contents, s.identity.Salt, newPosition(segmentID, page))
				if isHeader {
					shouldContinue, err := visit(found)
					if !shouldContinue || err != nil {
						return err
					}
					page = found.getEndPage()
					pageCount = 1
					break
				}
				page++
			}
		}
		return nil
	})
}
