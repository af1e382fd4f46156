package membership

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A replica that was replaced while its server was down is its shard's last copy if the successors have been lost too.
// So the server keeps it as a passive replica until the shard answers.

const successorPollInterval = time.Second

// keepsReplacedReplica reports whether the replica with status stays, although the map assigns none of group here.
func (m *Member) keepsReplacedReplica(group *protocol.Group, status multiraft.GroupStatus) bool {
	isCurrentGeneration := status.IsInitialized && (status.AppliedIndex >= group.Recovery.GetFirstIndex())
	return (group.Id != protocol.ControlGroupID) && isCurrentGeneration && (!m.hasJoined || status.IsPassive())
}

// fenceReplacedReplica makes a replica passive. Its uncommitted commands are unverified, because no leader saves term
// starts for a replica that it has removed.
func (m *Member) fenceReplacedReplica(status multiraft.GroupStatus) error {
	if status.IsPassive() {
		return nil
	}
	// The replacement has consumed a later sequence number, so no future replica gets this ID.
	passiveID := status.ReplicaID + 1
	unknownStart := &protocol.TermStart{GroupId: status.GroupID, Term: math.MaxUint64, Index: math.MaxUint64}
	return m.host.FenceGroup(status.GroupID, passiveID, unknownStart)
}

// watchSuccessors returns a channel that gets the status of each kept replica once its shard has answered.
func (m *Member) watchSuccessors(ctx context.Context, workers *sync.WaitGroup) <-chan multiraft.GroupStatus {
	statuses := m.host.ListGroups()
	obsolete := make(chan multiraft.GroupStatus, len(statuses))
	for _, status := range statuses {
		group := m.options.Router.View().Group(status.GroupID)
		if !status.IsPassive() || !m.keepsReplacedReplica(group, status) {
			continue
		}
		workers.Go(func() {
			for m.confirmShardLeader(ctx, status.GroupID) != nil {
				if async.Sleep(ctx, successorPollInterval) != nil {
					return
				}
			}
			obsolete <- status
		})
	}
	return obsolete
}

// removeObsoleteReplica removes the replica with status, unless a later map has replaced it or recovered its shard.
func (m *Member) removeObsoleteReplica(status multiraft.GroupStatus) error {
	current, _ := m.host.GetStatus(status.GroupID)
	group := m.options.Router.View().Group(status.GroupID)
	if (current.ReplicaID != status.ReplicaID) || !m.keepsReplacedReplica(group, current) {
		return nil
	}
	return m.replaceReplica(status.GroupID, 0)
}
