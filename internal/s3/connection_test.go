package s3

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/simnet"
)

func TestListenerClosesConnectionsPastLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New()
		inner, err := network.Host("gateway").Listen("gateway:80")
		require.NoError(t, err)
		listener := &limitedListener{Listener: inner, slots: make(chan struct{}, 2)}
		defer listener.Close()
		accepted := make(chan net.Conn, 4)
		go func() {
			for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
				accepted <- connection
			}
		}()
		dial := func() net.Conn {
			connection, err := network.Host("user").Dial(t.Context(), "gateway:80")
			require.NoError(t, err)
			synctest.Wait()
			return connection
		}

		dial()
		dial()
		_, err = dial().Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
		require.Len(t, accepted, 2)

		// Closing twice frees one slot.
		first := <-accepted
		first.Close()
		first.Close()
		dial()
		dial()
		require.Len(t, accepted, 2)
	})
}

// BenchmarkSmallResponse reports the CPU time of both ends for a 64 KiB response in two fragments.
func BenchmarkSmallResponse(b *testing.B) {
	fragment := make([]byte, 32<<10)
	handler := http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Content-Type", "binary/octet-stream")
		response.Header().Set("Content-Length", strconv.Itoa(2*len(fragment)))
		writeBody := func() error {
			_, _ = response.Write(fragment)
			_, err := response.Write(fragment)
			return err
		}
		if request.URL.Path == "/true" {
			_ = (&call{ctx: request.Context(), response: response}).coalesceWrites(2*len(fragment), writeBody)
		} else {
			_ = writeBody()
		}
	})
	certificateSource := httptest.NewTLSServer(handler)
	defer certificateSource.Close()
	for _, scheme := range []string{"http", "https"} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(b, err)
		tlsConfig := certificateSource.TLS
		if scheme == "http" {
			tlsConfig = nil
		}
		server := NewServer(handler, tlsConfig, slog.New(slog.DiscardHandler))
		b.Cleanup(func() { server.Close() })
		go func() { _ = server.Serve(listener) }()
		for _, isCoalesced := range []bool{false, true} {
			b.Run(fmt.Sprintf("%s/coalesced=%t", scheme, isCoalesced), func(b *testing.B) {
				url, body := fmt.Sprintf("%s://%s/%t", scheme, listener.Addr(), isCoalesced), make([]byte, 2*len(fragment))
				startTime := getCPUTime(b)
				for b.Loop() {
					response, err := certificateSource.Client().Get(url)
					require.NoError(b, err)
					_, err = io.ReadFull(response.Body, body)
					require.NoError(b, err)
					response.Body.Close()
				}
				b.ReportMetric(float64((getCPUTime(b)-startTime).Microseconds())/float64(b.N), "cpu-µs/op")
			})
		}
	}
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
