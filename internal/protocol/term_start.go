package protocol

import (
	"cmp"
	"slices"
)

// MaxTermStarts bounds the term starts that are saved for a shard.
const MaxTermStarts = 4096

// ExcludesEntry reports whether s proves that the log entry with term and index can never be committed.
func (s *TermStart) ExcludesEntry(term, index uint64) bool {
	isTermSkipped := (s.PreviousTerm != 0) && (term > s.PreviousTerm)
	return (term < s.Term) && ((index >= s.Index) || isTermSkipped)
}

// MergeTermStarts returns the earliest entry of each of the latest terms of a group, in descending order.
func MergeTermStarts(saved, added []*TermStart) []*TermStart {
	starts := slices.Concat(saved, added)
	slices.SortFunc(starts, func(a, b *TermStart) int {
		return cmp.Or(
			cmp.Compare(b.Term, a.Term), cmp.Compare(a.Index, b.Index), cmp.Compare(b.PreviousTerm, a.PreviousTerm),
		)
	})
	starts = slices.CompactFunc(starts, func(a, b *TermStart) bool { return a.Term == b.Term })
	return starts[:min(len(starts), MaxTermStarts)]
}
