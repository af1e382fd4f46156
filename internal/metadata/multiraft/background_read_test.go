package multiraft

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestBackgroundReadsLeaveRoomForClients(t *testing.T) {
	const callCount, groupsPerCall = 1000, 43
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.moveLeaders(1)
		c.commitEntries(1, 10)
		c.isolate(1)
		var calls sync.WaitGroup
		var overloadCount atomic.Int64
		countOverload := func(_ int, err error) {
			if (err != nil) && (protocol.GetCode(err) == protocol.Code_OVERLOADED) {
				overloadCount.Add(1)
			}
			calls.Done()
		}
		calls.Add(callCount*groupsPerCall + 1)
		for range callCount {
			go func() {
				groupIDs := make([]protocol.GroupID, groupsPerCall)
				assert.NoError(t, c.getHost(1).ConfirmBackgroundReads(t.Context(), groupIDs, countOverload))
			}()
		}
		synctest.Wait()
		c.getHost(1).ConfirmRead(0, func(err error) { countOverload(0, err) })
		c.heal()
		calls.Wait()
		require.Zero(t, overloadCount.Load())
	})
}
