package rpc

import (
	"bytes"
	"crypto/tls"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const simulatedRoundTrip = 3 * time.Millisecond

// tlsCluster is a simulated network whose servers share a certificate, and a pool that trusts it.
type tlsCluster struct {
	t            *testing.T
	network      *simnet.Network
	serverConfig *tls.Config
	pool         *Pool
}

func runTLSCluster(t *testing.T, test func(t *testing.T, c *tlsCluster)) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New()
		network.SetDefaultDelay(simulatedRoundTrip / 2)
		serverConfig, clientConfig := newTLSConfigs(t)
		clientConfig.ServerName = "server"
		pool := NewPool(PoolOptions{
			ClusterID: testClusterID, Credential: newCredential("user"), TLS: clientConfig,
			Network: network.Host("client"),
		})
		defer pool.Close()
		test(t, &tlsCluster{t: t, network: network, serverConfig: serverConfig, pool: pool})
	})
}

func (c *tlsCluster) startServer(host string, ticketSecrets ...string) *fixture {
	options := ServerOptions{TLS: c.serverConfig, TicketSecrets: ticketSecrets}
	return startFixture(c.t, c.network.Host(host), host+":1", false, options)
}

// countRoundTrips includes the TCP handshake, which takes no time on the simulated network.
func (c *tlsCluster) countRoundTrips(f *fixture, request Request) int {
	startTime := time.Now()
	_, err := c.pool.Call(c.t.Context(), f.address, request)
	require.NoError(c.t, err)
	return 1 + int(time.Since(startTime)/simulatedRoundTrip)
}

// downgradeTLS gives config the settings of v0.1.0.
func downgradeTLS(config *tls.Config) {
	config.NextProtos = nil
	config.SessionTicketsDisabled = true
}

func TestEmbeddedCallHasItsMessage(t *testing.T) {
	runTLSCluster(t, func(t *testing.T, c *tlsCluster) {
		f := c.startServer("embedded", "a")
		for _, epoch := range []uint64{7, 0, 9} {
			response := new(testMessage)
			message := &testMessage{KnownEpoch: epoch}
			c.countRoundTrips(f, Request{Method: methodEcho, Message: message, Response: response, IsEmbeddable: true})
			require.Equal(t, epoch, response.KnownEpoch)
		}
	})
}

func TestRoundTripsOfFirstCall(t *testing.T) {
	runTLSCluster(t, func(t *testing.T, c *tlsCluster) {
		echo := Request{Method: methodEcho}
		require.Equal(t, 4, c.countRoundTrips(c.startServer("first", "a"), echo))
		require.Equal(t, 3, c.countRoundTrips(c.startServer("same-secret", "a"), echo))
		require.Equal(t, 3, c.countRoundTrips(c.startServer("rotating", "b", "a"), echo))
		require.Equal(t, 4, c.countRoundTrips(c.startServer("other-secret", "c"), echo))
		echo.IsEmbeddable = true
		require.Equal(t, 3, c.countRoundTrips(c.startServer("embedded", "d"), echo))
		require.Equal(t, 3, c.countRoundTrips(c.startServer("embedded-and-resumed", "d"), echo))

		oldServer := c.startServer("old")
		downgradeTLS(oldServer.server.options.TLS)
		require.Equal(t, 5, c.countRoundTrips(oldServer, echo))
		downgradeTLS(c.pool.options.TLS)
		require.Equal(t, 5, c.countRoundTrips(c.startServer("new", "d"), echo))
	})
}

func TestServerWithOnlyCertificateReceivesNoRequest(t *testing.T) {
	runTLSCluster(t, func(t *testing.T, c *tlsCluster) {
		require.NoError(t, c.startServer("verified", "a").callEcho(c.pool))
		unverified := &fixture{address: "unverified:1"}
		listener, err := c.network.Host("unverified").Listen(unverified.address)
		require.NoError(t, err)
		config := prepareServerTLS(c.serverConfig, []string{"other"})
		// The second connection must not resume the session of the first.
		for range 2 {
			_, result := unverified.startCall(c.pool, Request{Method: methodEcho})
			conn, err := listener.Accept()
			require.NoError(t, err)
			stream := tls.Server(conn, config)
			hello, err := readHandshake(stream)
			require.NoError(t, err)
			require.NoError(t, writeHandshake(stream, &protocol.Handshake{Proof: hello.Proof}))
			received, _ := io.ReadAll(stream)
			require.Empty(t, received)
			require.ErrorContains(t, <-result, "did not prove")
			time.Sleep(maxReconnectDelay)
		}
	})
}

func TestProofIsValidOnOneConnectionOnly(t *testing.T) {
	runTLSCluster(t, func(t *testing.T, c *tlsCluster) {
		f := c.startServer("server", "a")
		require.NoError(t, f.callEcho(c.pool))
		hello := newHello("user")
		var streams [2]*tls.Conn
		for index := range streams {
			conn, err := c.pool.options.Network.Dial(t.Context(), f.address)
			require.NoError(t, err)
			tickets := &ticketCache{verified: &c.pool.tlsSession}
			streams[index], err = startClientTLS(newSocket(conn, nil), f.address, c.pool.options.TLS, tickets)
			require.NoError(t, err)
			require.True(t, streams[index].ConnectionState().DidResume)
		}
		transcript, err := buildTranscript(streams[0], hello, nil)
		require.NoError(t, err)
		hello.Proof = computeProof(newCredential("user").Secret, clientProofLabel, transcript)
		_, err = exchangeHandshake(streams[0], hello)
		require.NoError(t, err)
		_, err = exchangeHandshake(streams[1], hello)
		require.ErrorContains(t, err, "wrong secret")
	})
}

func TestRefusalOfResumedSessionDiscardsRequests(t *testing.T) {
	f := startFixture(t, TCP{}, "127.0.0.1:0", true, ServerOptions{TicketSecrets: []string{"a"}})
	calls := f.holdCalls(methodCustom, AccessKey)
	verifiedPool := f.newPool(t)
	require.NoError(t, f.callEcho(verifiedPool))
	require.NotNil(t, verifiedPool.tlsSession.Load())
	f.poolOptions.Credential = newCredential("revoked")
	for _, request := range []Request{
		{Method: methodCustom},
		{Method: methodCustom, IsEmbeddable: true},
		{Method: methodCustom, Payload: [][]byte{bytes.Repeat([]byte{1}, MaxPayloadBytes)}},
	} {
		pool := f.newPool(t)
		pool.tlsSession.Store(verifiedPool.tlsSession.Load())
		_, err := pool.Call(t.Context(), f.address, request)
		testutil.RequireCode(t, protocol.Code_UNAUTHENTICATED, err)
	}
	f.server.Close()
	require.Empty(t, calls)
}
