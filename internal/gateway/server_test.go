package gateway_test

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/gateway"
	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
)

// startBlockedRequest sends a request whose handler waits for its cancellation, and returns one second later.
func startBlockedRequest(t *testing.T) (server *gateway.Server, clientEnd net.Conn, hasReturned *atomic.Bool) {
	hasReturned = new(atomic.Bool)
	handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		<-request.Context().Done()
		time.Sleep(time.Second)
		hasReturned.Store(true)
	})
	server = gateway.NewServer(handler, nil, nil, slog.New(slog.DiscardHandler))
	listener := pipeListener{accepted: make(chan net.Conn, 1)}
	clientEnd, serverEnd := net.Pipe()
	listener.accepted <- serverEnd
	close(listener.accepted)
	require.ErrorIs(t, server.Serve(listener), net.ErrClosed)
	_, err := io.WriteString(clientEnd, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
	require.NoError(t, err)
	time.Sleep(time.Hour)
	require.False(t, hasReturned.Load(), "a timeout cancelled the handler")
	return server, clientEnd, hasReturned
}

func TestCloseWaitsForHandlers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, _, hasReturned := startBlockedRequest(t)
		require.NoError(t, server.Close())
		assert.True(t, hasReturned.Load())
		time.Sleep(2 * time.Second) // After a failure, the handler would outlive the test.
	})
}

func TestDisconnectCancelsTheHandler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, clientEnd, hasReturned := startBlockedRequest(t)
		defer server.Close()
		require.NoError(t, clientEnd.Close())
		time.Sleep(2 * time.Second)
		require.True(t, hasReturned.Load())
	})
}

func TestShutdownWaitsForRequestInProgress(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		unused := f.dial()
		idle := f.dial()
		idle.sendHeader("GET /runs").receive().requireOK()
		active := f.dial().sendHeader("PUT /runs/key", "Content-Length: 4").sendText("ab")
		time.Sleep(100 * time.Millisecond)
		shutdownErrors := make(chan error, 1)
		go func() { shutdownErrors <- f.cluster.GetNode("gateway-1").Shutdown() }()
		idle.requireClosed()
		unused.requireClosed()
		time.Sleep(time.Second)
		require.Empty(f, shutdownErrors)

		active.sendText("cd").receive().requireOK()
		active.requireClosed()
		require.NoError(f, <-shutdownErrors)
		f.viaGateway(1).requireContent("/runs/key", []byte("abcd"))
	})
}

func TestPipelinedRequestWithTwoFramingsClosesItsConnection(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		request := f.newRequest("PUT /runs/key", nil)
		f.sign(request, sigv4.UnsignedPayload)
		header := bytes.NewBufferString("PUT /runs/key HTTP/1.1\r\nContent-Length: 60\r\nHost: " + request.Host +
			"\r\n")
		require.NoError(f, request.Header.Write(header))
		wire := header.String() + "Transfer-Encoding: chunked\r\n\r\n" + chunkedBody
		// The gateway reads wire[:splitOffset] together with the previous request's body.
		for splitOffset := range len(wire) {
			connection := f.dial().sendHeader("PUT /runs/key", "Content-Length: 1")
			synctest.Wait()
			connection.sendText("a" + wire[:splitOffset]).receive().requireOK()
			synctest.Wait()
			connection.sendText(wire[splitOffset:]).receive().requireOK()
			connection.requireClosed()
			require.NoError(f, connection.Close())
		}
	})
}
