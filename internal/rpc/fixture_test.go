package rpc

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
)

const (
	testClusterID = "test-cluster"
	// methodEcho returns the request's message and payload.
	methodEcho = protocol.Method_WRITE_FRAGMENT
	// methodRead returns a payload of known_epoch bytes.
	methodRead = protocol.Method_READ_FRAGMENT
	// methodCustom is registered by individual tests.
	methodCustom = protocol.Method_PROPOSE
)

type testMessage = protocol.GetMapRequest

func newCredential(keyID string) Credential {
	return Credential{KeyID: keyID, Secret: keyID + "-secret"}
}

func getTestSecrets(_ context.Context, keyID string) ([]string, error) {
	switch keyID {
	case "unknown":
		return nil, nil
	case "revoked":
		return nil, protocol.Errorf(protocol.Code_UNAUTHENTICATED, "access key is revoked")
	case "unverifiable":
		return nil, context.DeadlineExceeded
	}
	return []string{"previous-secret", newCredential(keyID).Secret}, nil
}

// newTLSConfigs uses a P-256 certificate from a P-256 CA, as `cpstore init` does.
func newTLSConfigs(t testing.TB) (serverConfig, clientConfig *tls.Config) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	authority := &x509.Certificate{Subject: pkix.Name{CommonName: "CA"}, IsCA: true, BasicConstraintsValid: true}
	issueCertificate := func(template *x509.Certificate) *x509.Certificate {
		template.NotAfter = time.Now().Add(24 * time.Hour)
		encoded, err := x509.CreateCertificate(rand.Reader, template, authority, key.Public(), key)
		require.NoError(t, err)
		certificate, err := x509.ParseCertificate(encoded)
		require.NoError(t, err)
		return certificate
	}
	roots := x509.NewCertPool()
	roots.AddCert(issueCertificate(authority))
	leaf := issueCertificate(&x509.Certificate{DNSNames: []string{"server"}, IPAddresses: []net.IP{{127, 0, 0, 1}}})
	keyPair := tls.Certificate{Certificate: [][]byte{leaf.Raw}, PrivateKey: key}
	return &tls.Config{Certificates: []tls.Certificate{keyPair}}, &tls.Config{RootCAs: roots}
}

// fixture is a server with methodEcho and methodRead, and the options of a client that it accepts.
type fixture struct {
	server      *Server
	address     string
	poolOptions PoolOptions
}

func startFixture(t testing.TB, network Network, address string, isTLS bool, options ServerOptions) *fixture {
	f := &fixture{
		poolOptions: PoolOptions{ClusterID: testClusterID, Credential: newCredential("user"), Network: network},
	}
	options.ClusterID = testClusterID
	options.GetSecrets = getTestSecrets
	options.IsAdmin = func(keyID string) bool { return keyID == "admin" }
	if isTLS {
		options.TLS, f.poolOptions.TLS = newTLSConfigs(t)
	}
	f.server = NewServer(options)
	HandleAsync(f.server, methodEcho, AccessKey, func(call *Call, request *testMessage) {
		call.ReplyPayload(request, call.Payload())
	})
	HandleAsync(f.server, methodRead, AccessKey, func(call *Call, request *testMessage) {
		call.ReplyPayload(nil, buffer.Get(int(min(request.KnownEpoch, 2*MaxPayloadBytes))))
	})
	listener, err := network.Listen(address)
	require.NoError(t, err)
	f.address = listener.Addr().String()
	go f.server.Serve(listener) //nolint:errcheck // Calls fail if it does.
	t.Cleanup(f.server.Close)
	return f
}

func startLoopback(t testing.TB, isTLS bool) *fixture {
	return startFixture(t, TCP{}, "127.0.0.1:0", isTLS, ServerOptions{})
}

func (f *fixture) newPool(t testing.TB) *Pool {
	pool := NewPool(f.poolOptions)
	t.Cleanup(pool.Close)
	return pool
}

func runWithAndWithoutTLS(t *testing.T, test func(t *testing.T, isTLS bool)) {
	t.Run("plain", func(t *testing.T) { test(t, false) })
	t.Run("tls", func(t *testing.T) { test(t, true) })
}

// runSimulated runs test in virtual time, with the server on host "server" and pools on host "client".
func runSimulated(t *testing.T, options ServerOptions, test func(t *testing.T, f *fixture, network *simnet.Network)) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New()
		f := startFixture(t, network.Host("server"), "server:1", false, options)
		f.poolOptions.Network = network.Host("client")
		test(t, f, network)
	})
}

func (f *fixture) callEcho(pool *Pool) error {
	_, err := pool.Call(context.Background(), f.address, Request{Method: methodEcho})
	return err
}

// holdCalls registers a method that hands its calls to the test.
func (f *fixture) holdCalls(method protocol.Method, access Access) <-chan *Call {
	calls := make(chan *Call, 10_000)
	HandleAsync(f.server, method, access, func(call *Call, _ *testMessage) { calls <- call })
	return calls
}

// startCall returns the channel on which the call's error arrives.
func (f *fixture) startCall(pool *Pool, request Request) (*Pending, <-chan error) {
	result := make(chan error, 1)
	return pool.Start(f.address, request, func(payload *buffer.Buffer, err error) {
		payload.Release()
		result <- err
	}), result
}

// dialRaw returns an authenticated plain connection without a pool.
func (f *fixture) dialRaw(t testing.TB) *socket {
	conn, err := f.poolOptions.Network.Dial(context.Background(), f.address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	socket := newSocket(conn, nil)
	handshake := newClientHandshake(socket, NewPool(f.poolOptions))
	require.NoError(t, handshake.stageProof(f.address))
	require.NoError(t, handshake.verifyServer())
	socket.isStaging = false
	return socket
}

func encodeFrame(t testing.TB, p prefix, message Message, payload []byte) []byte {
	var f frame
	require.NoError(t, f.encode(p, message, [][]byte{payload}, true))
	return f.head.Bytes
}
