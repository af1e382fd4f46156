package rpc

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// disableDetachedPayloads gives config the settings of v0.4.0.
func disableDetachedPayloads(config *tls.Config) {
	config.NextProtos = []string{shortHandshakeProtocol}
}

func (f *fixture) assertEcho(t *testing.T, pool *Pool, pieces ...[]byte) {
	t.Helper()
	payload, err := pool.Call(t.Context(), f.address, Request{Method: methodEcho, Payload: pieces})
	assert.NoError(t, err)
	assert.True(t, bytes.Equal(slices.Concat(pieces...), payload.GetBytes()), "the reply differs from the request")
	payload.Release()
}

// assertConcurrentEchoes sends sizes on both sides of each limit, in one piece and in three.
func (f *fixture) assertConcurrentEchoes(t *testing.T, pool *Pool) {
	content := testutil.GenerateBytes(MaxPayloadBytes)
	var callers sync.WaitGroup
	for _, size := range []int{
		0, 1, minDetachedBytes - 1, minDetachedBytes, 32 << 10, segmentBytes - 1, segmentBytes, segmentBytes + 1,
		2 * segmentBytes, MaxPayloadBytes,
	} {
		callers.Go(func() {
			data := content[len(content)-size:]
			f.assertEcho(t, pool, data)
			f.assertEcho(t, pool, data[:size/3], data[size/3:size/2], data[size/2:])
		})
	}
	callers.Wait()
}

func TestPayloadsAreDetachedOnlyIfBothEndsSupportIt(t *testing.T) {
	for _, previousEnd := range []string{"neither", "client", "server"} {
		t.Run(previousEnd, func(t *testing.T) {
			runTLSCluster(t, func(t *testing.T, c *tlsCluster) {
				// The connection under test resumes this session, and so sends before the server's last message.
				require.NoError(t, c.startServer("first", "a").callEcho(c.pool))
				f := c.startServer("second", "a")
				switch previousEnd {
				case "client":
					disableDetachedPayloads(c.pool.options.TLS)
				case "server":
					disableDetachedPayloads(f.server.options.TLS)
				}
				f.assertConcurrentEchoes(t, c.pool)
				sender := c.pool.getPeer(f.address).connections[0].Load().sender
				require.Equal(t, previousEnd == "neither", sender.payloadCipher != nil)
			})
		})
	}
}

func TestDetachedPayloadsOverTCP(t *testing.T) {
	f := startLoopback(t, true)
	f.assertConcurrentEchoes(t, f.newPool(t))
}

func TestRefusedAndCancelledPayloadsKeepTheConnection(t *testing.T) {
	f := startLoopback(t, true)
	pool := f.newPool(t)
	content := testutil.GenerateBytes(MaxPayloadBytes)
	for _, size := range []int{minDetachedBytes, segmentBytes, segmentBytes + 1, MaxPayloadBytes} {
		_, err := pool.Call(t.Context(), f.address, Request{
			Method: methodCustom, Message: &testMessage{KnownEpoch: 1}, Payload: [][]byte{content[:size]},
		})
		testutil.RequireCode(t, protocol.Code_UNAVAILABLE, err)
		f.assertEcho(t, pool, content[:minDetachedBytes])
	}
	// The server stops reading in the first call, so a later frame is partly written and the others are not started.
	isBlocked, mayContinue := make(chan struct{}), make(chan struct{})
	HandleAsync(f.server, methodCustom, AccessKey, func(call *Call, _ *testMessage) {
		close(isBlocked)
		<-mayContinue
		call.Reply(nil)
	})
	f.startCall(pool, Request{Method: methodCustom})
	<-isBlocked
	var calls []*Pending
	for range 8 {
		pending, _ := f.startCall(pool, Request{Method: methodEcho, Payload: [][]byte{content}})
		calls = append(calls, pending)
	}
	sender := calls[0].connection.sender
	require.Eventually(t, func() bool {
		sender.ioMutex.Lock()
		defer sender.ioMutex.Unlock()
		return (sender.active != nil) && sender.active.isStarted
	}, time.Minute, time.Millisecond)
	for _, pending := range calls {
		pending.Cancel()
	}
	close(mayContinue)
	f.assertEcho(t, pool, content)
	require.EqualValues(t, 1, pool.GetDialCount())
}

