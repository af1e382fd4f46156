package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	balanceInterval = 250 * time.Millisecond
	// stablePeriod is how long a preferred leader must be healthy before it gets the leadership,
	// so that a flapping or stopping server does not.
	stablePeriod = 3 * time.Second
	// maxTransfersPerInterval bounds the groups that pause for a transfer at one time.
	maxTransfersPerInterval = 8
)

// Run keeps the replicas of the started host in step with the map, until ctx ends or the store fails.
func (m *Member) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	workers.Go(func() { cancel(m.checkAfterInterruptions(ctx)) })
	workers.Go(func() { m.updateRegistration(ctx) })
	workers.Go(func() { m.pollForRecoveries(ctx) })
	workers.Go(func() { m.reclaimQuarantineSpace(ctx) })
	stopDiscovery := m.startAddressDiscovery(ctx)
	defer stopDiscovery()

	changed, unsubscribe := m.options.Router.Subscribe()
	defer unsubscribe()
	ticker := time.NewTicker(balanceInterval)
	defer ticker.Stop()
	for _, group := range m.options.Router.View().Groups() {
		if group.PreferredLeaderNodeId == m.self.Id {
			m.host.Campaign(group.Id)
		}
	}
	healthyTimes := map[protocol.GroupID]time.Time{}
	obsoleteReplicas := make(chan []multiraft.GroupStatus)
	workers.Go(func() { cancel(m.watchSuccessors(ctx, obsoleteReplicas)) })
	m.savedReplicaIDs = map[protocol.GroupID]uint64{}
	savedReplicas := make(chan *protocol.ReplicaReport)
	workers.Go(func() { m.saveOmittedCommits(ctx, savedReplicas) })
	for {
		view := m.options.Router.View()
		if view.Epoch() > m.appliedEpoch.Load() {
			err := m.applyMap(view)
			if err != nil {
				return errors.Join(err, m.host.Err())
			}
			m.appliedEpoch.Store(view.Epoch())
		}
		select {
		case <-changed:
		case statuses := <-obsoleteReplicas:
			err := m.removeObsoleteReplicas(statuses)
			if err == nil {
				// The map may assign new replicas of those shards.
				err = m.applyMap(m.options.Router.View())
			}
			if err != nil {
				return errors.Join(err, m.host.Err())
			}
		case report := <-savedReplicas:
			m.savedReplicaIDs[report.GroupId] = report.ReplicaId
			err := m.applyMap(m.options.Router.View())
			if err != nil {
				return errors.Join(err, m.host.Err())
			}
		case <-ticker.C:
			healthyTimes = m.balanceLeaders(view, healthyTimes)
		case <-m.host.Done():
			return m.host.Err()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// updateRegistration announces the server's store, address and failure domains. The replicas do not wait for it.
func (m *Member) updateRegistration(ctx context.Context) {
	_, err := m.claimName(ctx, m.self.StoreId)
	if err != nil && ctx.Err() == nil {
		m.options.Logger.Error("the control group refused this server's configuration", "error", err)
	}
}

// applyMap creates and removes replicas as view assigns them, and sets each group's desired voters.
//
// A map must not remove a replica that a newer map created. So the map is saved first, and admitStore
// installs the saved one: no later view, in any process, is older. The server then also knows its
// newest buckets and keys after a power loss, without the control group.
func (m *Member) applyMap(view *clustermap.View) error {
	err := m.saveMap(view)
	if err != nil {
		return err
	}
	for _, group := range view.Groups() {
		err := m.applyGroup(view, group)
		if err != nil {
			return fmt.Errorf("change the replica of group %d: %w", group.Id, err)
		}
	}
	return nil
}

// saveMap records view, unless that has replaced the store.
func (m *Member) saveMap(view *clustermap.View) error {
	err := m.checkStoreIsCurrent(view)
	if (err != nil) || (view.Epoch() <= m.record.Map.Epoch) {
		return err
	}
	return m.saveRecord(m.record.Genesis, view.Delta(0))
}

func (m *Member) applyGroup(view *clustermap.View, group *protocol.Group) (err error) {
	status, _ := m.host.GetStatus(group.Id)
	replicaID := findReplica(group, m.self).GetId()
	passiveID := m.findPassiveID(group, status)
	switch {
	case passiveID != 0:
		err = m.host.FenceGroup(group.Id, passiveID, group.Recovery.TermStarts...)
	case m.isReplacedReplica(view, status):
		err = m.fenceReplacedReplica(status)
	case replicaID != status.ReplicaID:
		err = m.replaceReplica(group.Id, replicaID)
	}
	if errors.Is(err, multiraft.ErrReplicaRemoved) {
		return fmt.Errorf("%w: it has followed a map that a recovery has lost: %w", errUnusableStore, err)
	}
	if (err == nil) && (replicaID != 0) {
		m.host.SetMembership(group.Id, group.Epoch, listVoterIDs(group))
	}
	return err
}

// replaceReplica removes the group's local replica, if any, and creates replicaID unless that is 0.
func (m *Member) replaceReplica(groupID protocol.GroupID, replicaID uint64) error {
	m.options.Logger.Debug("changing a replica", "group_id", groupID, "replica_id", replicaID)
	err := m.host.RemoveGroup(groupID)
	if err != nil || replicaID == 0 {
		return err
	}
	return m.host.JoinGroup(groupID, replicaID)
}

// balanceLeaders transfers leaderships to preferred leaders. healthyTimes holds, for each led group whose
// preferred leader is another healthy voter, since when that has been so; it returns the updated map.
func (m *Member) balanceLeaders(
	view *clustermap.View, healthyTimes map[protocol.GroupID]time.Time,
) map[protocol.GroupID]time.Time {
	updatedTimes := map[protocol.GroupID]time.Time{}
	transferCount := 0
	for _, status := range m.host.ListGroups() {
		nodeID := view.Group(status.GroupID).GetPreferredLeaderNodeId()
		if !status.IsLeader || nodeID == m.self.Id || !hasHealthyVoter(view.Group(status.GroupID), status, nodeID) {
			continue
		}
		healthyTime, wasHealthy := healthyTimes[status.GroupID]
		// A slow server sees its peers flap, so it might never find one stable.
		isDue := time.Since(healthyTime) >= stablePeriod || view.Node(m.self.Id).GetIsSlow()
		switch {
		case !wasHealthy:
			updatedTimes[status.GroupID] = time.Now()
		case !isDue || transferCount == maxTransfersPerInterval:
			updatedTimes[status.GroupID] = healthyTime
		default:
			m.host.TransferLeadership(status.GroupID, nodeID)
			transferCount++
		}
	}
	return updatedTimes
}

func hasHealthyVoter(group *protocol.Group, status multiraft.GroupStatus, nodeID protocol.NodeID) bool {
	return slices.ContainsFunc(group.GetReplicas(), func(replica *protocol.Replica) bool {
		return replica.NodeID() == nodeID && !replica.IsLeaving && slices.Contains(status.HealthyVoterIDs, replica.Id)
	})
}

// HasReadyReplicas reports whether each replica that the map assigns to the store is a voter that knows
// a leader, unless it is leaving or moves here for balance. It may be called from any goroutine once Join has returned.
func (m *Member) HasReadyReplicas() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	view := m.options.Router.View()
	return m.host != nil && !slices.ContainsFunc(view.Groups(), func(group *protocol.Group) bool {
		replica := findReplica(group, m.self)
		if replica == nil || replica.IsLeaving || replica == view.FindBalanceTarget(group) {
			return false
		}
		status, _ := m.host.GetStatus(group.Id)
		return status.LeaderNodeID == 0 || !slices.Contains(status.VoterIDs, replica.Id)
	})
}

// findReplica returns the group's replica on node's present store, or nil.
func findReplica(group *protocol.Group, node *protocol.Node) *protocol.Replica {
	for _, replica := range group.Replicas {
		if replica.NodeID() == node.Id && replica.StoreId == node.StoreId {
			return replica
		}
	}
	return nil
}

func listVoterIDs(group *protocol.Group) (voterIDs []uint64) {
	for _, replica := range group.Replicas {
		if !replica.IsLeaving {
			voterIDs = append(voterIDs, replica.Id)
		}
	}
	return voterIDs
}
