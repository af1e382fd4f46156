package membership

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A replica that has been replaced is its shard's last copy if the successors were lost before its server got that map.
// So the server keeps it as a passive replica until the shard answers.

const successorPollInterval = 250 * time.Millisecond

// isReplacedReplica reports whether status is an intact replica of a shard's present generation that view has dropped.
func (m *Member) isReplacedReplica(view *clustermap.View, status multiraft.GroupStatus) bool {
	group := view.Group(status.GroupID)
	isCurrentGeneration := status.IsInitialized && (status.AppliedIndex >= group.GetRecovery().GetFirstIndex())
	if (status.GroupID == protocol.ControlGroupID) || !isCurrentGeneration {
		return false
	}
	assignedID := findReplica(group, m.self).GetId()
	return (assignedID == 0) || (assignedID > status.ReplicaID)
}

func (m *Member) listReplacedReplicas(view *clustermap.View) []multiraft.GroupStatus {
	return slices.DeleteFunc(m.host.ListGroups(), func(status multiraft.GroupStatus) bool {
		return !m.isReplacedReplica(view, status)
	})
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

// watchSuccessors sends the fenced replicas whose shards have answered to obsolete, until ctx ends or the store fails.
func (m *Member) watchSuccessors(ctx context.Context, obsolete chan<- []multiraft.GroupStatus) error {
	isUnfenced := func(status multiraft.GroupStatus) bool { return !status.IsPassive() }
	for async.Sleep(ctx, successorPollInterval) == nil {
		fenced := slices.DeleteFunc(m.listReplacedReplicas(m.options.Router.View()), isUnfenced)
		statuses, err := m.findObsoleteReplicas(ctx, fenced, groupReadTimeout)
		if err != nil {
			return err
		}
		if len(statuses) == 0 {
			continue
		}
		select {
		case obsolete <- statuses:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// findObsoleteReplicas returns those of replaced whose shards answer within timeout.
func (m *Member) findObsoleteReplicas(
	ctx context.Context, replaced []multiraft.GroupStatus, timeout time.Duration,
) ([]multiraft.GroupStatus, error) {
	readCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var obsolete []multiraft.GroupStatus
	var mutex sync.Mutex
	var reads sync.WaitGroup
	for _, status := range replaced {
		reads.Go(func() {
			if m.confirmShardLeader(readCtx, status.GroupID) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				obsolete = append(obsolete, status)
			}
		})
	}
	reads.Wait()
	if len(obsolete) == 0 {
		return nil, nil
	}
	// This installs the witnesses' maps, which show each recovery that has produced one of those leaders.
	return obsolete, m.checkRunningStore(ctx)
}

// removeObsoleteReplicas skips each replica whose shard a later map has recovered. The saved map must list none.
func (m *Member) removeObsoleteReplicas(obsolete []multiraft.GroupStatus) error {
	for _, status := range obsolete {
		current, _ := m.host.GetStatus(status.GroupID)
		if (current.ReplicaID != status.ReplicaID) || !m.isReplacedReplica(m.options.Router.View(), current) {
			continue
		}
		err := m.replaceReplica(status.GroupID, 0)
		if err != nil {
			return err
		}
	}
	return nil
}

// removeObsoleteReplicasBeforeStart frees their space before any log is applied, because a later removal needs a flush.
// A fence needs one too, so it waits while no flush fits, and a replaced replica or one with omitted commits remains.
func (m *Member) removeObsoleteReplicasBeforeStart(ctx context.Context) error {
	const waitMessage = "the metadata disk is full; waiting for free space, for the shards of its replaced replicas, " +
		"or for 'cpstore confirm-recovery'"
	return m.pollUntil(ctx, waitMessage, func() (bool, error) {
		view := m.options.Router.View()
		err := m.saveMap(view)
		if err != nil {
			return false, err
		}
		replaced := m.listReplacedReplicas(view)
		obsolete, err := m.findObsoleteReplicas(ctx, replaced, peerTimeout)
		if err == nil {
			err = m.removeObsoleteReplicas(obsolete)
		}
		if (err != nil) || m.host.HasSpaceForFlush() {
			return true, err
		}
		unfenced, err := m.removeEarlierGenerations(view)
		if (err != nil) || m.host.HasSpaceForFlush() {
			return true, err
		}
		// While a shard's new generation does not answer, a recovery may need the report that follows the fence.
		superseded, err := m.findObsoleteReplicas(ctx, unfenced, peerTimeout)
		return (len(obsolete) == len(replaced)) && ((len(superseded) == 0) || (len(superseded) < len(unfenced))), err
	})
}

// removeEarlierGenerations removes the replicas that a recovery in view, which is saved, no longer keeps.
// It returns the shards' replicas that it keeps, and that need a fence.
func (m *Member) removeEarlierGenerations(view *clustermap.View) (unfenced []multiraft.GroupStatus, _ error) {
	for _, status := range m.host.ListGroups() {
		group := view.Group(status.GroupID)
		if !status.IsInitialized || (status.AppliedIndex >= group.GetRecovery().GetFirstIndex()) {
			continue
		}
		passiveID := m.findPassiveID(group, status)
		if passiveID == 0 {
			err := m.applyGroup(view, group)
			if err != nil {
				return nil, err
			}
		} else if (passiveID != status.ReplicaID) && (group.Id != protocol.ControlGroupID) {
			unfenced = append(unfenced, status)
		}
	}
	return unfenced, nil
}
