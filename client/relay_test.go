package client_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
)

func TestRelayMergesLookupsAndNeverReturnsAnOldVersion(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		const readerCount, readCount = 40, 50
		clientConfig := f.NewClientConfig("reader")
		clientConfig.RelayHotKeys = true
		reader, err := client.New(clientConfig)
		require.NoError(t, err)
		defer reader.Close()
		for range 2 {
			_, err = reader.Stat(f.ctx, bucket, "key")
			require.ErrorIs(t, err, client.ErrNotFound)
		}
		// Replies between the servers are slow, so a write can finish while a relayed lookup's reply is in transit.
		servers := f.ListNodes(config.RoleMetadata)
		for _, server := range servers[1:] {
			f.Network.SetDelay(server.Config.Name, servers[0].Config.Name, 20*time.Millisecond)
			f.Network.SetDelay(servers[0].Config.Name, server.Config.Name, 3*time.Millisecond)
		}
		f.Network.SetDefaultDelay(time.Millisecond)
		var committedVersion atomic.Uint64
		write := func() {
			f.putData("key", []byte("content"))
			info, err := f.store.Stat(f.ctx, bucket, "key")
			require.NoError(t, err)
			committedVersion.Store(info.Version)
		}
		write()
		var readers sync.WaitGroup
		var finishedCount atomic.Int64
		for index := range readerCount {
			readers.Go(func() {
				defer finishedCount.Add(1)
				for range readCount {
					time.Sleep(time.Duration(index%7) * time.Millisecond)
					minVersion := committedVersion.Load()
					info, err := reader.Stat(f.ctx, bucket, "key")
					assert.NoError(t, err)
					assert.GreaterOrEqual(t, info.Version, minVersion)
				}
			})
		}
		for finishedCount.Load() < readerCount {
			write()
		}
		readers.Wait()
		time.Sleep(2 * time.Second)
		status, err := f.GetStatus()
		require.NoError(t, err)
		var lookupCount uint64
		for _, node := range status.Details.Nodes {
			lookupCount += node.GetActivity().GetLookupCount()
		}
		require.Less(t, lookupCount, uint64(readerCount*readCount/2))

		servers[1].PowerOff()
		for range 20 {
			_, err = reader.Stat(f.ctx, bucket, "key")
			require.NoError(t, err)
		}
	})
}
