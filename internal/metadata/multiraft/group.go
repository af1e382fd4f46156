package multiraft

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/raftlog"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// group is the local replica of one Raft group.
type group struct {
	raftlog.Replica
	stateMachine      StateMachine
	appliedStateKey   []byte
	allowsFollowerLag bool

	// view is published before any message or result that depends on it leaves the host.
	view atomic.Pointer[groupView]
	// readIndex is the index that a read at the leader must see: the last entry
	// given to an applier, and at least the first entry of the leader's term.
	readIndex    atomic.Uint64
	appliedIndex atomic.Uint64
	// announcedTerm is the last term for which OnLeaderChange(true) has returned.
	announcedTerm atomic.Uint64
	applying      sync.WaitGroup // counts unfinished applyTasks
	reads         groupReads     // guarded by readTracker.mutex
	queued        queuedTasks    // guarded by applyQueue.mutex
	redirects     heldRedirects
	comparison    groupComparison
	// applyStartTick is when an applier began the group's part of its present batch, or 0.
	applyStartTick atomic.Int64
	// hasApplyProgress is the latest result of updateApplyProgress.
	hasApplyProgress atomic.Bool
	// isInMinority is set once this replica has differed from an agreeing majority. It then must not lead.
	isInMinority atomic.Bool
	// hasLostCommits is set once other replicas have committed entries in place of this one's.
	hasLostCommits atomic.Bool
	// isFenced is set for a damaged replica that must not answer its generation again.
	isFenced atomic.Bool
	// installationID caches the record at makeInstallationKey.
	installationID atomic.Uint64
	// refusedIndex is the applied index at the last refusal of a snapshot for lack of space, or nil.
	refusedIndex atomic.Pointer[uint64]

	// The event loop owns the remaining fields.
	log           *raftlog.Group
	node          *raft.RawNode // nil while a snapshot is installed, and after removal
	configuration *configuration
	leaderID      uint64
	isDirty       bool
	flushedIndex  uint64

	queuedProposals []proposal // not yet given to Raft
	proposals       []proposal // in the log, in index order
	dispatchedIndex uint64     // the last entry given to an applier
	// lastControlEntryIndex is the last dispatched entry that began a term or changed the configuration.
	lastControlEntryIndex uint64
	// peerCommit is an entry that a peer reported as committed. It is zero between iterations.
	peerCommit logPosition
	applyTasks []*applyTask

	// leaderIncarnation is the incarnation of the host that sent the last append or heartbeat.
	leaderIncarnation uint64
	takeover          pendingTakeover
	election          electionState
	silentLeaderTicks int
	leadership        *leadership // nil unless Raft's state is leader
	desired           desiredMembership
	exchange          checksumExchange
	// identifiedTerm is the last term in which proposeHistoryID has appended an entry.
	identifiedTerm uint64
	history        logHistory
	// damage is nil unless the replica has lost its rows. node is then nil.
	damage                     *replicaDamage
	isSendingRequestedSnapshot bool
	// suspensionEndTick is set while another replica reports lost commits.
	suspensionEndTick int64
	// isNeededByLeader is set while the leader cannot commit without this replica, whose host is full.
	isNeededByLeader bool
	// tally is nil unless the replica campaigns or leads.
	tally *tally
	// awaitsWitnesses is set while the group is in witnessRequests.groups.
	awaitsWitnesses bool
	// acknowledged is the highest acknowledgement that this process has sent, with its term.
	acknowledged logPosition
	grantedVote  grantedVote
}

// groupView is an immutable copy of what other goroutines need from the event loop.
type groupView struct {
	term, leaderID uint64
	// isElected is set for the whole leadership, isLeader once the term's first entry is applied.
	isElected, isLeader bool
	configuration       *configuration
	healthyVoterIDs     []uint64
	isDamaged           bool
}

// GroupStatus describes a local replica. The caller must not modify its slices.
type GroupStatus struct {
	GroupID   protocol.GroupID
	ReplicaID uint64
	Term      uint64
	// IsElected is set for the whole leadership.
	IsElected bool
	// IsLeader is set once this replica leads and has applied all entries of earlier terms.
	IsLeader bool
	// LeaderNodeID is 0 if no leader is known.
	LeaderNodeID protocol.NodeID
	// IsInitialized is false while a joined replica awaits its snapshot.
	IsInitialized bool
	AppliedIndex  uint64
	// ReplicaIDs holds every replica in the configuration, learners included.
	ReplicaIDs []uint64
	VoterIDs   []uint64
	// OutgoingVoterIDs is empty unless the configuration is joint.
	OutgoingVoterIDs []uint64
	// HealthyVoterIDs holds the voters that are reachable and caught up. Only a leader sets it.
	HealthyVoterIDs []uint64
	// ConfigurationEpoch is the last epoch of SetMembership that was carried out completely.
	ConfigurationEpoch uint64
	// Divergence is set from a failed state comparison until this replica or that leader's is replaced.
	// A replica in the minority always has one.
	Divergence Divergence
	// HasLostCommits means that the other replicas lack commits of this one. It then has a Divergence too.
	HasLostCommits bool
	// IsDamaged means that a salvage could not read the replica's rows. It is then not initialized.
	IsDamaged bool
}

