package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRemovalFilterHasNoFalseNegativesAndFewFalsePositives(t *testing.T) {
	const rowCount = 1000
	filter := newRemovalFilter(6, 64)
	countMatches := func(period uint64, prefix string) (matchCount int) {
		for index := range rowCount {
			if filter.mayHaveRow(period, fmt.Appendf(nil, "%s/%d/%d", prefix, period, index)) {
				matchCount++
			}
		}
		return matchCount
	}
	require.Equal(t, rowCount, countMatches(5, "loaded"))

	var addedPeriods []uint64
	for _, period := range []uint64{6, 7, 8, 11, 9} {
		for index := range rowCount {
			filter.addRow(period, fmt.Appendf(nil, "removed/%d/%d", period, index))
		}
		addedPeriods = append(addedPeriods, period)
		for _, addedPeriod := range addedPeriods {
			require.Equal(t, rowCount, countMatches(addedPeriod, "removed"), "period %d after %d", addedPeriod, period)
		}
		if period != 9 {
			require.Less(t, countMatches(period, "absent"), rowCount/20, "period %d", period)
		}
		require.Zero(t, countMatches(12, "absent"))
	}
}
