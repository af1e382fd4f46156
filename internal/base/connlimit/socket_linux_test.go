package connlimit_test

import (
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/connlimit"
)

func connectPeer(t *testing.T) (peer, accepted net.Conn) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener := connlimit.NewListener(socket, connlimit.Limits{MaxAnonymousBytes: 1 << 30, MaxAuthenticatedCount: 1})
	defer listener.Close()
	peer, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = peer.Close() })
	accepted, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = accepted.Close() })
	return peer, accepted
}

func TestPeerCloseIsDetectedWithoutRead(t *testing.T) {
	peer, accepted := connectPeer(t)
	ctx := connlimit.ConnContext(t.Context(), accepted)

	_, err := peer.Write([]byte("unread"))
	require.NoError(t, err)
	require.False(t, connlimit.HasPeerClosed(ctx))
	require.NoError(t, peer.Close())
	require.Eventually(t, func() bool { return connlimit.HasPeerClosed(ctx) }, time.Minute, time.Millisecond)
}

func TestUnsentBytesAreLimited(t *testing.T) {
	peer, accepted := connectPeer(t)
	require.NoError(t, peer.(*net.TCPConn).SetReadBuffer(64<<10))
	connlimit.LimitUnsentBytes(connlimit.ConnContext(t.Context(), accepted), 64<<10)
	require.NoError(t, accepted.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
	writtenCount, err := accepted.Write(make([]byte, 16<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Less(t, writtenCount, 512<<10)
}
