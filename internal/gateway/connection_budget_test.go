package gateway_test

import (
	"bufio"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/gateway"
)

func TestClientsOfOneProxyHaveSeparateAnonymousCharges(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		quiet := f.dialWithProxyHeader(2, firstProxy, "192.0.2.1")
		synctest.Wait()
		unfinishedHeader := "GET / HTTP/1.1\r\nX-Padding: " + strings.Repeat("x", 31_000)
		first := f.dialWithProxyHeader(2, firstProxy, "192.0.2.2").sendText(unfinishedHeader)
		for range 400 {
			time.Sleep(time.Millisecond)
			f.dialWithProxyHeader(2, firstProxy, "192.0.2.2").sendText(unfinishedHeader)
		}
		first.requireClosed()
		quiet.sendHeader("GET /runs").receive().requireOK()
	})
}

// crypto/tls cannot start a key update, so the test writes to the socket as TLS does to answer one.
func TestSocketStaysWritableDuringSlowUpload(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		handler, _ := f.startPipeGateway()
		server := gateway.NewServer(handler, nil, nil, slog.New(slog.DiscardHandler))
		defer server.Close()
		listener := pipeListener{accepted: make(chan net.Conn, 1)}
		clientEnd, serverEnd := net.Pipe()
		listener.accepted <- serverEnd
		close(listener.accepted)
		require.ErrorIs(f, server.Serve(listener), net.ErrClosed)
		connection := &rawConnection{clientEnd, f, bufio.NewReader(clientEnd)}
		connection.sendHeader("PUT /runs/key", "Content-Length: 12")
		for range 12 {
			time.Sleep(30 * time.Second)
			go io.CopyN(io.Discard, clientEnd, 1) //nolint:errcheck // The write fails if it does.
			_, err := serverEnd.Write([]byte{0})
			require.NoError(f, err)
			connection.sendText("a")
		}
		connection.receive().requireStatus(http.StatusOK)
	})
}
