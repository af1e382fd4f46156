package faults

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// The few seeds of the other tests draw only some kinds, and other ones whenever a kind is added.
func TestEachKindOfFaultIsInjected(t *testing.T) {
	if testing.Short() {
		t.Skip("it is too long for the race detector")
	}
	t.Parallel()
	const partCount = 4
	for partIndex := range partCount {
		t.Run(fmt.Sprintf("part=%d", partIndex), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				options := newOptions(t, findTieredSeed(*firstSeed))
				options.FaultKinds = nil
				for index, kind := range listRoundKinds() {
					if index%partCount == partIndex {
						options.FaultKinds = append(options.FaultKinds, kind)
					}
				}
				report := simulateFaults(t, options, shortLease)
				for _, kind := range options.FaultKinds {
					require.Positive(t, report.FaultCounts[kind], "rounds with the fault %s", kind)
				}
			})
		})
	}
}

// No other test runs this kind without a mutant, whose violation would prove nothing if the unchanged code had one.
func TestSimulatedHiddenSuccessor(t *testing.T) {
	if testing.Short() {
		t.Skip("it is too long for the race detector")
	}
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options := newOptions(t, *firstSeed)
		options.Duration = 30 * time.Second
		options.FaultKinds = []string{hiddenSuccessorKind}
		report := simulateFaults(t, options, shortLease)
		require.Positive(t, report.FaultCounts[hiddenSuccessorKind])
	})
}

// findTieredSeed returns the lowest seed from minSeed whose topology has flash and mounted disks.
func findTieredSeed(minSeed uint64) uint64 {
	options := Options{Seed: minSeed}
	for !options.getTopology().hasFlash {
		options.Seed++
	}
	return options.Seed
}