func TestDetachedFlagRequiresNegotiation(t *testing.T) {
	encoded := encodeFrame(t, prefix{kind: kindRequest, method: methodEcho}, nil, make([]byte, minDetachedBytes))
	encoded[0] |= detachedFlag >> 8
	reader := frameReader{stream: bytes.NewReader(encoded)}
	_, err := reader.readPrefix()
	testutil.RequireCode(t, protocol.Code_INVALID_ARGUMENT, err)
}

// connectTLS returns both ends of a TLS connection with detached payloads.
func connectTLS(t *testing.T) (client, server *tls.Conn) {
	serverConfig, clientConfig := newTLSConfigs(t)
	clientConfig.ServerName = "server"
	clientConn, serverConn := net.Pipe()
	client = tls.Client(clientConn, prepareTLS(clientConfig))
	server = tls.Server(serverConn, prepareServerTLS(serverConfig, nil))
	var handshakes sync.WaitGroup
	handshakes.Go(func() { assert.NoError(t, server.Handshake()) })
	require.NoError(t, client.Handshake())
	handshakes.Wait()
	return client, server
}

// TestSegmentsFollowTheSpecification opens them as docs/internals/formats/wire.md says, without the constants of this
// package.
func TestSegmentsFollowTheSpecification(t *testing.T) {
	client, server := connectTLS(t)
	sealer := newPayloadCipher(client, clientPayloadLabel)
	state := server.ConnectionState()
	for _, segmentIndex := range []uint64{0, 1, 65_535, 65_536, 65_537, 1 << 40} {
		sealer.segmentIndex = segmentIndex
		segment := make([]byte, len("content")+16)
		require.NoError(t, sealer.sealSegment(segment, []byte("content")))

		keyContext := binary.BigEndian.AppendUint64(nil, segmentIndex/65_536)
		material, err := state.ExportKeyingMaterial("EXPORTER-cpstore-client-payload", keyContext, 28)
		require.NoError(t, err)
		block, err := aes.NewCipher(material[:16])
		require.NoError(t, err)
		aead, err := cipher.NewGCM(block)
		require.NoError(t, err)
		nonce := material[16:]
		binary.BigEndian.PutUint64(nonce[4:], binary.BigEndian.Uint64(nonce[4:])^segmentIndex)
		opened, err := aead.Open(nil, nonce, segment, nil)
		require.NoError(t, err, "segment %d", segmentIndex)
		require.Equal(t, "content", string(opened))
	}
}

// suspendingConn returns errWouldBlock before each read, and then at most 7 bytes.
type suspendingConn struct {
	net.Conn
	source  io.Reader
	isReady bool
}

func (c *suspendingConn) Read(target []byte) (int, error) {
	c.isReady = !c.isReady
	if !c.isReady {
		return 0, errWouldBlock
	}
	return c.source.Read(target[:min(len(target), 7)])
}

func TestSuspendedReaderContinuesWithinSegments(t *testing.T) {
	client, server := connectTLS(t)
	sealer := newPayloadCipher(client, clientPayloadLabel)
	content := testutil.GenerateBytes(segmentBytes + 100)
	var encoded bytes.Buffer
	for range 3 {
		head := encodeFrame(t, prefix{kind: kindRequest}, &testMessage{KnownEpoch: 1 << 60}, content)
		head[0] |= detachedFlag >> 8
		encoded.Write(head[:len(head)-len(content)])
		for data := range slices.Chunk(content, segmentBytes) {
			segment := make([]byte, len(data)+segmentTagBytes)
			require.NoError(t, sealer.sealSegment(segment, data))
			encoded.Write(segment)
		}
	}
	source := newSocket(&suspendingConn{source: &encoded}, nil)
	reader := frameReader{stream: source, socket: source, payloadCipher: newPayloadCipher(server, clientPayloadLabel)}
	for _, isDiscarded := range []bool{false, true, false} {
		var payload *buffer.Buffer
		err := errWouldBlock
		for err == errWouldBlock { //nolint:errorlint // It is not wrapped.
			var p prefix
			p, err = reader.readPrefix()
			if (err == nil) && isDiscarded {
				err = reader.discardBody(p)
			} else if err == nil {
				_, payload, err = reader.readBody(p)
			}
		}
		require.NoError(t, err)
		require.True(t, isDiscarded || bytes.Equal(content, payload.Bytes))
	}
}

