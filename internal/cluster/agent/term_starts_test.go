package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestMergeKeepsEarliestEntryOfLatestTerms(t *testing.T) {
	saved := []*protocol.TermStart{{GroupId: 1, Term: 1, Index: 1}}
	var added []*protocol.TermStart
	for term := range uint64(maxTermStartsPerGroup + 1) {
		saved = append(saved, &protocol.TermStart{Term: term, Index: 10 * term})
		added = append(added, &protocol.TermStart{Term: term, Index: 10*term + 5})
	}
	merged := mergeTermStarts(saved, added)
	require.Len(t, merged, maxTermStartsPerGroup+1)
	require.ElementsMatch(t, append(saved[2:], saved[0]), merged)
}
