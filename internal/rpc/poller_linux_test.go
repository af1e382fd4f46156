package rpc

import (
	"bytes"
	"math/rand/v2"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// These tests use real sockets, because simulated ones have no descriptor to poll.

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, time.Millisecond, description)
}

// startWithoutRescue returns a server in which rescueReaders cannot conceal a lost event or a blocked poller.
func startWithoutRescue(t *testing.T) *fixture {
	f := startLoopback(t, false)
	f.server.poller.mutex.Lock()
	defer f.server.poller.mutex.Unlock()
	f.server.poller.hasRescue = false
	return f
}

// startSplittingProxy replaces f.address by a proxy for one connection, which forwards it in pieces of random size.
func (f *fixture) startSplittingProxy(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	server, err := net.Dial("tcp", f.address)
	require.NoError(t, err)
	f.address = listener.Addr().String()
	forwardPieces := func(destination, source net.Conn) {
		defer destination.Close()
		piece := make([]byte, 16<<10)
		for {
			readCount, err := source.Read(piece[:len(piece)>>rand.N(15)])
			if err != nil {
				return
			}
			_, _ = destination.Write(piece[:readCount]) // The other direction's read reports an error.
			time.Sleep(50 * time.Microsecond)
		}
	}
	go func() {
		client, err := listener.Accept()
		if err == nil {
			go forwardPieces(client, server)
			forwardPieces(server, client)
		}
	}()
}

// dialPolled returns raw connections, once the server has left each of them to its poller.
func (f *fixture) dialPolled(t *testing.T, count int) (sockets []*socket) {
	for range count {
		sockets = append(sockets, f.dialRaw(t))
	}
	waitUntil(t, "every reader is suspended", func() bool {
		connectionCount := len(f.server.listConnections())
		f.server.poller.mutex.Lock()
		defer f.server.poller.mutex.Unlock()
		suspendedCount := 0
		for _, reader := range f.server.poller.readers {
			if reader.eventCount.Load() == 0 {
				suspendedCount++
			}
		}
		return suspendedCount == connectionCount
	})
	return sockets
}

func (p *poller) isStopped() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.file == nil
}

func writeRequests(t *testing.T, socket *socket, method protocol.Method, message Message, count int) {
	_, err := socket.Write(bytes.Repeat(encodeFrame(t, prefix{kind: kindRequest, method: method}, message, nil), count))
	require.NoError(t, err)
}

// blockPoller stops the server's poller until resume is called, so that the events until then form one batch.
func (f *fixture) blockPoller(t *testing.T) (resume func()) {
	rendezvous := make(chan struct{})
	HandleAsync(f.server, protocol.Method_LOOKUP, AccessKey, func(call *Call, _ *testMessage) {
		rendezvous <- struct{}{}
		<-rendezvous
		call.Reply(nil)
	})
	writeRequests(t, f.dialPolled(t, 1)[0], protocol.Method_LOOKUP, nil, 1)
	<-rendezvous
	return func() { close(rendezvous) }
}

func TestPolledFramesArriveInPieces(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, isTLS bool) {
		f := startLoopback(t, isTLS)
		f.startSplittingProxy(t)
		pool := f.newPool(t)
		for _, size := range []int{0, 1, 100, recordBytes, readBufferBytes + 1} {
			expected := testutil.GenerateBytes(size)
			response := new(testMessage)
			request := Request{
				Method: methodCustom, Message: &testMessage{KnownEpoch: 1 << 60},
				Payload: [][]byte{expected}, Response: response,
			}
			_, err := pool.Call(t.Context(), f.address, request)
			require.ErrorContains(t, err, "does not serve method")
			request.Method = methodEcho
			payload, err := pool.Call(t.Context(), f.address, request)
			require.NoError(t, err)
			require.Equal(t, uint64(1<<60), response.KnownEpoch)
			require.True(t, bytes.Equal(expected, payload.GetBytes()), "payload of %d bytes differs", size)
		}
		require.Zero(t, f.server.requestBytes.Load())
	})
}

func TestIdleConnectionsHaveNoGoroutine(t *testing.T) {
	const poolCount = 50
	f := startLoopback(t, false)
	// waitUntil calls its condition on a goroutine of its own.
	initialCount := runtime.NumGoroutine() + 1
	var pools []*Pool
	for range poolCount {
		pool := f.newPool(t)
		require.NoError(t, f.callEcho(pool))
		pools = append(pools, pool)
	}
	waitUntil(t, "only the pollers remain", func() bool { return runtime.NumGoroutine() <= initialCount+3 })
	for _, pool := range pools {
		pool.Close()
	}
	waitUntil(t, "the pollers have ended", func() bool { return runtime.NumGoroutine() <= initialCount })
	require.NoError(t, f.callEcho(f.newPool(t)))
}