func TestProxySeesNoContentAndNoRepetition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startProxy(t)
		firstRequest, firstReply := p.recordEcho()
		secondRequest, secondReply := p.recordEcho()
		// All segments have the same content, so a key and nonce that are used twice repeat the ciphertext.
		segmentStarts := map[string]bool{}
		for _, sent := range [][]byte{firstRequest, firstReply, secondRequest, secondReply} {
			require.False(t, bytes.Contains(sent, []byte(proxiedBlock)), "the proxy has recorded plaintext")
			for segment := range slices.Chunk(findSegments(sent), segmentBytes+segmentTagBytes) {
				segmentStarts[string(segment[:len(proxiedBlock)])] = true
			}
		}
		require.Len(t, segmentStarts, 8)
	})
}

func TestChangedPayloadIsNeverDelivered(t *testing.T) {
	const segmentSize = segmentBytes + segmentTagBytes
	// Each function returns the bytes that replace the segments of a payload.
	changes := map[string]func(segments []byte, other otherSegments) []byte{
		"first byte": func(s []byte, _ otherSegments) []byte { s[0] ^= 1; return s },
		"last byte":  func(s []byte, _ otherSegments) []byte { s[len(s)-segmentTagBytes-1] ^= 1; return s },
		"tag":        func(s []byte, _ otherSegments) []byte { s[segmentSize-1] ^= 1; return s },
		"swapped":    func(s []byte, _ otherSegments) []byte { return slices.Concat(s[segmentSize:], s[:segmentSize]) },
		"repeated":   func(s []byte, _ otherSegments) []byte { return bytes.Repeat(s[:segmentSize], 2) },
		"truncated":  func(s []byte, _ otherSegments) []byte { return s[:segmentSize] },
		"omitted":    func([]byte, otherSegments) []byte { return nil },
		"replayed":   func(_ []byte, other otherSegments) []byte { return other.earlierCall },
		"foreign":    func(_ []byte, other otherSegments) []byte { return other.otherConnection },
		"unchanged":  func(s []byte, _ otherSegments) []byte { return s },
	}
	for name, change := range changes {
		for _, direction := range []string{"request", "reply"} {
			t.Run(name+"/"+direction, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					isDelivered := runChangedEcho(t, direction == "reply", change)
					require.Equal(t, name == "unchanged", isDelivered)
				})
			})
		}
	}
}

func TestRequestPayloadIsNotValidAsReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startProxy(t)
		result := p.startEcho()
		request := p.requests.takeBytes()
		p.requests.forwardBytes(request)
		reply := p.replies.takeBytes()
		copy(findSegments(reply), findSegments(request))
		p.replies.forwardBytes(reply)
		require.ErrorContains(t, <-result, errSegmentTag.Error())
	})
}

// otherSegments holds valid segments of the same content and direction.
type otherSegments struct {
	earlierCall []byte
	// otherConnection has the same segment indexes as the payload that it replaces.
	otherConnection []byte
}

// runChangedEcho reports whether the receiver of a changed payload has delivered it.
func runChangedEcho(t *testing.T, changesReply bool, change func([]byte, otherSegments) []byte) (isDelivered bool) {
	recordSegments := func(p *proxy) []byte {
		request, reply := p.recordEcho()
		if changesReply {
			return findSegments(reply)
		}
		return findSegments(request)
	}
	p, otherProxy := startProxy(t), startProxy(t)
	recordSegments(otherProxy)
	other := otherSegments{earlierCall: recordSegments(p), otherConnection: recordSegments(otherProxy)}
	changed := p.requests
	result := p.startEcho()
	if changesReply {
		changed = p.replies
		p.requests.forwardBytes(p.requests.takeBytes())
	}
	handledCount := p.handledCount.Load()
	sent := changed.takeBytes()
	changed.forwardBytes(slices.Concat(sent[:len(sent)-proxiedSegmentsBytes], change(findSegments(sent), other)))
	require.NoError(t, changed.destination.Close())
	synctest.Wait()
	if changesReply {
		return <-result == nil
	}
	return p.handledCount.Load() > handledCount
}
