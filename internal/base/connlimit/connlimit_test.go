package connlimit_test

import (
	"context"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/connlimit"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
)

type connectionPair struct {
	client, server net.Conn
	ctx            context.Context
}

// startListener returns a function that connects from a host. The budget holds four idle anonymous connections.
func startListener(t *testing.T, maxAuthenticatedCount int64) func(host string) connectionPair {
	network := simnet.New()
	plain, err := network.Host("server").Listen("server:80")
	require.NoError(t, err)
	limits := connlimit.Limits{
		MaxAnonymousBytes:     4 * connlimit.ConnectionBytes,
		MaxAuthenticatedCount: maxAuthenticatedCount,
	}
	listener := connlimit.NewListener(plain, limits)
	return func(host string) connectionPair {
		client, err := network.Host(host).Dial(t.Context(), "server:80")
		require.NoError(t, err)
		server, err := listener.Accept()
		require.NoError(t, err)
		return connectionPair{client, server, connlimit.ConnContext(t.Context(), server)}
	}
}

func TestLargestPeerLosesItsOldestAnonymousConnection(t *testing.T) {
	connect := startListener(t, 1)
	authenticated := connect("noisy")
	other := connect("quiet")
	require.True(t, connlimit.Authenticate(authenticated.ctx, "key"))
	var anonymous []connectionPair
	for range 10 {
		anonymous = append(anonymous, connect("noisy"))
	}
	for index, pair := range anonymous {
		require.Equal(t, index < 7, pair.ctx.Err() != nil, "whether connection %d is closed", index)
	}
	require.NoError(t, authenticated.ctx.Err())
	require.NoError(t, other.ctx.Err())
}

func TestReceivedBytesAreCharged(t *testing.T) {
	connect := startListener(t, 1)
	idle := connect("quiet")
	sending := connect("noisy")
	data := make([]byte, 8<<10)
	_, err := sending.client.Write(data)
	require.NoError(t, err)
	_, _ = io.ReadFull(sending.server, data) // The connection may be closed before the last byte.
	require.Error(t, sending.ctx.Err())
	require.NoError(t, idle.ctx.Err())
}

func TestAuthenticatedConnectionsAreLimited(t *testing.T) {
	connect := startListener(t, 1)
	first := connect("client")
	second := connect("client")
	third := connect("client")
	require.True(t, connlimit.Authenticate(first.ctx, "key"))
	require.True(t, connlimit.Authenticate(first.ctx, "key"))
	require.False(t, connlimit.Authenticate(second.ctx, "key"))
	require.NoError(t, first.server.Close())
	_ = first.server.Close() // A repeated Close frees no second slot.
	require.True(t, connlimit.Authenticate(second.ctx, "key"))
	require.False(t, connlimit.Authenticate(third.ctx, "key"))
}

func TestOneKeyCannotTakeEveryAuthenticatedConnection(t *testing.T) {
	const limit = 64
	connect := startListener(t, limit)
	for index := range limit + 1 {
		require.Equal(t, index < limit, connlimit.Authenticate(connect("client").ctx, "noisy"))
	}
	require.True(t, connlimit.Authenticate(connect("client").ctx, "quiet"))
}
