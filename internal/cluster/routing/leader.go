package routing

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	// A call waits retryInterval before it asks the same server again. In a long outage that grows to maxRetryInterval.
	retryInterval    = 50 * time.Millisecond
	maxRetryInterval = 500 * time.Millisecond
	// All calls to a group without a known leader share probesPerSecond tries, however many they are.
	probesPerSecond = 20
	probeBurst      = 5
	// A replica that knows no usable leader is not asked again for probePause, if servers announce new leaders.
	probePause = 500 * time.Millisecond
	// handoverGracePeriod is how long a call waits for a replaced leader that still appears responsive.
	handoverGracePeriod = 50 * time.Millisecond
)

// leaderCache tracks the leader of one group.
type leaderCache struct {
	groupID protocol.GroupID
	// address points to the probable leader's address, or to "" if there is none.
	address      atomic.Pointer[string]
	probeLimiter *rate.Limiter
	cursor       atomic.Uint32
	// lookupRoute is that of the shard's latest lookup, or nil.
	lookupRoute     atomic.Pointer[protocol.LookupRoute]
	hasRoutedLookup atomic.Bool
	// followerCursor selects the followers that confirm a claim first. It advances when they are late.
	followerCursor atomic.Uint32
	// announcementCount increases before an announcement sets address.
	announcementCount atomic.Uint32

	mutex sync.Mutex
	// changed, if not nil, is closed when a new leader is learned.
	changed chan struct{}
	// probeTimes holds, by address, the end of a replica's probePause.
	probeTimes map[string]time.Time
}

// getLeaderCache waits for the first map, unless the group is the control group, which the seeds lead to.
func (r *Router) getLeaderCache(ctx context.Context, groupID protocol.GroupID) (*leaderCache, error) {
	slot := &r.leaders[min(groupID, protocol.MaxShardCount)]
	cache := slot.Load()
	if cache != nil && cache.groupID == groupID {
		return cache, nil
	}
	view := r.View()
	if groupID != protocol.ControlGroupID {
		var err error
		view, err = r.WaitForView(ctx, 0)
		if err != nil {
			return nil, err
		}
		if groupID >= protocol.MaxShardCount || view.Group(groupID) == nil {
			return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "shard %d is not in the cluster map", groupID)
		}
	}
	address := ""
	if view != nil {
		address = view.Node(view.Group(groupID).GetPreferredLeaderNodeId()).GetAddress()
	}
	cache = &leaderCache{groupID: groupID, probeLimiter: rate.NewLimiter(probesPerSecond, probeBurst)}
	cache.address.Store(&address)
	cache.followerCursor.Store(rand.Uint32())
	slot.CompareAndSwap(nil, cache)
	return slot.Load(), nil
}

// GetLeaderAddress returns the probable leader of a shard, or "" if none is known. The router must have a map.
func (r *Router) GetLeaderAddress(shardID protocol.ShardID) string {
	cache, err := r.getLeaderCache(r.ctx, shardID)
	if err != nil {
		return ""
	}
	return cache.getAddress()
}

func (c *leaderCache) getAddress() string { return *c.address.Load() }

func (c *leaderCache) setAddress(address string) {
	if c.getAddress() == address {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.address.Store(new(address))
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}

// forget clears the cached leader if it is still address.
func (c *leaderCache) forget(address string) {
	current := c.address.Load()
	if *current == address {
		c.address.CompareAndSwap(current, new(string))
	}
}

func (c *leaderCache) watch() <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.changed == nil {
		c.changed = make(chan struct{})
	}
	return c.changed
}

func (c *leaderCache) pauseProbes(address string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.probeTimes == nil {
		c.probeTimes = map[string]time.Time{}
	}
	c.probeTimes[address] = time.Now().Add(async.AddJitter(probePause, 50, 100))
}

func (c *leaderCache) getProbeTime(address string) time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.probeTimes[address]
}

