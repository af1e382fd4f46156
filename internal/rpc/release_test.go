package rpc

import (
	"context"
	"crypto/tls"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func newHello(keyID string) *protocol.Handshake {
	return &protocol.Handshake{ClusterId: testClusterID, KeyId: keyID, Nonce: newNonce(), GenesisId: new(uint64(0))}
}

// dialWithoutGenesisID runs the handshake of v0.3.0 on a plain connection.
func (f *fixture) dialWithoutGenesisID(t *testing.T, keyID string) (io.ReadWriter, error) {
	hello := newHello(keyID)
	hello.GenesisId = nil
	return f.dialWithHello(t, hello)
}

func (f *fixture) dialWithHello(t *testing.T, hello *protocol.Handshake) (io.ReadWriter, error) {
	conn, err := f.poolOptions.Network.Dial(t.Context(), f.address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	challenge, err := exchangeHandshake(conn, hello)
	if err != nil {
		return nil, err
	}
	transcript, err := buildTranscript(conn, hello, challenge.Nonce)
	require.NoError(t, err)
	proof := computeProof(newCredential(hello.KeyId).Secret, clientProofLabel, transcript)
	_, err = exchangeHandshake(conn, &protocol.Handshake{Proof: proof})
	return conn, err
}

func TestClientWithoutGenesisIDIsRefused(t *testing.T) {
	runSimulated(t, ServerOptions{}, func(t *testing.T, f *fixture, _ *simnet.Network) {
		_, err := f.dialWithoutGenesisID(t, "admin")
		testutil.RequireCode(t, protocol.Code_UNAUTHENTICATED, err)
		require.ErrorContains(t, err, "upgrade the client")
	})
}

func TestNodeWithoutGenesisIDReachesOnlyRecoveryMethods(t *testing.T) {
	runSimulated(t, ServerOptions{}, func(t *testing.T, f *fixture, _ *simnet.Network) {
		stream, err := f.dialWithoutGenesisID(t, protocol.NodeKeyID)
		require.NoError(t, err)
		for method, expectedCallCount := range map[protocol.Method]int{
			protocol.Method_GET_CACHED_MAP: 1, protocol.Method_REGISTER_NODE: 0,
		} {
			calls := f.holdCalls(method, AccessNode)
			request := prefix{kind: kindRequest, method: method, callID: uint64(method)}
			_, err = stream.Write(encodeFrame(t, request, nil, nil))
			require.NoError(t, err)
			time.Sleep(time.Second)
			require.Len(t, calls, expectedCallCount, method)
		}
	})
}

func TestEarlierClientReachesNoBucketWithSiblingGroups(t *testing.T) {
	runSimulated(t, ServerOptions{}, func(t *testing.T, f *fixture, _ *simnet.Network) {
		HandleAsync(f.server, protocol.Method_LOOKUP, AccessKey, func(call *Call, _ *protocol.LookupRequest) {
			call.Reply(nil)
		})
		HandleAsync(f.server, protocol.Method_PROPOSE, AccessKey, func(call *Call, _ *protocol.ProposeRequest) {
			call.Reply(nil)
		})
		for _, test := range []struct {
			keyID       string
			isSupported bool
			bucketID    protocol.BucketID
			isRefused   bool
		}{
			{"admin", false, 1, false},
			{"admin", false, protocol.SiblingGroupFlag | 1, true},
			{protocol.NodeKeyID, false, protocol.SiblingGroupFlag | 1, true},
			{"admin", true, protocol.SiblingGroupFlag | 1, false},
		} {
			for method, request := range map[protocol.Method]Message{
				protocol.Method_LOOKUP:  &protocol.LookupRequest{BucketId: test.bucketID},
				protocol.Method_PROPOSE: &protocol.ProposeRequest{Command: &protocol.Command{BucketId: test.bucketID}},
			} {
				hello := newHello(test.keyID)
				hello.SupportsSiblingGroups = test.isSupported
				stream, err := f.dialWithHello(t, hello)
				require.NoError(t, err)
				frame := encodeFrame(t, prefix{kind: kindRequest, method: method, callID: 1}, request, nil)
				_, err = stream.Write(frame)
				require.NoError(t, err)
				reply, err := (&frameReader{stream: stream}).readPrefix()
				require.NoError(t, err)
				require.Equal(t, test.isRefused, reply.kind == kindError, "%s %+v", method, test)
			}
		}
	})
}

// acceptWithoutGenesisID runs the handshake of a server of v0.3.0.
func acceptWithoutGenesisID(ctx context.Context, stream *tls.Conn) error {
	hello, err := readHello(stream, testClusterID)
	if err != nil {
		return err
	}
	acceptance, err := verifyClient(ctx, stream, hello, getTestSecrets)
	if err != nil {
		return err
	}
	return writeHandshake(stream, acceptance)
}

func TestServerWithoutGenesisIDIsRefused(t *testing.T) {
	for ticketSecret, expectedCode := range map[string]protocol.Code{
		"other": protocol.Code_UNAUTHENTICATED,
		// The session is resumed, so the request precedes the server's acceptance.
		"shared": protocol.Code_OUTCOME_UNKNOWN,
	} {
		runTLSCluster(t, func(t *testing.T, c *tlsCluster) {
			c.pool.options.GetGenesisID = func() uint64 { return 1 }
			require.NoError(t, c.startServer("new", "shared").callEcho(c.pool))
			oldServer := &fixture{address: "old:1"}
			listener, err := c.network.Host("old").Listen(oldServer.address)
			require.NoError(t, err)
			_, result := oldServer.startCall(c.pool, Request{Method: methodEcho})
			conn, err := listener.Accept()
			require.NoError(t, err)
			stream := tls.Server(conn, prepareServerTLS(c.serverConfig, []string{ticketSecret}))
			require.NoError(t, acceptWithoutGenesisID(t.Context(), stream))
			err = <-result
			testutil.RequireCode(t, expectedCode, err)
			require.ErrorContains(t, err, "the server predates v0.4.0; upgrade every node to v0.4.0 first")
		})
	}
}
