package rpc

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestSilentServerBecomesUnresponsiveAndThenFails(t *testing.T) {
	runSimulated(t, ServerOptions{}, func(t *testing.T, f *fixture, network *simnet.Network) {
		pool := f.newPool(t)
		require.NoError(t, f.callEcho(pool))
		network.Stall("server")
		startTime := time.Now()
		_, sentResult := f.startCall(pool, Request{Method: methodEcho})
		_, truncatedResult := f.startCall(pool, Request{Method: methodEcho, Payload: [][]byte{make([]byte, 4<<20)}})
		time.Sleep(250 * time.Millisecond)
		require.True(t, pool.IsResponsive(f.address))
		time.Sleep(100 * time.Millisecond)
		require.False(t, pool.IsResponsive(f.address))
		testutil.RequireCode(t, protocol.Code_OUTCOME_UNKNOWN, <-sentResult)
		testutil.RequireCode(t, protocol.Code_UNAVAILABLE, <-truncatedResult)
		require.Equal(t, failureCheckCount*pingInterval, time.Since(startTime))

		network.Resume("server")
		time.Sleep(maxReconnectDelay)
		require.False(t, pool.IsResponsive(f.address))
		synctest.Wait()
		require.True(t, pool.IsResponsive(f.address), "IsResponsive did not redial")
	})
}

func TestCancelledCallStillDetectsSilence(t *testing.T) {
	runSimulated(t, ServerOptions{}, func(t *testing.T, f *fixture, network *simnet.Network) {
		pool := f.newPool(t)
		require.NoError(t, f.callEcho(pool))
		network.Isolate("server")
		pending, _ := f.startCall(pool, Request{Method: methodEcho})
		pending.Cancel()
		time.Sleep(time.Second)
		require.False(t, pool.IsResponsive(f.address))
		network.Heal()
		synctest.Wait()
		require.True(t, pool.IsResponsive(f.address))
	})
}

func TestPingsKeepLongCallAliveAndStopWhenIdle(t *testing.T) {
	runSimulated(t, ServerOptions{}, func(t *testing.T, f *fixture, _ *simnet.Network) {
		calls := f.holdCalls(methodCustom, AccessKey)
		pool := f.newPool(t)
		require.NoError(t, f.callEcho(pool))
		receiveCount := &pool.getPeer(f.address).connections[0].Load().receiveCount
		countPongsPerMinute := func() uint64 {
			previousCount := receiveCount.Load()
			time.Sleep(time.Minute)
			return receiveCount.Load() - previousCount
		}
		for isBackground, expectedCount := range map[bool]int{false: 300, true: 28} {
			_, result := f.startCall(pool, Request{Method: methodCustom, IsBackground: isBackground})
			require.InDelta(t, expectedCount, countPongsPerMinute(), 2)
			(<-calls).Reply(nil)
			require.NoError(t, <-result)
			synctest.Wait()
			require.Zero(t, countPongsPerMinute())
		}
		_, result := f.startCall(pool, Request{Method: methodCustom, IsBackground: true, SkipsPings: true})
		require.Zero(t, countPongsPerMinute())
		require.NoError(t, f.callEcho(pool))
		require.Zero(t, countPongsPerMinute())
		(<-calls).Reply(nil)
		require.NoError(t, <-result)
	})
}

func TestSlowUploadReceivesPongs(t *testing.T) {
	runSimulated(t, ServerOptions{}, func(t *testing.T, f *fixture, _ *simnet.Network) {
		socket := f.dialRaw(t)
		for _, value := range encodeFrame(t, prefix{kind: kindRequest, method: methodEcho}, nil, make([]byte, 10)) {
			_, err := socket.Write([]byte{value})
			require.NoError(t, err)
			time.Sleep(keepAliveInterval)
		}
		reader := frameReader{stream: socket}
		p, err := reader.readPrefix()
		require.NoError(t, err)
		require.Equal(t, kindPong, p.kind)
	})
}

func TestReconnectAfterReset(t *testing.T) {
	runSimulated(t, ServerOptions{}, func(t *testing.T, f *fixture, network *simnet.Network) {
		calls := f.holdCalls(methodCustom, AccessKey)
		pool := f.newPool(t)
		_, result := f.startCall(pool, Request{Method: methodCustom})
		call := <-calls
		network.ResetConnections("server")
		testutil.RequireCode(t, protocol.Code_OUTCOME_UNKNOWN, <-result)
		<-call.Context().Done()
		call.Reply(nil)
		require.NoError(t, f.callEcho(pool))

		network.Crash("server")
		synctest.Wait()
		testutil.RequireCode(t, protocol.Code_UNAVAILABLE, f.callEcho(pool))
		require.False(t, pool.IsResponsive(f.address))
		require.Zero(t, f.server.requestBytes.Load()+f.server.replyBytes.Load())
	})
}
