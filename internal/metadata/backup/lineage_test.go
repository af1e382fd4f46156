package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const generationGap = 1 << 40

// recoverFrom returns the recovery that follows previous, and continues after sourceIndex.
func recoverFrom(previous *protocol.Recovery, sourceIndex uint64, isConfirmed bool) *protocol.Recovery {
	return &protocol.Recovery{
		FirstIndex: previous.GetFirstIndex() + generationGap, SurveyedIndex: sourceIndex, SourceIndex: sourceIndex,
		IsConfirmed: isConfirmed, Predecessors: previous.ListPredecessors(),
	}
}

func TestCopyIsComparedWithTheRecoveriesThatThePresentStateDescendsFrom(t *testing.T) {
	first := recoverFrom(nil, 100, false)
	repeated := recoverFrom(first, 200, true)
	latest := recoverFrom(repeated, repeated.FirstIndex+50, false)
	for index, expected := range map[uint64][2]bool{
		150:                      {false, false},
		201:                      {true, true},
		first.FirstIndex + 1:     {true, true},
		repeated.FirstIndex + 50: {false, false},
		repeated.FirstIndex + 51: {true, false},
		latest.FirstIndex + 1:    {false, false},
	} {
		copied := Group{Index: index}
		require.Equal(t, expected[0], copied.HasEntriesOutside(latest.ListLineage(false)), "index %d", index)
		require.Equal(t, expected[1], copied.HasEntriesOutside(latest.ListLineage(true)), "index %d", index)
	}
}

func TestCopyBeforeAForgottenRecoveryCountsAsOmitted(t *testing.T) {
	recovery := recoverFrom(nil, 100, true)
	for range 40 {
		recovery = recoverFrom(recovery, recovery.FirstIndex+10, true)
		require.True(t, Group{Index: 101}.HasEntriesOutside(recovery.ListLineage(false)))
		require.False(t, Group{Index: recovery.SourceIndex}.HasEntriesOutside(recovery.ListLineage(false)))
	}
	require.Len(t, recovery.Predecessors, 16)
}

func TestInterruptedRecoveriesDisplaceNoAncestor(t *testing.T) {
	recovery := recoverFrom(nil, 100, true)
	sourceIndex := recovery.FirstIndex + 10
	for range 40 {
		recovery = recoverFrom(recovery, sourceIndex, false)
		require.True(t, Group{Index: 101}.HasEntriesOutside(recovery.ListLineage(true)))
		require.False(t, Group{Index: 100}.HasEntriesOutside(recovery.ListLineage(false)))
	}
	require.Len(t, recovery.Predecessors, 16)
}
