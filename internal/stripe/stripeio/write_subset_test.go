package stripeio

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestLightClientKeepsASubsetAndRotatesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const largeServerCount, fragmentCount, stripesPerRotation = 20, 3, maxBytesPerServer / minChargedBytes
		writes := newWriteSubset()
		previous := writes.getCurrentSubset()
		for stripeIndex := range 3 * stripesPerRotation {
			subset := writes.takeSubset(largeServerCount, fragmentCount, 1)
			require.NotNil(t, subset)
			isRotationDue := (stripeIndex > 0) && (stripeIndex%stripesPerRotation == 0)
			for index := range subset {
				require.Equal(t, isRotationDue && (index < fragmentCount), subset[index] != previous[index])
			}
			previous = subset
			time.Sleep(4 * time.Second)
		}
	})
}

func TestRetryLeavesAnOverloadedServerOfTheSubset(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		const largeServerCount, stripeCount, stripeBytes = 240, 50, 128 << 10
		// Only a large cluster has a subset.
		f.transfer.getPickers().serverCount = largeServerCount
		first, data := f.stageData(stripeBytes)
		// Each replacement is drawn with the seed of the last fragment.
		overloadedDiskID := first.DiskIds[len(first.DiskIds)-1]
		f.update(func() { f.failures[overloadedDiskID] = protocol.Errorf(protocol.Code_OVERLOADED, "injected") })
		var stagings errgroup.Group
		startTime := time.Now()
		for range stripeCount {
			stagings.Go(func() error {
				_, err := f.transfer.Stage(f.t.Context(), protocol.NewAttemptID(1, 1, time.Now()), data)
				return err
			})
		}
		require.NoError(f.t, stagings.Wait())
		require.Less(f.t, time.Since(startTime), 4*time.Second)
	})
}
