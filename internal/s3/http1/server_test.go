package http1

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/simnet"
)

const address = "server:80"

var testLimits = Limits{
	MaxConnections: 2, MaxHeaderBytes: 8 << 10, MaxHeaderLines: 100,
	HeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, ReadTimeout: time.Minute, WriteTimeout: time.Minute,
}

type fixture struct {
	*testing.T
	server  *Server
	network *simnet.Network
	// cancellations receives a value from each /slow request whose context ends.
	cancellations chan struct{}
}

// ServeHTTP echoes the request's body, except on the paths that select another behavior.
func (f *fixture) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if request.URL.Path == "/unread" {
		return
	}
	body, err := io.ReadAll(request.Body)
	if err != nil {
		response.WriteHeader(http.StatusUnprocessableEntity)
		return
	}
	declaredBytes := len(body)
	switch request.URL.Path {
	case "/slow":
		select {
		case <-request.Context().Done():
			f.cancellations <- struct{}{}
		case <-time.After(time.Hour):
		}
	case "/short":
		declaredBytes++
	case "/panic":
		panic("injected")
	}
	response.Header().Set("Content-Length", strconv.Itoa(declaredBytes))
	response.Header().Set("Echo", request.URL.Query().Get("echo"))
	_, _ = response.Write(body[:len(body)/2])
	_, _ = response.Write(body[len(body)/2:])
}

func runWithServer(t *testing.T, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{T: t, network: simnet.New(), cancellations: make(chan struct{}, testLimits.MaxConnections)}
		f.server = NewServer(f, nil, testLimits, slog.New(slog.DiscardHandler))
		listener, err := f.network.Host("server").Listen(address)
		require.NoError(t, err)
		go f.server.Serve(listener) //nolint:errcheck // Requests fail if it does.
		defer f.server.Close()
		test(f)
	})
}

type testConnection struct {
	net.Conn
	t      *testing.T
	reader *bufio.Reader
}

func (f *fixture) dial() *testConnection {
	socket, err := f.network.Host("client").Dial(f.Context(), address)
	require.NoError(f, err)
	synctest.Wait()
	return &testConnection{socket, f.T, bufio.NewReader(socket)}
}

func formatRequest(target, body string, headers ...string) string {
	return fmt.Sprintf("PUT %s HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n%s\r\n%s", target, len(body), strings.Join(append(headers, ""), "\r\n"), body)
}

func (c *testConnection) send(text string) *testConnection {
	_, err := io.WriteString(c, text)
	require.NoError(c.t, err)
	return c
}

func (c *testConnection) requireStatus(expected int) (body string, header http.Header) {
	c.t.Helper()
	response, err := http.ReadResponse(c.reader, nil)
	require.NoError(c.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	require.Equal(c.t, expected, response.StatusCode)
	return string(content), response.Header
}

func (c *testConnection) requireBody(expected string) {
	c.t.Helper()
	body, _ := c.requireStatus(http.StatusOK)
	require.True(c.t, body == expected, "the body is %.32q, expected %.32q", body, expected)
}

// requireClosed requires that the server closes the connection well before any timeout of testLimits.
func (c *testConnection) requireClosed() {
	c.t.Helper()
	require.NoError(c.t, c.SetReadDeadline(time.Now().Add(2*lingerTimeout)))
	_, err := c.reader.ReadByte()
	require.ErrorIs(c.t, err, io.EOF)
	c.Close()
	synctest.Wait()
}

func TestPipelinedRequestsKeepTheirBoundaries(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		embedded, large := formatRequest("/", "embedded"), strings.Repeat("ab\n", maxCoalescedBytes)
		c := f.dial().send(formatRequest("/slow", "first") + "\r\n" + formatRequest("/unread", embedded) +
			"PUT / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n1\r\nc\r\n0\r\n\r\n" + formatRequest("/slow", ""))
		for _, expected := range []string{"first", "", "abc", ""} {
			c.requireBody(expected)
		}
		c.send(formatRequest("/", large)).requireBody(large)

		response, err := http.ReadResponse(c.send("HEAD"+formatRequest("/", "abc")[3:]).reader, &http.Request{Method: http.MethodHead})
		require.NoError(f, err)
		response.Body.Close()
		require.EqualValues(f, 3, response.ContentLength)
		c.send(formatRequest("/", "last", "Connection: close")).requireBody("last")
		c.requireClosed()
	})
}

