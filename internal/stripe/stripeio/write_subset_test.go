package stripeio

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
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
