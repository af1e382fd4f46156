package multiraft

import (
	"sync"

	"go.etcd.io/raft/v3"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxHeldRedirectCount bounds the refusals that wait in all groups of a host.
const maxHeldRedirectCount = 1 << 15

// heldRedirects delays a group's NOT_LEADER refusals during a transfer or an election, until they can name the new
// leader. An earlier refusal would send the client from one replica to the next, and then into its backoff.
type heldRedirects struct {
	// endTick is the last tick of the delay. The event loop owns it.
	endTick int64

	mutex sync.Mutex
	// isHolding is written only by the event loop, which may read it without the mutex.
	isHolding bool
	callbacks []func(error)
}

func newNotLeaderError(groupID protocol.GroupID, leaderID uint64) error {
	return protocol.NewNotLeaderError(groupID, getNodeID(leaderID))
}

// NewRedirectError returns NOT_LEADER. If no leader is known, it also names the silent witnesses, since no status can
// be read without one.
func (h *Host) NewRedirectError(groupID protocol.GroupID, leaderNodeID protocol.NodeID) error {
	err := protocol.NewNotLeaderError(groupID, leaderNodeID)
	failure := h.witnessFailure.Load()
	if (leaderNodeID != 0) || (failure == nil) {
		return err
	}
	return protocol.Errorf(protocol.Code_NOT_LEADER,
		"%v, and an election needs all its voters, or a quorum of them and of the witnesses: %v", err, *failure)
}

// redirectRequest calls done with NOT_LEADER, at once unless the group expects a new leader. It never blocks.
func (h *Host) redirectRequest(groupID protocol.GroupID, done func(error)) {
	g := h.getGroup(groupID)
	if g == nil {
		done(newNotLeaderError(groupID, raft.None))
		return
	}
	held := &g.redirects
	held.mutex.Lock()
	isHeld := held.isHolding && (h.heldRedirectCount.Load() < maxHeldRedirectCount)
	if isHeld {
		h.heldRedirectCount.Add(1)
		held.callbacks = append(held.callbacks, done)
	}
	held.mutex.Unlock()
	if !isHeld {
		done(h.NewRedirectError(g.GroupID, getNodeID(g.view.Load().leaderID)))
	}
}

// holdRedirects delays g's refusals until releaseRedirects, and for at most tickCount ticks.
func (l *eventLoop) holdRedirects(g *group, tickCount int64) {
	held := &g.redirects
	held.endTick = l.tickCount + tickCount
	held.mutex.Lock()
	defer held.mutex.Unlock()
	held.isHolding = true
}

// releaseRedirects answers g's held requests with the leader of its published view.
func (l *eventLoop) releaseRedirects(g *group) {
	held := &g.redirects
	if !held.isHolding {
		return
	}
	held.mutex.Lock()
	callbacks := held.callbacks
	held.callbacks = nil
	held.isHolding = false
	held.mutex.Unlock()

	l.host.heldRedirectCount.Add(-int64(len(callbacks)))
	for _, done := range callbacks {
		done(l.host.NewRedirectError(g.GroupID, getNodeID(g.leaderID)))
	}
}
