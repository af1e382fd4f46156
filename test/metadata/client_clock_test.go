package metadata_test

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// restartClient replaces the client with one whose clock is ahead by getOffset.
func (f *fixture) restartClient(getOffset func() time.Duration) {
	clientConfig := f.NewClientConfig("instrument")
	clientConfig.WallClock = func() time.Time { return time.Now().Add(getOffset()) }
	require.NoError(f.t, f.store.Close())
	store, err := client.New(clientConfig)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { store.Close() })
	f.store = store
}

func (f *fixture) requirePutWithTrueTime() {
	f.t.Helper()
	startTime := time.Now()
	info := f.putObject("dated", stripedSize)
	issuedAt := time.UnixMilli(int64(binary.BigEndian.Uint64(info.WriteID[:]) >> 16))
	require.WithinRange(f.t, issuedAt, startTime.Add(-time.Second), time.Now().Add(time.Second))
}

// requireTrueTimeInNewClients starts several clients for each clock offset, since each asks a random server.
func (f *fixture) requireTrueTimeInNewClients() {
	f.t.Helper()
	for range 5 {
		for _, offset := range []time.Duration{72 * time.Hour, -72 * time.Hour, 0} {
			f.restartClient(func() time.Duration { return offset })
			f.requirePutWithTrueTime()
		}
	}
}

func TestClientWithWrongClockUsesClusterTime(t *testing.T) {
	runSimulation(t, nil, func(_ *testing.T, f *fixture) {
		const year = 365 * 24 * time.Hour
		time.Sleep(10 * time.Second)
		for _, initialOffset := range []time.Duration{2 * time.Hour, year, -year} {
			var offset atomic.Int64
			offset.Store(int64(initialOffset))
			f.restartClient(func() time.Duration { return time.Duration(offset.Load()) })
			f.requirePutWithTrueTime()
			offset.Store(0)
			f.putObject("after-correction", stripedSize)
			offset.Store(int64(-initialOffset))
			time.Sleep(5 * time.Second)
			f.putObject("after-jump", stripedSize)
			f.requireContents()
		}
	})
}

func TestClientGetsClusterTimeWhileControlGroupIsDown(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.MetadataCount = 6
		options.Settings.ShardCount = 1
	}
	runSimulation(t, configure, func(_ *testing.T, f *fixture) {
		time.Sleep(30 * time.Second)
		view := f.refreshView()
		for _, replica := range view.Group(protocol.ControlGroupID).Replicas {
			f.GetNode(view.Node(replica.NodeID()).Name).PowerOff()
		}
		time.Sleep(time.Minute)
		f.requireTrueTimeInNewClients()

		// No server of the restarted cluster has ever had a reply to a heartbeat.
		survivors := slices.DeleteFunc(f.ListNodes(""), func(node *simcluster.Node) bool {
			return node.GetRunning() == nil
		})
		shardLeader := f.GetNode(view.Node(view.Group(0).PreferredLeaderNodeId).Name)
		for _, skewed := range []*simcluster.Node{shardLeader, f.GetNode("storage-1")} {
			for _, offset := range []time.Duration{48 * time.Hour, -48 * time.Hour} {
				powerOffNodes(survivors)
				skewed.SetClockOffset(offset)
				f.startNodes(survivors...)
				f.requireTrueTimeInNewClients()
				time.Sleep(15 * time.Second)
				f.requireTrueTimeInNewClients()
			}
			skewed.SetClockOffset(0)
		}

		var offset atomic.Int64
		f.restartClient(func() time.Duration { return time.Duration(offset.Load()) })
		f.requireContents()
		time.Sleep(time.Minute)
		offset.Store(int64(-72 * time.Hour))
		time.Sleep(5 * time.Second)
		f.requirePutWithTrueTime()
	})
}

func TestFirstCallOfClientUsesClusterTime(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		for _, offset := range []time.Duration{72 * time.Hour, -72 * time.Hour} {
			getOffset := func() time.Duration { return offset }
			f.restartClient(getOffset)
			_, err := f.store.Delete(t.Context(), bucketName, "key", client.DeleteOptions{})
			assert.NoError(t, err, "clock offset %s", offset)

			f.restartClient(getOffset)
			identity := client.Identity{IdempotencyKey: offset.String()}
			_, err = f.store.ResolveIdentity(t.Context(), bucketName, "key", identity)
			assert.NoError(t, err, "clock offset %s", offset)
		}
	})
}

func TestWriteDirectlyAfterClockStepUsesClusterTime(t *testing.T) {
	runSimulation(t, nil, func(_ *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		for _, step := range []time.Duration{2 * time.Hour, -48 * time.Hour} {
			var offset atomic.Int64
			f.restartClient(func() time.Duration { return time.Duration(offset.Load()) })
			f.requirePutWithTrueTime()
			offset.Store(int64(step))
			f.requirePutWithTrueTime()
		}
	})
}

// A caller that waited on a mutex for the other one's request would stop the simulated time.
func TestConcurrentCallsAfterClockStepUseClusterTime(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		var offset atomic.Int64
		f.restartClient(func() time.Duration { return time.Duration(offset.Load()) })
		f.requirePutWithTrueTime()
		f.Network.SetDefaultDelay(time.Millisecond)
		offset.Store(int64(2 * time.Hour))
		var callers sync.WaitGroup
		for range 2 {
			callers.Go(func() {
				writeID := f.store.NewWriteID()
				issuedUnixMs, _ := protocol.ParseUUIDv7Time(writeID[:])
				assert.WithinDuration(t, time.Now(), time.UnixMilli(issuedUnixMs), time.Minute)
			})
		}
		callers.Wait()
	})
}
