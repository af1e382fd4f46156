package rpc

import (
	"io"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// After an orderly close, the kernel would keep retransmitting the requests that the pool has abandoned.
func TestAbandonedConnectionIsReset(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	pool := NewPool(PoolOptions{ClusterID: testClusterID, Credential: newCredential("user")})
	defer pool.Close()
	pool.Send(listener.Addr().String(), Request{Method: protocol.Method_PROPOSE})
	conn, err := listener.Accept()
	require.NoError(t, err)
	defer conn.Close()
	_, err = conn.Read(make([]byte, 1))
	require.NoError(t, err)
	pool.Close()
	_, err = io.ReadAll(conn)
	require.ErrorIs(t, err, syscall.ECONNRESET)
}
