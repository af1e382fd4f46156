package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/witness"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// recentTermStartCount bounds the term starts that the map holds for the replicas that a survey has missed.
const recentTermStartCount = 32

// witnessState is what the answers of a witness say about its term starts.
type witnessState int

const (
	witnessSilentOrIncomplete witnessState = iota
	witnessMayBeOldCopy
	witnessComplete
)

// readTermStarts merges the term starts of groups from a quorum, which intersects the servers of every leader's save.
// states has each witness that has answered, by name.
func (c *coordinator) readTermStarts(
	ctx context.Context, s *survey, groups []GroupPlan,
) (starts witness.TermStartSet, states map[string]witnessState, _ error) {
	starts = witness.TermStartSet{}
	states = map[string]witnessState{}
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentNodes)
	for _, member := range s.view.ListWitnessMembers() {
		answered := s.findServer(member.Name)
		if answered == nil {
			continue
		}
		calls.Go(func() error {
			state := witnessComplete
			for _, group := range groups {
				request := &protocol.TermStarts{GenesisId: s.view.GenesisID(), GroupId: group.GroupID}
				saved := new(protocol.SavedTermStarts)
				err := c.callNode(ctx, answered.address, protocol.Method_MERGE_TERM_STARTS, request, saved)
				if err != nil {
					return fmt.Errorf("server %q: %w", answered.name, err)
				}
				mutex.Lock()
				starts[group.GroupID] = protocol.MergeTermStarts(starts[group.GroupID], saved.Starts)
				mutex.Unlock()
				state = min(state, getWitnessState(s.view, saved))
			}
			mutex.Lock()
			defer mutex.Unlock()
			states[answered.name] = state
			return nil
		})
	}
	callErr := calls.Wait()
	isCounted := func(nodeID protocol.NodeID) bool {
		_, hasAnswered := states[s.view.Node(nodeID).Name]
		return hasAnswered
	}
	if !s.view.IsWitnessQuorum(clustermap.MajorityQuorum, isCounted) {
		return nil, nil, errors.Join(errors.New("too few witnesses answer"), callErr)
	}
	return starts, states, nil
}

func getWitnessState(view *clustermap.View, saved *protocol.SavedTermStarts) witnessState {
	switch {
	case saved.IsIncomplete:
		return witnessSilentOrIncomplete
	// Only a group has transfers.
	case saved.MayBeOldCopy && view.HasWitnessGroup():
		return witnessMayBeOldCopy
	}
	return witnessComplete
}

// readCompleteTermStarts is readTermStarts, but fails if a start that a source needs may be missing.
func (c *coordinator) readCompleteTermStarts(
	ctx context.Context, s *survey, groups []GroupPlan,
) (witness.TermStartSet, error) {
	starts, states, err := c.readTermStarts(ctx, s, groups)
	if err != nil {
		return nil, err
	}
	for _, group := range groups {
		if !c.AcceptsUnverifiedWrites && mayHaveOverwrittenEntries(group, starts[group.GroupID]) {
			err := checkTermStartsAreComplete(group, states)
			if err != nil {
				return nil, err
			}
		}
	}
	return starts, nil
}

// checkWitnessesOfShards is the refusal of readCompleteTermStarts, before the control group is recovered. That group
// would replace a silent witness and record a loss of term starts, after which starting the witness would not help.
func (c *coordinator) checkWitnessesOfShards(ctx context.Context, s *survey, shards []GroupPlan) error {
	shards = slices.DeleteFunc(slices.Clone(shards), func(shard GroupPlan) bool {
		return (shard.replicaID != 0) || !mayHaveOverwrittenEntries(shard, nil)
	})
	if c.AcceptsUnverifiedWrites || (len(shards) == 0) {
		return nil
	}
	_, err := c.readCompleteTermStarts(ctx, s, shards)
	if err != nil {
		return fmt.Errorf("read the term starts: %w", err)
	}
	return nil
}

// checkLateTermStarts fails if a leader that still ran has excluded a source's last entry after the assignment, so
// that the fence has applied it. It follows the ballot, after which no such leader relies on a save.
func (c *coordinator) checkLateTermStarts(ctx context.Context, s *survey, groups []GroupPlan) error {
	groups = slices.DeleteFunc(slices.Clone(groups), func(group GroupPlan) bool {
		return (group.GroupID == protocol.ControlGroupID) || (group.Source != SourceReplica) || group.HasLostCommits
	})
	if c.AcceptsUnverifiedWrites || (len(groups) == 0) {
		return nil
	}
	starts, _, err := c.readTermStarts(ctx, s, groups)
	if err != nil {
		return fmt.Errorf("read the term starts again: %w", err)
	}
	for _, group := range groups {
		isExcluding := func(start *protocol.TermStart) bool {
			return start.ExcludesEntry(group.sourceTerm, group.LastIndex)
		}
		wasExcluded := slices.ContainsFunc(s.view.Group(group.GroupID).Recovery.TermStarts, isExcluding)
		if !wasExcluded && slices.ContainsFunc(starts[group.GroupID], isExcluding) {
			return fmt.Errorf("a server that is taken for lost has overwritten the last writes of %s on %q during "+
				"this run; let it rejoin and repeat the command, or commit those writes with "+
				"--accept-unverified-writes", group.FormatName(), group.Server)
		}
	}
	return nil
}

