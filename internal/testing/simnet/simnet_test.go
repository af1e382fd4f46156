package simnet

import (
	"context"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func runConnected(t *testing.T, test func(t *testing.T, network *Network, client, server net.Conn)) {
	synctest.Test(t, func(t *testing.T) {
		network := New()
		listener, err := network.Host("server").Listen("server:1")
		require.NoError(t, err)
		client, err := network.Host("client").Dial(t.Context(), "server:1")
		require.NoError(t, err)
		server, err := listener.Accept()
		require.NoError(t, err)
		test(t, network, client, server)
	})
}

func readByte(conn net.Conn) error {
	_ = conn.SetReadDeadline(time.Now().Add(time.Minute))
	_, err := conn.Read(make([]byte, 1))
	return err
}

func writeByte(t *testing.T, conn net.Conn) {
	_, err := conn.Write([]byte{1})
	require.NoError(t, err)
}

func dialWithTimeout(network *Network) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	_, err := network.Host("client").Dial(ctx, "server:1")
	return err
}

func TestDelayAndClose(t *testing.T) {
	runConnected(t, func(t *testing.T, network *Network, client, server net.Conn) {
		network.SetDelay("client", "server", time.Second)
		startTime := time.Now()
		writeByte(t, client)
		require.NoError(t, client.Close())
		require.NoError(t, readByte(server))
		require.Equal(t, time.Second, time.Since(startTime))
		require.ErrorIs(t, readByte(server), io.EOF)
		require.ErrorIs(t, readByte(client), net.ErrClosed)
	})
}

func TestBandwidthDelaysLaterWrites(t *testing.T) {
	runConnected(t, func(t *testing.T, network *Network, client, server net.Conn) {
		network.SetBandwidth("client", "server", 1)
		startTime := time.Now()
		writeByte(t, client)
		writeByte(t, client)
		for _, expectedDelay := range []time.Duration{time.Second, 2 * time.Second} {
			require.NoError(t, readByte(server))
			require.Equal(t, expectedDelay, time.Since(startTime))
		}
	})
}

func TestBlockIsOneWayAndHealDelivers(t *testing.T) {
	runConnected(t, func(t *testing.T, network *Network, client, server net.Conn) {
		network.Block("client", "server")
		writeByte(t, client)
		writeByte(t, server)
		require.NoError(t, readByte(client))
		require.ErrorIs(t, readByte(server), os.ErrDeadlineExceeded)
		require.ErrorIs(t, dialWithTimeout(network), context.DeadlineExceeded)
		time.AfterFunc(time.Second, network.Heal)
		require.NoError(t, readByte(server))
	})
}

func TestStalledHostAcceptsDialsAndFillsWindow(t *testing.T) {
	runConnected(t, func(t *testing.T, network *Network, client, server net.Conn) {
		network.Stall("server")
		require.NoError(t, dialWithTimeout(network))
		require.NoError(t, client.SetWriteDeadline(time.Now().Add(time.Second)))
		writeCount, err := client.Write(make([]byte, 2*windowBytes))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Equal(t, windowBytes, writeCount)
		require.ErrorIs(t, readByte(server), os.ErrDeadlineExceeded)
		network.Resume("server")
		require.NoError(t, readByte(server))
	})
}

func TestCrashResetsAndDisablesOldHost(t *testing.T) {
	runConnected(t, func(t *testing.T, network *Network, client, _ net.Conn) {
		oldHost := network.Host("server")
		network.Crash("server")
		require.ErrorIs(t, readByte(client), syscall.ECONNRESET)
		require.ErrorIs(t, dialWithTimeout(network), syscall.ECONNREFUSED)
		_, err := network.Host("server").Listen("server:1")
		require.NoError(t, err)
		_, err = oldHost.Dial(t.Context(), "server:1")
		require.ErrorIs(t, err, syscall.ENETDOWN)
	})
}

func TestPowerOffIsSilentUntilRestart(t *testing.T) {
	runConnected(t, func(t *testing.T, network *Network, client, server net.Conn) {
		network.PowerOff("server")
		require.ErrorIs(t, readByte(server), syscall.ECONNRESET)
		require.ErrorIs(t, readByte(client), os.ErrDeadlineExceeded)
		require.ErrorIs(t, dialWithTimeout(network), context.DeadlineExceeded)
		network.Host("server")
		require.ErrorIs(t, readByte(client), syscall.ECONNRESET)
	})
}
