package shard

import (
	"cmp"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A shard with full disks refuses every commit, so each put leaves an attempt to abort, and a row for each would
// exhaust the reserve. Such a shard aborts ranges of issue times instead, in constant space. A range only grows,
// so dead stays final. The other pending attempts in a range must be staged again.

// maxAbortedRangeCount lets a range from a wrong clock stay separate, so that the present is not aborted with it.
const maxAbortedRangeCount = 8

func (t *transaction) applyAbortAttempts(abort *protocol.AbortAttempts) {
	usesRanges := abort.IsDiskFull && (t.getRevision() >= protocol.Revision2)
	for _, attemptID := range abort.AttemptIds {
		issuedUnixMs := decodeUnixMilli(attemptID)
		switch {
		case !usesRanges || (issuedUnixMs > t.command.LeaderUnixMs):
			t.abortAttempt(attemptID)
		case t.isAttemptPending(attemptID):
			t.state.AbortedRanges = addAbortedTime(t.state.AbortedRanges, issuedUnixMs)
		}
	}
	if usesRanges {
		t.saveState()
	}
}

// addAbortedTime adds a time that is in none of the sorted ranges. Above the limit, it merges the closest two.
func addAbortedTime(ranges []*row.TimeRange, unixMs int64) []*row.TimeRange {
	ranges = append(ranges, &row.TimeRange{FirstUnixMs: unixMs, LastUnixMs: unixMs})
	slices.SortFunc(ranges, func(a, b *row.TimeRange) int { return cmp.Compare(a.FirstUnixMs, b.FirstUnixMs) })
	if len(ranges) <= maxAbortedRangeCount {
		return ranges
	}
	computeGap := func(index int) int64 { return ranges[index].FirstUnixMs - ranges[index-1].LastUnixMs }
	closestIndex := 1
	for index := 2; index < len(ranges); index++ {
		if computeGap(index) < computeGap(closestIndex) {
			closestIndex = index
		}
	}
	ranges[closestIndex-1].LastUnixMs = ranges[closestIndex].LastUnixMs
	return slices.Delete(ranges, closestIndex, closestIndex+1)
}

// isIssueTimeFenced reports whether an attempt without a row is dead.
func isIssueTimeFenced(state *row.State, issuedUnixMs int64) bool {
	if issuedUnixMs < state.HorizonUnixMs {
		return true
	}
	return slices.ContainsFunc(state.AbortedRanges, func(aborted *row.TimeRange) bool {
		return (aborted.FirstUnixMs <= issuedUnixMs) && (issuedUnixMs <= aborted.LastUnixMs)
	})
}
