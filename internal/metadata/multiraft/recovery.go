package multiraft

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/raftlog"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A group that has lost its majority continues from a passive replica: one that has state, but that no configuration
// lists, not even its own. It receives no Raft message and never campaigns. FenceGroup makes a survivor passive,
// a RowImport fills an empty replica, and ActivateGroup makes either the only voter. See docs/internals/recovery.md.

const replayBatchBytes = 4 << 20

func newPassiveConfiguration(replicaID uint64) *configuration {
	// A store has one replica of a group, so this voter on the same node never runs.
	return newConfiguration(&raftpb.ConfState{Voters: []uint64{replicaID ^ 1}}, 0, 0)
}

// IsPassive reports whether no configuration lists the replica, because it is fenced or holds an import.
func (s GroupStatus) IsPassive() bool {
	return slices.Equal(s.VoterIDs, newPassiveConfiguration(s.ReplicaID).voters)
}

// ReportReplicas describes every initialized replica, and every damaged one.
// A damaged replica whose log position was lost with its rows reports the highest possible one.
func (h *Host) ReportReplicas() (initialized, damaged []*protocol.ReplicaReport, err error) {
	var reports []*protocol.ReplicaReport
	err = h.runInLoop(func() error {
		for _, g := range *h.groups.Load() {
			if !g.configuration.isInitialized() && (g.damage == nil) {
				continue
			}
			lastIndex := g.log.GetLastIndex()
			lastTerm, _ := g.log.Term(lastIndex) // The last index always has a term.
			if (g.damage != nil) && !g.damage.hasLogPosition {
				lastIndex = math.MaxUint64
				lastTerm = math.MaxUint64
			}
			reports = append(reports, &protocol.ReplicaReport{
				GroupId: g.GroupID, ReplicaId: g.ReplicaID, LastTerm: lastTerm, LastIndex: lastIndex,
				VoterIds: g.configuration.voters, OutgoingVoterIds: g.configuration.outgoingVoters,
				HasLeader: g.leaderID != 0, IsInMinority: g.isInMinority.Load(),
				HasLostCommits: g.hasLostCommits.Load(), AppliedIndex: g.appliedIndex.Load(),
			})
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	for _, report := range reports {
		if len(report.VoterIds) == 0 {
			damaged = append(damaged, report)
			continue
		}
		initialized = append(initialized, report)
		if slices.Equal(report.VoterIds, newPassiveConfiguration(report.ReplicaId).voters) {
			err = errors.Join(err, h.describeFencedReplica(report))
		}
	}
	return initialized, damaged, err
}

// describeFencedReplica completes the report of a passive replica from the records of the replica that was fenced.
func (h *Host) describeFencedReplica(report *protocol.ReplicaReport) error {
	if !h.beginTask() {
		return errStopped
	}
	defer h.tasks.Done()
	minorityID, minorityErr := readReplicaRecord(h.db, makeMinorityKey(report.GroupId))
	holderID, holderErr := readReplicaRecord(h.db, makeLostCommitsKey(report.GroupId))
	unverifiedID, unverifiedErr := readReplicaRecord(h.db, makeUnverifiedWritesKey(report.GroupId))
	report.IsInMinority = getNodeID(minorityID) == getNodeID(report.ReplicaId)
	report.HasLostCommits = getNodeID(holderID) == getNodeID(report.ReplicaId)
	report.HasUnverifiedWrites = unverifiedID != 0
	return errors.Join(minorityErr, holderErr, unverifiedErr)
}

// ReadRows calls read with a snapshot of the database, which stays open meanwhile.
func (h *Host) ReadRows(read func(pebble.Reader) error) error {
	if !h.beginTask() {
		return errStopped
	}
	defer h.tasks.Done()
	snapshot := h.db.NewSnapshot()
	defer snapshot.Close()
	return read(snapshot)
}

// HasQuorum reports whether the counted replicas can elect a leader in the configuration of report.
func HasQuorum(report *protocol.ReplicaReport, isCounted func(replicaID uint64) bool) bool {
	members := configuration{voters: report.VoterIds, outgoingVoters: report.OutgoingVoterIds}
	return members.hasQuorum(isCounted)
}

// ReadUnappliedCommands returns the data of the first commands that the group's replica has logged but not applied.
func (h *Host) ReadUnappliedCommands(groupID protocol.GroupID) (commands [][]byte, err error) {
	g := h.getGroup(groupID)
	if g == nil {
		return nil, nil
	}
	entries, err := h.readUnappliedEntries(g)
	for _, entry := range entries {
		if isCommand(entry) {
			commands = append(commands, entry.Data)
		}
	}
	return commands, err
}

func isCommand(entry *raftpb.Entry) bool {
	return (entry.GetType() == raftpb.EntryNormal) && (len(entry.Data) > 0)
}

// readUnappliedEntries returns about replayBatchBytes of them at most.
func (h *Host) readUnappliedEntries(g *group) ([]*raftpb.Entry, error) {
	var entries []*raftpb.Entry
	err := h.runInLoop(func() (err error) {
		appliedIndex := g.appliedIndex.Load()
		hasRows := (h.getGroup(g.GroupID) == g) && g.configuration.isInitialized()
		if hasRows && (appliedIndex < g.log.GetLastIndex()) {
			entries, err = g.log.Entries(appliedIndex+1, g.log.GetLastIndex()+1, replayBatchBytes)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return entries, nil
}

// FenceGroup durably replaces the group's initialized replica by the passive replica passiveID, with the same state.
// It first applies the whole log, since other replicas may have committed entries that this one holds as uncommitted.
// So after a crash during the call, the caller must repeat it before Start. It skips the entries that starts exclude.
// If starts do not show whether a command was overwritten, it applies the command and sets HasUnverifiedWrites.
// It defers the effects of the entries above the commit index until ActivateGroup; see EffectDeferrer.
// A damaged replica keeps its ID and log, and ignores its peers. The caller must repeat that call before each Start.
func (h *Host) FenceGroup(groupID protocol.GroupID, passiveID uint64, starts ...*protocol.TermStart) error {
	return h.changeLifecycle(func() error {
		fenced := h.getGroup(groupID)
		if (fenced == nil) || (fenced.ReplicaID == passiveID) {
			return nil
		}
		if fenced.view.Load().isDamaged {
			fenced.isFenced.Store(true)
			return nil
		}
		state := appliedState{configuration: newPassiveConfiguration(passiveID)}
		var commitIndex uint64
		err := h.runInLoop(func() (err error) {
			h.loop.stopNode(fenced)
			commitIndex = fenced.log.HardState().Commit
			state.index = fenced.log.GetLastIndex()
			state.term, err = fenced.log.Term(state.index)
			return err
		})
		if err != nil {
			return err
		}
		fenced.applying.Wait()
		h.reads.abandonGroup(fenced)
		err = h.replayLog(fenced, state.configuration, commitIndex, starts)
		if err != nil {
			h.fail(fmt.Errorf("replay the log of group %d: %w", groupID, err))
			return err
		}
		passive := h.newGroup(raftlog.Replica{GroupID: groupID, ReplicaID: passiveID})
		return h.restartWithState(passive, state, func() {
			h.loop.log.RemoveGroup(fenced.log)
			passive.log = h.loop.log.AddGroup(passive.Replica, nil)
		})
	})
}

// replayLog applies the remaining entries of a stopped replica.
func (h *Host) replayLog(g *group, members *configuration, commitIndex uint64, starts []*protocol.TermStart) error {
	for {
		entries, err := h.readUnappliedEntries(g)
		if (err != nil) || (len(entries) == 0) {
			return err
		}
		last := entries[len(entries)-1]
		state := appliedState{index: last.GetIndex(), term: last.GetTerm(), configuration: members}
		batch := h.db.NewIndexedBatch()
		err = batch.Set(g.appliedStateKey, state.appendTo(nil), nil)
		entries = removeExcludedEntries(entries, starts)
		if err == nil {
			err = g.recordUnverifiedWrites(batch, entries, commitIndex, starts)
		}
		committedCount := sort.Search(len(entries), func(i int) bool { return entries[i].GetIndex() > commitIndex })
		if err == nil {
			err = applyCommands(batch, g.stateMachine, entries[:committedCount]...)
		}
		if err == nil {
			err = h.applyUncommittedEntries(batch, g, entries[committedCount:])
		}
		if err == nil {
			err = commitAndPublish(batch, g.stateMachine)
		}
		err = errors.Join(err, batch.Close())
		if err != nil {
			return err
		}
		g.appliedIndex.Store(state.index)
	}
}

// applyCommands applies the commands among entries to batch.
func applyCommands(batch *pebble.Batch, machine StateMachine, entries ...*raftpb.Entry) error {
	for _, entry := range entries {
		if !isCommand(entry) {
			continue
		}
		_, err := machine.Apply(batch, entry.GetIndex(), entry.Data)
		if err != nil {
			return fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err)
		}
	}
	return nil
}

func commitAndPublish(batch *pebble.Batch, machine StateMachine) error {
	err := batch.Commit(pebble.NoSync)
	if err != nil {
		return err
	}
	machine.Publish()
	return nil
}

// ActivateGroup durably makes a passive or empty replica the group's only voter, with a log that continues after
// (index, term). It first calls rewriteRows, which a crash may interrupt. It does nothing if the replica is active.
func (h *Host) ActivateGroup(
	groupID protocol.GroupID, replicaID, index, term uint64, rewriteRows func(*pebble.DB) error,
) error {
	return h.changeReplica(groupID, replicaID, func(g *group) error {
		if g.appliedIndex.Load() >= index {
			return nil
		}
		if g.view.Load().isDamaged {
			return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
				"replica %#x of group %d is damaged", replicaID, groupID)
		}
		err := rewriteRows(h.db)
		if err == nil {
			err = h.performDeferredEffects(g)
		}
		if err == nil {
			// The other replicas will copy these rows.
			err = errors.Join(h.db.Delete(makeMinorityKey(groupID), pebble.NoSync), deleteHistoryRecords(h.db, groupID))
		}
		if err != nil {
			return err
		}
		members := newConfiguration(&raftpb.ConfState{Voters: []uint64{replicaID}}, 0, 0)
		state := appliedState{index: index, term: term, configuration: members}
		return h.restartWithState(g, state, func() { h.loop.stopNode(g) })
	})
}

// changeReplica is changeLifecycle for an existing replica.
func (h *Host) changeReplica(groupID protocol.GroupID, replicaID uint64, change func(*group) error) error {
	return h.changeLifecycle(func() error {
		g := h.getGroup(groupID)
		if (g == nil) || (g.ReplicaID != replicaID) {
			return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
				"this server has no replica %#x of group %d", replicaID, groupID)
		}
		return change(g)
	})
}

// restartWithState makes state and g's rows durable. It then calls prepare on the event loop, and starts g.
func (h *Host) restartWithState(g *group, state appliedState, prepare func()) error {
	err := h.db.Set(g.appliedStateKey, state.appendTo(nil), pebble.NoSync)
	if err == nil {
		err = h.flushDatabase()
	}
	if err == nil {
		err = g.loadCaches(h.db)
	}
	if err != nil {
		h.fail(fmt.Errorf("restart group %d at index %d: %w", g.GroupID, state.index, err))
		return err
	}
	return h.changeLog(func() error {
		prepare()
		h.loop.log.RequestFrame()
		err := h.loop.startNode(g, state)
		if err == nil {
			h.updateGroups(func(groups map[protocol.GroupID]*group) { groups[g.GroupID] = g })
		}
		return err
	})
}
