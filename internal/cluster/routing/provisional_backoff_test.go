package routing

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

func TestUselessProvisionalRepliesAreRarelyRequested(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *fakeCluster) {
		const lookupCount = 1000
		router := cluster.newConnectedRouter()
		// The confirmation of each uselessPeriod-th lookup follows its provisional reply after only 20 µs.
		countProvisionalReplies := func(uselessPeriod uint64) int {
			handleLookup := func(call *rpc.Call, request *protocol.LookupRequest) {
				if request.AcceptsProvisional {
					call.SendProvisional(&protocol.ProvisionalStripes{})
				}
				lead := time.Millisecond
				if (request.Offset+1)%uselessPeriod == 0 {
					lead = 20 * time.Microsecond
				}
				time.AfterFunc(lead, func() { call.Reply(nil) })
			}
			rpc.HandleAsync(cluster.servers[1], protocol.Method_LOOKUP, rpc.AccessKey, handleLookup)
			var replyCount atomic.Int64
			for index := range uint64(lookupCount) {
				request := &protocol.LookupRequest{Offset: index}
				_, err := router.CallLookup(t.Context(), 0, request, func([]byte) { replyCount.Add(1) })
				require.NoError(t, err)
			}
			return int(replyCount.Load())
		}
		require.Equal(t, lookupCount, countProvisionalReplies(5), "isolated useless replies")
		require.Less(t, countProvisionalReplies(1), lookupCount/40, "only useless replies")
		require.Greater(t, countProvisionalReplies(lookupCount), lookupCount*9/10, "useful replies again")
	})
}
