package simnet

import (
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

// windowBytes is how much unread data one direction holds before Write blocks.
const windowBytes = 1 << 20

// signal is a condition variable whose wait can time out.
type signal struct{ channel chan struct{} }

func (s *signal) broadcast() {
	if s.channel != nil {
		close(s.channel)
		s.channel = nil
	}
}

// wait releases mutex until a broadcast, the closing of done, or deadline unless that is zero.
func (s *signal) wait(mutex *sync.Mutex, done <-chan struct{}, deadline time.Time) {
	if s.channel == nil {
		s.channel = make(chan struct{})
	}
	channel := s.channel
	mutex.Unlock()
	defer mutex.Lock()
	var timer <-chan time.Time
	if !deadline.IsZero() {
		timer = time.After(time.Until(deadline))
	}
	select {
	case <-channel:
	case <-done:
	case <-timer:
	}
}

type segment struct {
	data        []byte
	arrivalTime time.Time
}

// pipe is one direction of a connection.
type pipe struct {
	link           link
	segments       []segment
	byteCount      int
	isWriterClosed bool
	isReaderClosed bool
	isReset        bool
	changed        signal
	// idleTime is when the last written byte has left, on a link with a bandwidth.
	idleTime time.Time
}

// scheduleArrivalLocked returns when a packet that is written to p now can be read.
func (n *Network) scheduleArrivalLocked(p *pipe, packet []byte) time.Time {
	departureTime := time.Now()
	bytesPerSecond := n.bandwidths[p.link]
	if bytesPerSecond > 0 {
		transmissionTime := time.Duration(len(packet)) * time.Second / time.Duration(bytesPerSecond)
		departureTime = departureTime.Add(max(time.Until(p.idleTime), 0) + transmissionTime)
		p.idleTime = departureTime
	}
	queue := n.packetQueues[p.link.to]
	if queue != nil {
		departureTime = departureTime.Add(max(queue.idleTime.Sub(departureTime), 0))
		if (n.isPacketExempt == nil) || !n.isPacketExempt(p.link.from, p.link.to, packet) {
			departureTime = departureTime.Add(queue.packetTime)
		}
		queue.idleTime = departureTime
	}
	retransmissionDelay := n.random.DrawRetransmissionDelay(n.lossProbabilities[p.link.to])
	return departureTime.Add(n.getDelayLocked(p.link) + retransmissionDelay)
}

func (p *pipe) reset() {
	p.segments = nil
	p.byteCount = 0
	p.isReset = true
}

// take moves data of the first segment to target.
func (p *pipe) take(target []byte) int {
	first := &p.segments[0]
	byteCount := copy(target, first.data)
	first.data = first.data[byteCount:]
	if len(first.data) == 0 {
		first.data = nil
		p.segments = p.segments[1:]
	}
	p.byteCount -= byteCount
	p.changed.broadcast()
	return byteCount
}

// connection is one end of a connection.
type connection struct {
	host                        *Host
	localAddress, remoteAddress string
	incoming, outgoing          *pipe
	readDeadline, writeDeadline time.Time
	isResetLocally              bool
}

func newConnectionPair(dialer *Host, l *listener) (client, server *connection) {
	toServer := &pipe{link: link{dialer.name, l.host.name}}
	toClient := &pipe{link: link{l.host.name, dialer.name}}
	clientAddress := net.JoinHostPort(dialer.name, "0")
	client = &connection{
		host: dialer, localAddress: clientAddress, remoteAddress: l.address, incoming: toClient, outgoing: toServer,
	}
	server = &connection{
		host: l.host, localAddress: l.address, remoteAddress: clientAddress, incoming: toServer, outgoing: toClient,
	}
	dialer.network.connections[client], dialer.network.connections[server] = struct{}{}, struct{}{}
	return client, server
}

// canReceiveLocked reports whether data, a close or a reset from the peer can arrive.
func (c *connection) canReceiveLocked() bool {
	n := c.host.network
	l := c.incoming.link
	return !n.isBlockedLocked(l) && !n.stalledHosts[l.from] && !n.stalledHosts[l.to]
}

// checkLocked returns the error, if any, that ends a read or a write.
func (c *connection) checkLocked(operation string, deadline time.Time) error {
	switch {
	case c.incoming.isReaderClosed:
		return newOpError(operation, c.remoteAddress, net.ErrClosed)
	case c.isResetLocally || (c.incoming.isReset && c.canReceiveLocked()):
		return newOpError(operation, c.remoteAddress, syscall.ECONNRESET)
	case !deadline.IsZero() && !time.Now().Before(deadline):
		return newOpError(operation, c.remoteAddress, os.ErrDeadlineExceeded)
	}
	return nil
}

func (c *connection) Read(target []byte) (int, error) {
	mutex := &c.host.network.mutex
	p := c.incoming
	mutex.Lock()
	defer mutex.Unlock()
	for {
		err := c.checkLocked("read", c.readDeadline)
		if err != nil {
			return 0, err
		}
		wakeTime := c.readDeadline
		switch {
		case !c.canReceiveLocked():
		case len(p.segments) == 0:
			if p.isWriterClosed {
				return 0, io.EOF
			}
		case !time.Now().Before(p.segments[0].arrivalTime):
			return p.take(target), nil
		case wakeTime.IsZero() || p.segments[0].arrivalTime.Before(wakeTime):
			wakeTime = p.segments[0].arrivalTime
		}
		p.changed.wait(mutex, nil, wakeTime)
	}
}

func (c *connection) Write(data []byte) (writeCount int, err error) {
	n := c.host.network
	p := c.outgoing
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for writeCount < len(data) {
		err := c.checkLocked("write", c.writeDeadline)
		if err != nil {
			return writeCount, err
		}
		if p.isReaderClosed && c.canReceiveLocked() {
			return writeCount, newOpError("write", c.remoteAddress, syscall.EPIPE)
		}
		byteCount := min(len(data)-writeCount, windowBytes-p.byteCount)
		if byteCount == 0 {
			p.changed.wait(&n.mutex, nil, c.writeDeadline)
			continue
		}
		packet := slices.Clone(data[writeCount:][:byteCount])
		p.segments = append(p.segments, segment{packet, n.scheduleArrivalLocked(p, packet)})
		p.byteCount += byteCount
		c.host.sentBytes += byteCount
		writeCount += byteCount
		p.changed.broadcast()
	}
	return writeCount, nil
}

func (c *connection) Close() error {
	c.update(c.closeLocked)
	return nil
}

func (c *connection) closeLocked() {
	c.incoming.isReaderClosed = true
	c.outgoing.isWriterClosed = true
	c.incoming.changed.broadcast()
	c.outgoing.changed.broadcast()
	delete(c.host.network.connections, c)
}

func (c *connection) update(change func()) {
	c.host.network.mutex.Lock()
	defer c.host.network.mutex.Unlock()
	change()
}

func (c *connection) SetDeadline(deadline time.Time) error {
	_ = c.SetReadDeadline(deadline)
	return c.SetWriteDeadline(deadline)
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.update(func() {
		c.readDeadline = deadline
		c.incoming.changed.broadcast()
	})
	return nil
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	c.update(func() {
		c.writeDeadline = deadline
		c.outgoing.changed.broadcast()
	})
	return nil
}

func (c *connection) LocalAddr() net.Addr  { return simulatedAddress(c.localAddress) }
func (c *connection) RemoteAddr() net.Addr { return simulatedAddress(c.remoteAddress) }
