package client_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// See docs/internals/formats/wire.md. Without TLS, a client sends two handshake messages before its first frame.
const (
	handshakeMessageCount, handshakePrefixBytes = 2, 8
	framePrefixBytes, requestFrameKind          = 20, 1
)

// sentRequest is named by its method or, for a proposal, by its operation.
type sentRequest struct {
	name   string
	sentAt time.Time
}

// requestRecorder holds the requests of one client.
type requestRecorder struct {
	fixture  *fixture
	mutex    sync.Mutex
	requests []sentRequest
	// beforeRequest, if set, receives the number of recorded requests before each is sent.
	beforeRequest func(requestCount int)
	// nextName is the name of the request for which beforeRequest runs.
	nextName string
}

// newRecordedClient returns a client on the host name, with an access key that has grant.
func (f *fixture) newRecordedClient(name string, grant admin.Grant) (*client.Client, *requestRecorder) {
	key, err := admin.CreateKey(f.ctx, f.NewRouter("admin"), name, false, []admin.Grant{grant})
	require.NoError(f.t, err)
	config := f.NewClientConfig(name)
	config.AccessKey, config.SecretKey = key.ID, key.Secret
	return f.recordRequests(config)
}

// recordRequests returns a client with config.
func (f *fixture) recordRequests(config client.Config) (*client.Client, *requestRecorder) {
	recorder := &requestRecorder{fixture: f}
	dial := config.Dial
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := dial(ctx, address)
		return &recordedConnection{Conn: connection, recorder: recorder}, err
	}
	store, err := client.New(config)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = store.Close() })
	return store, recorder
}

// takeRequests returns the requests since its last call, in order of time.
func (r *requestRecorder) takeRequests() (requests []sentRequest) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	requests, r.requests = r.requests, nil
	return requests
}

func (r *requestRecorder) addRequest(method protocol.Method, message []byte) {
	name := method.String()
	if method == protocol.Method_PROPOSE {
		request := &protocol.ProposeRequest{}
		assert.NoError(r.fixture.t, request.UnmarshalVT(message))
		name = strings.TrimPrefix(fmt.Sprintf("%T", request.Command.Operation), "*protocol.Command_")
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.beforeRequest != nil {
		r.nextName = name
		r.beforeRequest(len(r.requests))
	}
	r.requests = append(r.requests, sentRequest{name: name, sentAt: time.Now()})
}

func countRequests(requests []sentRequest, names ...string) (requestCount int) {
	for _, request := range requests {
		if slices.Contains(names, request.name) {
			requestCount++
		}
	}
	return requestCount
}

type recordedConnection struct {
	net.Conn
	recorder *requestRecorder
	// unparsed starts with a handshake message or a frame. messageCount counts those before it.
	unparsed     []byte
	messageCount int
}

func (c *recordedConnection) Write(data []byte) (int, error) {
	c.unparsed = append(c.unparsed, data...)
	for length := c.parseMessage(); length > 0; length = c.parseMessage() {
		c.unparsed = c.unparsed[length:]
		c.messageCount++
	}
	return c.Conn.Write(data)
}

// parseMessage returns the length of the first message, or 0 if that is incomplete.
func (c *recordedConnection) parseMessage() int {
	data := c.unparsed
	if len(data) < framePrefixBytes {
		return 0
	}
	isFrame := c.messageCount >= handshakeMessageCount
	messageEnd := framePrefixBytes + int(binary.BigEndian.Uint32(data[4:]))
	length := messageEnd + int(binary.BigEndian.Uint32(data[8:]))
	if !isFrame {
		length = handshakePrefixBytes + int(binary.BigEndian.Uint16(data[6:]))
	}
	if len(data) < length {
		return 0
	}
	if isFrame && (binary.BigEndian.Uint16(data) == requestFrameKind) {
		c.recorder.addRequest(protocol.Method(binary.BigEndian.Uint16(data[2:])), data[framePrefixBytes:messageEnd])
	}
	return length
}
