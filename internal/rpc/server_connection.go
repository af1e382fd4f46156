package rpc

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/base/connlimit"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// A request is charged for its payload, its decoded message and the state of its handler.
	requestOverheadBytes   = 4 << 10
	messageExpansionFactor = 4
	// guaranteedBytes of requests, and of replies, are available to a connection whatever the others use.
	guaranteedBytes = 96 << 10
	// A request of at least largeRequestBytes waits up to admissionTimeout for memory, which slows
	// its sender down; a smaller one is refused at once.
	largeRequestBytes = 256 << 10
	admissionTimeout  = 3 * time.Second
	admissionInterval = 5 * time.Millisecond
	// keepAliveInterval spaces the unsolicited pongs sent while pings are stuck behind a request.
	keepAliveInterval = 50 * time.Millisecond
	// closeLinger lets the peer read a kindClose frame before the connection is reset.
	closeLinger = time.Second
)

// serverConnection is an inbound connection.
type serverConnection struct {
	server *Server
	socket *socket
	sender *sender
	reader frameReader
	ctx    context.Context
	cancel context.CancelFunc

	// Written during the handshake, under Server.mutex.
	keyID string
	// caller is set together with keyID.
	caller *protocol.Caller
	// usage is nil until the connection is admitted.
	usage *keyUsage
	// reservation is set together with usage.
	reservation connlimit.Reservation[string]
	// The fields from acceptsTiming to supportsSiblingGroups are constant once the first frame is read.
	acceptsTiming         bool
	clientGenesisID       uint64
	omitsGenesisID        bool
	supportsSiblingGroups bool
	// tunnel has a target if this server is the connection's forwarder, and an origin if it is the target.
	tunnel tunnelRequest

	requestBytes     atomic.Int64
	longPollBytes    atomic.Int64
	callCount        atomic.Int64
	cancellableCalls cancellableCalls
	// hasMadeCall is false for a connection that has sent only one-way requests.
	hasMadeCall atomic.Bool
	// drained wakes the read goroutine while isPaused.
	isPaused atomic.Bool
	drained  chan struct{}

	// Owned by the read goroutine.
	embeddedCall    *prefix
	embeddedMessage []byte
	isCorked        bool
	keepAliveTime   time.Time
	arrival         arrival
}

func newServerConnection(server *Server, conn net.Conn) *serverConnection {
	c := &serverConnection{server: server, socket: newSocket(conn, nil), drained: make(chan struct{}, 1)}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.sender = newSender(func(error) { c.close() })
	c.sender.onDrain = func(costBytes int) {
		server.replyBytes.Add(int64(-costBytes))
		if c.isPaused.Load() {
			async.Notify(c.drained)
		}
	}
	return c
}

func (c *serverConnection) isNode() bool { return c.keyID == protocol.NodeKeyID }

func (c *serverConnection) close() {
	c.cancel()
	_ = c.socket.Close()
	c.sender.close()
}

// runHandshake prepares the connection for startServing or, if it has a tunnel target, for runTunnel.
func (c *serverConnection) runHandshake() error {
	ctx, cancel := context.WithTimeout(c.ctx, handshakeTimeout)
	defer cancel()
	_ = c.socket.SetDeadline(time.Now().Add(handshakeTimeout))
	stream, err := c.acceptClient(ctx)
	if (err == nil) && (c.tunnel.origin != "") {
		// That was the forwarder. The handshake of its client follows.
		stream, err = c.acceptClient(ctx)
	}
	if err != nil {
		return err
	}
	err = c.socket.SetDeadline(time.Time{})
	if c.tunnel.target != "" {
		return err
	}
	c.reader = frameReader{
		stream: stream, socket: c.socket, payloadCipher: newPayloadCipher(stream, clientPayloadLabel),
		onProgress: c.sendKeepAlive,
	}
	c.socket.beforeReceive = func() {
		c.uncork()
		c.renewDeadline()
	}
	c.sender.start(c.socket, stream, newPayloadCipher(stream, serverPayloadLabel))
	return err
}

