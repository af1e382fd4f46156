package metadata_test

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const (
	forwardedLookupsMetric = "cpstore_metadata_forwarded_lookups_total"
	forwardedBatchesMetric = "cpstore_metadata_forwarded_batches_total"
	linkDelay              = time.Millisecond
)

// runWithFiveServers starts test once the maps of five metadata servers have the bucket.
func runWithFiveServers(t *testing.T, replicaCount uint32, test func(*testing.T, *fixture)) {
	configure := func(options *simcluster.Options) {
		options.MetadataCount = 5
		options.Settings.ReplicaCount = replicaCount
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		for _, node := range f.listMetadataNodes() {
			f.WaitUntil(time.Minute, func() error {
				_, err := f.lookUpAt(f.router, node, &protocol.LookupRequest{BucketId: f.bucketID, Key: "key"})
				if protocol.GetCode(err) == protocol.Code_STALE_MAP {
					return err
				}
				return nil
			})
		}
		test(t, f)
	})
}

func (f *fixture) sumMetadataMetric(name string) (sum float64) {
	for _, node := range f.listMetadataNodes() {
		sum += f.readMetric(node, name)
	}
	return sum
}

func (f *fixture) getNodeID(node *simcluster.Node) protocol.NodeID {
	return f.router.View().NodeByName(node.Config.Name).Id
}

// newForwardedLookup returns a lookup of "key" that any server forwards to leader.
func (f *fixture) newForwardedLookup(leader *simcluster.Node) *protocol.LookupRequest {
	return &protocol.LookupRequest{
		BucketId: f.bucketID, Key: "key", Length: 1, LeaderNodeId: f.getNodeID(leader), AcceptsSpans: true,
	}
}

// lookUpAt makes one try at node, and returns the version.
func (f *fixture) lookUpAt(
	router *routing.Router, node *simcluster.Node, lookup *protocol.LookupRequest,
) (uint64, error) {
	response := &protocol.LookupResponse{}
	request := rpc.Request{Method: protocol.Method_LOOKUP, Message: lookup, Response: response}
	_, err := router.Pool().Call(f.t.Context(), node.Config.Address, request)
	return response.Object.GetVersion(), err
}

// runHotKeyReaders calls read about 8,000 times a second for duration, from separate clients.
func (f *fixture) runHotKeyReaders(duration time.Duration, read func(*client.Client)) {
	endTime := time.Now().Add(duration)
	var readers sync.WaitGroup
	for index := range 80 {
		store := f.NewClient(fmt.Sprint("reader-", index))
		readers.Go(func() {
			time.Sleep(time.Duration(index) * 125 * time.Microsecond)
			for ticks := time.Tick(10 * time.Millisecond); time.Now().Before(endTime) && !f.t.Failed(); <-ticks {
				read(store)
			}
		})
	}
	readers.Wait()
}

func TestPollingForAbsentKeySpreadsAndReturns(t *testing.T) {
	runWithFiveServers(t, 3, func(t *testing.T, f *fixture) {
		f.Network.SetDefaultDelay(linkDelay)
		var lookupCount atomic.Int64
		pollKey := func(*client.Client) {
			_, err := f.store.Stat(t.Context(), bucketName, "key")
			assert.ErrorIs(t, err, client.ErrNotFound)
			lookupCount.Add(1)
		}
		f.runHotKeyReaders(2*time.Second, pollKey)
		forwardedCount := f.sumMetadataMetric(forwardedLookupsMetric)
		require.Greater(t, forwardedCount, float64(lookupCount.Load())/2)
		require.Less(t, f.sumMetadataMetric(forwardedBatchesMetric), forwardedCount/2)
		for _, node := range f.listMetadataNodes() {
			require.Less(t, f.readMetric(node, forwardedLookupsMetric), float64(lookupCount.Load())/3)
		}

		// The first reply after the load has ended withdraws the client's route.
		time.Sleep(time.Second)
		pollKey(f.store)
		forwardedCount = f.sumMetadataMetric(forwardedLookupsMetric)
		for range 20 {
			pollKey(f.store)
		}
		require.InDelta(t, forwardedCount, f.sumMetadataMetric(forwardedLookupsMetric), 0)
	})
}

func TestRoutedLookupsSurviveFailures(t *testing.T) {
	runWithFiveServers(t, 3, func(t *testing.T, f *fixture) {
		var committedVersion atomic.Uint64
		overwriteKey := func() {
			for endTime := time.Now().Add(time.Second); time.Now().Before(endTime); {
				committedVersion.Store(f.putObject("key", 10).Version)
			}
		}
		f.Network.SetDefaultDelay(linkDelay)
		f.putObject("key", 10)
		leader := f.GetLeader(f.computeShardID("key"))
		var readers sync.WaitGroup
		defer readers.Wait()
		readers.Go(func() {
			f.runHotKeyReaders(3*time.Second, func(store *client.Client) {
				minVersion := committedVersion.Load()
				startTime := time.Now()
				info, err := store.Stat(t.Context(), bucketName, "key")
				assert.NoError(t, err)
				assert.GreaterOrEqual(t, info.Version, minVersion)
				assert.Less(t, time.Since(startTime), time.Second)
			})
		})
		overwriteKey()
		forwarder := leader
		for _, node := range f.listMetadataNodes() {
			if f.readMetric(node, forwardedLookupsMetric) > f.readMetric(forwarder, forwardedLookupsMetric) {
				forwarder = node
			}
		}
		require.NotSame(t, leader, forwarder, "no lookup was forwarded")
		f.Network.Isolate(forwarder.Config.Name)
		overwriteKey()
		f.Network.Heal()
		time.Sleep(200 * time.Millisecond)
		leader.PowerOff()
		overwriteKey()
	})
}

