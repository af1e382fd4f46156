package rpc

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// tunnelFixture's embedded fixture has the target's server, and the tunnel's address.
type tunnelFixture struct {
	*fixture
	forwarder                       *Server
	targetAddress, forwarderAddress string
}

// addForwarder starts a server that forwards to target only, and shares its certificate.
func addForwarder(t *testing.T, target *fixture, network Network, address string) *tunnelFixture {
	f := &tunnelFixture{fixture: target, forwarder: NewServer(target.server.options), targetAddress: target.address}
	options := target.poolOptions
	options.Credential = newCredential(protocol.NodeKeyID)
	options.Network = network
	f.forwarder.AllowTunnels(NewPool(options), func(address string, _ bool) bool { return address == f.targetAddress })
	listener, err := network.Listen(address)
	require.NoError(t, err)
	go f.forwarder.Serve(listener) //nolint:errcheck // Calls fail if it does.
	t.Cleanup(f.forwarder.Close)
	f.forwarderAddress = listener.Addr().String()
	f.address = JoinTunnelAddress(f.targetAddress, f.forwarderAddress)
	return f
}

// runWithTunnel is runSimulated for a client that reaches only the host "forwarder".
func runWithTunnel(t *testing.T, test func(*testing.T, *tunnelFixture, *simnet.Network)) {
	runSimulated(t, ServerOptions{}, func(t *testing.T, target *fixture, network *simnet.Network) {
		network.Partition([]string{"client"}, []string{"server"})
		test(t, addForwarder(t, target, network.Host("forwarder"), "forwarder:1"), network)
	})
}

func TestTunnelCarriesPayloadsOverTCP(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, isTLS bool) {
		target := startFixture(t, TCP{}, "127.0.0.1:0", isTLS, ServerOptions{TicketSecrets: []string{"secret"}})
		f := addForwarder(t, target, TCP{}, "127.0.0.1:0")
		pool := f.newPool(t)
		// The bulk connection resumes the TLS session of the regular one.
		for _, size := range []int{1, MaxPayloadBytes} {
			expected := testutil.GenerateBytes(size)
			request := Request{Method: methodEcho, Payload: [][]byte{expected}, IsBulk: size > 1}
			payload, err := pool.Call(t.Context(), f.address, request)
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, payload.Bytes))
		}
	})
}

func TestTunnelKeepsTheCallersKeyAndAddress(t *testing.T) {
	runWithTunnel(t, func(t *testing.T, f *tunnelFixture, _ *simnet.Network) {
		calls := f.holdCalls(methodCustom, AccessKey)
		pool := f.newPool(t)
		_, result := f.startCall(pool, Request{Method: methodCustom})
		call := <-calls
		require.Equal(t, "user", call.KeyID())
		caller := call.GetCaller(&protocol.Caller{KeyId: "admin", Address: "elsewhere"})
		require.Equal(t, "user", caller.KeyId)
		require.Equal(t, "client", caller.Address)
		call.Reply(nil)
		require.NoError(t, <-result)

		f.holdCalls(methodCustom, AccessNode)
		_, result = f.startCall(pool, Request{Method: methodCustom})
		require.Equal(t, protocol.Code_PERMISSION_DENIED, protocol.GetCode(<-result))
	})
}

func TestRevocationAtEitherServerClosesTunnel(t *testing.T) {
	runWithTunnel(t, func(t *testing.T, f *tunnelFixture, _ *simnet.Network) {
		calls := f.holdCalls(methodCustom, AccessKey)
		for _, server := range []*Server{f.server, f.forwarder} {
			_, result := f.startCall(f.newPool(t), Request{Method: methodCustom})
			call := <-calls
			server.CloseConnections(func(keyID string) bool { return keyID == "user" })
			synctest.Wait()
			require.Error(t, call.Context().Err())
			require.Equal(t, protocol.Code_OUTCOME_UNKNOWN, protocol.GetCode(<-result))
		}
	})
}

func TestTunnelToSilentTargetIsUnresponsiveAndSendsNothing(t *testing.T) {
	runWithTunnel(t, func(t *testing.T, f *tunnelFixture, network *simnet.Network) {
		network.Stall("server")
		pool := f.newPool(t)
		_, result := f.startCall(pool, Request{Method: methodEcho})
		time.Sleep(time.Second)
		require.False(t, pool.IsResponsive(f.address))
		require.Equal(t, protocol.Code_UNAVAILABLE, protocol.GetCode(<-result))
		time.Sleep(tunnelTimeout)
		require.Empty(t, f.forwarder.listConnections())
	})
}

func TestForwarderRefusesOtherTargets(t *testing.T) {
	runWithTunnel(t, func(t *testing.T, f *tunnelFixture, network *simnet.Network) {
		other := startFixture(t, network.Host("other"), "other:1", false, ServerOptions{})
		f.address = JoinTunnelAddress(other.address, f.forwarderAddress)
		require.ErrorContains(t, f.callEcho(f.newPool(t)), `does not forward to tunnel_target "other:1"`)
		f.address = JoinTunnelAddress(f.targetAddress, other.address)
		require.ErrorContains(t, f.callEcho(f.newPool(t)), `does not forward to tunnel_target "server:1"`)
	})
}

func TestServerRefusesChainsAndOriginsFromClients(t *testing.T) {
	runWithTunnel(t, func(t *testing.T, f *tunnelFixture, _ *simnet.Network) {
		// runHandshakes returns the code of the last of consecutive handshakes on one connection to the forwarder.
		runHandshakes := func(requests ...tunnelRequest) protocol.Code {
			conn, err := f.poolOptions.Network.Dial(t.Context(), f.forwarderAddress)
			require.NoError(t, err)
			defer conn.Close()
			socket := newSocket(conn, nil)
			for _, request := range requests {
				require.NoError(t, err)
				err = runTunnelHandshake(socket, f.newPool(t), f.forwarderAddress, request)
			}
			return protocol.GetCode(err)
		}
		require.Equal(t, protocol.Code_PERMISSION_DENIED, runHandshakes(tunnelRequest{origin: "elsewhere"}))
		f.server.AllowTunnels(f.newPool(t), func(string, bool) bool { return true })
		require.Equal(t, protocol.Code_INVALID_ARGUMENT,
			runHandshakes(tunnelRequest{target: f.targetAddress}, tunnelRequest{target: f.forwarderAddress}))
	})
}
