package objectio

import (
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

func TestSlowVisitsBecomeConcurrent(t *testing.T) {
	const positionCount, slotCount = 64, 15
	synctest.Test(t, func(t *testing.T) {
		extraVisitors := semaphore.NewWeighted(slotCount)
		countRounds := func(extraVisitors *semaphore.Weighted) int {
			visitCounts, startTime := make([]int, positionCount), time.Now()
			require.NoError(t, visitPositions(positionCount, extraVisitors, func(position int) error {
				time.Sleep(slowVisitDuration)
				visitCounts[position]++
				return nil
			}))
			require.Equal(t, slices.Repeat([]int{1}, positionCount), visitCounts)
			return int(time.Since(startTime) / slowVisitDuration)
		}
		require.Equal(t, positionCount, countRounds(nil))
		// The rounds have 1, 2, 4, 8, 16, 16, 16 and 1 visits.
		require.Equal(t, 8, countRounds(extraVisitors))
		require.True(t, extraVisitors.TryAcquire(slotCount))
	})
}

func TestFailedVisitEndsAllVisitors(t *testing.T) {
	const positionCount = 64
	for failedPosition := range 7 {
		synctest.Test(t, func(t *testing.T) {
			var startedCount, endedCount atomic.Int64
			err := visitPositions(positionCount, semaphore.NewWeighted(positionCount), func(position int) error {
				startedCount.Add(1)
				defer endedCount.Add(1)
				time.Sleep(slowVisitDuration)
				if position == failedPosition {
					return io.ErrShortWrite
				}
				return nil
			})
			require.ErrorIs(t, err, io.ErrShortWrite)
			require.Equal(t, startedCount.Load(), endedCount.Load())
			require.Less(t, startedCount.Load(), int64(16))
		})
	}
}