func TestEveryForwardedLookupWaitsForARound(t *testing.T) {
	for _, replicaCount := range []uint32{3, 5} {
		t.Run(fmt.Sprint(replicaCount), func(t *testing.T) {
			runWithFiveServers(t, replicaCount, func(t *testing.T, f *fixture) {
				expectedVersion := f.putObject("key", stripedSize).Version
				leader := f.GetLeader(f.computeShardID("key"))
				f.Network.SetDefaultDelay(linkDelay)
				var roundTripCounts []int
				for _, node := range f.listOtherMetadataNodes(leader) {
					var startTime time.Time
					// The first lookup opens the connections.
					for range 2 {
						startTime = time.Now()
						version, err := f.lookUpAt(f.router, node, f.newForwardedLookup(leader))
						require.NoError(t, err)
						require.Equal(t, expectedVersion, version)
					}
					roundTripCounts = append(roundTripCounts, int(time.Since(startTime)/(2*linkDelay)))
				}
				require.Equal(t, []int{3, 3, 3, 3}, roundTripCounts)
			})
		})
	}
}

func TestForwarderRelaysProvisionalReply(t *testing.T) {
	runWithFiveServers(t, 5, func(t *testing.T, f *fixture) {
		f.putObject("key", stripedSize)
		leader := f.GetLeader(f.computeShardID("key"))
		lookup := f.newForwardedLookup(leader)
		lookup.AcceptsProvisional = true
		lookup.ForcesProvisional = true
		provisional := &protocol.ProvisionalStripes{}
		response := &protocol.LookupResponse{}
		_, err := f.router.Pool().Call(t.Context(), f.listOtherMetadataNodes(leader)[0].Config.Address, rpc.Request{
			Method: protocol.Method_LOOKUP, Message: lookup, Response: response,
			OnProvisional: func(message []byte) { assert.NoError(t, provisional.UnmarshalVT(message)) },
		})
		require.NoError(t, err)
		require.Len(t, provisional.Spans, 1)
		// Only the confirmed reply has the key.
		require.Len(t, response.Spans[0].Span.Key, protocol.SpanKeyBytes)
		response.Spans[0].Span.Key = nil
		require.True(t, provisional.Spans[0].EqualVT(response.Spans[0]))
	})
}

// lookUpInMinority overwrites a key behind a partition, and requires that the old leader's side answers no lookup.
// That side has one forwarder: a follower with five replicas, a server without a replica with three.
func (f *fixture) lookUpInMinority(writer *client.Client, replicaCount uint32) (wasStillLeader bool) {
	shardID := f.computeShardID("key")
	leader := f.GetLeader(shardID)
	hasReplica := map[protocol.NodeID]bool{}
	for _, replica := range f.refreshView().Group(shardID).Replicas {
		hasReplica[replica.NodeID()] = true
	}
	var forwarder *simcluster.Node
	majority := []string{"writer"}
	for _, node := range f.listOtherMetadataNodes(leader) {
		if forwarder == nil && (replicaCount == 5 || !hasReplica[f.getNodeID(node)]) {
			forwarder = node
		} else {
			majority = append(majority, node.Config.Name)
		}
	}
	staged, err := writer.Stage(f.t.Context(), bucketName, "key", bytes.NewReader(nil), client.PutOptions{})
	require.NoError(f.t, err)
	f.Network.Partition([]string{leader.Config.Name, forwarder.Config.Name}, majority)
	defer f.Network.Heal()
	_, err = staged.Commit(f.t.Context(), client.CommitOptions{})
	require.NoError(f.t, err)
	wasStillLeader = f.readMetric(leader, "cpstore_metadata_led_shards") > 0
	_, err = f.lookUpAt(f.router, forwarder, f.newForwardedLookup(leader))
	testutil.RequireCode(f.t, protocol.Code_NOT_LEADER, err)
	return wasStillLeader
}