// acceptClient runs one handshake, and returns its stream.
func (c *serverConnection) acceptClient(ctx context.Context) (io.ReadWriter, error) {
	options := &c.server.options
	stream, err := startServerTLS(c.socket, options.TLS)
	var acceptance *protocol.Handshake
	if err == nil {
		acceptance, err = c.authenticateClient(ctx, stream)
	}
	isFromForwarder := acceptance.GetIsTunnelAccepted() && (c.tunnel.origin != "")
	if (err == nil) && !isFromForwarder {
		err = c.server.admitConnection(c)
	}
	if err != nil {
		refusal, isRefusal := errors.AsType[*protocol.Error](err)
		if isRefusal {
			_ = writeHandshake(stream, &protocol.Handshake{Error: refusal})
			if getTLSState(stream).DidResume {
				c.discardInput()
			}
		}
		return nil, err
	}
	acceptance.GenesisId = new(readGenesisID(options.GetGenesisID))
	return stream, writeHandshake(stream, acceptance)
}

// authenticateClient returns the last message of the handshake.
func (c *serverConnection) authenticateClient(ctx context.Context, stream io.ReadWriter) (*protocol.Handshake, error) {
	hello, err := readHello(stream, c.server.options.ClusterID)
	if err != nil {
		return nil, err
	}
	err = checkClientRelease(hello)
	if err != nil {
		return nil, err
	}
	c.omitsGenesisID = hello.GenesisId == nil
	c.clientGenesisID = hello.GetGenesisId()
	// This precedes the check of the key, which another genesis would call unknown.
	err = c.checkGenesis()
	if err != nil {
		return nil, err
	}
	c.acceptsTiming = hello.AcceptsTiming
	c.supportsSiblingGroups = hello.SupportsSiblingGroups
	if hello.CallId != 0 {
		// A method has 16 bits, as in a frame.
		c.embeddedCall = &prefix{kind: kindRequest, method: protocol.Method(uint16(hello.Method)), callID: hello.CallId}
		c.embeddedMessage = hello.CallMessage
	}
	acceptance, err := verifyClient(ctx, stream, hello, c.getSecrets)
	request := tunnelRequest{target: hello.TunnelTarget, origin: hello.TunnelOrigin}
	if (err != nil) || (request == tunnelRequest{}) {
		return acceptance, err
	}
	c.embeddedCall, c.embeddedMessage = nil, nil
	acceptance.IsTunnelAccepted = true
	return acceptance, c.acceptTunnel(request)
}

// readPrefix returns the prefix of the handshake's call, if any, and then those of the frames.
func (c *serverConnection) readPrefix() (prefix, error) {
	embeddedCall := c.embeddedCall
	if embeddedCall == nil {
		return c.reader.readPrefix()
	}
	c.embeddedCall = nil
	embeddedCall.messageBytes = len(c.embeddedMessage)
	return *embeddedCall, nil
}

// getSecrets records the key first, so that a concurrent revocation either refuses or closes the connection.
func (c *serverConnection) getSecrets(ctx context.Context, keyID string) ([]string, error) {
	c.server.mutex.Lock()
	c.keyID = keyID
	c.caller = newCaller(keyID, c.socket.RemoteAddr())
	c.caller.Address = cmp.Or(c.tunnel.origin, c.caller.Address)
	c.server.mutex.Unlock()
	return c.server.options.GetSecrets(ctx, keyID)
}

// startServing gives a node's connection a goroutine of its own, so that Raft never waits behind clients.
func (c *serverConnection) startServing() {
	var p *poller
	if !c.isNode() {
		p = &c.server.poller
	}
	c.server.goroutines.Add(1)
	c.socket.startReading(c.ctx, p, c.serveFrames, func(err error) {
		c.reportViolation(err)
		c.server.removeConnection(c)
		c.server.goroutines.Done()
	})
}

