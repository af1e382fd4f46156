package routing

import (
	"time"

	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// A replica that names a leader has a working link to it. A router that has none uses a tunnel through that replica,
// and caches the tunnel's address as the leader's. So every kind of request follows it.

// tunnelDelay is how long a leader must have been unresponsive before a tunnel is opened. The followers of a dead
// leader stop naming it earlier, so that a failover opens no connections.
const tunnelDelay = 250 * time.Millisecond

// startTunnel makes the cached leader a tunnel from the replica at forwarder to the unresponsive leader that it names.
func (r *Router) startTunnel(cache *leaderCache, leaderAddress, forwarder string) {
	_, _, isTunnel := rpc.SplitTunnelAddress(forwarder)
	if isTunnel || (r.pool.GetOutageDuration(leaderAddress) < tunnelDelay) {
		return
	}
	address := rpc.JoinTunnelAddress(leaderAddress, forwarder)
	if r.pool.IsResponsive(address) {
		cache.setAddress(address)
		r.signalAnnouncement()
	}
}

// preferDirectAddress returns the target of a tunnel's address if that is responsive again, and otherwise address.
func (r *Router) preferDirectAddress(address string) string {
	target, _, isTunnel := rpc.SplitTunnelAddress(address)
	if isTunnel && r.pool.IsResponsive(target) {
		return target
	}
	return address
}
