package connlimit_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/connlimit"
)

func TestBudgetBoundsItsReserve(t *testing.T) {
	budget := connlimit.NewBudget[int](640)
	// The second pass sees whether Release has restored everything.
	for range 2 {
		var reservations []connlimit.Reservation[int]
		heldAmounts := make([]int64, 10)
		for holder := range heldAmounts {
			for range 1000 {
				acquired, isAcquired := budget.TryAcquire(holder, 1)
				if isAcquired {
					heldAmounts[holder] = acquired.HeldAmount
					reservations = append(reservations, acquired)
				}
			}
		}
		require.Equal(t, []int64{640, 10, 10, 10, 10, 10, 10, 10, 10, 0}, heldAmounts)
		for _, held := range reservations {
			held.Release()
		}
	}
}