func (c *serverConnection) serveFrames() (err error) {
	for err == nil {
		if c.arrival.isInProgress {
			err = c.finishRequest()
		} else {
			err = c.beginFrame()
		}
	}
	return err
}

// reportViolation tells the peer why its connection closes, if err is a violation of the protocol.
func (c *serverConnection) reportViolation(err error) {
	violation, isViolation := errors.AsType[*protocol.Error](err)
	if isViolation {
		c.server.logWarning(
			"closing connection", "remote_address", c.socket.RemoteAddr(), "key_id", c.keyID, "error", err,
		)
		c.send(newControlFrame(kindClose, violation), flushAsync)
		c.discardInput()
	}
}

// discardInput waits up to closeLinger for the peer to close. Closing with unread input would reset the
// connection, and the peer might not receive the reason.
func (c *serverConnection) discardInput() {
	_ = c.socket.SetReadDeadline(time.Now().Add(closeLinger))
	_, _ = io.CopyN(io.Discard, c.socket, MaxMessageBytes+MaxPayloadBytes)
}

// beginFrame reads a prefix, and answers a ping or begins the arrival of a request.
func (c *serverConnection) beginFrame() error {
	err := c.waitForReplyRoom()
	if err != nil {
		return err
	}
	p, err := c.readPrefix()
	if err == nil {
		err = c.socket.polledReader.beginFrame()
	}
	switch {
	case err != nil:
		return err
	case p.kind == kindPing:
		c.send(newControlFrame(kindPong, nil), flushInline)
		return c.reader.discardBody(p)
	case (p.kind == kindOneWay) && (p.method == protocol.Method_CANCEL_CALL) && (p.getBodyBytes() == 0):
		c.cancellableCalls.cancelCall(p.callID)
		return c.reader.discardBody(p)
	case p.kind != kindRequest && p.kind != kindOneWay:
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "frame of kind %d is not valid from a client", p.kind)
	case (p.getBodyBytes() >= largeRequestBytes) && (c.socket.polledReader != nil):
		return errMustBlock
	}
	c.beginRequest(p)
	return nil
}

// beginRequest admits or refuses a request before its body arrives.
func (c *serverConnection) beginRequest(p prefix) {
	c.keepAliveTime = time.Time{}
	c.arrival = arrival{isInProgress: true, prefix: p}
	call := &Call{connection: c, id: p.callID, isOneWay: p.kind == kindOneWay, arrivalTime: time.Now()}
	if !call.isOneWay {
		call.deadline = decodeDeadline(p.callID, call.arrivalTime)
		c.hasMadeCall.Store(true)
	}
	c.callCount.Add(1)
	handler, err := c.server.findHandler(p.method, c.keyID)
	if err == nil {
		err = c.checkNodeRelease(p.method)
	}
	if err == nil {
		err = c.checkRequestGenesis()
	}
	if err == nil {
		err = c.admitRequest(call, p, handler.access)
	}
	if err != nil {
		call.Fail(err)
		return
	}
	c.arrival.call = call
	c.arrival.handler = handler
	c.chargeRequest(call)
}

// finishRequest reads the body of the arriving request and dispatches it, or discards that of a refused one.
func (c *serverConnection) finishRequest() (err error) {
	call := c.arrival.call
	handler := c.arrival.handler
	var message, payload *buffer.Buffer
	switch {
	case len(c.embeddedMessage) > 0:
		message = buffer.Wrap(c.embeddedMessage)
		c.embeddedMessage = nil
	case call == nil:
		err = c.reader.discardBody(c.arrival.prefix)
	default:
		message, payload, err = c.reader.readBody(c.arrival.prefix)
	}
	if errors.Is(err, errWouldBlock) {
		return err
	}
	c.endArrival()
	if call == nil {
		return err
	}
	if err != nil {
		call.finish()
		return err
	}
	call.payload = payload
	if !c.isCorked {
		c.isCorked = true
		c.sender.cork()
	}
	handler.dispatch(call, message.GetBytes())
	message.Release()
	return nil
}

