package multiraft

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestReaderDetectsRemovalAfterConfirmation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.commitEntry(0, 0)
		host := c.getHost(c.findLeader(0))
		confirmAndRemove := func(groupID protocol.GroupID, done func(error)) {
			require.NoError(t, host.WaitForRead(t.Context(), groupID))
			require.NoError(t, host.RemoveGroup(groupID))
			done(nil)
		}
		require.ErrorIs(t, c.readAfter(confirmAndRemove, host, 0), ErrReplicaRemoved)
	})
}

func TestUnconfirmedReadFailsAfterRemoval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.commitEntry(0, 0)
		leaderID := c.findLeader(0)
		host := c.getHost(leaderID)
		c.isolate(leaderID)
		completed := make(chan error, 1)
		host.ConfirmRead(0, func(err error) { completed <- err })
		require.NoError(t, host.RemoveGroup(0))
		require.Error(t, <-completed)
	})
}