// handleAnnouncement makes address the cached leader of the announced groups. An outdated one costs a redirect.
func (r *Router) handleAnnouncement(address string, message []byte) {
	announcement := &protocol.Announcement{}
	err := announcement.UnmarshalVT(message)
	// With a map, getLeaderCache does not block.
	if (err != nil) || (r.view.Load() == nil) {
		return
	}
	for _, groupID := range announcement.LedGroupIds {
		cache, err := r.getLeaderCache(r.ctx, groupID)
		if (err == nil) && !r.mayBeReplacedLeader(groupID, address) {
			cache.announcementCount.Add(1)
			cache.setAddress(r.preferDirectAddress(address))
			cache.lookupRoute.Store(nil)
		}
	}
	r.signalAnnouncement()
}

// getUsableLeader returns the cached leader's address, or "" if there is none or it is unresponsive.
func (r *Router) getUsableLeader(cache *leaderCache) string {
	cachedAddress := cache.getAddress()
	address := r.preferDirectAddress(cachedAddress)
	if address != cachedAddress {
		cache.setAddress(address)
	}
	if address != "" && r.pool.IsResponsive(address) {
		return address
	}
	return ""
}

// isNodeAt reports whether the cached map has the node at address, or at the target of that tunnel.
func (r *Router) isNodeAt(nodeID protocol.NodeID, address string) bool {
	view := r.View()
	target, _, _ := rpc.SplitTunnelAddress(address)
	return (view != nil) && (view.Node(nodeID).GetAddress() == target)
}

// recordRedirect notes that the server at address does not lead. Its hint is followed unless a usable
// leader is known. An unresponsive leader has either just failed, or needs a tunnel.
func (r *Router) recordRedirect(cache *leaderCache, address string, leaderNodeID protocol.NodeID) {
	cache.forget(address)
	view := r.View()
	if view == nil || leaderNodeID == 0 || r.getUsableLeader(cache) != "" {
		return
	}
	node := view.Node(leaderNodeID)
	switch {
	case (node == nil) || r.isNodeAt(leaderNodeID, address):
	case r.pool.IsResponsive(node.Address):
		cache.setAddress(node.Address)
	default:
		r.startTunnel(cache, node.Address, address)
	}
}

// listCandidates returns the group's responsive replicas or, if there is none, all that might lead.
func (r *Router) listCandidates(groupID protocol.GroupID) []string {
	var addresses []string
	view := r.View()
	if view != nil {
		for _, replica := range view.Group(groupID).GetReplicas() {
			node := view.Node(replica.NodeID())
			if node != nil {
				addresses = append(addresses, r.GetAddress(node))
			}
		}
	}
	isUnresponsive := func(address string) bool { return !r.pool.IsResponsive(address) }
	responsive := slices.DeleteFunc(slices.Clone(addresses), isUnresponsive)
	// A replica that has moved may complete the majority, and may first need the registrations of moved witnesses.
	if (groupID == protocol.ControlGroupID) && (2*len(responsive) <= len(addresses)) {
		for _, seed := range r.options.MetadataAddresses {
			if !slices.Contains(addresses, seed) {
				addresses = append(addresses, seed)
			}
		}
		responsive = slices.DeleteFunc(slices.Clone(addresses), isUnresponsive)
	}
	if len(responsive) > 0 {
		return responsive
	}
	return addresses
}

// rotate returns the next of a non-empty list of candidates.
func (c *leaderCache) rotate(candidates []string) string {
	return candidates[c.cursor.Add(1)%uint32(len(candidates))]
}

func computeRetryInterval(startTime time.Time) time.Duration {
	return async.AddJitter(min(max(time.Since(startTime)/32, retryInterval), maxRetryInterval), 75, 125)
}

// isRetryable reports whether another try, possibly at another server, may end differently.
func isRetryable(err error) bool {
	switch protocol.GetCode(err) {
	case protocol.Code_NOT_LEADER, protocol.Code_UNAVAILABLE, protocol.Code_OVERLOADED, protocol.Code_STALE_MAP,
		protocol.Code_OUTCOME_UNKNOWN:
		return true
	default:
		return false
	}
}
