package repair

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestAdoptionRunsWhileRepairsAndRewritesHoldEverySlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := &Service{
			rebuildSlots: semaphore.NewWeighted(rebuildCapacity), rewriteSlots: semaphore.NewWeighted(rebuildCapacity),
			adoptionSlots: semaphore.NewWeighted(rebuildCapacity),
		}
		service.topology.Store(&topology{rebuildWeight: rebuildCapacity})
		require.True(t, service.rebuildSlots.TryAcquire(rebuildCapacity))
		require.True(t, service.rewriteSlots.TryAcquire(rebuildCapacity))
		isChangedByID := map[protocol.AttemptID]bool{{1}: true, {2}: false, {3}: true}
		adopt := func(_ protocol.AttemptID, isChanged bool) (bool, error) { return isChanged, nil }
		l := &leader{replica: replica{Service: service}}
		changedCount, err := runAdoptions(t.Context(), l, isChangedByID, adopt)
		require.NoError(t, err)
		require.Equal(t, 2, changedCount, "an unchanged stripe must start no count, which would repeat the search")
	})
}
