package multiraft

import (
	"bytes"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// After two servers have swapped addresses, each receives the other's batches until the map has the change.
// The commit index in a heartbeat is valid for its addressee only.
func TestBatchForAnotherNodeIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.moveLeaders(3)
		c.commitEntries(1, 0)
		c.isolate(3)
		require.Error(t, c.propose(c.getHost(3), 0, 0)) // The entry stays in the log of node 3.
		c.waitForLeaders(3)
		c.moveLeaders(1)
		c.commitEntries(1, 0)

		var mutex sync.Mutex
		var batches [][]byte
		c.faults.Store(&networkFaults{isBlocked: func(fromID, toID protocol.NodeID, batch []byte) bool {
			mutex.Lock()
			defer mutex.Unlock()
			if fromID == 1 && toID == 2 {
				batches = append(batches, bytes.Clone(batch))
			}
			return fromID == 3 || toID == 3
		}})
		time.Sleep(time.Second)
		mutex.Lock()
		misdelivered := batches
		mutex.Unlock()
		require.NotEmpty(t, misdelivered)
		refusalCount := 0
		for _, batch := range misdelivered {
			if c.getHost(3).Receive(batch) != nil {
				refusalCount++
			}
		}
		time.Sleep(time.Second)
		require.NoError(t, c.getHost(3).Err())
		require.Equal(t, len(misdelivered), refusalCount)
		c.heal()
		c.requireConvergence(1, 2, 3)
	})
}
