package metadata

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestDeleteRequestsPerDisk(t *testing.T) {
	const tickCount, diskCount = 100, 240
	for name, test := range map[string]struct {
		timerMs, freeBytes, fragmentCount uint64
		state                             protocol.State
		expectedCount                     int
	}{
		"default timers": {timerMs: 300_000, freeBytes: 50, expectedCount: 4},
		"long timers":    {timerMs: 3_600_000, freeBytes: 50, expectedCount: 4},
		"short timers":   {timerMs: 10_000, freeBytes: 50, expectedCount: tickCount},
		"nearly full":    {timerMs: 300_000, freeBytes: 9, expectedCount: tickCount},
		"draining": {timerMs: 300_000, freeBytes: 50, state: protocol.State_STATE_DRAINING,
			expectedCount: tickCount},
		"full batch": {timerMs: 300_000, freeBytes: 50, fragmentCount: deleteBatchFragments, expectedCount: tickCount},
	} {
		synctest.Test(t, func(t *testing.T) {
			settings := &protocol.Settings{ReadLeaseMs: test.timerMs, StageTimeoutMs: test.timerMs}
			schedule := newDeleteSchedule()
			countsByTick := make([]int, 1+tickCount)
			totalCount := 0
			for tickIndex := range countsByTick {
				for diskID := range protocol.DiskID(diskCount) {
					disk := &protocol.Disk{Id: diskID, State: test.state, CapacityBytes: 100, FreeBytes: test.freeBytes}
					if schedule.admitRequest(settings, disk, test.fragmentCount) {
						countsByTick[tickIndex]++
						totalCount++
					}
				}
				time.Sleep(getTickInterval(settings))
			}
			require.Equal(t, diskCount, countsByTick[0], "%s: an idle disk's first deletes do not wait", name)
			require.Equal(t, (1+test.expectedCount)*diskCount, totalCount, name)
			meanCount := test.expectedCount * diskCount / tickCount
			require.LessOrEqual(t, slices.Max(countsByTick[1:]), 2*meanCount, name)
		})
	}
}
