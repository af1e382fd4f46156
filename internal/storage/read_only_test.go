package storage

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestUnwritableDiskServesReads(t *testing.T) {
	for _, history := range []string{"running", "crashed", "crashed without an index"} {
		t.Run(history, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *testCluster) {
				n := c.startNode("storage", 1)
				checkpointed := n.write(1, 0, 100)
				deleted := n.write(1, 0, 100)
				time.Sleep(time.Minute)
				recent := n.write(1, 0, 1<<20)
				_, err := n.call(protocol.NodeKeyID, deleted.newDelete())
				require.NoError(t, err)
				if history != "running" {
					n.crash()
				}
				if history == "crashed without an index" {
					require.NoError(t, n.memory.RemoveAll(localIndexPath))
				}
				n.interceptChanges("/disk-1", func() error { return syscall.EROFS })
				if history != "running" {
					require.NoError(t, n.start())
				}
				for range 10 {
					time.Sleep(pickupDelay + time.Second)
					c.requireOffline(1, "read-only file system")
					n.requirePresent(checkpointed, recent)
					n.requireAbsent(deleted)
					require.NotZero(t, n.checkFragments(true, recent)[0])
					n.requireCode(protocol.Code_DISK_OFFLINE, "writer", recent.newWrite())
					n.requireCode(protocol.Code_DISK_OFFLINE, protocol.NodeKeyID, recent.newDelete())
				}
				n.memory.SetFaultHook(nil)
				time.Sleep(minReopenDelay + pickupDelay)
				c.requireOnline(1)
				n.requirePresent(checkpointed, recent, n.write(1, 0, 100))
			})
		})
	}
}
