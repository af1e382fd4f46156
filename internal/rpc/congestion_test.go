package rpc

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func getReceiveCount(pool *Pool, address string) int {
	return int(pool.getPeer(address).connections[0].Load().receiveCount.Load())
}

func TestCongestedServerIsRarelyPingedAndStaysResponsive(t *testing.T) {
	runSimulated(t, ServerOptions{}, func(t *testing.T, f *fixture, network *simnet.Network) {
		const callCount = 40
		pool := f.newPool(t)
		require.NoError(t, f.callEcho(pool))
		previousCount := getReceiveCount(pool, f.address)
		network.SetDelay("client", "server", 350*time.Millisecond)
		unresponsiveCount := 0
		for range callCount {
			_, result := f.startCall(pool, Request{Method: methodEcho})
			time.Sleep(340 * time.Millisecond)
			if !pool.IsResponsive(f.address) {
				unresponsiveCount++
			}
			require.NoError(t, <-result)
			time.Sleep(150 * time.Millisecond)
		}
		pongCount := getReceiveCount(pool, f.address) - previousCount - callCount
		require.LessOrEqual(t, pongCount, callCount/5)
		require.LessOrEqual(t, unresponsiveCount, callCount/5)
	})
}

func TestPingsOfOnePoolShareOneBudget(t *testing.T) {
	runSimulated(t, ServerOptions{}, func(t *testing.T, f *fixture, network *simnet.Network) {
		const serverCount = 20
		pool := f.newPool(t)
		var addresses []string
		for index := range serverCount {
			host := fmt.Sprintf("server%d", index)
			other := startFixture(t, network.Host(host), host+":1", false, ServerOptions{})
			other.holdCalls(methodCustom, AccessKey)
			other.startCall(pool, Request{Method: methodCustom})
			addresses = append(addresses, other.address)
		}
		time.Sleep(time.Minute)
		pongCount := 0
		for _, address := range addresses {
			require.True(t, pool.IsResponsive(address))
			pongCount += getReceiveCount(pool, address)
		}
		require.Less(t, pongCount/60, 2*serverCount+5)
		network.Isolate("server0")
		time.Sleep(900 * time.Millisecond)
		require.False(t, pool.IsResponsive(addresses[0]))
	})
}

func TestServerKnowsWhenCallerStopsWaiting(t *testing.T) {
	runSimulated(t, ServerOptions{}, func(t *testing.T, f *fixture, _ *simnet.Network) {
		calls := f.holdCalls(methodCustom, AccessKey)
		pool := f.newPool(t)
		f.startCall(pool, Request{Method: methodCustom, Deadline: time.Now().Add(66 * time.Second)})
		longCall := <-calls
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		go pool.Call(ctx, f.address, Request{Method: methodCustom}) //nolint:errcheck // It times out.
		shortCall := <-calls
		<-ctx.Done()
		require.NoError(t, shortCall.CheckDeadline(), "the server's deadline must follow the caller's")
		time.Sleep(time.Millisecond)
		testutil.RequireCode(t, protocol.Code_OVERLOADED, shortCall.CheckDeadline())
		require.NoError(t, longCall.CheckDeadline())
		pool.Close()
		synctest.Wait()
		testutil.RequireCode(t, protocol.Code_UNAVAILABLE, longCall.CheckDeadline())
	})
}

func TestTwoSlowServersDelayPingsToAThird(t *testing.T) {
	runSimulated(t, ServerOptions{}, func(t *testing.T, f *fixture, network *simnet.Network) {
		pool := f.newPool(t)
		var servers []*fixture
		for _, host := range []string{"first", "second", "third"} {
			server := startFixture(t, network.Host(host), host+":1", false, ServerOptions{})
			require.NoError(t, server.callEcho(pool))
			servers = append(servers, server)
		}
		network.SetDefaultDelay(110 * time.Millisecond)
		for index, server := range servers {
			require.NoError(t, server.callEcho(pool))
			previousCount := getReceiveCount(pool, server.address)
			time.Sleep(500 * time.Millisecond)
			hasPong := getReceiveCount(pool, server.address) > previousCount
			require.Equal(t, index < 2, hasPong)
		}
	})
}
