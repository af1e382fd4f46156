package multiraft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/raftlog"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// ErrReplicaRemoved reports an attempt to add a replica that this store has removed.
var ErrReplicaRemoved = errors.New("the replica was removed from this store")

func (h *Host) newGroup(replica raftlog.Replica) *group {
	return &group{
		Replica: replica, stateMachine: h.options.NewStateMachine(replica.GroupID),
		appliedStateKey:   makeGroupKey(replica.GroupID, keyTagAppliedState),
		allowsFollowerLag: h.options.AllowsFollowerLag(replica.GroupID),
	}
}

// recoverGroups starts the logged replicas and finishes interrupted removals.
func (h *Host) recoverGroups() error {
	log := h.loop.log
	for replica := range log.RemovedReplicas() {
		if log.Groups()[replica.GroupID] == nil {
			err := h.deleteGroupKeys(replica.GroupID)
			if err != nil {
				return err
			}
		}
	}
	groups := map[protocol.GroupID]*group{}
	for groupID, groupLog := range log.Groups() {
		g := h.newGroup(groupLog.Replica)
		g.log, groups[groupID] = groupLog, g
		state, err := g.loadState(h.db, groupLog.InitialVoters)
		if err != nil {
			return err
		}
		isDamaged, err := g.hasDamageRecord(h.db)
		if err != nil {
			return err
		}
		if isDamaged {
			h.loop.startDamagedReplica(g)
			err = g.loadSalvagedHistory(h.db)
		} else {
			err = h.loop.startNode(g, state)
		}
		if err != nil {
			return err
		}
	}
	h.groups.Store(&groups)
	return nil
}

// changeLifecycle runs change while no other replica is added, removed or restored.
func (h *Host) changeLifecycle(change func() error) error {
	if !h.beginTask() {
		return errStopped
	}
	defer h.tasks.Done()
	select {
	case h.lifecycleLock <- struct{}{}:
		defer func() { <-h.lifecycleLock }()
		return change()
	case <-h.ctx.Done():
		return errStopped
	}
}

// InitialReplica is one of a group's first replicas. All of them must have the same VoterIDs.
type InitialReplica struct {
	GroupID   protocol.GroupID
	ReplicaID uint64
	VoterIDs  []uint64
}

// BootstrapGroups durably creates the replicas that do not exist yet, in one atomic log write.
func (h *Host) BootstrapGroups(replicas []InitialReplica) error {
	replicas = slices.Clone(replicas)
	for i, replica := range replicas {
		voters, err := normalizeVoters(replica.VoterIDs)
		if err != nil || !slices.Contains(voters, replica.ReplicaID) {
			return errors.Join(
				fmt.Errorf(
					"cannot bootstrap replica %#x of group %d with voters %#x", replica.ReplicaID, replica.GroupID,
					replica.VoterIDs,
				), err,
			)
		}
		replicas[i].VoterIDs = voters
	}
	return h.changeLifecycle(func() error { return h.addGroups(replicas) })
}

// BootstrapGroup is BootstrapGroups for one replica.
func (h *Host) BootstrapGroup(groupID protocol.GroupID, replicaID uint64, voterIDs []uint64) error {
	return h.BootstrapGroups([]InitialReplica{{groupID, replicaID, voterIDs}})
}

// JoinGroup durably creates an empty replica, which neither votes nor campaigns
// until a leader has sent it a snapshot. It does nothing if the replica exists.
// Another replica of the group must be removed first.
func (h *Host) JoinGroup(groupID protocol.GroupID, replicaID uint64) error {
	_, err := normalizeVoters([]uint64{replicaID})
	if err != nil {
		return err
	}
	return h.changeLifecycle(func() error {
		return h.addGroups([]InitialReplica{{GroupID: groupID, ReplicaID: replicaID}})
	})
}