// GetStatus returns the status of a group, and whether this host has a replica of it. It never blocks.
func (h *Host) GetStatus(groupID protocol.GroupID) (GroupStatus, bool) {
	g := h.getGroup(groupID)
	if g != nil {
		return g.getStatus(), true
	}
	return GroupStatus{}, false
}

// ListGroups returns the status of every local replica, ordered by group ID. It never blocks.
func (h *Host) ListGroups() []GroupStatus {
	groups := *h.groups.Load()
	statuses := slices.Grow([]GroupStatus(nil), len(groups))
	// Several loops poll this, and a status is too large to sort.
	for _, groupID := range slices.Sorted(maps.Keys(groups)) {
		statuses = append(statuses, groups[groupID].getStatus())
	}
	return statuses
}

func (g *group) getStatus() GroupStatus {
	view := g.view.Load()
	return GroupStatus{
		GroupID: g.GroupID, ReplicaID: g.ReplicaID, Term: view.term, IsLeader: view.isLeader,
		LeaderNodeID:  getNodeID(view.leaderID),
		IsInitialized: view.configuration.isInitialized(), AppliedIndex: g.appliedIndex.Load(),
		ReplicaIDs: view.configuration.replicaIDs, VoterIDs: view.configuration.voters,
		HealthyVoterIDs: view.healthyVoterIDs, ConfigurationEpoch: view.configuration.completedEpoch,
		Divergence: g.getDivergence(view.configuration), HasLostCommits: g.hasLostCommits.Load(),
		IsDamaged: view.isDamaged, IsElected: view.isElected, OutgoingVoterIDs: view.configuration.outgoingVoters,
	}
}

// getElectedGroup returns the group if this host is its elected leader, and otherwise nil.
func (h *Host) getElectedGroup(groupID protocol.GroupID) *group {
	g := h.getGroup(groupID)
	if (g == nil) || !g.view.Load().isElected {
		return nil
	}
	return g
}

// publishView makes the loop's state of g visible to other goroutines.
func (l *eventLoop) publishView(g *group) {
	view := &groupView{term: g.log.HardState().Term, leaderID: g.leaderID, configuration: g.configuration}
	view.isDamaged = g.damage != nil
	if g.leadership != nil && g.leadership.term == view.term {
		view.isElected = true
		view.isLeader = g.leadership.isEstablished
		view.healthyVoterIDs = g.leadership.healthyVoterIDs
	}
	previous := g.view.Swap(view)
	if previous == nil || previous.isLeader == view.isLeader {
		return
	}
	if view.isLeader {
		l.host.metrics.ledGroups.Inc()
	} else {
		l.host.metrics.ledGroups.Dec()
	}
	l.host.options.Logger.Debug(
		"leadership changed", "group_id", g.GroupID, "is_leader", view.isLeader, "term", view.term,
	)
	l.host.options.OnLeaderChange(g.GroupID, view.isLeader)
	if view.isLeader {
		g.announcedTerm.Store(view.term)
		l.host.reads.completeDecidedRounds()
	}
}

// appliedState is stored with a group's keys, in the same batch as the entry that it names.
type appliedState struct {
	index, term   uint64
	configuration *configuration
}

const appliedStateVersion = 1

func (s appliedState) appendTo(encoded []byte) []byte {
	c := s.configuration
	encoded = codec.AppendUints(encoded, appliedStateVersion, s.index, s.term, c.epoch, c.completedEpoch)
	return codec.AppendList(codec.AppendList(codec.AppendList(encoded, c.voters), c.outgoingVoters), c.learners)
}

// isValid reports whether Raft can start from s.
func (s appliedState) isValid() bool {
	c := s.configuration
	isSet := func(replicaIDs []uint64) bool {
		return slices.IsSorted(replicaIDs) && len(slices.Compact(slices.Clone(replicaIDs))) == len(replicaIDs)
	}
	return s.index > 0 && s.index < math.MaxInt64 && s.term > 0 && c.isInitialized() && c.replicaIDs[0] != raft.None &&
		isSet(c.voters) && isSet(c.outgoingVoters) && isSet(c.learners) && !slices.ContainsFunc(c.learners, c.isVoter)
}

