package gateway

import (
	"bufio"
	"bytes"
	"context"
	"crypto/md5"
	"hash"
	"io"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync"
	"time"

	md5simd "github.com/minio/md5-simd"
)

// prototype selects a variant for a measurement: "unshared", "md5" or "loop". See journal/gateway-cpu.md.
var prototype = os.Getenv("CPSTORE_GATEWAY_PROTOTYPE")

var getMD5Server = sync.OnceValue(md5simd.NewServer)

func newMD5() (created hash.Hash, release func()) {
	if prototype != "md5" {
		return md5.New(), func() {}
	}
	hasher := getMD5Server().NewHash()
	return hasher, sync.OnceFunc(hasher.Close)
}

// serveMinimally is an upper bound for a replacement of http.Server: it has no limit, deadline or disconnect check.
func (s *Server) serveMinimally(listener net.Listener) error {
	s.RegisterOnShutdown(func() { _ = listener.Close() })
	for {
		conn, err := listener.Accept()
		if err != nil {
			return http.ErrServerClosed
		}
		go s.serveConnection(conn.(*framingConnection))
	}
}

func (s *Server) serveConnection(conn *framingConnection) {
	defer conn.Close()
	ctx := s.ConnContext(context.Background(), conn)
	reader := bufio.NewReader(conn)
	remoteAddress := conn.RemoteAddr().String()
	response := &minimalResponse{conn: conn, header: http.Header{}}
	for {
		request, err := http.ReadRequest(reader)
		if err != nil {
			return
		}
		request.RemoteAddr = remoteAddress
		clear(response.header)
		s.Handler.ServeHTTP(response, request.WithContext(ctx))
		response.Flush()
		_, err = io.Copy(io.Discard, request.Body)
		if err != nil {
			return
		}
	}
}

type minimalResponse struct {
	conn    net.Conn
	header  http.Header
	encoded bytes.Buffer
}

func (r *minimalResponse) Header() http.Header { return r.header }

func (r *minimalResponse) SetWriteDeadline(time.Time) error { return nil }

func (r *minimalResponse) SetReadDeadline(time.Time) error { return nil }

func (r *minimalResponse) WriteHeader(status int) {
	r.encoded.WriteString("HTTP/1.1 " + strconv.Itoa(status) + " " + http.StatusText(status) + "\r\n")
	if r.header["Content-Length"] == nil {
		r.encoded.WriteString("Content-Length: 0\r\n")
	}
	_ = r.header.Write(&r.encoded)
	r.encoded.WriteString("\r\n")
}

func (r *minimalResponse) Flush() { _, _ = r.encoded.WriteTo(r.conn) }

func (r *minimalResponse) Write(data []byte) (int, error) {
	r.Flush()
	return r.conn.Write(data)
}
