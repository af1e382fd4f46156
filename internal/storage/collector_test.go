package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// verdictDelay is the longest time from a write to its first verdict.
const verdictDelay = 2*maxRoundInterval + time.Second

func TestCollectorFollowsVerdicts(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		n := c.startNode("storage", 1)
		time.Sleep(verdictDelay)
		kept := n.write(1, 0, 100)
		dead := n.write(1, 1, 100)
		late := n.write(1, 0, 100)
		orphan := n.write(1, 1, 1<<20)
		c.setVerdict(protocol.Verdict_VERDICT_KEEP, kept)
		c.setVerdict(protocol.Verdict_VERDICT_DEAD, dead)
		time.Sleep(verdictDelay)
		n.requireAbsent(dead)

		time.Sleep(stageTimeout - verdictDelay - time.Second)
		c.setVerdict(protocol.Verdict_VERDICT_KEEP, late)
		n.requirePresent(orphan)
		require.InDelta(
			t, stageTimeout.Seconds(), n.getMetric("oldest_unconfirmed_fragment_age_seconds"), verdictDelay.Seconds(),
		)
		c.inspect(func() { require.EqualValues(t, 2, c.diskReports[1].UnconfirmedFragmentCount) })

		time.Sleep(verdictDelay)
		n.requireAbsent(orphan)
		n.requirePresent(kept, late)
		require.Less(t, n.memory.GetAllocatedBytes("/disk-1/segments"), int64(32<<10))
		require.Zero(t, n.getMetric("oldest_unconfirmed_fragment_age_seconds"))
		c.inspect(func() {
			require.Equal(t, 1, c.queryCounts[kept.id])
			require.LessOrEqual(t, c.queryCounts[orphan.id], 8)
		})

		// A write that arrives after its delete is collected again.
		_, err := n.call("writer", dead.newWrite())
		require.NoError(t, err)
		time.Sleep(verdictDelay)
		n.requireAbsent(dead)
	})
}

func TestCollectorFindsFragmentWithLostHeader(t *testing.T) {
	for _, laterWriteCount := range []int{0, 1} {
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			n := c.startNode("storage", 1)
			time.Sleep(verdictDelay)
			orphan := n.write(1, 0, 100)
			for range laterWriteCount {
				n.write(1, 0, 100)
			}
			names, err := n.memory.List("/disk-1/segments")
			require.NoError(t, err)
			file, err := n.memory.OpenDataFile("/disk-1/segments/" + names[0])
			require.NoError(t, err)
			require.NoError(t, file.PunchHole(0, filesystem.PageSize))
			n.requirePresent(orphan)
			time.Sleep(stageTimeout + 2*verdictDelay)
			n.requireAbsent(orphan)
		})
	}
}

func TestOnlyDeadVerdictDeletes(t *testing.T) {
	for _, verdict := range []protocol.Verdict{protocol.Verdict_VERDICT_KEEP, protocol.Verdict_VERDICT_PENDING, 9} {
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			c.inspect(func() { c.verdictOnAbort = verdict })
			n := c.startNode("storage", 1)
			fragment := n.write(1, 0, 100)
			time.Sleep(3 * stageTimeout)
			c.inspect(func() { require.Contains(t, c.verdicts, fragment.id.AttemptID(), "an abort was proposed") })
			n.requirePresent(fragment)
		})
	}
}

func TestUnreachableShardDoesNotDelayOthers(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *testCluster) {
		n := c.startNode("storage", 1)
		c.network.Isolate(metadataAddresses[1])
		reachable := n.write(1, 0, 100)
		unreachable := n.write(1, 1, 100)
		c.setVerdict(protocol.Verdict_VERDICT_DEAD, unreachable)
		time.Sleep(stageTimeout + 2*verdictDelay)
		n.requireAbsent(reachable)
		n.requirePresent(unreachable)
		c.network.Heal()
		time.Sleep(2 * verdictDelay)
		n.requireAbsent(unreachable)
	})
}

func TestRestartFindsUnconfirmedAndLeakedFragments(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		n := c.startNode("storage", 1)
		// These fill the first pages of the full pass, and more than one request.
		const confirmedCount = 3 * recentPassPageSize
		time.Sleep(verdictDelay)
		for range confirmedCount {
			c.setVerdict(protocol.Verdict_VERDICT_KEEP, n.write(1, 0, 1))
		}
		time.Sleep(time.Millisecond)
		leaked := n.write(1, 0, 1)
		unconfirmed := n.write(1, 0, 1)
		c.setVerdict(protocol.Verdict_VERDICT_KEEP, leaked)
		time.Sleep(verdictDelay)
		c.inspect(func() { require.Equal(t, 2, c.requestCount) })
		time.Sleep(time.Minute)
		n.crash()
		c.setVerdict(protocol.Verdict_VERDICT_DEAD, leaked, unconfirmed)

		require.NoError(t, n.start())
		time.Sleep(maxRoundInterval)
		n.requireAbsent(unconfirmed)
		n.requirePresent(leaked)
		var fragmentCount, orphanCount uint64
		for page := (&protocol.CountOrphansResponse{}); fragmentCount == 0 || len(page.Cursor) > 0; {
			request := &protocol.CountOrphansRequest{DiskId: 1, Cursor: page.Cursor}
			page = &protocol.CountOrphansResponse{}
			_, err := n.call("admin", rpc.Request{
				Method: protocol.Method_COUNT_ORPHANS, Message: request, Response: page,
			})
			require.NoError(t, err)
			fragmentCount += page.FragmentCount
			orphanCount += page.OrphanFragmentCount
		}
		require.Equal(t, []uint64{confirmedCount + 1, 1}, []uint64{fragmentCount, orphanCount})
		time.Sleep(3 * maxRoundInterval)
		n.requireAbsent(leaked)
	})
}