// mayHaveOverwrittenEntries reports whether a term that starts omit could exclude an entry of group's source.
// With any start after the source's last term, the fence decides each entry or detects the gap.
func mayHaveOverwrittenEntries(group GroupPlan, starts []*protocol.TermStart) bool {
	hasLaterTerm := (len(starts) > 0) && (starts[0].Term > group.sourceTerm)
	if (group.Source != SourceReplica) || group.HasLostCommits || hasLaterTerm {
		return false
	}
	return slices.ContainsFunc(group.survey.replicas[group.GroupID], func(survivor replica) bool {
		// A passive replica has also applied its uncommitted entries.
		isPassive := !slices.Contains(survivor.VoterIds, survivor.ReplicaId)
		return (survivor.server == group.target) && (isPassive || (survivor.AppliedIndex < survivor.LastIndex))
	})
}

// checkTermStartsAreComplete fails if a save may have reached only silent or incomplete witnesses and old copies.
func checkTermStartsAreComplete(group GroupPlan, states map[string]witnessState) error {
	view := group.survey.view
	set := view.GetOldestWitnessSet()
	getState := func(nodeID protocol.NodeID) witnessState { return states[view.Node(nodeID).Name] }
	isOther := func(nodeID protocol.NodeID) bool { return getState(nodeID) == witnessSilentOrIncomplete }
	mayBeOldCopy := func(nodeID protocol.NodeID) bool { return getState(nodeID) == witnessMayBeOldCopy }
	var otherNames []string
	for _, node := range view.ListWitnessMembers(set) {
		if isOther(node.Id) {
			otherNames = append(otherNames, node.Name)
		}
	}
	cause := fmt.Sprintf("witnesses %q do not answer or have lost term starts; start those that are down, or",
		otherNames)
	if view.GetWitnessGroup().GetHasLostTermStarts() {
		cause = "the witnesses may have lost term starts;"
	} else if !set.MayHideSave(isOther, mayBeOldCopy) {
		return nil
	}
	return fmt.Errorf("the last writes of %s on %q may have been either acknowledged or aborted, because %s commit "+
		"the writes with --accept-unverified-writes", group.FormatName(), group.Server, cause)
}

// selectTermStarts returns those of starts, which is in descending order, that the map records for the fences of group.
// It includes the latest one, from which a replica that lacks another detects the gap.
func selectTermStarts(group GroupPlan, starts []*protocol.TermStart) []*protocol.TermStart {
	// The terms after lost commits belong to the history that is discarded.
	if group.HasLostCommits {
		return nil
	}
	var selected []*protocol.TermStart
	for position, start := range starts {
		isRecent := (position < recentTermStartCount) && (start.Term > group.sourceTerm)
		isNeeded := slices.ContainsFunc(group.survey.replicas[group.GroupID], func(survivor replica) bool {
			return (start.Index > survivor.AppliedIndex) && (start.PreviousTerm <= survivor.LastTerm)
		})
		if (position == 0) || isRecent || isNeeded {
			selected = append(selected, start)
		}
	}
	return selected
}

// findFirstOverwrittenIndex returns a lower bound of the indexes at which the committed log differs from group's
// source, or 0 if starts, which is in descending order, excludes none of its entries.
func findFirstOverwrittenIndex(group GroupPlan, starts []*protocol.TermStart) uint64 {
	if (group.Source != SourceReplica) || group.HasLostCommits {
		return 0
	}
	for _, start := range slices.Backward(starts) {
		if !start.ExcludesEntry(group.sourceTerm, group.LastIndex) {
			continue
		}
		firstIndex := start.Index
		// Only an entry of the source's last term before start proves that the logs match up to there.
		for _, survivor := range group.survey.replicas[group.GroupID] {
			if (survivor.server == group.target) && (start.PreviousTerm != group.sourceTerm) {
				firstIndex = min(firstIndex, survivor.AppliedIndex+1)
			}
		}
		return firstIndex
	}
	return 0
}
