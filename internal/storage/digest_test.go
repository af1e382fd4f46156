package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/storage/segment"
)

// unindexedShardID defers the comparison of each range in which it has fragments.
const unindexedShardID = 1

// compareDigestsLocked records request, and answers as shards that reference no fragment.
func (c *testCluster) compareDigestsLocked(request *protocol.CompareDigestsRequest) rpc.Message {
	c.digestRequests = append(c.digestRequests, request)
	response := &protocol.CompareDigestsResponse{}
	for _, stored := range request.Shards {
		reply := &protocol.ShardComparison{ShardId: stored.ShardId, Result: protocol.ShardComparison_DIFFERENT}
		if uint64(len(stored.Hashes)) == stored.FragmentCount {
			reply.Result = protocol.ShardComparison_COMPLETE
		}
		if (stored.ShardId == unindexedShardID) && (stored.FragmentCount > 0) {
			reply.Result = protocol.ShardComparison_DEFERRED
		}
		for index := range stored.Hashes {
			reply.UnreferencedIndexes = append(reply.UnreferencedIndexes, uint32(index))
		}
		response.Shards = append(response.Shards, reply)
	}
	return response
}

// digestFixture runs a pass with small pages. The server's own pass is idle, since the map is at Revision0.
type digestFixture struct {
	*testNode
	pass      digestPass
	fragments []testFragment
}

// newDigestFixture writes old fragments of shard 0, with groupSizes[i] of them in the i-th millisecond.
func newDigestFixture(c *testCluster, groupSizes ...int) *digestFixture {
	f := &digestFixture{testNode: c.startNode("storage", 1)}
	for _, groupSize := range groupSizes {
		time.Sleep(time.Millisecond)
		f.fragments = append(f.fragments, f.writeMany(0, groupSize)...)
	}
	f.waitUntilOld()
	return f
}

// waitUntilOld confirms the fragments, and opens a pass once digests cover them.
func (f *digestFixture) waitUntilOld() {
	f.cluster.setVerdict(protocol.Verdict_VERDICT_KEEP, f.fragments...)
	time.Sleep(f.router.View().Settings().ComputeRecentAge() + time.Second)
	f.openPass()
}

func (f *digestFixture) openPass() {
	f.pass = newDigestPass(f.server.getSlots()[0].current.Load().store)
	f.pass.pageSize = 4
}

func (f *digestFixture) runRounds(roundCount int) {
	settings := f.router.View().Settings().CloneVT()
	settings.Revision = protocol.Revision1
	for range roundCount {
		r := newRound(f.server.getSlots()[0].current.Load(), f.pass.store, 1, settings)
		require.NoError(f.cluster.t, f.pass.compareNextPage(f.cluster.t.Context(), r))
	}
}

// requireCoverage requires that a shard has received digests of adjacent ranges that cover every fragment's time.
func (f *digestFixture) requireCoverage(shardID protocol.ShardID, expectedCount int) {
	t := f.cluster.t
	var endUnixMs int64
	var fragmentCount uint64
	f.cluster.inspect(func() {
		for _, request := range f.cluster.digestRequests {
			stored := request.Shards[0]
			if (stored.ShardId == shardID) && (len(stored.Hashes) == 0) {
				require.Equal(t, endUnixMs, request.FirstUnixMs)
				endUnixMs = request.EndUnixMs
				fragmentCount += stored.FragmentCount
			}
		}
	})
	require.Greater(t, endUnixMs, f.fragments[len(f.fragments)-1].id.AttemptID().UnixMilli())
	require.EqualValues(t, expectedCount, fragmentCount)
}

func TestDigestsCoverEveryTimeAndShardAcrossCrash(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		f := newDigestFixture(c, 3, 3, 1, 4)
		f.runRounds(1)
		time.Sleep(time.Minute)
		f.crash()
		require.NoError(t, f.start())
		f.openPass()
		f.runRounds(2)
		f.requireCoverage(0, len(f.fragments))
		f.requireCoverage(1, 0)
	})
}

