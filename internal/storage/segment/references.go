package segment

import (
	"fmt"
	"math"
	"slices"
)

// Dead space and the counts of a segment are derived state, and a hole cannot be undone. So the checks in this file
// ask the index's rows again before any space is returned (invariant 8 in docs/internals/formats/segment.md).

// newReferenceError fails the store, whose next opening rebuilds the index and derives the dead space again.
func (s *Store) newReferenceError(referenced tombstone) error {
	return s.fail(fmt.Errorf("%w: fragment %s at page %d of segment %d is both indexed and counted as dead",
		ErrIndexCorrupt, referenced.id, referenced.dataPage, referenced.segmentID))
}

// checkCopiesAreDead fails the store if the index references one of deadCopies.
func (s *Store) checkCopiesAreDead(deadCopies []tombstone) error {
	for _, dead := range deadCopies {
		current, err := s.index.get(dead.id)
		if err != nil {
			return err
		}
		if current.location == dead.location {
			return s.newReferenceError(dead)
		}
	}
	return nil
}

// checkSegmentIsDead fails the store if the index references a record of a sealed segment.
func (s *Store) checkSegmentIsDead(segmentID uint32) error {
	live, err := s.listLiveRecords(segmentID, []pageRange{{0, math.MaxUint32}})
	if len(live) > 0 {
		return s.newReferenceError(tombstone{live[0].id, live[0].location})
	}
	return err
}

// excludeLivePages returns the parts of a sealed segment's sorted holes that no indexed fragment uses.
func (s *Store) excludeLivePages(segmentID uint32, holes []pageRange) ([]pageRange, error) {
	live, err := s.listLiveRecords(segmentID, holes)
	if err != nil {
		return nil, err
	}
	var used []pageRange
	for _, r := range live {
		used = append(used, pageRange{r.headerPage, r.headerPage + 1}, pageRange{r.dataPage, r.getEndPage()})
	}
	if len(live) > 0 {
		s.options.Logger.Warn("a delete log names the pages of other fragments, which are kept",
			"segment", segmentID, "fragment_count", len(live))
	}
	return subtractRanges(holes, used), nil
}

// listLiveRecords returns the indexed records of a sealed segment whose header or data lies in the sorted ranges.
// It omits those that neither the summary nor a readable header lists.
func (s *Store) listLiveRecords(segmentID uint32, ranges []pageRange) ([]record, error) {
	records, err := s.readSummary(segmentID)
	if err != nil {
		err = s.scanGroups(newPosition(segmentID, 0), math.MaxUint32, func(g group) (bool, error) {
			records = append(records, g.records...)
			return true, nil
		})
	}
	if ignoreNotExist(err) != nil {
		return nil, err
	}
	records = slices.DeleteFunc(records, func(r record) bool {
		return !hasOverlap(ranges, pageRange{r.headerPage, r.headerPage + 1}) &&
			!hasOverlap(ranges, pageRange{r.dataPage, r.getEndPage()})
	})
	return s.findLiveRecords(group{records: records}, len(records))
}

// hasOverlap reports whether one of the sorted, disjoint ranges shares a page with pages.
func hasOverlap(ranges []pageRange, pages pageRange) bool {
	_, isFound := slices.BinarySearchFunc(ranges, pages, func(candidate, target pageRange) int {
		switch {
		case candidate.end <= target.start:
			return -1
		case candidate.start >= target.end:
			return 1
		}
		return 0
	})
	return isFound
}
