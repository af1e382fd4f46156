// Package simnet is an in-memory network of named hosts, with faults, for tests inside
// testing/synctest. Its connections behave like TCP: reliable, ordered, with a bounded window.
package simnet

import (
	"context"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
)

// link is the direction from one host to another.
type link struct{ from, to string }

// Network connects hosts. Its methods are safe for concurrent use.
type Network struct {
	// mutex guards the whole network, its hosts and their connections.
	mutex     sync.Mutex
	hosts     map[string]*Host
	listeners map[string]*listener
	// addressOwners remembers which host last listened on an address.
	addressOwners map[string]string
	connections   map[*connection]struct{}

	blockedLinks  map[link]bool
	isolatedHosts map[string]bool
	stalledHosts  map[string]bool
	// poweredOffHosts are unreachable until Host restarts them.
	poweredOffHosts map[string]bool
	delays          map[link]time.Duration
	defaultDelay    time.Duration
	bandwidths      map[link]int // in bytes per second
	packetQueues    map[string]*packetQueue
	// lossProbabilities holds the arguments of SetPacketLoss, by host.
	lossProbabilities map[string]float64
	random            Random
	// isPacketExempt is nil, or the argument of ExemptPackets.
	isPacketExempt func(from, to string, packet []byte) bool
	// faultsChanged wakes blocked dials.
	faultsChanged signal
}

// New returns a network without faults or delay.
func New() *Network {
	return &Network{
		hosts: map[string]*Host{}, listeners: map[string]*listener{}, addressOwners: map[string]string{},
		connections: map[*connection]struct{}{}, blockedLinks: map[link]bool{}, isolatedHosts: map[string]bool{},
		stalledHosts: map[string]bool{}, poweredOffHosts: map[string]bool{}, delays: map[link]time.Duration{},
		bandwidths: map[link]int{}, packetQueues: map[string]*packetQueue{},
		lossProbabilities: map[string]float64{}, random: NewRandom(1),
	}
}

// Host returns the named host, starting it if it is new or has crashed.
func (n *Network) Host(name string) *Host {
	var host *Host
	n.update(func() {
		if n.hosts[name] == nil {
			n.hosts[name] = &Host{network: n, name: name}
			delete(n.poweredOffHosts, name)
		}
		host = n.hosts[name]
	})
	return host
}

// update changes the faults and wakes everything that they may have blocked.
func (n *Network) update(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
	n.faultsChanged.broadcast()
	for c := range n.connections {
		c.incoming.changed.broadcast()
		c.outgoing.changed.broadcast()
	}
}

// Block holds back everything that from sends to to, until Heal. Neither can dial the other.
func (n *Network) Block(from, to string) { n.update(func() { n.blockedLinks[link{from, to}] = true }) }

// Partition blocks both directions between each host of one side and each host of the other.
func (n *Network) Partition(side, otherSide []string) {
	for _, host := range side {
		for _, otherHost := range otherSide {
			n.Block(host, otherHost)
			n.Block(otherHost, host)
		}
	}
}

// Isolate partitions a host from all others, until Heal.
func (n *Network) Isolate(name string) { n.update(func() { n.isolatedHosts[name] = true }) }

// Heal ends every Block, Partition and Isolate. The data that was held back arrives.
func (n *Network) Heal() {
	n.update(func() {
		clear(n.blockedLinks)
		clear(n.isolatedHosts)
	})
}

// Stall makes a host look like a paused process until Resume: dials to it succeed, but no data enters or leaves it.
func (n *Network) Stall(name string) { n.update(func() { n.stalledHosts[name] = true }) }

// Resume ends Stall.
func (n *Network) Resume(name string) { n.update(func() { delete(n.stalledHosts, name) }) }

// SetDelay sets the one-way delay of the data that from sends to to.
func (n *Network) SetDelay(from, to string, delay time.Duration) {
	n.update(func() { n.delays[link{from, to}] = delay })
}

// SetDefaultDelay sets the one-way delay of the links without a SetDelay.
func (n *Network) SetDefaultDelay(delay time.Duration) { n.update(func() { n.defaultDelay = delay }) }

// SetBandwidth limits what each connection carries from one host to another. 0 removes the limit.
func (n *Network) SetBandwidth(from, to string, bytesPerSecond int) {
	n.update(func() { n.bandwidths[link{from, to}] = bytesPerSecond })
}

// SetPacketLoss delays each write to a host, and those behind it, as if its packet were lost with lossProbability.
func (n *Network) SetPacketLoss(name string, lossProbability float64) {
	n.update(func() { n.lossProbabilities[name] = lossProbability })
}

// packetQueue is the FIFO queue in front of a host.
type packetQueue struct {
	packetTime time.Duration
	// idleTime is when the last queued packet arrives.
	idleTime time.Time
}

// SetPacketRate limits how many writes per second reach a host, from all others together. The rest queue.
func (n *Network) SetPacketRate(name string, packetsPerSecond int) {
	n.update(func() { n.packetQueues[name] = &packetQueue{packetTime: time.Second / time.Duration(packetsPerSecond)} })
}