// addGroups requires lifecycleLock, which also keeps the log's removed replicas from changing.
func (h *Host) addGroups(replicas []InitialReplica) error {
	added := map[protocol.GroupID]*group{}
	states := map[protocol.GroupID]appliedState{}
	for _, initial := range replicas {
		replica := raftlog.Replica{GroupID: initial.GroupID, ReplicaID: initial.ReplicaID}
		existing := cmp.Or(h.getGroup(replica.GroupID), added[replica.GroupID])
		switch {
		case existing != nil && existing.Replica == replica:
			continue
		case existing != nil:
			return fmt.Errorf(
				"cannot add replica %#x of group %d: this store has replica %#x", replica.ReplicaID, replica.GroupID,
				existing.ReplicaID,
			)
		case h.loop.log.RemovedReplicas()[replica]:
			return fmt.Errorf(
				"cannot add replica %#x of group %d: %w", replica.ReplicaID, replica.GroupID, ErrReplicaRemoved,
			)
		}
		g := h.newGroup(replica)
		state, err := g.loadState(h.db, initial.VoterIDs)
		if err != nil {
			return err
		}
		added[g.GroupID] = g
		states[g.GroupID] = state
	}
	if len(added) == 0 {
		return nil
	}
	return h.changeLog(func() error {
		for groupID, g := range added {
			g.log = h.loop.log.AddGroup(g.Replica, states[groupID].configuration.voters)
			err := h.loop.startNode(g, states[groupID])
			if err != nil {
				return err
			}
		}
		h.updateGroups(func(groups map[protocol.GroupID]*group) { maps.Copy(groups, added) })
		return nil
	})
}

// RemoveGroup durably deletes the local replica of a group, if there is one.
// Its replica ID can never be added to this store again.
func (h *Host) RemoveGroup(groupID protocol.GroupID) error {
	return h.changeLifecycle(func() error {
		g := h.getGroup(groupID)
		if g == nil {
			return nil
		}
		err := h.changeLog(func() error {
			h.loop.stopNode(g)
			h.loop.log.RemoveGroup(g.log)
			h.loop.arePeersStale = true
			h.updateGroups(func(groups map[protocol.GroupID]*group) { delete(groups, groupID) })
			return nil
		})
		if err != nil {
			return err
		}
		g.applying.Wait()
		h.reads.abandonGroup(g)
		err = h.deleteGroupKeys(groupID)
		if err != nil {
			h.fail(err)
		}
		return err
	})
}

// changeLog runs change on the event loop and waits until its records are synced.
// An error of change stops the host.
func (h *Host) changeLog(change func() error) error {
	result := make(chan error, 1)
	h.inbox.addCommand(func() {
		err := change()
		if err != nil {
			h.fail(err)
			return
		}
		h.loop.runAfterSync(h.loop.log.RequiredCount(), syncWaiter{result: result})
	})
	return h.waitForResult(result)
}

func (h *Host) updateGroups(update func(groups map[protocol.GroupID]*group)) {
	groups := maps.Clone(*h.groups.Load())
	update(groups)
	h.groups.Store(&groups)
}

func getGroupSpan(groupID protocol.GroupID) pebble.KeyRange {
	return pebble.KeyRange{Start: makeGroupKey(groupID, keyTagAppliedState), End: makeGroupKey(groupID, keyTagEnd)}
}

// flushGroupKeys reports whether a group has keys, and flushes them if so. An
// excision that overlaps the memtable would block all commits during that flush.
func (h *Host) flushGroupKeys(groupID protocol.GroupID) (bool, error) {
	_, closer, err := h.db.Get(makeGroupKey(groupID, keyTagAppliedState))
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, errors.Join(closer.Close(), h.flushDatabase())
}

func (h *Host) deleteGroupKeys(groupID protocol.GroupID) error {
	hasKeys, err := h.flushGroupKeys(groupID)
	if err != nil || !hasKeys {
		return err
	}
	err = h.db.Excise(context.Background(), getGroupSpan(groupID))
	return errors.Join(err, h.Err())
}