// uncork writes, in one batch, the replies to the requests handled since the last system call.
func (c *serverConnection) uncork() {
	if c.isCorked {
		c.isCorked = false
		c.sender.uncork()
	}
}

func (c *serverConnection) send(f *frame, mode flushMode) {
	c.server.replyBytes.Add(int64(f.costBytes))
	c.sender.send(f, mode)
}

func (c *serverConnection) sendKeepAlive() {
	now := time.Now()
	if c.keepAliveTime.IsZero() {
		c.keepAliveTime = now
	} else if now.Sub(c.keepAliveTime) >= keepAliveInterval && c.sender.queuedBytes.Load() == 0 {
		c.keepAliveTime = now
		pong := newControlFrame(kindPong, nil)
		if c.arrival.isSlow(now) {
			pong.setCallID(c.arrival.prefix.callID)
		}
		c.send(pong, flushInline)
	}
}

// hasRoom reports whether a connection that uses usedBytes of a budget, whose total use is totalBytes, may add
// costBytes.
func (s *Server) hasRoom(usedBytes, totalBytes, costBytes int64) bool {
	limit := s.options.MaxMemoryBytes
	return usedBytes+costBytes <= guaranteedBytes || (usedBytes < limit/4 && totalBytes < limit)
}

// hasRequestRoom is hasRoom for a request. Only a connection's guarantee is exempt from the limit of its key.
func (c *serverConnection) hasRequestRoom(budget *atomic.Int64, costBytes int64) bool {
	totalBytes := budget.Load()
	if budget == &c.server.requestBytes {
		totalBytes = max(totalBytes, 2*c.usage.arrivingBytes.Load())
	}
	return c.server.hasRoom(c.requestBytes.Load(), totalBytes, costBytes)
}

// admitRequest sets the call's budget and cost, for chargeRequest.
func (c *serverConnection) admitRequest(call *Call, p prefix, access Access) error {
	budget := &c.server.requestBytes
	if access == AccessNode {
		budget = &c.server.nodeRequestBytes
	}
	costBytes := int64(requestOverheadBytes + messageExpansionFactor*p.messageBytes + p.payloadBytes)
	for waitTime := time.Duration(0); !c.hasRequestRoom(budget, costBytes); waitTime += admissionInterval {
		if p.getBodyBytes() < largeRequestBytes || waitTime >= admissionTimeout || c.ctx.Err() != nil {
			c.server.overloadCount.Add(1)
			return protocol.Errorf(protocol.Code_OVERLOADED,
				"server is overloaded: unanswered requests hold %d bytes, %d of them on this connection",
				budget.Load(), c.requestBytes.Load())
		}
		c.uncork()
		c.sendKeepAlive()
		time.Sleep(admissionInterval)
		call.RecordDequeue()
	}
	call.budget = budget
	call.costBytes = costBytes
	return nil
}

// waitForReplyRoom stops reading requests while the peer is behind in reading replies.
// Such a peer has data to read, so it does not miss the answers to its pings.
func (c *serverConnection) waitForReplyRoom() error {
	for c.hasReplyBacklog() {
		if c.socket.polledReader != nil {
			return errMustBlock
		}
		c.uncork()
		c.isPaused.Store(true)
		if c.hasReplyBacklog() {
			select {
			case <-c.drained:
			case <-c.ctx.Done():
			}
		}
		c.isPaused.Store(false)
	}
	// Buffered requests of a closed connection must not run: its key may have been revoked.
	return c.ctx.Err()
}

func (c *serverConnection) hasReplyBacklog() bool {
	queuedBytes := c.sender.queuedBytes.Load()
	limit := c.server.options.MaxMemoryBytes
	return queuedBytes > guaranteedBytes && (queuedBytes > limit/32 || c.server.replyBytes.Load() > limit/2) &&
		c.ctx.Err() == nil
}
