package metadata_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// TestPollCost prints the packets and latencies of stats and inline puts, in the ratio of the peak workload.
func TestPollCost(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.StorageCount = 12
		options.Settings.ShardCount = 24
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		time.Sleep(20 * time.Second)
		var stores []*client.Client
		for index := range 64 {
			stores = append(stores, f.NewClient(fmt.Sprint("client-", index)))
			for keyIndex := range 24 {
				_, _ = stores[index].Stat(t.Context(), bucketName, fmt.Sprint("key-", keyIndex))
			}
		}
		for keyIndex := range 200 {
			f.putObject(fmt.Sprint("key-", keyIndex), 100)
		}
		f.Network.SetDefaultDelay(125 * time.Microsecond)
		var metadataCount, storageCount atomic.Int64
		for _, node := range append(f.listMetadataNodes(), f.ListNodes(config.RoleStorage)...) {
			f.Network.SetPacketRate(node.Config.Name, 100_000_000)
		}
		f.Network.ExemptPackets(func(_, to string, _ []byte) bool {
			if strings.HasPrefix(to, config.RoleMetadata) {
				metadataCount.Add(1)
			} else {
				storageCount.Add(1)
			}
			return true
		})
		const rate, seconds = 36_000, 0.25
		var mutex sync.Mutex
		latencies := map[bool][]time.Duration{}
		var operations sync.WaitGroup
		for range int(rate * seconds) {
			time.Sleep(time.Duration(rand.ExpFloat64() * float64(time.Second) / rate))
			operations.Go(func() {
				store, key, isPut := stores[rand.IntN(len(stores))], fmt.Sprint("key-", rand.IntN(200)), rand.IntN(19) < 4
				startTime := time.Now()
				var err error
				if isPut {
					_, err = store.Put(t.Context(), bucketName, key, strings.NewReader("data"), client.PutOptions{})
				} else {
					_, err = store.Stat(t.Context(), bucketName, key)
				}
				assert.NoError(t, err)
				mutex.Lock()
				defer mutex.Unlock()
				latencies[isPut] = append(latencies[isPut], time.Since(startTime))
			})
		}
		operations.Wait()
		getMedian := func(values []time.Duration) time.Duration { return slices.Sorted(slices.Values(values))[len(values)/2] }
		witnessCount := len(f.listWitnessNodes())
		fmt.Printf("RESULT %d witnesses; packets/s into a metadata server %.0f, a witness %.0f; p50 stat %v, put %v\n",
			witnessCount, float64(metadataCount.Load())/3/seconds,
			float64(storageCount.Load())/float64(witnessCount)/seconds, getMedian(latencies[false]), getMedian(latencies[true]))
	})
}
