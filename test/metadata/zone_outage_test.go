package metadata_test

import (
	"bytes"
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// The zone's first server stores its fragment, and the others are silent from then on. Only the client is cut off, so
// the map marks no server down. The timeout is in simulated time.
func TestPutLeavesAZoneThatFailsAfterItsFirstAnswer(t *testing.T) {
	configure := func(options *simcluster.Options) {
		useThreeZones(options)
		options.StorageCount = 60
		options.MetadataCount = 3
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		zoneHosts := listHostNames(f.listZoneServers("zone-1")[1:]...)
		clientConfig := f.NewClientConfig("writer")
		dial := clientConfig.Dial
		var outage sync.Once
		clientConfig.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			host, _, _ := net.SplitHostPort(address)
			index := slices.Index(zoneHosts, host)
			if index >= 0 {
				outage.Do(func() {
					f.separateHosts([]string{"writer"}, slices.Concat(zoneHosts[:index], zoneHosts[index+1:]))
				})
			}
			return dial(ctx, address)
		}
		store, err := client.New(clientConfig)
		require.NoError(t, err)
		defer store.Close()

		content := bytes.NewReader(make([]byte, 200_000))
		_, err = store.Put(f.newContext(2*time.Second), bucketName, "key", content, client.PutOptions{})
		require.NoError(t, err)
		zoneHolders := slices.DeleteFunc(f.listStripeNodes("key"), func(name string) bool {
			return getZone(name) != "zone-1"
		})
		require.Len(t, zoneHolders, 1)
	})
}
