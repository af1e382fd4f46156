package connlimit_test

import (
	"io"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/connlimit"
)

// addressListener accepts connections from address that deliver endless input.
type addressListener struct {
	net.Listener
	address netip.Addr
}

type addressConnection struct {
	net.Conn
	address netip.Addr
}

func (l *addressListener) Accept() (net.Conn, error) {
	return addressConnection{address: l.address}, nil
}

func (c addressConnection) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(c.address, 1))
}

func (addressConnection) Read(data []byte) (int, error) { return len(data), nil }

func (addressConnection) Close() error { return nil }

// newAcceptor returns a function that accepts a connection from an address, and reads byteCount bytes from it.
func newAcceptor(t *testing.T, limits connlimit.Limits) func(address string, byteCount int64) connectionPair {
	plain := &addressListener{}
	listener := connlimit.NewListener(plain, limits)
	return func(address string, byteCount int64) connectionPair {
		plain.address = netip.MustParseAddr(address)
		server, err := listener.Accept()
		require.NoError(t, err)
		_, err = io.CopyN(io.Discard, server, byteCount)
		require.NoError(t, err)
		return connectionPair{server: server, ctx: connlimit.ConnContext(t.Context(), server)}
	}
}

func TestFloodDoesNotDisplaceNewRequest(t *testing.T) {
	const capacity = 200
	for _, test := range []struct {
		name, floodFormat, clientAddress string
		// laterCount connections of the flood arrive between the request and its authentication.
		laterCount int
	}{
		{"many IPv4 addresses", "10.0.HIGH.LOW", "192.0.2.1", capacity / 10},
		{"many IPv6 networks", "fd00:HIGH:LOW::1", "fd01::1", capacity / 10},
		{"one IPv6 network", "fd00::HIGH:LOW", "fd01::1", 5 * capacity},
		{"one address in the client's network", "fd00::2", "fd00::1", 5 * capacity},
	} {
		t.Run(test.name, func(t *testing.T) {
			accept := newAcceptor(t, connlimit.Limits{
				MaxAnonymousBytes: capacity * connlimit.ConnectionBytes, MaxAuthenticatedCount: 1,
			})
			var client connectionPair
			for index := range capacity + 1 + test.laterCount {
				replacer := strings.NewReplacer("HIGH", strconv.Itoa(index/256), "LOW", strconv.Itoa(index%256))
				accept(replacer.Replace(test.floodFormat), 0)
				if index == capacity {
					client = accept(test.clientAddress, 3000)
				}
			}
			require.True(t, connlimit.Authenticate(client.ctx, "key"))
		})
	}
}

func TestOpenConnectionsAreLimited(t *testing.T) {
	accept := newAcceptor(t, connlimit.Limits{MaxAnonymousBytes: 1 << 30, MaxAuthenticatedCount: 1, MaxOpenCount: 3})
	authenticated := accept("10.0.0.1", 0)
	require.True(t, connlimit.Authenticate(authenticated.ctx, "key"))
	first := accept("10.0.0.1", 0)
	second := accept("10.0.0.1", 0)
	require.NoError(t, first.ctx.Err())
	accept("10.0.0.1", 0)
	require.Error(t, first.ctx.Err())
	require.NoError(t, authenticated.ctx.Err())
	require.NoError(t, authenticated.server.Close())
	accept("10.0.0.1", 0)
	require.NoError(t, second.ctx.Err())
}
