package segment

import (
	"errors"
	"io"
	"math"

	"github.com/curlew-genomics/cpstore/internal/buffer"
	"github.com/curlew-genomics/cpstore/internal/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// searchPageCount pages are read at a time when the next header is not where the last group ended.
const searchPageCount = 16

// ScanFragments returns up to limit IDs in order, from cursor on, and the cursor
// of the next page. An empty cursor is the beginning, and the end. A page may be empty before the end.
func (s *Store) ScanFragments(cursor []byte, limit int) (ids []protocol.FragmentID, next []byte, err error) {
	return s.index.scan(cursor, limit)
}

// GetPosition returns the position that follows every acknowledged write.
func (s *Store) GetPosition() Position { return s.index.getPosition() }

// WrittenFragment is an element of ListWritten's result.
type WrittenFragment struct {
	ID protocol.FragmentID
	// ListWritten returns the fragment again when it starts at Position.
	Position Position
}

// ListWritten returns the fragments that were written in [start, end) and still
// exist. It stops at next once it has about limit of them. end must come from GetPosition.
// It omits the fragments whose headers cannot be read, which ScanFragments still returns.
// hasGap reports pages that no header describes. They may also be holes, or follow a restart.
func (s *Store) ListWritten(start, end Position, limit int) (fragments []WrittenFragment, next Position, hasGap bool, err error) {
	for segmentID := start.getSegmentID(); start < end; segmentID++ {
		endPage := min(end, newPosition(segmentID, math.MaxUint32)).getPage()
		next = min(end, newPosition(segmentID+1, 0))
		if !s.index.isRemovable(segmentID) {
			expectedPage, minEndPage := start.getPage(), min(endPage, countPages(s.options.SegmentBytes))
			err = s.scanGroups(start, endPage, func(g group) (bool, error) {
				hasGap = hasGap || g.getHeaderPage() != expectedPage
				if expectedPage = g.getEndPage(); len(fragments) >= limit {
					next, minEndPage = newPosition(segmentID, g.getHeaderPage()), 0
					return false, nil
				}
				live, err := s.findLiveRecords(g, len(g.records))
				for _, r := range live {
					fragments = append(fragments, WrittenFragment{r.id, newPosition(segmentID, r.headerPage)})
				}
				return true, err
			})
			hasGap = hasGap || expectedPage < minEndPage
		}
		if err != nil && (s.Err() != nil || isOutOfDescriptors(err)) {
			return nil, 0, false, err
		}
		// A bad sector must not hide every later segment.
		if ignoreNotExist(err) != nil {
			s.options.Logger.Warn("skipping the rest of an unreadable segment", "segment", segmentID, "error", err)
		}
		err = nil
		if start = next; len(fragments) >= limit {
			break
		}
	}
	return fragments, start, hasGap, nil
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
			if live = append(live, r); len(live) == limit {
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
			count, err := file.ReadAt(chunk.Bytes[:min(pageCount, endPage-page)*pageSize], getOffset(page))
			if err != nil && !errors.Is(err, io.EOF) {
				return err
			}
			if count < pageSize {
				return nil
			}
			pageCount = searchPageCount
			for contents := chunk.Bytes[:count]; len(contents) >= pageSize; contents, page = contents[pageSize:], page+1 {
				if found, isHeader := parseHeader(contents, s.identity.Salt, newPosition(segmentID, page)); isHeader {
					if shouldContinue, err := visit(found); !shouldContinue || err != nil {
						return err
					}
					page, pageCount = found.getEndPage(), 1
					break
				}
			}
		}
		return nil
	})
}