func TestEndOfStreamThatSharesAnEventWithDataIsNoticed(t *testing.T) {
	const connectionCount = maxPolledEventCount + 10
	f := startWithoutRescue(t)
	calls := f.holdCalls(methodCustom, AccessKey)
	sockets := f.dialPolled(t, connectionCount)
	resume := f.blockPoller(t)
	for _, socket := range sockets {
		writeRequests(t, socket, methodCustom, nil, 1)
		require.NoError(t, socket.Close())
	}
	resume()
	waitUntil(t, "the closed connections are removed", func() bool { return len(f.server.listConnections()) == 1 })
	require.Len(t, calls, connectionCount)
}

func TestBacklogLeavesThePollerAfterATimeSlice(t *testing.T) {
	const requestCount = 2
	for _, connectionCount := range []int{1, requestCount} {
		f := startWithoutRescue(t)
		var startedCount atomic.Int64
		HandleAsync(f.server, methodCustom, AccessKey, func(call *Call, _ *testMessage) {
			requestNumber := startedCount.Add(1)
			time.Sleep(timeSlice)
			if requestNumber == requestCount {
				<-t.Context().Done()
			}
			call.Reply(nil)
		})
		otherCalls := f.holdCalls(methodEcho, AccessKey)
		sockets := f.dialPolled(t, 1+connectionCount)
		resume := f.blockPoller(t)
		for _, socket := range sockets[1:] {
			writeRequests(t, socket, methodCustom, nil, requestCount/connectionCount)
		}
		resume()
		waitUntil(t, "the last request has started", func() bool { return startedCount.Load() == requestCount })
		writeRequests(t, sockets[0], methodEcho, nil, 1)
		waitUntil(t, "another connection is served", func() bool { return len(otherCalls) == 1 })
	}
}

func TestBlockedHandlerStallsNoOtherPolledConnection(t *testing.T) {
	const connectionCount = 3
	f := startLoopback(t, false)
	var startedCount atomic.Int64
	HandleAsync(f.server, methodCustom, AccessKey, func(call *Call, _ *testMessage) {
		startedCount.Add(1)
		<-t.Context().Done()
		call.Reply(nil)
	})
	sockets := f.dialPolled(t, connectionCount)
	resume := f.blockPoller(t)
	// These two share a batch, and the third arrives while the poller is blocked.
	writeRequests(t, sockets[0], methodCustom, nil, 1)
	writeRequests(t, sockets[1], methodCustom, nil, 1)
	resume()
	waitUntil(t, "the batch has started", func() bool { return startedCount.Load() == connectionCount-1 })
	writeRequests(t, sockets[2], methodCustom, nil, 1)
	waitUntil(t, "the later request has started", func() bool { return startedCount.Load() == connectionCount })
}

func TestConnectionThatMustWaitLeavesThePoller(t *testing.T) {
	const replyCount = 100
	f := startFixture(t, TCP{}, "127.0.0.1:0", false, ServerOptions{MaxMemoryBytes: testMemoryBytes})
	sockets := f.dialPolled(t, 2)
	writeRequests(t, sockets[0], methodRead, &testMessage{KnownEpoch: 1 << 20}, replyCount)
	largeRequest := encodeFrame(t, prefix{kind: kindRequest, method: methodEcho}, nil, make([]byte, largeRequestBytes))
	_, err := sockets[1].Write(largeRequest)
	require.NoError(t, err)
	waitUntil(t, "the poller has no reader", f.server.poller.isStopped)
	for index, expectedCount := range []int{replyCount, 1} {
		reader := frameReader{stream: sockets[index]}
		for range expectedCount {
			p, err := reader.readPrefix()
			require.NoError(t, err)
			require.Equal(t, kindReply, p.kind)
			require.NoError(t, reader.discardBody(p))
		}
	}
}

func TestDenseConnectionLeavesThePoller(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, isTLS bool) {
		f := startLoopback(t, isTLS)
		pool := f.newPool(t)
		require.NoError(t, f.callEcho(pool))
		require.False(t, replyPoller.isStopped() || f.server.poller.isStopped())
		for burstCount := 0; !replyPoller.isStopped() || !f.server.poller.isStopped(); burstCount++ {
			require.Less(t, burstCount, 100)
			for range 2 * denseFrameCount {
				f.startCall(pool, Request{Method: methodEcho})
			}
			require.NoError(t, f.callEcho(pool))
		}
	})
}

func TestPolledConnectionReportsAMalformedFrame(t *testing.T) {
	socket := startLoopback(t, false).dialPolled(t, 1)[0]
	_, err := socket.Write(encodeFrame(t, prefix{kind: kindReply}, nil, nil))
	require.NoError(t, err)
	reader := frameReader{stream: socket}
	p, err := reader.readPrefix()
	require.NoError(t, err)
	message, _, err := reader.readBody(p)
	require.NoError(t, err)
	require.ErrorContains(t, decodeError(message.Bytes), "not valid from a client")
}