// ExemptPackets selects writes that wait in the queue of SetPacketRate, but do not count toward its rate.
// isExempt runs under the network's mutex, once for each write to a host with such a queue.
func (n *Network) ExemptPackets(isExempt func(from, to string, packet []byte) bool) {
	n.update(func() { n.isPacketExempt = isExempt })
}

// ResetConnections breaks a host's connections and drops their undelivered data.
func (n *Network) ResetConnections(name string) { n.update(func() { n.resetLocked(name) }) }

func (n *Network) resetLocked(name string) {
	for c := range n.connections {
		if c.host.name == name {
			c.incoming.reset()
			c.outgoing.reset()
			c.isResetLocally = true
		}
	}
}

// Crash acts like killing a host's process: its connections are reset and its listeners closed. The
// *Host stays unusable, so the old process's goroutines cannot reach anyone; Host returns a new one.
func (n *Network) Crash(name string) { n.update(func() { n.crashLocked(name) }) }

// PowerOff is Crash, except that peers get silence in place of resets and refusals until Host restarts it.
func (n *Network) PowerOff(name string) {
	n.update(func() {
		n.poweredOffHosts[name] = true
		n.crashLocked(name)
	})
}

func (n *Network) crashLocked(name string) {
	n.resetLocked(name)
	for _, l := range n.listeners {
		if l.host.name == name {
			l.closeLocked()
		}
	}
	delete(n.hosts, name)
}

func (n *Network) isBlockedLocked(l link) bool {
	return n.poweredOffHosts[l.from] || n.poweredOffHosts[l.to] ||
		(l.from != l.to && (n.blockedLinks[l] || n.isolatedHosts[l.from] || n.isolatedHosts[l.to]))
}

func (n *Network) getDelayLocked(l link) time.Duration {
	delay, isSet := n.delays[l]
	if isSet {
		return delay
	}
	return n.defaultDelay
}

// Host is one run of a named host. It implements rpc.Network.
type Host struct {
	network   *Network
	name      string
	sentBytes int
}

// GetSentBytes returns what this run of the host has written to its connections.
func (h *Host) GetSentBytes() int {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	return h.sentBytes
}

func (h *Host) isCrashedLocked() bool { return h.network.hosts[h.name] != h }

// Listen accepts connections to address, which may be any string that is not in use.
func (h *Host) Listen(address string) (net.Listener, error) {
	n := h.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	switch {
	case h.isCrashedLocked():
		return nil, newOpError("listen", address, syscall.ENETDOWN)
	case n.listeners[address] != nil:
		return nil, newOpError("listen", address, syscall.EADDRINUSE)
	}
	l := &listener{host: h, address: address}
	n.listeners[address] = l
	n.addressOwners[address] = h.name
	return l, nil
}

// Dial connects to address. It waits while either direction is blocked, and is refused without a listener.
func (h *Host) Dial(ctx context.Context, address string) (net.Conn, error) {
	n := h.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for {
		owner := n.addressOwners[address]
		l := n.listeners[address]
		switch {
		case ctx.Err() != nil:
			return nil, newOpError("dial", address, ctx.Err())
		case h.isCrashedLocked():
			return nil, newOpError("dial", address, syscall.ENETDOWN)
		case n.isBlockedLocked(link{h.name, owner}) || n.isBlockedLocked(link{owner, h.name}):
			n.faultsChanged.wait(&n.mutex, ctx.Done(), time.Time{})
		case l == nil:
			return nil, newOpError("dial", address, syscall.ECONNREFUSED)
		default:
			client, server := newConnectionPair(h, l)
			l.backlog = append(l.backlog, server)
			l.changed.broadcast()
			return client, nil
		}
	}
}

type listener struct {
	host     *Host
	address  string
	backlog  []*connection
	isClosed bool
	changed  signal
}

func (l *listener) Accept() (net.Conn, error) {
	n := l.host.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for len(l.backlog) == 0 {
		if l.isClosed {
			return nil, newOpError("accept", l.address, net.ErrClosed)
		}
		l.changed.wait(&n.mutex, nil, time.Time{})
	}
	c := l.backlog[0]
	l.backlog = slices.Delete(l.backlog, 0, 1)
	return c, nil
}

func (l *listener) Close() error {
	l.host.network.mutex.Lock()
	defer l.host.network.mutex.Unlock()
	l.closeLocked()
	return nil
}

func (l *listener) closeLocked() {
	if l.isClosed {
		return
	}
	for _, c := range l.backlog {
		c.closeLocked()
	}
	l.isClosed = true
	l.backlog = nil
	delete(l.host.network.listeners, l.address)
	l.changed.broadcast()
}

func (l *listener) Addr() net.Addr { return simulatedAddress(l.address) }

type simulatedAddress string

func (simulatedAddress) Network() string  { return "simnet" }
func (a simulatedAddress) String() string { return string(a) }

func newOpError(operation, address string, err error) error {
	return &net.OpError{Op: operation, Net: "simnet", Addr: simulatedAddress(address), Err: err}
}
