package objectio

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

func TestPacksOfASlowSourceShareExtraReaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slotCount, memberCount, latency = 9, 30, 10 * time.Millisecond
		plan := PackPlan{Entries: make([]PackEntry, memberCount)}
		plan.readers = &packReaders{extraSlots: semaphore.NewWeighted(slotCount)}
		var mutex sync.Mutex
		var activeCount, maxActiveCount int
		addActive := func(count int) {
			mutex.Lock()
			defer mutex.Unlock()
			activeCount += count
			maxActiveCount = max(maxActiveCount, activeCount)
		}
		read := func(context.Context, PackEntry, []byte, *PutOptions) (Checksum, error) {
			addActive(1)
			defer addActive(-1)
			time.Sleep(latency)
			return Checksum{}, nil
		}
		// Only the first read of the first pack is alone.
		for _, expectedRoundCount := range []time.Duration{4, 3} {
			startTime := time.Now()
			pack, err := BuildPack(t.Context(), plan, read)
			require.NoError(t, err)
			require.NotNil(t, pack.Members[memberCount-1])
			pack.Release()
			require.Equal(t, expectedRoundCount*latency, time.Since(startTime))
		}
		require.Equal(t, 1+slotCount, maxActiveCount)
	})
}
