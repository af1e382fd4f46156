package rpc

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Clusters that formed separately under one cluster ID share their secrets, and reuse node, replica and bucket IDs.
// Only the genesis ID distinguishes them. A process learns it once, possibly after a connection has opened:
//
//   - If the client's hello has the ID, the server compares it with its own at the handshake and for each request.
//   - Otherwise the client compares its ID with that of the server's acceptance, before it sends each request.

// maxGenesisRefusalHosts bounds genesisRefusals, which unauthenticated peers can fill.
const maxGenesisRefusalHosts = 64

// genesisRefusals holds the latest refusal of each of the last hosts that have called with another genesis.
type genesisRefusals struct {
	mutex sync.Mutex
	// refusals is in the order of their times.
	refusals []genesisRefusal
}

type genesisRefusal struct {
	host string
	time time.Time
}

func (r *genesisRefusals) recordRefusal(host string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.refusals = slices.DeleteFunc(r.refusals, func(refusal genesisRefusal) bool { return refusal.host == host })
	if len(r.refusals) == maxGenesisRefusalHosts {
		r.refusals = slices.Delete(r.refusals, 0, 1)
	}
	r.refusals = append(r.refusals, genesisRefusal{host: host, time: time.Now()})
}

// readGenesisID returns 0 if getGenesisID is nil.
func readGenesisID(getGenesisID func() uint64) uint64 {
	if getGenesisID == nil {
		return 0
	}
	return getGenesisID()
}

// compareGenesisIDs fails if both IDs are known and differ.
func compareGenesisIDs(clientID, serverID uint64) error {
	if (clientID == 0) || (serverID == 0) || (clientID == serverID) {
		return nil
	}
	mismatch := protocol.Errorf(protocol.Code_UNAVAILABLE,
		"the metadata servers have lost their state and formed twice: the client has genesis ID %d, the server has "+
			"%d; restore their directories, or run 'cpstore recover' with a backup", clientID, serverID)
	mismatch.IsGenesisMismatch = true
	return mismatch
}

func (c *serverConnection) checkGenesis() error {
	err := compareGenesisIDs(c.clientGenesisID, readGenesisID(c.server.options.GetGenesisID))
	if err != nil {
		host := cmp.Or(c.tunnel.origin, newCaller("", c.socket.RemoteAddr()).Address)
		c.server.genesisRefusals.recordRefusal(host)
	}
	return err
}

// checkRequestGenesis logs its refusal, since the handshake may have preceded the server's genesis.
func (c *serverConnection) checkRequestGenesis() error {
	err := c.checkGenesis()
	if err != nil {
		c.server.logWarning(
			"refused request", "remote_address", c.socket.RemoteAddr(), "key_id", c.keyID, "error", err,
		)
	}
	return err
}

// ListHostsOfOtherGenesis returns, in sorted order, the last maxGenesisRefusalHosts hosts that the server has refused
// for their genesis within interval.
func (s *Server) ListHostsOfOtherGenesis(interval time.Duration) (hosts []string) {
	s.genesisRefusals.mutex.Lock()
	defer s.genesisRefusals.mutex.Unlock()
	for _, refusal := range s.genesisRefusals.refusals {
		if time.Since(refusal.time) < interval {
			hosts = append(hosts, refusal.host)
		}
	}
	slices.Sort(hosts)
	return hosts
}

// recordServerGenesis precedes the start of the sender, and checks the requests that are already queued.
func (c *clientConnection) recordServerGenesis(genesisID *uint64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unverifiedGenesisID = genesisID
	return c.checkGenesisLocked()
}

// checkGenesisLocked fails if the connection must carry no further request.
func (c *clientConnection) checkGenesisLocked() error {
	if c.unverifiedGenesisID == nil {
		return nil
	}
	genesisID := readGenesisID(c.peer.pool.options.GetGenesisID)
	if (genesisID != 0) && (*c.unverifiedGenesisID == 0) {
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "neither end had a cluster map during the handshake")
	}
	return compareGenesisIDs(genesisID, *c.unverifiedGenesisID)
}

// ForkWithoutGenesis is Fork for a pool that also reaches the servers of another genesis.
func (p *Pool) ForkWithoutGenesis() *Pool {
	options := p.options
	options.GetGenesisID = nil
	options.OnAnnouncement = nil
	return newPool(options)
}
