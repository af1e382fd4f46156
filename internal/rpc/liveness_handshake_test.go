package rpc

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// The client is descheduled between the handshake's last bytes and its end, and its only call was cancelled.
func TestLateEndOfHandshakeLeavesServerResponsive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(PoolOptions{})
		defer pool.Close()
		server := pool.getPeer("server:1")
		connection := newClientConnection(server, &server.connections[0])
		server.connections[0].Store(connection)
		connection.probe()
		time.Sleep(pingInterval + time.Millisecond)
		connection.markEstablished()
		time.Sleep(time.Second)
		require.True(t, server.isResponsive())
	})
}
