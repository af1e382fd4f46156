package segment

import (
	"slices"

	"github.com/curlew-genomics/cpstore/internal/base/invariants"
)

// These checks run only if invariants.Enabled. The numbers are those of the invariants in
// docs/internals/formats/segment.md.

// assertChangeLocked checks that a change starts from the current entry, and that a fragment only moves forward.
func (x *index) assertChangeLocked(c change) {
	current, isKnown := x.getLocked(c.id)
	invariants.Assert(!isKnown || current.location == c.previous.location,
		"fragment %s is at %+v, but its change starts from %+v", c.id, current.location, c.previous.location)
	invariants.Assert(!c.next.isPresent() || (c.next.isValid() && c.next.getPosition() >= c.previous.getPosition()),
		"fragment %s moves from %+v to %+v", c.id, c.previous.location, c.next.location)
	usage := x.segments[c.previous.segmentID]
	isCounted := usage.fragmentCount > 0 && usage.storedBytes >= uint64(c.previous.size)
	invariants.Assert(!c.previous.isPresent() || isCounted,
		"fragment %s at %+v is missing from its segment's usage %+v", c.id, c.previous.location, usage)
}

// assertCheckpointLocked checks that the state which a checkpoint is about to freeze is consistent.
func (x *index) assertCheckpointLocked() {
	invariants.Assert(x.frozen.rows == nil,
		"a checkpoint begins while %d changes are being written", x.frozen.countChanges())
	for _, segmentID := range x.openSegmentIDs {
		invariants.Assert(segmentID == x.state.Position.getSegmentID(),
			"a checkpoint at position %x begins while segment %d is open", x.state.Position, segmentID)
	}
	var sum segmentUsage
	for segmentID, usage := range x.segments {
		sum.fragmentCount += usage.fragmentCount
		sum.storedBytes += usage.storedBytes
		invariants.Assert(newPosition(segmentID, usage.endPage) <= x.state.Position,
			"segment %d ends at page %d, after position %x", segmentID, usage.endPage, x.state.Position)
	}
	invariants.Assert(sum == x.total, "the segments hold %+v, but the total is %+v", sum, x.total)
	for id, since := range x.recentUnconfirmed.rows {
		current, isKnown := x.getLocked(id)
		invariants.Assert(!isKnown || current.isPresent(), "deleted fragment %s is unconfirmed", id)
		invariants.Assert(since <= x.state.Uptime, "fragment %s has uptime %d, after %d", id, since, x.state.Uptime)
	}
}

// assertAppendOnly checks invariant 3 before a commit is written.
func (c *committer) assertAppendOnly() {
	endPage := c.store.index.getUsage(c.position.getSegmentID()).endPage
	invariants.Assert(c.position.getPage() >= endPage,
		"a commit at position %x overwrites fragments that end at page %d", c.position, endPage)
}

// assertHolesAreDead checks that no hole covers a live record in the groups of deadCopies, or its header
// (invariant 4).
func (s *Store) assertHolesAreDead(deadCopies []tombstone, holes []pageRange) {
	isSameGroup := func(a, b tombstone) bool { return a.headerPage == b.headerPage }
	for _, dead := range slices.CompactFunc(slices.Clone(deadCopies), isSameGroup) {
		// A read error leaves nothing to check.
		_ = s.scanGroups(newPosition(dead.segmentID, dead.headerPage), dead.headerPage+1, func(g group) (bool, error) {
			live, err := s.findLiveRecords(g, len(g.records))
			for _, r := range live {
				isPunched := slices.ContainsFunc(holes, func(hole pageRange) bool {
					coversHeader := hole.start <= r.headerPage && r.headerPage < hole.end
					return coversHeader || (hole.start < r.getEndPage() && r.dataPage < hole.end)
				})
				invariants.Assert(!isPunched, "a hole covers live fragment %s at %+v", r.id, r.location)
			}
			return false, err
		})
	}
}

// assertLogsAreObsolete checks invariant 5 for the delete logs that a checkpoint will remove.
func (m *maintainer) assertLogsAreObsolete(logNumbers []uint32) {
	invariants.Assert(len(m.punchedSegments) == 0 && !m.hasUnsyncedUnlinks,
		"a checkpoint begins with unsynced unlinks, or holes in segments %v", m.punchedSegments)
	for segmentID, pending := range m.deadSpace {
		invariants.Assert(pending.logNumber != notLogged && !slices.Contains(logNumbers, pending.logNumber),
			"the dead space of segment %d needs delete log %d, but logs %v are removed",
			segmentID, pending.logNumber, logNumbers)
	}
}