func TestRefusedRequestClosesItsConnection(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		const chunked = "PUT / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: "
		for request, status := range map[string]int{
			"nonsense\r\n\r\n":                                             http.StatusBadRequest,
			"GET / HTTP/1.1\r\n\r\n":                                       http.StatusBadRequest,
			formatRequest("/", "", "Host: b"):                              http.StatusBadRequest,
			formatRequest("/", "a", "Content-Length: 2"):                   http.StatusBadRequest,
			formatRequest("/", "", "Transfer-Encoding : chunked"):          http.StatusBadRequest,
			formatRequest("/", "", "Name: a\x00b"):                         http.StatusBadRequest,
			formatRequest("/", "", "Na\tme: a"):                            http.StatusBadRequest,
			chunked + "gzip\r\n\r\n":                                       http.StatusBadRequest,
			chunked + "chunked\r\n\r\nzz\r\n":                              http.StatusUnprocessableEntity,
			formatRequest("/", "", "Expect: other"):                        http.StatusExpectationFailed,
			formatRequest("/"+strings.Repeat("a", 16<<10), ""):             http.StatusRequestHeaderFieldsTooLarge,
			formatRequest("/", "", slices.Repeat([]string{"a:"}, 1500)...): http.StatusRequestHeaderFieldsTooLarge,
			"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n":                             http.StatusHTTPVersionNotSupported,
			"GET / HTTP/1.0\r\nConnection: keep-alive\r\n\r\n":             http.StatusOK,
			formatRequest("/unread", strings.Repeat("a", 300<<10)):         http.StatusOK,
			formatRequest("/unread", "a", "Expect: 100-continue"):          http.StatusOK,
		} {
			c := f.dial().send(request + formatRequest("/", "unanswered"))
			c.requireStatus(status)
			c.requireClosed()
		}
	})
}

func TestContinuePrecedesTheBody(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		c := f.dial()
		for _, body := range []string{"content", ""} {
			c.send(strings.TrimSuffix(formatRequest("/", body, "Expect: 100-continue"), body)).requireStatus(http.StatusContinue)
			c.send(body).requireBody(body)
		}
	})
}

func TestHeaderValueCannotAddHeader(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		_, header := f.dial().send(formatRequest("/?echo=a%0D%0AAdded:b", "")).requireStatus(http.StatusOK)
		require.Equal(f, "a  Added:b", header.Get("Echo"))
	})
}

func TestFailedHandlerClosesItsConnection(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		f.dial().send(formatRequest("/panic", "")).requireClosed()
		c := f.dial().send(formatRequest("/short", "abc"))
		require.NoError(f, c.SetReadDeadline(time.Now().Add(time.Second)))
		response, err := http.ReadResponse(c.reader, nil)
		require.NoError(f, err)
		defer response.Body.Close()
		_, err = io.ReadAll(response.Body)
		require.ErrorIs(f, err, io.ErrUnexpectedEOF)
	})
}

func TestDisconnectCancelsTheHandler(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		for _, delay := range []time.Duration{0, 30 * time.Minute} {
			c := f.dial().send(formatRequest("/slow", "content"))
			time.Sleep(delay)
			require.Empty(f, f.cancellations)
			c.Close()
			time.Sleep(2 * watchDelay)
			require.Len(f, f.cancellations, 1)
			<-f.cancellations
		}
	})
}

func TestTrickledHeaderTimesOut(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		c := f.dial()
		c.send(formatRequest("/", "a")).requireBody("a")
		for range 3 {
			c.send("G")
			time.Sleep(testLimits.HeaderTimeout / 3)
		}
		c.requireClosed()
	})
}

func TestConnectionPastLimitIsClosed(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		first, _ := f.dial(), f.dial()
		f.dial().requireClosed()
		first.Close()
		synctest.Wait()
		f.dial().send(formatRequest("/", "a")).requireBody("a")
	})
}

func TestShutdownWaitsForRequestInProgress(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		idle, busy := f.dial(), f.dial().send(formatRequest("/slow", "content"))
		synctest.Wait()
		ctx, cancel := context.WithTimeout(f.Context(), time.Second)
		defer cancel()
		require.ErrorIs(f, f.server.Shutdown(ctx), context.DeadlineExceeded)
		idle.requireClosed()
		busy.requireBody("content")
		busy.requireClosed()
		require.NoError(f, f.server.Shutdown(f.Context()))
	})
}

// FuzzConnection requires that any input gets only well-formed responses, and that the connection ends.
func FuzzConnection(f *testing.F) {
	f.Add(formatRequest("/", "abc", "Expect: 100-continue") + formatRequest("/unread", "abc") + formatRequest("/slow", ""))
	f.Add("PUT /?echo=a HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\nName: value\r\n\r\n")
	f.Fuzz(func(t *testing.T, input string) {
		if strings.Contains(input, "HEAD") || strings.Contains(input, "/short") || len(input) > 64<<10 {
			t.Skip("the responses would not have their declared length, or the write would block")
		}
		runWithServer(t, func(f *fixture) {
			c := f.dial().send(input)
			for _, err := c.reader.Peek(1); err == nil; _, err = c.reader.Peek(1) {
				response, err := http.ReadResponse(c.reader, nil)
				require.NoError(f, err)
				_, err = io.Copy(io.Discard, response.Body)
				require.NoError(f, err)
				response.Body.Close()
			}
		})
	})
}
