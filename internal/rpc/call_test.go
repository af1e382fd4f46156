package rpc

import (
	"bytes"
	"crypto/rand"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestConcurrentCallsReturnTheirOwnBytes(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, isTLS bool) {
		f := startLoopback(t, isTLS, ServerOptions{})
		pool := f.newPool(t)
		data := make([]byte, MaxPayloadBytes)
		rand.Read(data)
		sizes := []int{0, 1, copiedPayloadBytes, copiedPayloadBytes + 1, recordBytes, 3*recordBytes - 1, readBufferBytes + 1, 1 << 20, MaxPayloadBytes - 100}
		var callers sync.WaitGroup
		for callerIndex := range 12 {
			callers.Go(func() {
				for callIndex := range 2 * len(sizes) {
					expected := data[callerIndex:][:sizes[(callerIndex+callIndex)%len(sizes)]]
					message, response := &testMessage{KnownEpoch: uint64(callerIndex*1000 + callIndex)}, new(testMessage)
					third := len(expected) / 3
					payload, err := pool.Call(t.Context(), f.address, Request{
						Method: methodEcho, Message: message, Response: response, IsBulk: callIndex%3 == 0,
						Payload: [][]byte{expected[:third], nil, expected[third : 2*third], expected[2*third:]},
					})
					assert.NoError(t, err)
					assert.Equal(t, message.KnownEpoch, response.KnownEpoch)
					assert.True(t, bytes.Equal(expected, payload.GetBytes()), "payload of %d bytes differs", len(expected))
					payload.Release()
				}
			})
		}
		callers.Wait()
	})
}
