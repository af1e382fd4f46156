package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
)

// Appliers and commit loops answer calls, and write a small reply themselves. Only a real socket takes that path.
// A reply that waited for the client would return after writeTimeout, with the connection closed.
func TestSmallReplyDoesNotWaitForClientThatStopsReading(t *testing.T) {
	const replyBytes, unreadBytes = smallReplyBytes / 4, 1 << 20
	runWithAndWithoutTLS(t, func(t *testing.T, isTLS bool) {
		f := startLoopback(t, isTLS)
		calls := f.holdCalls(methodCustom, AccessKey)
		conn, err := TCP{}.Dial(t.Context(), f.address)
		require.NoError(t, err)
		defer conn.Close()
		handshake := newClientHandshake(newSocket(conn, nil), f.newPool(t))
		require.NoError(t, handshake.stageProof(f.address))
		require.NoError(t, handshake.verifyServer())

		var connectionClosed <-chan struct{}
		var queuedBytes int64
		for callID := uint64(1); queuedBytes < unreadBytes; callID++ {
			request := encodeFrame(t, prefix{kind: kindRequest, method: methodCustom, callID: callID}, nil, nil)
			_, err = handshake.stream.Write(request)
			require.NoError(t, err)
			handshake.socket.flushStaged()
			select {
			case call := <-calls:
				connectionClosed = call.Context().Done()
				call.ReplyPayload(nil, buffer.Get(replyBytes))
				queuedBytes = call.connection.sender.queuedBytes.Load()
			case <-connectionClosed:
				t.Fatalf("the connection closed with %d bytes of queued replies", queuedBytes)
			}
		}
	})
}
