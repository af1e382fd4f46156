package gateway_test

import (
	"bufio"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/gateway"
	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
)

const chunkedBody = "3\r\nabc\r\n0\r\n\r\n"

func (c *rawConnection) sendText(text string) *rawConnection { return c.sendBytes([]byte(text)) }

// requireClosed requires that the gateway sends nothing more, and closes the connection well before headerTimeout.
func (c *rawConnection) requireClosed() {
	c.fixture.Helper()
	require.NoError(c.fixture, c.SetReadDeadline(time.Now().Add(2*time.Second)))
	_, err := c.reader.ReadByte()
	require.ErrorIs(c.fixture, err, io.EOF)
}

func TestUnsignedRequestIsRefusedWithoutWaitingForItsBody(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		for line, status := range map[string]int{
			"PUT /runs/key": http.StatusForbidden,
			"OPTIONS *":     http.StatusForbidden,
			"PUT /runs/key?" + strings.Repeat("a&", 13_000): http.StatusBadRequest,
		} {
			startTime := time.Now()
			connection := f.dial().sendText(line + " HTTP/1.1\r\nHost: a\r\nContent-Length: 100\r\n\r\n")
			connection.receive().requireStatus(status)
			require.Less(f, time.Since(startTime), time.Second)
			connection.requireClosed()
		}
	})
}

// pipeListener carries more connections than the simulated network, where each one wakes all others.
type pipeListener struct {
	net.Listener
	accepted chan net.Conn
}

func (l pipeListener) Accept() (net.Conn, error) {
	conn, isOpen := <-l.accepted
	if isOpen {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (pipeListener) Close() error { return nil }

// startPipeGateway starts another gateway on a pipeListener.
func (f *fixture) startPipeGateway() (handler http.Handler, dial func() *rawConnection) {
	return f.startPipeGatewayWithOptions(gateway.Options{})
}

// startPipeGatewayWithOptions sets the Client and the Router of options.
func (f *fixture) startPipeGatewayWithOptions(options gateway.Options) (http.Handler, func() *rawConnection) {
	nodeConfig := f.cluster.GetNode("gateway-1").Config.GetClientConfig()
	nodeConfig.Dial = f.cluster.Network.Host("gateway-1").Dial
	logger := slog.New(slog.DiscardHandler)
	router, err := nodeConfig.NewRouter(logger)
	require.NoError(f, err)
	options.Client = f.cluster.NewObjectClient("client")
	options.Router = router
	handler := gateway.NewHandler(options)
	server := gateway.NewServer(handler, nil, nil, logger)
	listener := pipeListener{accepted: make(chan net.Conn)}
	f.Cleanup(func() {
		close(listener.accepted)
		server.Close()
		router.Close()
	})
	go server.Serve(listener) //nolint:errcheck // Requests fail if it does.
	return handler, func() *rawConnection {
		clientEnd, serverEnd := net.Pipe()
		listener.accepted <- serverEnd
		return &rawConnection{clientEnd, f, bufio.NewReader(clientEnd)}
	}
}

func TestRequestPastLimitGetsSlowDown(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		handler, dial := f.startPipeGateway()
		for range gateway.MaxActiveRequests - 1 {
			require.True(f, gateway.AddActiveRequest(handler, f.credentials.AccessKeyID))
		}
		dial().sendHeader("GET /runs").receive().requireOK()
		synctest.Wait()
		require.True(
			f, gateway.AddActiveRequest(handler, f.credentials.AccessKeyID), "a finished request is still counted",
		)

		dial().sendHeader("GET /runs").receive().requireError(http.StatusServiceUnavailable, "SlowDown")
		synctest.Wait()
		require.False(f, gateway.AddActiveRequest(handler, f.credentials.AccessKeyID), "a refusal lowered the count")

		// Other flows use the reserve.
		statusLine, err := dial().sendHeader("HEAD /runs").reader.ReadString('\n')
		require.NoError(f, err)
		require.Equal(f, "HTTP/1.1 200 OK\r\n", statusLine)
		other := dial()
		other.fixture = f.withReadWriteKey()
		other.sendHeader("GET /runs").receive().requireOK()
	})
}

func TestIdleAnonymousConnectionsDoNotLockOutSignedOnes(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector needs gigabytes for the goroutines")
	}
	runWithGateways(t, func(f *fixture) {
		_, dial := f.startPipeGateway()
		established := dial()
		established.sendHeader("GET /runs").receive().requireOK()
		for range 17_000 {
			dial()
		}
		synctest.Wait()
		established.sendHeader("GET /runs").receive().requireOK()
		dial().sendHeader("GET /runs").receive().requireOK()
	})
}

func TestRequestWithTwoFramingsClosesItsConnection(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		connection := f.dial()
		connection.sendHeader("PUT /runs/key", "Content-Length: 1").sendText("a").receive().requireOK()
		for range 2 {
			synctest.Wait()
			connection.sendHeader("PUT /runs/key", "Transfer-Encoding: chunked", "X-Amz-Decoded-Content-Length: 3")
			connection.sendText(chunkedBody).receive().requireOK()
		}
		for path, status := range map[string]int{"/runs/key": http.StatusOK, "/absent/key": http.StatusNotFound} {
			request := f.newRequest("PUT "+path, nil)
			f.sign(request, sigv4.UnsignedPayload)
			connection.sendText("PUT " + path + " HTTP/1.1\r\nHost: " + request.Host + "\r\n")
			require.NoError(f, request.Header.Write(connection))
			connection.sendText("Content-Length: 60\r\nTransfer-Encoding: chunked\r\n\r\n")
			connection.sendText(chunkedBody + "GET /runs HTTP/1.1\r\nHost: a\r\n\r\n").receive().requireStatus(status)
			connection.requireClosed()
			connection = f.dial()
		}
		f.requireContent("/runs/key", []byte("abc"))
	})
}

func TestHeaderLimits(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.send(
			"GET /runs", nil, slices.Repeat([]string{"Name: a"}, 300)...,
		).requireError(http.StatusBadRequest, "InvalidRequest")
		connection := f.dial()
		for range 3 {
			connection.sendText("G")
			time.Sleep(3 * time.Second)
		}
		require.NoError(f, connection.SetReadDeadline(time.Now().Add(2*time.Second)))
		_, err := io.ReadAll(connection)
		require.NoError(f, err, "a trickled header must not keep its connection")
	})
}

func TestUnreadResponseTimesOut(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		const size = 16 << 20
		f.put("/runs/key", make([]byte, size))
		connection := f.dial().sendHeader("GET /runs/key")
		time.Sleep(5*time.Minute + time.Second)
		receivedBytes, _ := io.Copy(io.Discard, connection)
		require.Less(f, receivedBytes, int64(size))
	})
}

func TestPlainRequestToTLSPortGetsClearError(t *testing.T) {
	runWithScheme(t, "https", func(f *fixture) {
		response := f.dial().sendHeader("GET /runs").receive().requireStatus(http.StatusBadRequest)
		require.Equal(f, "this server requires TLS; use https\n", string(response.body))
	})
}