// The commit must complete before the old leader steps down. A split vote prevents that in about 1 of 100 partitions,
// so the test continues until one has that order. Each partition checks the lookup.
func TestMinorityAnswersNoForwardedLookup(t *testing.T) {
	const maxPartitionCount = 8
	for _, replicaCount := range []uint32{3, 5} {
		t.Run(fmt.Sprint(replicaCount), func(t *testing.T) {
			runWithFiveServers(t, replicaCount, func(t *testing.T, f *fixture) {
				f.putObject("key", 10)
				writer := f.NewClient("writer")
				for range maxPartitionCount {
					wasStillLeader := f.lookUpInMinority(writer, replicaCount)
					if wasStillLeader {
						return
					}
					time.Sleep(5 * time.Second)
					f.waitForPreferredLeaders()
				}
				require.Fail(t, "the leader stepped down before each commit")
			})
		})
	}
}

func TestLookupJoinsNoBatchInFlight(t *testing.T) {
	runWithFiveServers(t, 3, func(t *testing.T, f *fixture) {
		oldVersion := f.putObject("key", 10).Version
		leader := f.GetLeader(f.computeShardID("key"))
		follower := f.listOtherMetadataNodes(leader)[0]
		assertVersion := func(expected uint64) {
			version, err := f.lookUpAt(f.router, follower, f.newForwardedLookup(leader))
			assert.NoError(t, err)
			assert.Equal(t, expected, version)
		}
		assertVersion(oldVersion)
		f.Network.SetDelay(leader.Config.Name, follower.Config.Name, linkDelay)
		var earlierLookup sync.WaitGroup
		earlierLookup.Go(func() { assertVersion(oldVersion) })
		time.Sleep(linkDelay / 10)
		assertVersion(f.putObject("key", 10).Version)
		earlierLookup.Wait()
	})
}

func TestForwardedLookupsKeepGrantsAndSessions(t *testing.T) {
	runWithFiveServers(t, 3, func(t *testing.T, f *fixture) {
		f.putObject("key", stripedSize)
		leader := f.GetLeader(f.computeShardID("key"))
		follower := f.listOtherMetadataNodes(leader)[0]
		lookup := f.newForwardedLookup(leader)
		writeOnlyRouter := f.newRouterWithGrant(admin.Grant{Bucket: bucketName, CanWrite: true})
		_, err := f.lookUpAt(writeOnlyRouter, follower, lookup)
		testutil.RequireCode(t, protocol.Code_PERMISSION_DENIED, err)
		batch := rpc.Request{Method: protocol.Method_FORWARD_LOOKUPS}
		_, err = f.router.Pool().Call(t.Context(), leader.Config.Address, batch)
		testutil.RequireCode(t, protocol.Code_PERMISSION_DENIED, err)

		lookup.Guard = &protocol.GuardedLookup{ReaderId: 7, Step: protocol.ReadStep_READ_STEP_OPEN}
		_, err = f.lookUpAt(f.router, follower, lookup)
		require.NoError(t, err)
		f.putObject("key", stripedSize)
		lookup.Guard.Step = protocol.ReadStep_READ_STEP_CONTINUE
		for _, node := range f.listMetadataNodes() {
			_, err = f.lookUpAt(f.router, node, lookup)
			testutil.RequireCode(t, protocol.Code_PRECONDITION_FAILED, err)
		}

		lookup.LeaderNodeId = 9999
		_, err = f.lookUpAt(f.router, follower, lookup)
		require.ErrorContains(t, err, "leader_node_id 9999 is not a metadata server")
		lookup.WaitMs = 1000
		_, err = f.lookUpAt(f.router, follower, lookup)
		testutil.RequireCode(t, protocol.Code_NOT_LEADER, err)
	})
}

// The client abandons its requests at unresponsive forwarders. They reach the leader after an overwrite.
func TestAbandonedForwardedLookupReopensNoSession(t *testing.T) {
	runWithFiveServers(t, 3, func(t *testing.T, f *fixture) {
		reader := f.NewObjectClient("reader")
		// Each lookup takes a random path, so the repetitions cover the forwarders.
		requireStep := func(step protocol.ReadStep, expectedError error) {
			ctx := routing.WithRandomLookupPaths(t.Context())
			guard := objectio.LookupGuard{Request: &protocol.GuardedLookup{ReaderId: 7, Step: step}}
			for range 30 {
				_, err := reader.StatGuarded(ctx, bucketName, "key", objectio.StatOptions{}, guard)
				require.ErrorIs(t, err, expectedError)
			}
		}
		f.putObject("key", stripedSize)
		requireStep(protocol.ReadStep_READ_STEP_OPEN, nil)
		for _, forwarder := range f.listOtherMetadataNodes(f.GetLeader(f.computeShardID("key"))) {
			f.Network.Block("reader", forwarder.Config.Name)
		}
		requireStep(protocol.ReadStep_READ_STEP_OPEN, nil)

		f.putObject("key", stripedSize)
		f.Network.Heal()
		time.Sleep(time.Second)
		requireStep(protocol.ReadStep_READ_STEP_CONTINUE, client.ErrPreconditionFailed)
		requireStep(protocol.ReadStep_READ_STEP_OPEN, nil)
		requireStep(protocol.ReadStep_READ_STEP_CONTINUE, nil)
	})
}