func TestDigestsAreRepeatedForUnreachableShard(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *testCluster) {
		f := newDigestFixture(c, 3, 3)
		c.network.Isolate(metadataAddresses[1])
		f.runRounds(2)
		f.requireCoverage(0, len(f.fragments))
		c.network.Heal()
		time.Sleep(time.Minute)
		c.inspect(func() { c.digestRequests = nil })
		f.runRounds(1)
		f.requireCoverage(1, 0)
	})
}

func TestUnreferencedFragmentIsDeletedOnlyOnDeadVerdict(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *testCluster) {
		// The second millisecond exceeds a page.
		f := newDigestFixture(c, 3, 6)
		c.setVerdict(protocol.Verdict_VERDICT_PENDING, f.fragments[1])
		c.setVerdict(protocol.Verdict_VERDICT_HELD, f.fragments[2])
		c.setVerdict(protocol.Verdict_VERDICT_DEAD, f.fragments[3:]...)
		f.runRounds(3)
		f.requirePresent(f.fragments[:3]...)
		for _, dead := range f.fragments[3:] {
			f.requireAbsent(dead)
		}
	})
}

// newDeferringFixture writes pages that each have one fragment of shard 0 and one of the unindexed shard.
func newDeferringFixture(c *testCluster, pageCount int) *digestFixture {
	f := &digestFixture{testNode: c.startNode("storage", 1)}
	for range pageCount {
		time.Sleep(time.Millisecond)
		f.fragments = append(f.fragments, f.write(1, 0, 1))
		c.setVerdict(protocol.Verdict_VERDICT_KEEP, f.write(1, unindexedShardID, 1))
	}
	f.waitUntilOld()
	f.pass.pageSize = 2
	return f
}

func TestDeferringShardDoesNotStopAuditOfOthers(t *testing.T) {
	const pageCount = 10
	runWithCluster(t, func(_ *testing.T, c *testCluster) {
		f := newDeferringFixture(c, pageCount)
		f.runRounds(pageCount)
		f.requireCoverage(0, pageCount)
	})
}

func TestDeferringShardReceivesOneDigestPerRound(t *testing.T) {
	const roundCount = 4
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		newDeferringFixture(c, 2*roundCount).runRounds(roundCount)
		requestCounts := map[protocol.ShardID]int{}
		c.inspect(func() {
			for _, request := range c.digestRequests {
				requestCounts[request.Shards[0].ShardId]++
			}
		})
		require.Equal(t, roundCount, requestCounts[unindexedShardID])
	})
}

// The next round's queries about unconfirmed fragments wait for the comparisons.
func TestBacklogOfDigestsDoesNotDelayNextRound(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		f := newDigestFixture(c, 1)
		for range 500 {
			page := &digestPage{shards: map[protocol.ShardID][]segment.ListedFragment{0: nil}}
			f.pass.deferredPages = append(f.pass.deferredPages, page)
		}
		f.pass.nextPageAt = time.Now().Add(time.Hour)
		c.network.SetDefaultDelay(200 * time.Millisecond)
		startTime := time.Now()
		f.runRounds(1)
		require.Less(t, time.Since(startTime), 3*maxRoundInterval)
	})
}

// A pass that followed new writes would never end on a disk that receives more than a page per round.
func TestRecentPassOmitsLaterWrites(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		n := c.startNode("storage", 1)
		c.setVerdict(protocol.Verdict_VERDICT_KEEP, n.writeMany(0, 2*recentPassPageSize)...)
		time.Sleep(time.Minute)
		n.crash()
		require.NoError(t, n.start())
		time.Sleep(maxRoundInterval * 3 / 2)
		later := n.write(1, 0, 1)
		c.setVerdict(protocol.Verdict_VERDICT_KEEP, later)
		time.Sleep(maxRoundInterval)
		var queryCount int
		c.inspect(func() { queryCount = c.queryCounts[later.id] })
		require.Zero(t, queryCount, "the pass must omit a fragment that was issued after its first round")
	})
}
