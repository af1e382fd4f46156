package metadata

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	// announcementDelay lets the elections of one failover share an announcement.
	announcementDelay = 10 * time.Millisecond
	// announcementInterval is the pause after an announcement, which costs one packet per client.
	announcementInterval = 100 * time.Millisecond
)

// announcer tells every connected client which groups this server has begun to lead.
type announcer struct {
	changed chan struct{}

	mutex sync.Mutex
	// groupIDs lists the groups that the server leads and has not announced.
	groupIDs []protocol.GroupID
}

// recordChange does not block.
func (a *announcer) recordChange(groupID protocol.GroupID, isLeader bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.groupIDs = slices.DeleteFunc(a.groupIDs, func(id protocol.GroupID) bool { return id == groupID })
	if isLeader {
		a.groupIDs = append(a.groupIDs, groupID)
		async.Notify(a.changed)
	}
}

func (a *announcer) takeGroupIDs() []protocol.GroupID {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	groupIDs := a.groupIDs
	a.groupIDs = nil
	return groupIDs
}

func (a *announcer) runAnnouncements(ctx context.Context, server *rpc.Server) {
	for {
		select {
		case <-a.changed:
		case <-ctx.Done():
			return
		}
		_ = async.Sleep(ctx, announcementDelay)
		groupIDs := a.takeGroupIDs()
		if len(groupIDs) > 0 {
			server.Announce(&protocol.Announcement{LedGroupIds: groupIDs})
			_ = async.Sleep(ctx, announcementInterval)
		}
	}
}
