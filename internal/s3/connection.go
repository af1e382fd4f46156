package s3

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/buffer"
)

const (
	// maxCoalescedBytes is the largest body that is sent in one write with its header. See journal/s3-gateway.md.
	maxCoalescedBytes = 256 << 10
	// typicalHeaderBytes is the room for a response's header and TLS records; the buffer grows if they need more.
	typicalHeaderBytes = 2 << 10
)

// limitedListener closes each connection that exceeds the capacity of slots.
type limitedListener struct {
	net.Listener
	slots chan struct{}
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		select {
		case l.slots <- struct{}{}:
			return &connection{Conn: accepted, releaseSlot: sync.OnceFunc(func() { <-l.slots })}, nil
		default:
			_ = accepted.Close()
		}
	}
}

// connection lies below TLS. It applies writeBlockTimeout to every write, and can coalesce writes.
type connection struct {
	net.Conn
	releaseSlot func()
	// hasOwnDeadline is set while a deadline of crypto/tls or net/http replaces writeBlockTimeout.
	hasOwnDeadline atomic.Bool

	// mutex guards pending: crypto/tls may write an alert from another goroutine.
	mutex sync.Mutex
	// pending collects the writes while it is not nil.
	pending *buffer.Buffer
}

func (c *connection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	if c.pending != nil {
		defer c.mutex.Unlock()
		c.pending.Bytes = append(c.pending.Bytes, data...)
		return len(data), nil
	}
	c.mutex.Unlock()
	if !c.hasOwnDeadline.Load() {
		if err := c.Conn.SetWriteDeadline(time.Now().Add(writeBlockTimeout)); err != nil {
			return 0, err
		}
	}
	return c.Conn.Write(data)
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	c.hasOwnDeadline.Store(!deadline.IsZero())
	return c.Conn.SetWriteDeadline(deadline)
}

// CloseWrite lets net/http deliver an error response before it drops an unread body.
func (c *connection) CloseWrite() error {
	if halfCloser, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return halfCloser.CloseWrite()
	}
	return nil
}

func (c *connection) Close() error {
	c.releaseSlot()
	return c.Conn.Close()
}

func (c *connection) setPending(pending *buffer.Buffer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pending = pending
}

type connectionKey struct{}

// attachConnection implements http.Server.ConnContext.
func attachConnection(ctx context.Context, accepted net.Conn) context.Context {
	if tlsConnection, ok := accepted.(*tls.Conn); ok {
		accepted = tlsConnection.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, accepted)
}

// coalesceWrites sends the response that writeBody produces in one system call. net/http alone
// sends the first 4 KiB, and then each fragment or TLS record, separately.
func (c *call) coalesceWrites(bodyBytes int, writeBody func() error) error {
	target, ok := c.ctx.Value(connectionKey{}).(*connection)
	if !ok {
		return writeBody()
	}
	pending := buffer.Get(bodyBytes + typicalHeaderBytes)
	defer pending.Release()
	pending.Bytes = pending.Bytes[:0]
	target.setPending(pending)
	err := writeBody()
	if err == nil {
		err = http.NewResponseController(c.response).Flush()
	}
	target.setPending(nil)
	if err == nil {
		_, err = target.Write(pending.Bytes)
	}
	return err
}