func (n *testNode) writeMany(shardID protocol.ShardID, fragmentCount int) []testFragment {
	fragments := make([]testFragment, fragmentCount)
	for i := range fragments {
		fragments[i] = n.write(1, shardID, 1)
	}
	return fragments
}

func TestCollectorCountsAndDeletesWholeBacklogOfOneShard(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.inspect(func() { c.clusterMap.Settings.ShardCount = 4096 })
		n := c.startNode("storage", 1)
		time.Sleep(verdictDelay)
		fragments := n.writeMany(0, unconfirmedPageSize+100)
		time.Sleep(maxRoundInterval)
		require.EqualValues(t, len(fragments), n.getMetric("unconfirmed_fragments"))
		c.setVerdict(protocol.Verdict_VERDICT_DEAD, fragments...)
		time.Sleep(maxRoundInterval)
		require.Zero(t, n.getMetric("fragments"))
		require.Zero(t, n.getMetric("unconfirmed_fragments"))
	})
}

func TestStageTimeoutAccumulatesAcrossCrashes(t *testing.T) {
	for _, runSeconds := range []int{19, 39, 79, 149, 240} {
		runDuration := time.Duration(runSeconds) * time.Second
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			n := c.startNode("storage", 1)
			n.write(1, 0, 100)
			writeTime := time.Now()
			startTime := writeTime
			for n.getMetric("fragments") > 0 {
				require.Less(t, time.Since(writeTime), 12*time.Minute, "with a crash every %s", runDuration)
				time.Sleep(time.Second)
				if time.Since(startTime) >= runDuration {
					n.crash()
					startTime = time.Now()
					require.NoError(t, n.start())
				}
			}
			require.GreaterOrEqual(t, time.Since(writeTime), stageTimeout)
		})
	}
}

// To a server that starts, a wall clock that is a day ahead is the same as a day of downtime.
func TestWallClockDoesNotShortenStageTimeout(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		n := c.startNode("storage", 1)
		fragment := n.write(1, 0, 100)
		time.Sleep(time.Minute)
		n.crash()
		time.Sleep(24 * time.Hour)
		require.NoError(t, n.start())
		ageSeconds := n.getMetric("oldest_unconfirmed_fragment_age_seconds")
		require.LessOrEqual(t, ageSeconds, 62.0, "the server has run for 62 s since the write")
		require.GreaterOrEqual(t, ageSeconds, 30.0, "a crash takes at most half of the run")
		time.Sleep(stageTimeout - time.Minute - maxRoundInterval)
		n.requirePresent(fragment)
	})
}

func TestFullPassResumesAfterCrashes(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		n := c.startNode("storage", 1)
		time.Sleep(verdictDelay)
		first := n.write(1, 0, 1)
		time.Sleep(time.Millisecond)
		c.setVerdict(protocol.Verdict_VERDICT_KEEP, n.writeMany(0, 2*recentPassPageSize)...)
		time.Sleep(time.Millisecond)
		last := n.write(1, 0, 1)
		c.setVerdict(protocol.Verdict_VERDICT_KEEP, first, last)
		time.Sleep(2 * time.Minute)
		c.setVerdict(protocol.Verdict_VERDICT_DEAD, last)
		for range 3 {
			n.crash()
			require.NoError(t, n.start())
			time.Sleep(maxRoundInterval)
		}
		n.requireAbsent(last)

		// The disk may have been rolled back at the last start, so the pass also returns to what it had covered.
		c.setVerdict(protocol.Verdict_VERDICT_DEAD, first)
		time.Sleep(maxRoundInterval)
		n.requireAbsent(first)
	})
}

func TestFullPassAbortsConfirmedFragmentThatIsPendingAgain(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		n := c.startNode("storage", 1)
		fragment := n.write(1, 0, 1)
		c.setVerdict(protocol.Verdict_VERDICT_KEEP, fragment)
		time.Sleep(2 * stageTimeout)
		n.crash()
		c.setVerdict(protocol.Verdict_VERDICT_PENDING, fragment)
		require.NoError(t, n.start())
		time.Sleep(stageTimeout)
		n.requirePresent(fragment)
		time.Sleep(verdictDelay)
		n.requireAbsent(fragment)
	})
}

// The collector applies a round's verdicts only after its unreachable shards have timed out.
func TestDelayedKeepVerdictDoesNotConfirmLaterWrite(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		n := c.startNode("storage", 1)
		time.Sleep(verdictDelay)
		c.network.Isolate(metadataAddresses[1])
		fragment := n.write(1, 0, 100)
		n.write(1, 1, 100)
		c.setVerdict(protocol.Verdict_VERDICT_KEEP, fragment)
		for queryCount := 0; queryCount == 0; {
			time.Sleep(time.Second)
			c.inspect(func() { queryCount = c.queryCounts[fragment.id] })
		}

		c.setVerdict(protocol.Verdict_VERDICT_DEAD, fragment)
		_, err := n.call(protocol.NodeKeyID, fragment.newDelete())
		require.NoError(t, err)
		_, err = n.call("writer", fragment.newWrite())
		require.NoError(t, err, "a duplicate of the write arrives after the delete")
		time.Sleep(stageTimeout)
		n.requireAbsent(fragment)
	})
}
