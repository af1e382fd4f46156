package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestDamageFoundDuringCountKeepsReportIncomplete(t *testing.T) {
	const reachableID, unreachableID = 1, 2
	l := &leader{suspectDisks: diskSet{reachableID: true, unreachableID: true}, report: &protocol.RepairReport{}}
	l.Service = &Service{}
	l.topology.Store(&topology{health: map[protocol.DiskID]diskHealth{unreachableID: {isUnreachable: true}}})

	l.takeReachableSuspects()
	l.recountRenewedSuspectsLocked(diskSet{})
	require.False(t, l.report.IsCountIncomplete)

	l.addSuspects(diskSet{reachableID: true})
	l.recountRenewedSuspectsLocked(diskSet{reachableID: true})
	require.False(t, l.report.IsCountIncomplete, "the count has found that damage itself")
	l.recountRenewedSuspectsLocked(diskSet{})
	require.True(t, l.report.IsCountIncomplete)
}
