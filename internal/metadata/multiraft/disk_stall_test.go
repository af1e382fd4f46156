package multiraft

import (
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestLeadersStayWhileAllSyncsAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 4)
		c.moveLeaders(1)
		time.Sleep(time.Second)
		for _, nodeID := range []protocol.NodeID{3, 2, 1} {
			c.delayLogWrites(nodeID, 2450*time.Millisecond-time.Duration(nodeID)*150*time.Millisecond)
			c.commitEntries(1, 10)
		}
		expectedTerms := c.sumTerms(2)
		c.commitEntries(4, 10)
		require.Equal(t, expectedTerms, c.sumTerms(2))
		require.NoError(t, c.read(c.getHost(1), 0))
	})
}

func TestElectionWaitsForSlowVotes(t *testing.T) {
	for name, syncDelays := range map[string][]time.Duration{
		"equal disks":   {3 * time.Second, 3 * time.Second},
		"one slow disk": {0, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, 3, 3, 8)
				c.moveLeaders(3)
				for index, delay := range syncDelays {
					c.delayLogWrites(protocol.NodeID(index+1), delay)
				}
				c.commitEntries(1, 10)
				c.crash(3)
				time.Sleep(3 * time.Minute)
				c.waitForLeaders()
			})
		})
	}
}

// readTable reads a table of node 1 as its database would, with onOperation as the node's fault hook.
func (c *testCluster) readTable(onOperation func(errorfs.Op) error) error {
	const path = "data/test.sst"
	host := c.getHost(1)
	require.NoError(c.t, filesystem.ReplaceFile(host.options.FS, path, []byte{1}))
	file, err := host.databaseOptions.FS.Open(path)
	require.NoError(c.t, err)
	defer file.Close()
	c.nodes[0].onOperation.Store(&onOperation)
	defer c.nodes[0].onOperation.Store(nil)
	_, err = file.ReadAt([]byte{0}, 0)
	return err
}

func TestHungTableReadGivesUpLeadership(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 8)
		c.moveLeaders(1)
		require.NoError(t, c.readTable(func(operation errorfs.Op) error {
			if strings.HasSuffix(operation.Path, "test.sst") {
				require.Less(t, c.waitForLeaders(1), 3*time.Second)
				time.Sleep(5 * time.Second)
				require.GreaterOrEqual(t, c.getHost(1).GetDiskHangDuration(), 4*time.Second)
			}
			return nil
		}))
		c.moveLeaders(1)
		require.Zero(t, c.getHost(1).GetDiskHangDuration())
	})
}

func TestDeviceOutageIsNoBadSector(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		err := c.readTable(func(operation errorfs.Op) error {
			if strings.HasSuffix(operation.Path, "test.sst") || strings.Contains(operation.Path, "probe-") {
				return syscall.EIO
			}
			return nil
		})
		require.ErrorIs(t, err, syscall.EIO)
		require.NotErrorIs(t, err, ErrUnreadableTable)
	})
}
