package gateway_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestSmallResponseTakesOneWrite(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		content := testutil.GenerateBytes(64 << 10)
		f.put("/runs/key", content)
		_, dial := f.startPipeGateway()
		// A read from a pipe returns at most one write.
		received := make([]byte, 2*len(content))
		receivedCount, err := dial().sendHeader("GET /runs/key").Read(received)
		require.NoError(f, err)
		require.True(f, bytes.HasSuffix(received[:receivedCount], content), "first write of %d bytes", receivedCount)
	})
}

func TestCloseDoesNotWaitForUnreadTLSResponse(t *testing.T) {
	runWithScheme(t, "https", func(f *fixture) {
		f.put("/runs/key", make([]byte, 64<<10))
		tlsConfig := f.httpClient.Transport.(*http.Transport).TLSClientConfig.Clone()
		tlsConfig.ServerName = "gateway-1"
		socket := tls.Client(f.dial().Conn, tlsConfig)
		connection := &rawConnection{socket, f, bufio.NewReader(socket)}
		for range 200 {
			connection.sendHeader("GET /runs/key")
		}
		time.Sleep(10 * time.Second)
		startTime := time.Now()
		require.NoError(f, f.cluster.GetNode("gateway-1").GetRunning().Close())
		require.Less(f, time.Since(startTime), time.Second)
	})
}
