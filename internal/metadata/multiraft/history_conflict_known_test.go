//go:build known

package multiraft

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func damageFirstBlocks(t *testing.T, fileSystem vfs.FS, directory string) {
	names, err := fileSystem.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") {
			file, err := fileSystem.OpenReadWrite(fileSystem.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("corrupt"), 0)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
	}
}

func TestKnownIssueDamagedReplicaJoinsHistories(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		lostHistory := c.restartDamagedHolder(func() {
			// The first block of a table holds the applied state.
			damageFirstBlocks(t, c.nodes[0].memory, "data/raft/"+damagedDirectoryName)
		})
		laterHistory := readHistory(t, c.getHost(2), 0)
		history := readHistory(t, c.getHost(1), 0)
		hasBoth := slices.Contains(history, lostHistory[len(lostHistory)-1]) &&
			slices.Contains(history, laterHistory[len(laterHistory)-1])
		testutil.RequireKnownIssue(t, hasBoth, "the replica has commands of both histories")
	})
}

func TestKnownIssueEvictedHistoryIDHidesLostCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		// If the lost term had more entries than the reused one, the term starts would contradict it.
		lostHistory := c.loseTerm(1)
		for range maxHistoryIDs/2 + 5 {
			c.restart(2)
			c.restart(3)
			c.commitEntries(2, 1000)
			c.crash(2, 3)
		}
		c.restart(2)
		c.restart(3)
		c.commitEntries(200, 1000)
		time.Sleep(time.Minute)
		c.restart(1)
		time.Sleep(10 * time.Second)
		isOverwritten := !slices.Contains(readHistory(t, c.getHost(1), 0), lostHistory[len(lostHistory)-1])
		testutil.RequireKnownIssue(t, isOverwritten, "a snapshot replaces the lost commits")
	})
}

func TestKnownIssuePausedLeaderReadsLostHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.commitEntries(3, 10)
		time.Sleep(time.Second)
		c.crash(1, 2, 3)
		oldDisk := c.nodes[1].memory.CrashClone(vfs.CrashCloneCfg{})
		for range 3 {
			c.restart(1)
			c.restart(2)
			c.commitEntries(3, 10)
			c.crash(1, 2)
		}
		leader := c.restart(1)
		c.restart(2)
		c.moveLeaders(1)
		c.commitEntries(3, 10)
		c.isolate(1)
		resumed := make(chan struct{})
		leader.inbox.addCommand(func() { <-resumed })
		time.Sleep(time.Second) // A message in flight would tell the others the lost term.
		c.crash(2)
		c.nodes[1].memory = oldDisk
		c.witnesses.forgetCounts()
		clear(c.acknowledged)
		clear(c.lastPosition)
		c.nodes[0].host.Store(nil)
		c.restart(2)
		c.restart(3)
		c.commitEntries(1, 10)
		c.nodes[0].host.Store(leader)
		time.Sleep(time.Second)
		require.NotEqual(t, readHistory(t, c.getHost(2), 0), readHistory(t, leader, 0))

		c.crash(2)
		c.heal()
		close(resumed)
		var isConfirmed atomic.Bool
		for range 2000 {
			leader.ConfirmRead(0, func(err error) { isConfirmed.CompareAndSwap(false, err == nil) })
			time.Sleep(networkDelay / 2)
		}
		c.crash(1)
		testutil.RequireKnownIssue(t, isConfirmed.Load(), "a replica of the other history confirms the read")
	})
}
