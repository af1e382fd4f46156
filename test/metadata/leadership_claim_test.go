package metadata_test

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const (
	claimsMetric  = "cpstore_metadata_leadership_claims_total"
	linkRoundTrip = 2 * linkDelay
)

// newClaimingReader slows the network down, and returns a client to which the leader of "key" has suggested claims.
func (f *fixture) newClaimingReader() *client.Client {
	f.Network.SetDefaultDelay(linkDelay)
	time.Sleep(11 * time.Second)
	reader := f.NewClient("reader")
	for range 100 {
		f.timeStat(reader)
	}
	return reader
}

func (f *fixture) timeStat(reader *client.Client) time.Duration {
	startTime := time.Now()
	_, err := reader.Stat(f.t.Context(), bucketName, "key")
	if err != nil {
		require.ErrorIs(f.t, err, client.ErrNotFound)
	}
	return time.Since(startTime)
}

// listFollowers returns the other replicas of the shard of "key".
func (f *fixture) listFollowers(leader *simcluster.Node) (followers []*simcluster.Node) {
	for _, replica := range f.refreshView().Group(f.computeShardID("key")).Replicas {
		for _, node := range f.listOtherMetadataNodes(leader) {
			if f.getNodeID(node) == replica.NodeID() {
				followers = append(followers, node)
			}
		}
	}
	return followers
}

func TestClaimedLookupTakesOneRoundTrip(t *testing.T) {
	for _, replicaCount := range []uint32{3, 5} {
		t.Run(fmt.Sprint(replicaCount), func(t *testing.T) {
			runWithFiveServers(t, replicaCount, func(t *testing.T, f *fixture) {
				reader := f.newClaimingReader()
				require.Equal(t, linkRoundTrip, f.timeStat(reader), "absent key")
				f.putObject("key", stripedSize)
				require.Equal(t, linkRoundTrip, f.timeStat(reader))

				// A slow follower costs one hedge each time that it is among the first ones.
				follower := f.listFollowers(f.GetLeader(f.computeShardID("key")))[0]
				f.Network.SetDelay(follower.Config.Name, "reader", 20*linkDelay)
				for range replicaCount {
					require.Less(t, f.timeStat(reader), 3*linkRoundTrip)
				}
				require.Equal(t, linkRoundTrip, f.timeStat(reader))

				f.Network.SetDelay(follower.Config.Name, "reader", 0)
				f.Network.SetDefaultDelay(0)
				// The next lookups take no simulated time, so a round that is still in flight would never end.
				time.Sleep(linkRoundTrip)
				for range 2000 {
					f.timeStat(reader)
				}
				claimCount := f.sumMetadataMetric(claimsMetric)
				f.timeStat(reader)
				require.Equal(t, claimCount, f.sumMetadataMetric(claimsMetric), "claims on a fast network")
			})
		})
	}
}

func TestSmallGetFetchesWhileItWaitsForAFollower(t *testing.T) {
	runWithFiveServers(t, 3, func(t *testing.T, f *fixture) {
		f.putObject("key", stripedSize)
		reader := f.newClaimingReader()
		for _, follower := range f.listFollowers(f.GetLeader(f.computeShardID("key"))) {
			f.Network.SetDelay(follower.Config.Name, "reader", linkDelay+linkDelay/2)
		}
		var startTime time.Time
		// The first gets open the connections.
		for range 10 {
			startTime = time.Now()
			_, err := reader.GetTo(t.Context(), bucketName, "key", io.Discard, client.GetOptions{})
			require.NoError(t, err)
		}
		require.Equal(t, 2*linkRoundTrip, time.Since(startTime))
	})
}

// readAfterDeposition isolates the leader of "key", writes that at its successor, and requires the new version from a
// reader that still prefers the old leader. It returns the claims that the old leader has made for that read.
// The reader reaches all servers. With five replicas, one follower stays in the old leader's term.
func (f *fixture) readAfterDeposition(replicaCount uint32) (claimCount float64, failoverDuration time.Duration) {
	t := f.t
	reader := f.newClaimingReader()
	leader := f.GetLeader(f.computeShardID("key"))
	minority := []string{leader.Config.Name}
	majority := []string{"writer"}
	for index, follower := range f.listFollowers(leader) {
		if (index == 0) && (replicaCount == 5) {
			minority = append(minority, follower.Config.Name)
		} else {
			majority = append(majority, follower.Config.Name)
		}
	}
	staged, err := f.NewClient("writer").
		Stage(t.Context(), bucketName, "key", bytes.NewReader(nil), client.PutOptions{})
	require.NoError(t, err)
	// The reader gets the new leader's announcement only after its lookup has begun.
	for _, name := range majority {
		f.Network.Block(name, "reader")
	}
	f.Network.Partition(minority, majority)
	partitionTime := time.Now()
	written, err := staged.Commit(t.Context(), client.CommitOptions{})
	require.NoError(t, err)
	failoverDuration = time.Since(partitionTime)
	earlierClaimCount := f.readMetric(leader, claimsMetric)
	time.AfterFunc(linkRoundTrip+linkDelay/2, f.Network.Heal)
	info, err := reader.Stat(t.Context(), bucketName, "key")
	require.NoError(t, err)
	require.Equal(t, written.Version, info.Version)
	return f.readMetric(leader, claimsMetric) - earlierClaimCount, failoverDuration
}

func TestClaimOfDeposedLeaderIsNotDelivered(t *testing.T) {
	// The old leader steps down 750 to 850 ms after the partition, and then claims nothing. One failover in 50 takes
	// longer than maxFailoverDuration, so its read may not meet a claim, and the scenario is repeated.
	const maxFailoverDuration = 650 * time.Millisecond
	const maxDepositionCount = 5
	for _, test := range []struct {
		replicaCount uint32
		isKeyPresent bool
	}{{3, true}, {3, false}, {5, true}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			runWithFiveServers(t, test.replicaCount, func(t *testing.T, f *fixture) {
				for range maxDepositionCount {
					if test.isKeyPresent {
						f.putObject("key", 10)
					}
					claimCount, failoverDuration := f.readAfterDeposition(test.replicaCount)
					if failoverDuration <= maxFailoverDuration {
						require.EqualValues(t, 1, claimCount)
						return
					}
					t.Logf("the failover took %s, and the read met %.0f claims", failoverDuration, claimCount)
					_, err := f.store.Delete(t.Context(), bucketName, "key", client.DeleteOptions{})
					require.NoError(t, err)
				}
				t.Fatalf("each of %d failovers took longer than %s", maxDepositionCount, maxFailoverDuration)
			})
		})
	}
}

// A copy of a server's store may have run while no Raft batch arrived.
func TestInterruptedServerReportsNoTerm(t *testing.T) {
	runWithFiveServers(t, 3, func(t *testing.T, f *fixture) {
		shardID := f.computeShardID("key")
		follower := f.listFollowers(f.GetLeader(shardID))[0]
		getTerm := func() error {
			message := &protocol.GetTermRequest{ShardId: shardID}
			request := rpc.Request{Method: protocol.Method_GET_TERM, Message: message}
			_, err := f.router.Pool().Call(t.Context(), follower.Config.Address, request)
			return err
		}
		f.WaitUntil(time.Minute, getTerm)
		for _, node := range f.listOtherMetadataNodes(follower) {
			f.Network.Block(node.Config.Name, follower.Config.Name)
		}
		time.Sleep(1100 * time.Millisecond)
		testutil.RequireCode(t, protocol.Code_UNAVAILABLE, getTerm())
		f.Network.Heal()
		f.WaitUntil(time.Minute, getTerm)
	})
}
