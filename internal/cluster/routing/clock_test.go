package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestDelayedReplyDoesNotReplaceCorrectClock(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *fakeCluster) {
		router := cluster.newRouter(nodeCredential, 1)
		sentAt := time.Now()
		reply := &protocol.ClusterMap{ClusterUnixMs: sentAt.UnixMilli()}
		time.Sleep(48 * time.Hour)
		router.recordClusterTime(reply, sentAt)
		require.WithinDuration(t, time.Now(), router.ReadTime(), 0)
		router.recordClusterTime(reply, time.Now())
		require.WithinDuration(t, sentAt, router.ReadTime(), 0)
	})
}
