package netfault

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/simnet"
)

// TestRulesAffectCalls uses the real transport, so it also fails if the duplicator no longer understands the wire format.
func TestRulesAffectCalls(t *testing.T) {
	const address = "server:1"
	for name, test := range map[string]struct {
		rule Rule
		// The counts are of the requests that the server has handled during the fault, and after it.
		expectedCount, expectedFinalCount int64
		isAnswered                        bool
	}{
		"blocked send":    {Rule{IsSendBlocked: true}, 0, 1, false},
		"blocked receive": {Rule{IsReceiveBlocked: true}, 1, 1, false},
		"long delay":      {Rule{SendDelay: 2 * time.Minute}, 0, 1, false},
		"short delay":     {Rule{SendDelay: time.Millisecond}, 1, 1, true},
		"long interval":   {Rule{SendInterval: 2 * time.Minute}, 0, 1, false},
		"lost reply":      {Rule{LossProbability: 1}, 1, 1, false},
		"lost request":    {Rule{SendLossProbability: 1}, 0, 0, false},
		"duplicate":       {Rule{DuplicateProbability: 1}, 1, 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network, links := simnet.New(), NewLinks(nil)
				server := rpc.NewServer(rpc.ServerOptions{GetSecrets: func(context.Context, string) ([]string, error) { return []string{"secret"}, nil }})
				defer server.Close()
				var handledCount atomic.Int64
				rpc.HandleAsync(server, protocol.Method_LOOKUP, rpc.AccessKey, func(call *rpc.Call, request *protocol.LookupRequest) {
					handledCount.Add(int64(request.Length))
					call.Reply(nil)
				})
				listener, err := network.Host("server").Listen(address)
				require.NoError(t, err)
				go server.Serve(listener) //nolint:errcheck // The calls report a failure.
				pool := rpc.NewPool(rpc.PoolOptions{Credential: rpc.Credential{KeyID: "key", Secret: "secret"}, Network: links.Wrap(network.Host("client"))})
				defer pool.Close()
				callServer := func(increment uint64) error {
					_, err := pool.Call(t.Context(), address, rpc.Request{Method: protocol.Method_LOOKUP, Message: &protocol.LookupRequest{Length: increment}})
					return err
				}
				require.NoError(t, callServer(0))

				links.SetRules(map[string]Rule{address: test.rule})
				require.Equal(t, test.isAnswered, callServer(1) == nil)
				require.Equal(t, test.expectedCount, handledCount.Load())
				links.SetRules(nil)
				time.Sleep(time.Hour)
				require.NoError(t, callServer(0))
				synctest.Wait()
				require.Equal(t, test.expectedFinalCount, handledCount.Load())
			})
		})
	}
}
