package expiry_test

import (
	"context"
	"encoding/binary"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// settleTime lets the servers apply what they have received.
const settleTime = 2 * time.Millisecond

// pausedCommand is one client call whose connections stop before some of its proposals. What it has
// written to a stopped connection arrives after resumeConnection, even if the call has ended by then.
type pausedCommand struct {
	dial        func(context.Context, string) (net.Conn, error)
	shouldPause func() bool
	// changed receives a value when a connection stops or the call ends.
	changed chan struct{}

	mutex       sync.Mutex
	connections []*pausedConnection
}

type pausedConnection struct {
	net.Conn
	command *pausedCommand
	// backlog holds the writes since the connection stopped. It is guarded by command.mutex.
	backlog [][]byte
}

func (c *pausedCommand) signalChange() {
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

func (c *pausedCommand) dialConnection(ctx context.Context, address string) (net.Conn, error) {
	connection, err := c.dial(ctx, address)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.connections = append(c.connections, &pausedConnection{Conn: connection, command: c})
	return c.connections[len(c.connections)-1], nil
}

// listStoppedConnections returns the connections with a backlog.
func (c *pausedCommand) listStoppedConnections() []*pausedConnection {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isRunning := func(connection *pausedConnection) bool { return len(connection.backlog) == 0 }
	return slices.DeleteFunc(slices.Clone(c.connections), isRunning)
}

func (c *pausedCommand) closeConnections() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, connection := range c.connections {
		_ = connection.Conn.Close()
	}
}

// isProposal reports whether data begins with the frame of a request of method PROPOSE;
// see docs/internals/formats/wire.md.
func isProposal(data []byte) bool {
	const requestKind = 1
	return (len(data) >= 4) && (binary.BigEndian.Uint32(data) == (requestKind<<16)|uint32(protocol.Method_PROPOSE))
}

func (c *pausedConnection) Write(data []byte) (int, error) {
	c.command.mutex.Lock()
	defer c.command.mutex.Unlock()
	if len(c.backlog) == 0 {
		if !isProposal(data) || !c.command.shouldPause() {
			return c.Conn.Write(data)
		}
		c.command.signalChange()
	}
	c.backlog = append(c.backlog, slices.Clone(data))
	return len(data), nil
}

// Close only ends the reads, so that the backlog can still be sent, as the kernel does after a process has exited.
func (c *pausedConnection) Close() error { return c.SetReadDeadline(time.Now()) }

func (c *pausedConnection) resumeConnection() {
	c.command.mutex.Lock()
	defer c.command.mutex.Unlock()
	_ = c.SetWriteDeadline(time.Time{})
	_, _ = c.Conn.Write(slices.Concat(c.backlog...))
	c.backlog = nil
}
