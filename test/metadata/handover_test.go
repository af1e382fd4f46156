package metadata_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

func TestLeaderTransferCostsClientsOnlyRoundTrips(t *testing.T) {
	const roundTripTime = 2 * time.Millisecond
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.waitForPreferredLeaders()
		f.putObject("hot", 10)
		leader := f.GetLeader(f.computeShardID("hot"))
		f.Network.SetDefaultDelay(roundTripTime / 2)

		maxLatencies := make([]time.Duration, 16)
		var stops []func()
		for index := range maxLatencies {
			store := f.NewClient(fmt.Sprintf("client-%d", index))
			// This connects the client to every metadata server.
			for keyIndex := range 20 {
				_, err := store.Stat(t.Context(), bucketName, fmt.Sprint(keyIndex))
				require.ErrorIs(t, err, client.ErrNotFound)
			}
			stops = append(stops, f.startRepeating(time.Duration(5000+137*index)*time.Microsecond, func() {
				startTime := time.Now()
				var err error
				if index%2 == 0 {
					_, err = store.Put(t.Context(), bucketName, "hot", &bytes.Reader{}, client.PutOptions{})
				} else {
					_, err = store.Stat(t.Context(), bucketName, "hot")
				}
				assert.NoError(t, err)
				maxLatencies[index] = max(maxLatencies[index], time.Since(startTime))
			}))
		}
		require.NoError(t, leader.Shutdown())
		time.Sleep(100 * time.Millisecond)
		for _, stop := range stops {
			stop()
		}
		require.Less(t, slices.Max(maxLatencies), 15*roundTripTime)
	})
}
