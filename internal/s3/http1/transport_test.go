package http1

import (
	"bufio"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// dialTLS starts a second server, with TLS, and connects to it.
func (f *fixture) dialTLS() *testConnection {
	const tlsAddress = "server:443"
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(f, err)
	template := &x509.Certificate{DNSNames: []string{"server"}, NotAfter: time.Now().Add(time.Hour)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	require.NoError(f, err)
	certificate, err := x509.ParseCertificate(encoded)
	require.NoError(f, err)
	roots := x509.NewCertPool()
	roots.AddCert(certificate)

	serverConfig := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: privateKey}}}
	server := NewServer(f, serverConfig, testLimits, slog.New(slog.DiscardHandler))
	listener, err := f.network.Host("server").Listen(tlsAddress)
	require.NoError(f, err)
	go server.Serve(listener) //nolint:errcheck // Requests fail if it does.
	f.Cleanup(func() { server.Close() })

	socket, err := f.network.Host("client").Dial(f.Context(), tlsAddress)
	require.NoError(f, err)
	stream := tls.Client(socket, &tls.Config{RootCAs: roots, ServerName: "server"})
	return &testConnection{stream, f.T, bufio.NewReader(stream)}
}

// The disconnectWatcher is stopped by a read timeout, which must not break the TLS connection.
func TestTLSConnectionIsReusableAfterSlowRequest(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		c := f.dialTLS()
		for _, size := range []int{0, 1, maxCoalescedBytes, maxCoalescedBytes + 1, 4 * maxCoalescedBytes} {
			body := strings.Repeat("a", size)
			c.send(formatRequest("/slow", body)).requireBody(body)
		}
		c.send(formatRequest("/slow", "")).Close()
		time.Sleep(2 * watchDelay)
		require.Len(f, f.cancellations, 1)
	})
}

func TestTransferEncodingOverridesContentLength(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		c := f.dial().send("PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n3\r\nabc\r\n0\r\n\r\n")
		c.requireBody("abc")
	})
}

func TestStalledRequestBodyTimesOut(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		for target, status := range map[string]int{"/": http.StatusUnprocessableEntity, "/unread": http.StatusOK} {
			for _, framing := range []string{"Content-Length: 3\r\n\r\na", "Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n"} {
				c := f.dial().send("PUT " + target + " HTTP/1.1\r\nHost: a\r\n" + framing)
				c.requireStatus(status)
				c.requireClosed()
			}
		}
	})
}

func TestUnreadResponseTimesOut(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		body := strings.Repeat("a", 16<<20)
		c := f.dial().send(formatRequest("/", body))
		time.Sleep(testLimits.WriteTimeout + time.Second)
		synctest.Wait()
		receivedBytes, _ := io.Copy(io.Discard, c.reader)
		require.Less(f, receivedBytes, int64(len(body)))
	})
}
