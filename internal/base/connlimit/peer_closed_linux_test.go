package connlimit_test

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/connlimit"
)

func TestPeerCloseIsDetectedWithoutRead(t *testing.T) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener := connlimit.NewListener(socket, connlimit.Limits{MaxAnonymousBytes: 1 << 30, MaxAuthenticatedCount: 1})
	defer listener.Close()
	peer, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	ctx := connlimit.ConnContext(t.Context(), accepted)

	_, err = peer.Write([]byte("unread"))
	require.NoError(t, err)
	require.False(t, connlimit.HasPeerClosed(ctx))
	require.NoError(t, peer.Close())
	require.Eventually(t, func() bool { return connlimit.HasPeerClosed(ctx) }, time.Minute, time.Millisecond)
}