func decodeAppliedState(encoded []byte) (appliedState, error) {
	decoder := codec.Decoder{Remaining: encoded}
	version := decoder.ReadUint()
	if version != appliedStateVersion {
		return appliedState{}, fmt.Errorf("applied state has version %d, expected %d", version, appliedStateVersion)
	}
	index := decoder.ReadUint()
	term := decoder.ReadUint()
	epoch := decoder.ReadUint()
	completedEpoch := decoder.ReadUint()
	members := &raftpb.ConfState{
		Voters: decoder.ReadList(), VotersOutgoing: decoder.ReadList(), Learners: decoder.ReadList(),
	}
	return appliedState{index, term, newConfiguration(members, epoch, completedEpoch)}, decoder.Err
}

// loadCaches replaces what the applier keeps in memory with the state in db. No entry may be applied meanwhile.
func (g *group) loadCaches(db *pebble.DB) error {
	return errors.Join(
		g.stateMachine.Load(db), g.comparison.loadRecord(db, g.GroupID), g.loadMinorityRecord(db),
		g.loadLostCommitsRecord(db), g.loadInstallationID(db), g.loadHistoryRecord(db),
	)
}

// loadState loads the state machine and returns what it has applied. A
// bootstrapped replica starts after index 1, which no log holds, so a joining
// replica always needs a snapshot and learns the configuration from it.
func (g *group) loadState(db *pebble.DB, initialVoters []uint64) (appliedState, error) {
	err := g.loadCaches(db)
	if err != nil {
		return appliedState{}, fmt.Errorf("load group %d: %w", g.GroupID, err)
	}
	encoded, closer, err := db.Get(g.appliedStateKey)
	if errors.Is(err, pebble.ErrNotFound) {
		initial := appliedState{configuration: newConfiguration(&raftpb.ConfState{Voters: initialVoters}, 0, 0)}
		if len(initialVoters) > 0 {
			initial.index = 1
			initial.term = 1
		}
		return initial, nil
	} else if err != nil {
		return appliedState{}, err
	}
	defer closer.Close()
	return decodeAppliedState(encoded)
}

// raftStorage completes raft.Storage.
type raftStorage struct {
	*raftlog.Group
	group *group
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.HardState()
	return &raftpb.HardState{
		Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit,
	}, s.group.configuration.makeConfState(), nil
}

// Snapshot returns only a lower bound on the index. sendSnapshot reads the actual state later.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(s.group.appliedIndex.Load())}}, nil
}

// startNode starts Raft for g from its log and from state, which is durable.
func (l *eventLoop) startNode(g *group, state appliedState) (err error) {
	err = g.log.Reconcile(state.index, state.term)
	if err == nil {
		err = g.startHistory(state.index)
	}
	if err != nil {
		return err
	}
	g.configuration = state.configuration
	g.dispatchedIndex = state.index
	g.flushedIndex = state.index
	g.appliedIndex.Store(state.index)
	g.node, err = raft.NewRawNode(&raft.Config{
		ID: g.ReplicaID, Storage: raftStorage{g.log, g}, Applied: state.index,
		ElectionTick: raftElectionTicks, HeartbeatTick: 1,
		// The in-flight limit is per group, and a returning peer catches up in all groups at once.
		MaxSizePerMsg: 64 << 10, MaxInflightBytes: 256 << 10, MaxInflightMsgs: 512, MaxCommittedSizePerReady: 1 << 20,
		AsyncStorageWrites: true, CheckQuorum: true, PreVote: true, StepDownOnRemoval: true,
		DisableProposalForwarding: true,
		Logger:                    raftLogger{l.host.options.Logger},
	})
	if err != nil {
		return err
	}
	l.commitEarlierChanges(g)
	g.resetElection()
	l.arePeersStale = true
	l.publishView(g)
	l.markDirty(g)
	return nil
}

// stopNode discards g's Raft state in memory, as a crash would.
func (l *eventLoop) stopNode(g *group) {
	g.node = nil
	g.leadership = nil
	g.tally = nil
	g.leaderID = raft.None
	l.publishView(g)
	l.releaseRedirects(g)
	l.rejectQueuedProposals(g, newNotLeaderError(g.GroupID, raft.None))
	l.abandonProposals(g, len(g.proposals), "the replica stopped")
}
