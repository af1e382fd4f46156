package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOrphanTrackerDatesTheOldestOrphan(t *testing.T) {
	var tracker orphanTracker
	aborted, leaked := orphan{diskID: 1}, orphan{diskID: 2}
	for index, scan := range []struct {
		orphans              []orphan
		expectedOldestOffset time.Duration
	}{
		{[]orphan{aborted, {diskID: 10}}, 0},
		{[]orphan{{diskID: 11}, aborted}, 0},
		{[]orphan{{diskID: 12}}, 2 * time.Second},
		{[]orphan{{diskID: 13}, leaked}, 3 * time.Second},
		{[]orphan{{diskID: 14}, leaked}, 3 * time.Second},
		{[]orphan{leaked, {diskID: 15}}, 3 * time.Second},
	} {
		tracker.recordScan(time.Duration(index+1)*time.Second, scan.orphans)
		require.Equal(t, scan.expectedOldestOffset, tracker.oldestOffset, "scan %d", index)
	}
}
