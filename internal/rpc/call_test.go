package rpc

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestConcurrentCallsReturnTheirOwnBytes(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, isTLS bool) {
		f := startLoopback(t, isTLS)
		pool := f.newPool(t)
		data := testutil.GenerateBytes(MaxPayloadBytes)
		sizes := []int{
			0, 1, copiedPayloadBytes, copiedPayloadBytes + 1, recordBytes, 3*recordBytes - 1, readBufferBytes + 1,
			1 << 20, MaxPayloadBytes - 100,
		}
		var callers sync.WaitGroup
		for callerIndex := range 6 {
			callers.Go(func() {
				for callIndex := range 2 * len(sizes) {
					expected := data[callerIndex:][:sizes[(callerIndex+callIndex)%len(sizes)]]
					message := &testMessage{KnownEpoch: uint64(callerIndex*1000 + callIndex)}
					response := new(testMessage)
					third := len(expected) / 3
					payload, err := pool.Call(t.Context(), f.address, Request{
						Method: methodEcho, Message: message, Response: response, IsBulk: callIndex%3 == 0,
						Payload: [][]byte{expected[:third], nil, expected[third : 2*third], expected[2*third:]},
					})
					assert.NoError(t, err)
					assert.Equal(t, message.KnownEpoch, response.KnownEpoch)
					assert.True(
						t, bytes.Equal(expected, payload.GetBytes()), "payload of %d bytes differs", len(expected),
					)
					payload.Release()
				}
			})
		}
		callers.Wait()
	})
}

func TestCancelReleasesPayloadWhileServerIsBlocked(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, isTLS bool) {
		const callCount = 16
		f := startLoopback(t, isTLS)
		pool := f.newPool(t)
		original := bytes.Repeat([]byte{1}, 2<<20)
		isReceiving := make(chan struct{}, callCount)
		resume := make(chan struct{})
		receivedCount := 0
		HandleAsync(f.server, methodCustom, AccessKey, func(call *Call, _ *testMessage) {
			isReceiving <- struct{}{}
			<-resume
			receivedCount++
			assert.True(
				t, bytes.Equal(original, call.Payload().Bytes), "the server received bytes written after Cancel",
			)
			call.Reply(nil)
		})
		payload := bytes.Clone(original)
		var pendings []*Pending
		var results []<-chan error
		for range callCount {
			pending, result := f.startCall(pool, Request{Method: methodCustom, Payload: [][]byte{payload}})
			pendings = append(pendings, pending)
			results = append(results, result)
		}
		<-isReceiving
		uncertainCount := 0
		for index, pending := range pendings {
			pending.Cancel()
			err := <-results[index]
			require.ErrorIs(t, err, context.Canceled)
			if protocol.GetCode(err) == protocol.Code_OUTCOME_UNKNOWN {
				uncertainCount++
			}
		}
		clear(payload)
		close(resume)
		require.NoError(t, f.callEcho(pool))
		f.server.Close()
		require.Equal(t, uncertainCount, receivedCount)
	})
}

func TestErrorsKeepCodeAndHint(t *testing.T) {
	runSimulated(t, ServerOptions{}, func(t *testing.T, f *fixture, _ *simnet.Network) {
		pool := f.newPool(t)
		_, err := pool.Call(t.Context(), f.address, Request{Method: methodCustom})
		testutil.RequireCode(t, protocol.Code_UNAVAILABLE, err)
		Handle(f.server, methodCustom, AccessKey, func(context.Context, *Call, *testMessage) (Message, error) {
			return nil, fmt.Errorf("shard 3: %w", &protocol.Error{
				Code: protocol.Code_NOT_LEADER, Message: "not leader", LeaderNodeId: 7,
			})
		})
		_, err = pool.Call(t.Context(), f.address, Request{Method: methodCustom})
		//nolint:errorlint // The reply is not wrapped.
		require.True(
			t,
			err.(*protocol.Error).EqualVT(&protocol.Error{
				Code: protocol.Code_NOT_LEADER, Message: "shard 3: not leader", LeaderNodeId: 7,
			}),
		)

		_, err = pool.Call(t.Context(), f.address, Request{
			Method: methodEcho, Payload: [][]byte{make([]byte, MaxPayloadBytes+1)},
		})
		testutil.RequireCode(t, protocol.Code_INVALID_ARGUMENT, err)
		_, err = pool.Call(t.Context(), f.address, Request{
			Method: methodEcho, Message: &protocol.RevokeKeyRequest{Id: "wrong wire type"},
		})
		require.ErrorContains(t, err, "malformed WRITE_FRAGMENT request")
		_, err = pool.Call(t.Context(), f.address, Request{
			Method: methodRead, Message: &testMessage{KnownEpoch: MaxPayloadBytes + 1},
		})
		require.ErrorContains(t, err, "cannot send the reply")
		require.NoError(t, f.callEcho(pool))
		synctest.Wait()
		require.Zero(t, f.server.requestBytes.Load()+f.server.replyBytes.Load())
	})
}

func TestSendCopiesAndBoundsItsQueue(t *testing.T) {
	runSimulated(t, ServerOptions{}, func(t *testing.T, f *fixture, network *simnet.Network) {
		calls := f.holdCalls(methodCustom, AccessKey)
		pool := f.newPool(t)
		network.Stall("server")
		payload := make([]byte, 1<<20)
		for index := range 40 {
			payload[0] = byte(index)
			pool.Send(f.address, Request{Method: methodCustom, Payload: [][]byte{payload}})
		}
		network.Resume("server")
		time.Sleep(time.Second)
		require.Len(t, calls, maxQueuedOneWayBytes/len(payload))
		for index := range len(calls) {
			call := <-calls
			require.EqualValues(t, index, call.Payload().Bytes[0])
			call.Reply(nil)
		}
	})
}

func TestBulkCallsShareAConnectionUpToALimit(t *testing.T) {
	f := startFixture(t, TCP{}, "127.0.0.1:0", false, ServerOptions{})
	pool := f.newPool(t)
	require.NoError(t, f.callEcho(pool))
	request := Request{
		Method: methodRead, Message: &testMessage{KnownEpoch: 1}, IsBulk: true, TransferBytes: maxSharedBytes / 2,
	}
	for _, expectedDialCount := range []int64{1, 1, 2, 2} {
		payload, err := pool.Call(t.Context(), f.address, request)
		require.NoError(t, err)
		payload.Release()
		require.Equal(t, expectedDialCount, pool.GetDialCount())
	}
}
