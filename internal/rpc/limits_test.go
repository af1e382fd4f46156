package rpc

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const testMemoryBytes = 32 << 20

func TestClientThatNeverReadsHoldsBoundedMemory(t *testing.T) {
	runSimulated(t, ServerOptions{MaxMemoryBytes: testMemoryBytes}, func(t *testing.T, f *fixture, _ *simnet.Network) {
		const replyBytes, callCount = 4 << 20, 100
		calls := f.holdCalls(methodCustom, AccessKey)
		for _, method := range []protocol.Method{methodRead, methodCustom} {
			socket := f.dialRaw(t)
			for range callCount {
				_, err := socket.Write(encodeFrame(
					t, prefix{kind: kindRequest, method: method}, &testMessage{KnownEpoch: replyBytes}, nil,
				))
				require.NoError(t, err)
			}
		}
		synctest.Wait()
		for range callCount {
			(<-calls).ReplyPayload(nil, buffer.Get(replyBytes))
		}
		synctest.Wait()
		require.Less(t, f.server.replyBytes.Load(), int64(testMemoryBytes/4+2*replyBytes))
		_, err := f.newPool(t).Call(t.Context(), f.address, Request{
			Method: methodRead, Message: &testMessage{KnownEpoch: replyBytes},
		})
		require.NoError(t, err)
		time.Sleep(writeTimeout + time.Second)
		require.Zero(t, f.server.replyBytes.Load())
		require.Len(t, f.server.listConnections(), 1)
	})
}

func TestOverloadSparesNodeTrafficAndPings(t *testing.T) {
	runSimulated(t, ServerOptions{MaxMemoryBytes: testMemoryBytes}, func(t *testing.T, f *fixture, _ *simnet.Network) {
		calls := f.holdCalls(methodCustom, AccessKey)
		raftCalls := f.holdCalls(protocol.Method_RAFT_SNAPSHOT, AccessNode)
		small := Request{Method: methodCustom, Payload: [][]byte{make([]byte, 128<<10)}}
		large := Request{Method: methodCustom, Payload: [][]byte{make([]byte, 4<<20)}}
		var pool *Pool
		for range 5 {
			pool = f.newPool(t)
			for range 100 {
				f.startCall(pool, small)
			}
			time.Sleep(time.Second)
		}
		require.InDelta(t, testMemoryBytes, f.server.requestBytes.Load(), 256<<10)
		_, err := pool.Call(t.Context(), f.address, small)
		testutil.RequireCode(t, protocol.Code_OVERLOADED, err)
		require.NoError(t, f.callEcho(pool))

		f.poolOptions.Credential = newCredential(protocol.NodeKeyID)
		_, raftResult := f.startCall(f.newPool(t), Request{
			Method: protocol.Method_RAFT_SNAPSHOT, Payload: large.Payload,
		})
		(<-raftCalls).Reply(nil)
		require.NoError(t, <-raftResult)

		_, err = pool.Call(t.Context(), f.address, large)
		testutil.RequireCode(t, protocol.Code_OVERLOADED, err)
		_, largeResult := f.startCall(pool, large)
		time.Sleep(admissionTimeout / 2)
		require.True(t, pool.IsResponsive(f.address))
		for range len(calls) + 1 {
			(<-calls).Reply(nil)
		}
		require.NoError(t, <-largeResult)
	})
}

func TestConnectionLimitSparesNodes(t *testing.T) {
	runSimulated(t, ServerOptions{MaxConnections: 1}, func(t *testing.T, f *fixture, _ *simnet.Network) {
		first := f.newPool(t)
		require.NoError(t, f.callEcho(first))
		err := f.callEcho(f.newPool(t))
		testutil.RequireCode(t, protocol.Code_UNAVAILABLE, err)
		require.ErrorContains(t, err, "limit of 1 connections")
		first.Close()
		synctest.Wait()
		require.NoError(t, f.callEcho(f.newPool(t)))
		f.poolOptions.Credential = newCredential(protocol.NodeKeyID)
		require.NoError(t, f.callEcho(f.newPool(t)))
	})
}

func TestIdleHandshakesAreBoundedAndExpire(t *testing.T) {
	runSimulated(t, ServerOptions{}, func(t *testing.T, f *fixture, _ *simnet.Network) {
		var conn net.Conn
		for range maxHandshakes + 100 {
			var err error
			conn, err = f.poolOptions.Network.Dial(t.Context(), f.address)
			require.NoError(t, err)
		}
		require.NoError(t, f.callEcho(f.newPool(t)))
		synctest.Wait()
		require.LessOrEqual(t, len(f.server.listConnections()), maxHandshakes)
		_, err := conn.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	})
}

func TestMalformedFrameGetsClearError(t *testing.T) {
	for expectedText, invalid := range map[string]prefix{
		"unknown kind 99":         {kind: 99},
		"not valid from a client": {kind: kindReply},
		"message of 4194305":      {kind: kindRequest, messageBytes: MaxMessageBytes + 1},
		"payload of 2147483647":   {kind: kindRequest, payloadBytes: 1<<31 - 1},
		"ping or pong":            {kind: kindPing, payloadBytes: 1},
	} {
		runSimulated(t, ServerOptions{}, func(t *testing.T, f *fixture, _ *simnet.Network) {
			socket := f.dialRaw(t)
			encoded := make([]byte, prefixBytes)
			invalid.encode(encoded)
			_, err := socket.Write(encoded)
			require.NoError(t, err)
			answer, err := io.ReadAll(socket)
			require.NoError(t, err)
			require.ErrorContains(t, decodeError(answer[prefixBytes:]), expectedText)
		})
	}
}

func FuzzServerFrames(f *testing.F) {
	f.Add(encodeFrame(f, prefix{kind: kindRequest, method: methodEcho}, &testMessage{KnownEpoch: 1}, []byte("payload")))
	f.Add(encodeFrame(f, prefix{kind: kindOneWay, method: methodRead}, &testMessage{KnownEpoch: 9000}, nil))
	f.Add(encodeFrame(f, prefix{kind: kindPing}, nil, nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		runSimulated(t, ServerOptions{}, func(t *testing.T, f *fixture, _ *simnet.Network) {
			socket := f.dialRaw(t)
			_, _ = socket.Write(data)
			synctest.Wait()
			require.NoError(t, socket.Close())
			require.NoError(t, f.callEcho(f.newPool(t)))
			time.Sleep(time.Minute)
			require.Zero(t, f.server.requestBytes.Load())
			require.Zero(t, f.server.replyBytes.Load())
		})
	})
}
