package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTermStartExcludesOnlyUncommittedEntries(t *testing.T) {
	start := &TermStart{Term: 5, Index: 10, PreviousTerm: 3}
	require.False(t, start.ExcludesEntry(3, 9))
	require.False(t, start.ExcludesEntry(5, 10))
	require.False(t, start.ExcludesEntry(6, 11))
	require.True(t, start.ExcludesEntry(3, 10))
	require.True(t, start.ExcludesEntry(4, 9))
	start.PreviousTerm = 0
	require.False(t, start.ExcludesEntry(4, 9))
}

func TestMergeKeepsEarliestEntryOfLatestTerms(t *testing.T) {
	var saved, added []*TermStart
	for term := uint64(MaxTermStarts + 1); term > 0; term-- {
		saved = append(saved, &TermStart{Term: term, Index: 10 * term})
		added = append(added, &TermStart{Term: term, Index: 10*term + 5})
	}
	require.Equal(t, saved[:MaxTermStarts], MergeTermStarts(saved, added))
}
