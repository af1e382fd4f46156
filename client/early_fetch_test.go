package client_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testutil"
)

func (f *fixture) useEarlyFetch() {
	clientConfig := f.NewClientConfig("client")
	clientConfig.EarlyFetch = true
	store, err := client.New(clientConfig)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = store.Close() })
	f.store = store
}

func TestEarlyFetchSavesOneRoundTrip(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		const roundTrip = 2500 * time.Microsecond
		data := testutil.GenerateBytes(smallSize)
		f.putData("key", data)
		hosts := []string{"client"}
		for _, node := range f.ListNodes("") {
			for _, host := range hosts {
				f.Network.SetDelay(host, node.Config.Name, roundTrip/2)
				f.Network.SetDelay(node.Config.Name, host, roundTrip/2)
			}
			hosts = append(hosts, node.Config.Name)
		}
		// The minimum excludes the gets that connect, or that wait for another confirmation round.
		measureGet := func() time.Duration {
			minLatency := time.Hour
			for range 10 {
				start := time.Now()
				f.requireContent("key", data)
				minLatency = min(minLatency, time.Since(start))
			}
			return minLatency
		}
		require.Equal(t, 3*roundTrip, measureGet())
		f.useEarlyFetch()
		require.Equal(t, 2*roundTrip, measureGet())
	})
}

func TestEarlyFetchReadsEveryLayoutAndRange(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.useEarlyFetch()
		_, err := f.store.Get(f.ctx, bucket, "key", client.GetOptions{})
		require.ErrorIs(t, err, client.ErrNotFound)
		for _, size := range []int{2, smallSize, 256 << 10, 256<<10 + 1} {
			data := testutil.GenerateBytes(size)
			f.putData("key", data)
			f.requireContent("key", data)
			reader := f.openObject("key", client.GetOptions{})
			time.Sleep(time.Second)
			require.NoError(t, reader.SetRange(client.Range{Offset: 1}))
			requireRemainder(t, reader, data[1:])
			require.NoError(t, reader.Close())
			require.NoError(t, f.openObject("key", client.GetOptions{}).Close())
		}
	})
}

func TestEarlyFetchIgnoresHintOfDeposedLeader(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.useEarlyFetch()
		f.putData("key", testutil.GenerateBytes(smallSize))
		leader := f.getShardLeader("key")
		// The hint arrives at once. The confirmed lookup waits for an election, and for the overwrite.
		for _, node := range f.ListNodes(config.RoleMetadata) {
			if node != leader {
				f.Network.Block(leader.Config.Name, node.Config.Name)
				f.Network.Block(node.Config.Name, leader.Config.Name)
				f.Network.SetDelay("client", node.Config.Name, 2*time.Second)
			}
		}
		data, putError := testutil.GenerateBytes(smallSize), make(chan error)
		writer := f.newClient("writer")
		go func() {
			_, err := writer.Put(f.ctx, bucket, "key", bytes.NewReader(data), client.PutOptions{})
			putError <- err
		}()
		ctx, cancel := context.WithTimeout(f.ctx, time.Minute)
		defer cancel()
		reader, err := f.store.Get(ctx, bucket, "key", client.GetOptions{})
		require.NoError(t, <-putError)
		require.NoError(t, err)
		defer reader.Close()
		requireRemainder(t, reader, data)
	})
}
