package gateway

import (
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"

	"github.com/pires/go-proxyproto"

	"github.com/curlew-genomics/cpstore/internal/base/connlimit"
)

// TrustedProxies holds the peers that may state a client's address, in a PROXY protocol header or in X-Forwarded-For.
type TrustedProxies []netip.Prefix

func (p TrustedProxies) containsHost(host string) bool {
	if len(p) == 0 {
		return false
	}
	address, err := netip.ParseAddr(host)
	if err != nil {
		return false
	}
	address = address.Unmap().WithZone("")
	return slices.ContainsFunc(p, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}

// acceptProxyHeader lets a connection from a trusted proxy begin with a PROXY protocol header, of version 1 or 2.
// It does not block: the first use of the result reads the header.
func (p TrustedProxies) acceptProxyHeader(socket halfCloser) halfCloser {
	if !p.containsHost(removePort(socket.RemoteAddr().String())) {
		return socket
	}
	policy := proxyproto.WithPolicy(proxyproto.USE)
	conn := proxyproto.NewConn(socket, policy, proxyproto.SetReadHeaderTimeout(headerTimeout))
	moveCharge := sync.OnceFunc(func() { connlimit.SetPeerAddress(socket, conn.RemoteAddr()) })
	return proxiedConnection{Conn: conn, socket: socket, moveCharge: moveCharge}
}

// proxiedConnection reports the source address of its PROXY protocol header, if it has one, as RemoteAddr.
type proxiedConnection struct {
	net.Conn
	socket halfCloser
	// moveCharge waits for the header, and charges the connection to its source address.
	moveCharge func()
}

func (c proxiedConnection) Read(data []byte) (int, error) {
	c.moveCharge()
	return c.Conn.Read(data)
}

func (c proxiedConnection) NetConn() net.Conn { return c.socket }

func (c proxiedConnection) CloseWrite() error { return c.socket.CloseWrite() }

// getClientHost returns the nearest hop that is not a trusted proxy. Each proxy appends its peer to X-Forwarded-For,
// so the entries before that hop are the client's own claims.
func (r *s3Request) getClientHost() string {
	proxies := getConnection(r.request).proxies
	host := removePort(r.request.RemoteAddr)
	for _, line := range slices.Backward(r.request.Header["X-Forwarded-For"]) {
		for _, entry := range slices.Backward(strings.Split(line, ",")) {
			if !proxies.containsHost(host) {
				return host
			}
			host = removePort(strings.TrimSpace(entry))
		}
	}
	return host
}

// removePort accepts HOST or HOST:PORT.
func removePort(address string) string {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return address
	}
	return host
}
