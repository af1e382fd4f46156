package rpc

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
)

// sendPrefix opens a connection that declares a request and sends none of its body.
func (f *fixture) sendPrefix(t *testing.T, payloadBytes int) *socket {
	socket := f.dialRaw(t)
	encoded := encodeFrame(t, prefix{kind: kindRequest, method: methodEcho}, nil, make([]byte, payloadBytes))
	_, err := socket.Write(encoded[:prefixBytes])
	require.NoError(t, err)
	return socket
}

func TestStalledRequestsSpareOtherKeysAndExpire(t *testing.T) {
	for _, payloadBytes := range []int{64 << 10, 200 << 10, 1 << 20} {
		runSimulated(t, ServerOptions{MaxMemoryBytes: 4 << 20}, func(t *testing.T, f *fixture, _ *simnet.Network) {
			for range 70 {
				f.sendPrefix(t, payloadBytes)
			}
			synctest.Wait()
			request := Request{Method: methodEcho, Payload: [][]byte{make([]byte, 128<<10)}}
			sameKeyPool := f.newPool(t)
			f.poolOptions.Credential = newCredential("admin")
			_, err := f.newPool(t).Call(t.Context(), f.address, request)
			require.NoError(t, err)

			time.Sleep(9 * time.Second)
			require.Zero(t, f.server.requestBytes.Load())
			require.Len(t, f.server.listConnections(), 1)
			_, err = sameKeyPool.Call(t.Context(), f.address, request)
			require.NoError(t, err)
		})
	}
}

func TestSlowRequestMayPauseButNotExceedTwoMinutes(t *testing.T) {
	for payloadBytes, expectedConnectionCount := range map[int]int{25: 1, 35: 0} {
		runSimulated(t, ServerOptions{}, func(t *testing.T, f *fixture, _ *simnet.Network) {
			socket := f.sendPrefix(t, payloadBytes)
			for range payloadBytes {
				time.Sleep(4 * time.Second)
				_, _ = socket.Write([]byte{0}) // The server closes the slower request's connection.
			}
			time.Sleep(time.Hour)
			require.Len(t, f.server.listConnections(), expectedConnectionCount)
		})
	}
}
