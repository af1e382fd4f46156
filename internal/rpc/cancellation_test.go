package rpc

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
)

func TestCancellationEndsOnlyTheHandlerOfItsCall(t *testing.T) {
	runSimulated(t, ServerOptions{}, func(t *testing.T, f *fixture, _ *simnet.Network) {
		const method = protocol.Method_LIST_OBJECTS
		endedPrefixes := make(chan string, 3)
		HandleCancellable(f.server, method, AccessKey,
			func(ctx context.Context, _ *Call, request *protocol.ListObjectsRequest) (Message, error) {
				<-ctx.Done()
				endedPrefixes <- request.Prefix
				return nil, ctx.Err()
			})
		pool := f.newPool(t)
		startCall := func(prefix string, isCancellable bool) *Pending {
			message := &protocol.ListObjectsRequest{Prefix: prefix}
			pending, _ := f.startCall(pool, Request{Method: method, Message: message, IsCancellable: isCancellable})
			return pending
		}
		startCall("open", true)
		cancelled, abandoned := startCall("cancelled", true), startCall("abandoned", false)
		time.Sleep(time.Second)
		cancelled.Cancel()
		abandoned.Cancel()
		require.NoError(t, f.callEcho(pool))
		synctest.Wait()
		require.Len(t, endedPrefixes, 1)
		require.Equal(t, "cancelled", <-endedPrefixes)
	})
}
