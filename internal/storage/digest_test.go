package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// compareDigestsLocked records request, and answers as shards that reference no fragment.
func (c *testCluster) compareDigestsLocked(request *protocol.CompareDigestsRequest) rpc.Message {
	c.digestRequests = append(c.digestRequests, request)
	response := &protocol.CompareDigestsResponse{}
	for _, stored := range request.Shards {
		reply := &protocol.ShardComparison{ShardId: stored.ShardId, Result: protocol.ShardComparison_DIFFERENT}
		if uint64(len(stored.Hashes)) == stored.FragmentCount {
			reply.Result = protocol.ShardComparison_COMPLETE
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
	c.setVerdict(protocol.Verdict_VERDICT_KEEP, f.fragments...)
	time.Sleep(f.router.View().Settings().ComputeRecentAge() + time.Second)
	f.openPass()
	return f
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
func (f *digestFixture) requireCoverage(shardID uint32, expectedCount int) {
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
