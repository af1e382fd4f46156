package rpc

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestLongPollsHaveSeparateBudget(t *testing.T) {
	const memoryBytes = 1 << 20
	runSimulated(t, ServerOptions{MaxMemoryBytes: memoryBytes}, func(t *testing.T, f *fixture, _ *simnet.Network) {
		calls := f.holdCalls(methodCustom, AccessKey)
		pool := f.newPool(t)
		var polls []*Call
		for range memoryBytes / 4 / requestOverheadBytes {
			f.startCall(pool, Request{Method: methodCustom})
			call := <-calls
			require.NoError(t, call.BeginLongPoll())
			polls = append(polls, call)
		}
		require.NoError(t, polls[0].BeginLongPoll(), "a poll that waits again needs no more room")
		f.startCall(pool, Request{Method: methodCustom})
		excess := <-calls
		testutil.RequireCode(t, protocol.Code_OVERLOADED, excess.BeginLongPoll())
		require.NoError(t, f.callEcho(pool))
		for _, call := range append(polls, excess) {
			call.Reply(nil)
		}
		synctest.Wait()
		require.Zero(t, f.server.GetStats().RequestBytes)
		require.Zero(t, excess.connection.longPollBytes.Load())
		require.Zero(t, excess.connection.requestBytes.Load())
	})
}
