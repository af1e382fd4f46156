package routing

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// A metadata server sends deletes, repairs and sync counts to storage servers. If only its own link to one has failed,
// the map lists that server as up, and another metadata server forwards the connection.

const (
	// storageTunnelDelay lets the control group mark a dead server as down first, so that it causes no tunnel.
	storageTunnelDelay = 10 * time.Second
	// witnessTunnelDelay is shorter, since an election may wait, and there are few witnesses.
	witnessTunnelDelay = 2 * time.Second
	// storageTunnelInterval is the least time between the tries of two forwarders for one storage server.
	storageTunnelInterval = time.Second
)

// storageTunnels holds the latest tunnel to each storage server that has needed one. Its zero value is empty.
type storageTunnels struct {
	mutex      sync.Mutex
	tunnels    map[protocol.NodeID]storageTunnel
	ownAddress string
}

type storageTunnel struct {
	address   string
	startTime time.Time
}

// SetOwnAddress names the server that is no forwarder for this router.
func (r *Router) SetOwnAddress(address string) {
	r.storageTunnels.mutex.Lock()
	defer r.storageTunnels.mutex.Unlock()
	r.storageTunnels.ownAddress = address
}

// SelectStorageAddress returns the address of an open tunnel to node while that is up and does not answer directly.
// Otherwise it returns the node's own address, or "" if node is nil. Only a router with the node credential gets a
// tunnel.
func (r *Router) SelectStorageAddress(node *protocol.Node) string {
	return r.selectAddressAfter(storageTunnelDelay, node)
}

// SelectWitnessAddress is SelectStorageAddress for a request to the witness group.
func (r *Router) SelectWitnessAddress(node *protocol.Node) string {
	return r.selectAddressAfter(witnessTunnelDelay, node)
}

func (r *Router) selectAddressAfter(tunnelDelay time.Duration, node *protocol.Node) string {
	if (node == nil) || node.IsDown || r.pool.IsResponsive(node.Address) ||
		(r.pool.GetOutageDuration(node.Address) < tunnelDelay) {
		return node.GetAddress()
	}
	r.storageTunnels.mutex.Lock()
	defer r.storageTunnels.mutex.Unlock()
	tunnel := r.storageTunnels.tunnels[node.Id]
	target, _, _ := rpc.SplitTunnelAddress(tunnel.address)
	if (target == node.Address) && r.pool.HasConnection(tunnel.address) {
		if r.pool.IsConnected(tunnel.address) {
			return tunnel.address
		}
	} else if time.Since(tunnel.startTime) >= storageTunnelInterval {
		r.startStorageTunnelLocked(node)
	}
	return node.Address
}

// startStorageTunnelLocked tries a random forwarder, since nothing shows which ones reach node.
func (r *Router) startStorageTunnelLocked(node *protocol.Node) {
	forwarders := slices.DeleteFunc(slices.Clone(r.View().Nodes()), func(forwarder *protocol.Node) bool {
		return (forwarder.Role != protocol.Role_ROLE_METADATA) || forwarder.IsDown ||
			(forwarder.State == protocol.State_STATE_REMOVED) || (forwarder.Address == r.storageTunnels.ownAddress) ||
			!r.pool.IsResponsive(forwarder.Address)
	})
	if len(forwarders) == 0 {
		return
	}
	address := rpc.JoinTunnelAddress(node.Address, forwarders[rand.IntN(len(forwarders))].Address)
	if r.storageTunnels.tunnels == nil {
		r.storageTunnels.tunnels = map[protocol.NodeID]storageTunnel{}
	}
	r.storageTunnels.tunnels[node.Id] = storageTunnel{address: address, startTime: time.Now()}
	r.pool.Connect(address)
}
