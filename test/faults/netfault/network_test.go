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
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
)

const serverAddress = "server:1"

// connectToServer starts a server at serverAddress, and returns a pool that dials through links.
func connectToServer(t *testing.T, links *Links, registerHandlers func(*rpc.Server)) *rpc.Pool {
	network := simnet.New()
	server := rpc.NewServer(rpc.ServerOptions{
		GetSecrets: func(context.Context, string) ([]string, error) { return []string{"secret"}, nil },
	})
	t.Cleanup(server.Close)
	registerHandlers(server)
	listener, err := network.Host("server").Listen(serverAddress)
	require.NoError(t, err)
	go server.Serve(listener) //nolint:errcheck // The calls report a failure.
	pool := rpc.NewPool(rpc.PoolOptions{
		Credential: rpc.Credential{KeyID: "key", Secret: "secret"},
		Network:    links.Wrap(network.Host("client")),
	})
	t.Cleanup(pool.Close)
	return pool
}

// TestRulesAffectCalls uses the real transport, so it also fails if the duplicator no longer understands the wire
// format.
func TestRulesAffectCalls(t *testing.T) {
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
				links := NewLinks(nil)
				var handledCount atomic.Int64
				handleLookup := func(call *rpc.Call, request *protocol.LookupRequest) {
					handledCount.Add(int64(request.Length))
					time.Sleep(time.Millisecond) // The reply then carries timing.
					call.Reply(nil)
				}
				pool := connectToServer(t, links, func(server *rpc.Server) {
					rpc.HandleAsync(server, protocol.Method_LOOKUP, rpc.AccessKey, handleLookup)
				})
				callServer := func(increment uint64) error {
					message := &protocol.LookupRequest{Length: increment}
					request := rpc.Request{Method: protocol.Method_LOOKUP, Message: message}
					_, err := pool.Call(t.Context(), serverAddress, request)
					return err
				}
				require.NoError(t, callServer(0))

				links.SetRules(map[string]Rule{serverAddress: test.rule})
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

func TestReceiveIntervalDelaysOnlyTheReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := NewLinks(nil)
		startTime := time.Now() // A multiple of the interval.
		handledTimes := make(chan time.Time, 2)
		pool := connectToServer(t, links, func(server *rpc.Server) {
			rpc.HandleAsync(server, protocol.Method_LOOKUP, rpc.AccessKey, func(call *rpc.Call, _ *protocol.Empty) {
				handledTimes <- time.Now()
				call.Reply(nil)
			})
		})
		links.SetRules(map[string]Rule{serverAddress: {ReceiveInterval: time.Second}})
		requireReplyTime := func(callTime, expectedTime time.Time) {
			time.Sleep(time.Until(callTime))
			_, err := pool.Call(t.Context(), serverAddress, rpc.Request{Method: protocol.Method_LOOKUP})
			require.NoError(t, err)
			require.WithinDuration(t, callTime, <-handledTimes, 10*time.Millisecond)
			require.WithinDuration(t, expectedTime, time.Now(), 10*time.Millisecond)
		}
		requireReplyTime(startTime, startTime)
		requireReplyTime(startTime.Add(300*time.Millisecond), startTime.Add(time.Second))
	})
}
