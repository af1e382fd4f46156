package faults

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSimulatedGrowth(t *testing.T) {
	if testing.Short() {
		t.Skip("it is too long for the race detector")
	}
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options := newOptions(t, *firstSeed)
		options.Duration = 3 * time.Minute
		options.Grows = true
		report := simulateFaults(t, options, shortLease)
		require.Positive(t, report.FaultCounts["(redundancy raised)"])
		require.Positive(t, report.FaultCounts["(redundancy lowered)"])
	})
}
