package rpc

// A tunnel reaches a server, the target, through another one, the forwarder. It takes three handshakes:
//
//	client to forwarder, with tunnel_target
//	forwarder to target, with tunnel_origin
//	client to target, as on a direct connection
//
// After its own two, the forwarder copies bytes and interprets none. So TLS, the caller's key, memory budgets, pings
// and the distinction between UNAVAILABLE and OUTCOME_UNKNOWN are end to end. The third handshake may request no
// tunnel, and the forwarder dials directly, so a connection has at most one forwarder.

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	tunnelSeparator   = " via "
	tunnelBufferBytes = 16 << 10
	// tunnelTimeout bounds a forwarder's wait for the target, during which it would not notice the client's close.
	tunnelTimeout = failureCheckCount * pingInterval
)

// JoinTunnelAddress returns an address at which a Pool reaches target through forwarder. The Pool treats it as a server
// of its own.
func JoinTunnelAddress(target, forwarder string) string { return target + tunnelSeparator + forwarder }

// SplitTunnelAddress reverses JoinTunnelAddress. Any other address is returned as target.
func SplitTunnelAddress(address string) (target, forwarder string, isTunnel bool) {
	return strings.Cut(address, tunnelSeparator)
}

// tunnelPolicy holds the arguments of AllowTunnels.
type tunnelPolicy struct {
	pool     *Pool
	isTarget func(address string, isNode bool) bool
}

// AllowTunnels makes the server a forwarder to each address for which isTarget, which must not block, returns true.
// isNode means that the caller has the node credential. The server dials with the options of pool, which needs it too.
func (s *Server) AllowTunnels(pool *Pool, isTarget func(address string, isNode bool) bool) {
	s.tunnelPolicy.Store(&tunnelPolicy{pool: pool, isTarget: isTarget})
}

// runTunnelHandshake runs one of the first two handshakes. Afterwards socket carries the bytes of the third.
func runTunnelHandshake(socket *socket, pool *Pool, address string, request tunnelRequest) error {
	handshake := newClientHandshake(socket, pool)
	handshake.tunnel = request
	err := handshake.stageProof(address)
	if err == nil {
		err = handshake.verifyServer()
	}
	if (err == nil) && !handshake.isTunnelAccepted {
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "the release of the server at %s has no tunnels", address)
	}
	return err
}

// tunnelRequest holds the fields tunnel_target and tunnel_origin of a hello. It is zero for any other connection.
type tunnelRequest struct{ target, origin string }

// acceptTunnel sets c.tunnel to the nonzero request of an authenticated client, or refuses it.
func (c *serverConnection) acceptTunnel(request tunnelRequest) error {
	policy := c.server.tunnelPolicy.Load()
	switch {
	case (c.tunnel.origin != "") || ((request.origin != "") && (request.target != "")):
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "a connection may have at most one forwarder")
	case (request.origin != "") && !c.isNode():
		return protocol.Errorf(protocol.Code_PERMISSION_DENIED,
			"tunnel_origin is reserved for nodes, but the caller has access key %q", c.keyID)
	case (request.target != "") && ((policy == nil) || !policy.isTarget(request.target, c.isNode())):
		return protocol.Errorf(protocol.Code_UNAVAILABLE,
			"this server does not forward to tunnel_target %.128q", request.target)
	}
	c.tunnel = request
	return nil
}

// runTunnel forwards the connection until either side closes.
func (c *serverConnection) runTunnel() {
	target, err := c.dialTunnelTarget()
	if err != nil {
		c.server.logWarning("cannot open a tunnel", "target", c.tunnel.target, "error", err)
		return
	}
	stop := context.AfterFunc(c.ctx, func() { _ = target.Close() })
	defer stop()
	defer target.Close()
	c.server.goroutines.Go(func() {
		copyBytes(c.socket, target, writeTimeout)
		c.close()
	})
	copyBytes(target, c.socket, tunnelTimeout)
}

func (c *serverConnection) dialTunnelTarget() (*socket, error) {
	ctx, cancel := context.WithTimeout(c.ctx, tunnelTimeout)
	defer cancel()
	pool := c.server.tunnelPolicy.Load().pool
	conn, err := dialWithEviction(ctx, pool.options.Network, c.tunnel.target)
	if err != nil {
		return nil, err
	}
	target := newSocket(conn, nil)
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	// The client's reset must also discard the requests that this machine has yet to deliver.
	err = enableResetOnClose(conn)
	if err == nil {
		err = runTunnelHandshake(target, pool, c.tunnel.target, tunnelRequest{origin: c.caller.Address})
	}
	isOpen := stop()
	if !isOpen {
		return nil, fmt.Errorf("the handshake has not ended: %w", ctx.Err())
	}
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return target, nil
}

// copyBytes returns once a read fails, or a write fails or exceeds timeout.
func copyBytes(destination, source *socket, timeout time.Duration) {
	defer source.releaseReadBuffer()
	data := make([]byte, tunnelBufferBytes)
	for {
		readCount, err := source.Read(data)
		if err == nil {
			err = destination.writeWithTimeout(data[:readCount], timeout)
		}
		if err != nil {
			return
		}
	}
}
