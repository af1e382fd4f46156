package rpc

import (
	"bytes"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
)

// Each call through a proxy has a payload of two segments, which repeats proxiedBlock.
const (
	proxiedBlock         = "patient name 042"
	proxiedSegmentsBytes = 2 * (segmentBytes + segmentTagBytes)
)

// proxy holds the bytes of one simulated TLS connection until the test forwards them.
type proxy struct {
	*fixture
	t                 *testing.T
	pool              *Pool
	requests, replies *proxyDirection
	// handledCount counts the calls that have reached the server's handler.
	handledCount atomic.Int64
}

type proxyDirection struct {
	destination net.Conn
	mutex       sync.Mutex
	held        []byte
}

func startProxyDirection(t *testing.T, destination, source net.Conn) *proxyDirection {
	d := &proxyDirection{destination: destination}
	go io.Copy(d, source) //nolint:errcheck // It ends with the connection.
	t.Cleanup(func() { _ = source.Close() })
	return d
}

func (d *proxyDirection) Write(data []byte) (int, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.held = append(d.held, data...)
	return len(data), nil
}

// takeBytes returns all that the source has sent since the last call.
func (d *proxyDirection) takeBytes() []byte {
	synctest.Wait()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	held := d.held
	d.held = nil
	return held
}

func (d *proxyDirection) forwardBytes(data []byte) {
	_, _ = d.destination.Write(data) // The receiver may close the connection meanwhile.
	synctest.Wait()
}

// startProxy returns after the handshake. It must run in a synctest bubble.
func startProxy(t *testing.T) *proxy {
	network := simnet.New()
	p := &proxy{t: t, fixture: startFixture(t, network.Host("server"), "server:1", true, ServerOptions{})}
	HandleAsync(p.server, methodCustom, AccessKey, func(call *Call, request *testMessage) {
		p.handledCount.Add(1)
		call.ReplyPayload(request, call.Payload())
	})
	serverConn, err := network.Host("proxy").Dial(t.Context(), p.address)
	require.NoError(t, err)
	p.address = "proxy:1"
	listener, err := network.Host("proxy").Listen(p.address)
	require.NoError(t, err)
	defer listener.Close()
	p.poolOptions.Network = network.Host("client")
	p.poolOptions.TLS.ServerName = "server"
	p.pool = p.newPool(t)
	_, result := p.startCall(p.pool, Request{Method: methodEcho})
	clientConn, err := listener.Accept()
	require.NoError(t, err)
	p.requests = startProxyDirection(t, serverConn, clientConn)
	p.replies = startProxyDirection(t, clientConn, serverConn)
	for range 3 {
		p.requests.forwardBytes(p.requests.takeBytes())
		p.replies.forwardBytes(p.replies.takeBytes())
	}
	require.NoError(t, <-result)
	return p
}

func (p *proxy) startEcho() <-chan error {
	content := bytes.Repeat([]byte(proxiedBlock), 2*segmentBytes/len(proxiedBlock))
	_, result := p.startCall(p.pool, Request{Method: methodCustom, Payload: [][]byte{content}})
	return result
}

// recordEcho forwards one call unchanged.
func (p *proxy) recordEcho() (request, reply []byte) {
	result := p.startEcho()
	request = p.requests.takeBytes()
	p.requests.forwardBytes(request)
	reply = p.replies.takeBytes()
	p.replies.forwardBytes(reply)
	require.NoError(p.t, <-result)
	for _, sent := range [][]byte{request, reply} {
		recordSize := recordHeaderBytes + int(sent[3])<<8 + int(sent[4])
		require.Equal(p.t, proxiedSegmentsBytes, len(sent)-recordSize, "expected one TLS record and two segments")
	}
	return request, reply
}

// findSegments returns the payload in the bytes of one frame.
func findSegments(sent []byte) []byte { return sent[len(sent)-proxiedSegmentsBytes:] }
