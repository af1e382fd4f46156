package faults

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/test/history"
)

// The orphan check limits only the age of each orphan, so it accepts moves that never end.
func TestSimulatedFragmentMovesEnd(t *testing.T) {
	if testing.Short() {
		t.Skip("it is too long for the race detector")
	}
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options := newOptions(t, *firstSeed)
		options.Duration = time.Minute
		options.FaultKinds = []string{"storage-change", "empty-disk", "lost-files", "drain-disk", "relabel"}
		options.checkHealedCluster = func(n *nemesis) { waitForEndOfMoves(t, n) }
		simulateFaults(t, options, shortLease)
	})
}

// waitForEndOfMoves requires several consecutive cycles of the rebalancer in which no fragment moves.
func waitForEndOfMoves(t *testing.T, n *nemesis) {
	// In timeout, an endless rebalance moves about as many fragments as the workload has stored.
	const idleCycleCount, timeout = 4, 15 * time.Minute
	idleDuration := idleCycleCount * n.settings.RepairDelay.Duration
	movedCount, lastMoveTime := countMovedFragments(t, n), time.Now()
	n.waitUntil(history.Healing, timeout, func(context.Context) error {
		currentCount := countMovedFragments(t, n)
		if currentCount != movedCount {
			movedCount, lastMoveTime = currentCount, time.Now()
		}
		if time.Since(lastMoveTime) < idleDuration {
			return fmt.Errorf("%d fragments have moved, the last within %s", movedCount, idleDuration)
		}
		return nil
	})
	t.Logf("%d fragments have moved", movedCount)
}

// countMovedFragments sums the moves of every purpose since the start of each metadata server.
func countMovedFragments(t *testing.T, n *nemesis) (movedCount int) {
	for _, server := range n.listHosts(config.RoleMetadata) {
		unwrapped := server.machine
		audited, isAudited := unwrapped.(*auditedMachine)
		if isAudited {
			unwrapped = audited.machine
		}
		families, err := unwrapped.(*simulatedMachine).node.GetRunning().Metrics().Gather()
		require.NoError(t, err)
		for _, family := range families {
			if family.GetName() != "cpstore_metadata_repair_fragments_total" {
				continue
			}
			for _, series := range family.Metric {
				movedCount += int(series.GetCounter().GetValue())
			}
		}
	}
	return movedCount
}
