package rpc

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestHandshakeRefusals(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, isTLS bool) {
		f := startLoopback(t, isTLS)
		_, untrustingConfig := newTLSConfigs(t)
		changes := map[string]func(*PoolOptions){
			"cluster ID mismatch": func(options *PoolOptions) { options.ClusterID = "other" },
			"wrong secret":        func(options *PoolOptions) { options.Credential.Secret = "other" },
			"missing credentials": func(options *PoolOptions) { options.Credential = Credential{} },
			"is unknown":          func(options *PoolOptions) { options.Credential = newCredential("unknown") },
			"is revoked":          func(options *PoolOptions) { options.Credential = newCredential("revoked") },
		}
		if isTLS {
			changes["requires TLS"] = func(options *PoolOptions) { options.TLS = nil }
			changes["not trusted"] = func(options *PoolOptions) { options.TLS = untrustingConfig }
		} else {
			changes["does not use TLS"] = func(options *PoolOptions) { options.TLS = untrustingConfig }
		}
		for expectedText, change := range changes {
			changed := *f
			change(&changed.poolOptions)
			err := f.callEcho(changed.newPool(t))
			testutil.RequireCode(t, protocol.Code_UNAUTHENTICATED, err)
			require.ErrorContains(t, err, expectedText)
		}
		f.poolOptions.Credential = newCredential("unverifiable")
		testutil.RequireCode(t, protocol.Code_UNAVAILABLE, f.callEcho(f.newPool(t)))
	})
}

func TestClientRefusesServerWithoutSecret(t *testing.T) {
	runSimulated(t, ServerOptions{}, func(t *testing.T, f *fixture, network *simnet.Network) {
		f.address = "other:1"
		listener, err := network.Host("other").Listen(f.address)
		require.NoError(t, err)
		go func() {
			conn, _ := listener.Accept()
			_, _ = readHandshake(conn)
			response, _ := exchangeHandshake(conn, &protocol.Handshake{Nonce: newNonce()})
			assert.NoError(t, writeHandshake(conn, &protocol.Handshake{Proof: response.Proof}))
		}()
		require.ErrorContains(t, f.callEcho(f.newPool(t)), "did not prove")
	})
}

func TestUnknownWireVersionIsRefused(t *testing.T) {
	_, err := readHandshake(bytes.NewBufferString("CPST\x00\x02\x00\x00"))
	require.ErrorContains(t, err, "wire version 2 is not supported")
}

func TestAccessClassesAndCloseConnections(t *testing.T) {
	runSimulated(t, ServerOptions{}, func(t *testing.T, f *fixture, _ *simnet.Network) {
		for keyID, highestAccess := range map[string]Access{
			"user": AccessKey, "admin": AccessAdmin, protocol.NodeKeyID: AccessNode,
		} {
			f.poolOptions.Credential = newCredential(keyID)
			pool := f.newPool(t)
			for access := range AccessNode + 1 {
				HandleAsync(f.server, methodCustom, access, func(call *Call, _ *testMessage) { call.Reply(nil) })
				_, err := pool.Call(t.Context(), f.address, Request{
					Method: methodCustom, Payload: [][]byte{make([]byte, 200<<10)},
				})
				if access <= highestAccess {
					require.NoError(t, err)
				} else {
					testutil.RequireCode(t, protocol.Code_PERMISSION_DENIED, err)
				}
			}
		}
		f.server.CloseConnections(func(keyID string) bool { return keyID != "admin" })
		synctest.Wait()
		require.Len(t, f.server.listConnections(), 1)
	})
}

func FuzzHandshake(f *testing.F) {
	var valid bytes.Buffer
	require.NoError(
		f, writeHandshake(&valid, &protocol.Handshake{ClusterId: testClusterID, KeyId: "user", Nonce: newNonce()}),
	)
	require.NoError(f, writeHandshake(&valid, &protocol.Handshake{Proof: newNonce()}))
	f.Add(valid.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		stream := struct {
			io.Reader
			io.Writer
		}{bytes.NewReader(data), io.Discard}
		hello, err := readHello(stream, testClusterID)
		if err == nil {
			_, err = verifyClient(t.Context(), stream, hello, getTestSecrets)
		}
		require.Error(t, err, "input that cannot depend on the server's nonce was accepted")
	})
}
