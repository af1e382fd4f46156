package metadata_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// useLargeZones gives each zone more servers than a few operations contact.
func useLargeZones(options *simcluster.Options) {
	useThreeZones(options)
	options.StorageCount = 60
	options.MetadataCount = 3
}

// The zone's first server stores its fragment, and the others are silent from then on. Only the client is cut off, so
// the map marks no server down. The timeout is in simulated time.
func TestPutLeavesAZoneThatFailsAfterItsFirstAnswer(t *testing.T) {
	runSimulation(t, useLargeZones, func(t *testing.T, f *fixture) {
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
		require.Equal(t, 1, f.countClientFragments("key", func() {
			_, err = store.Put(f.newContext(2*time.Second), bucketName, "key", content, client.PutOptions{})
			require.NoError(t, err)
		}))
	})
}

func TestOperationsAvoidASilentZoneUntilItAnswersAProbe(t *testing.T) {
	runSimulation(t, useLargeZones, func(t *testing.T, f *fixture) {
		f.putFullStripes("before-", 20)
		putAndCountZoneFragments := func(key string) int {
			return f.countClientFragments(key, func() { f.putObject(key, 200_000) })
		}
		zoneHosts := listHostNames(f.listZoneServers("zone-1")[1:]...)
		f.separateHosts([]string{"client"}, zoneHosts)
		f.putObject("first", 200_000)

		hedgeCount := f.store.GetStats().HedgeCount
		f.requireContents()
		for index := range 30 {
			require.Zero(t, putAndCountZoneFragments(fmt.Sprint("during-", index)))
			time.Sleep(100 * time.Millisecond)
		}
		require.Equal(t, hedgeCount, f.store.GetStats().HedgeCount)

		// The silence lasts 2 s without operations, so only a probe can end it.
		f.Network.Heal()
		time.Sleep(time.Second)
		require.Equal(t, 2, putAndCountZoneFragments("after"))
	})
}

func TestIdleClientStopsProbingASilentZone(t *testing.T) {
	runSimulation(t, useLargeZones, func(t *testing.T, f *fixture) {
		f.separateHosts([]string{"client"}, listHostNames(f.listZoneServers("zone-1")[1:]...))
		f.putObject("key", 200_000)
		time.Sleep(10 * time.Second)
		dialCount := f.store.GetStats().DialCount
		time.Sleep(10 * time.Second)
		require.Equal(t, dialCount, f.store.GetStats().DialCount)
	})
}
