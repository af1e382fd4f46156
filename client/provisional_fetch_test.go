package client_test

import (
	"bytes"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const roundTrip = 2500 * time.Microsecond

// setRoundTrip delays every link, and lets the leader of "key" measure its confirmation rounds.
func (f *fixture) setRoundTrip(duration time.Duration) {
	f.Network.SetDefaultDelay(duration / 2)
	for range 100 {
		_, _ = f.store.Stat(f.ctx, bucket, "key")
	}
}

func (f *fixture) countProvisionalReplies() (count float64) {
	for _, node := range f.ListNodes(config.RoleMetadata) {
		count += testutil.ReadMetric(f.t, node.GetRunning().Metrics(), "cpstore_metadata_provisional_replies_total")
	}
	return count
}

func TestSmallGetTakesTwoRoundTrips(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		// The minimum excludes the gets that connect, or that wait for another confirmation round.
		measureGet := func(options client.GetOptions, expected []byte) time.Duration {
			minLatency := time.Hour
			for range 10 {
				start := time.Now()
				reader := f.openObject("key", options)
				requireRemainder(t, reader, expected)
				require.NoError(t, reader.Close())
				minLatency = min(minLatency, time.Since(start))
			}
			return minLatency
		}
		data := testutil.GenerateBytes(1 << 20)
		f.putData("key", data[:smallSize])
		f.setRoundTrip(roundTrip)
		require.Equal(t, 2*roundTrip, measureGet(client.GetOptions{}, data[:smallSize]))
		f.putData("key", data)
		options := client.GetOptions{Range: &client.Range{Offset: 300_000, Length: 1000}}
		require.Equal(t, 2*roundTrip, measureGet(options, data[300_000:301_000]))
	})
}

func TestNoProvisionalReplyOnFastNetworkOrCongestedLeader(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		data := testutil.GenerateBytes(smallSize)
		f.putData("key", data)
		f.setRoundTrip(100 * time.Microsecond)
		f.requireContent("key", data)
		require.Zero(t, f.countProvisionalReplies(), "on a fast network")

		f.setRoundTrip(20 * time.Millisecond)
		var stats sync.WaitGroup
		// More lookups would fill the client's window, and the get would wait there until they are answered.
		for range 48 {
			stats.Go(func() { _, _ = f.store.Stat(f.ctx, bucket, "key") })
		}
		time.Sleep(time.Millisecond)
		f.requireContent("key", data)
		require.Zero(t, f.countProvisionalReplies(), "behind 48 pending lookups")

		stats.Wait()
		f.requireContent("key", data)
		require.EqualValues(t, 1, f.countProvisionalReplies())
	})
}

func TestProvisionalFetchReadsEveryLayoutAndRange(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setRoundTrip(roundTrip)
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
		require.EqualValues(t, 6, f.countProvisionalReplies(), "three gets each of the two small striped objects")
	})
}

func TestProvisionalReplyOfDeposedLeaderIsNotDelivered(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.putData("key", testutil.GenerateBytes(smallSize))
		f.setRoundTrip(roundTrip)
		leader := f.getShardLeader("key")
		otherHosts := []string{"writer"}
		for _, node := range f.ListNodes(config.RoleMetadata) {
			if node != leader {
				otherHosts = append(otherHosts, node.Config.Name)
			}
		}
		data := testutil.GenerateBytes(smallSize)
		staged, err := f.newClient("writer").Stage(f.ctx, bucket, "key", bytes.NewReader(data), client.PutOptions{})
		require.NoError(t, err)
		// The commit completes after the election, and before the old leader steps down.
		f.Network.Partition([]string{leader.Config.Name, "client"}, otherHosts)
		_, err = staged.Commit(f.ctx, client.CommitOptions{})
		require.NoError(t, err)
		time.AfterFunc(10*roundTrip, f.Network.Heal)
		f.requireContent("key", data)
		require.EqualValues(t, 1, f.countProvisionalReplies())
	})
}

func TestProvisionalFetchCompletesWithoutARead(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		data := testutil.GenerateBytes(smallSize)
		f.putData("key", data)
		f.setRoundTrip(roundTrip)
		reader := f.openObject("key", client.GetOptions{})
		defer reader.Close()
		time.Sleep(client.DefaultTimeout + time.Second)
		f.Network.Isolate("client")
		requireRemainder(t, reader, data)
	})
}

func TestProvisionalFetchCountsAsRead(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.putData("key", testutil.GenerateBytes(smallSize))
		f.setRoundTrip(roundTrip)
		objects := f.NewObjectClient("reader")
		_, err := objects.GetTo(f.ctx, bucket, "key", io.Discard, objectio.GetOptions{})
		require.NoError(t, err)
		require.EqualValues(t, 1, f.countProvisionalReplies())
		require.EqualValues(t, smallSize, objects.GetReadBytes())
	})
}
