package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// recentTermStartCount bounds the term starts that the map holds for the replicas that a survey has missed.
const recentTermStartCount = 32

// readTermStarts merges the term starts of groups from a quorum, which intersects the servers of every leader's save.
func (c *coordinator) readTermStarts(
	ctx context.Context, s *survey, groups []GroupPlan,
) (map[protocol.GroupID][]*protocol.TermStart, error) {
	starts := map[protocol.GroupID][]*protocol.TermStart{}
	hasAnswered := map[string]bool{}
	completeNames := map[protocol.GroupID][]string{}
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentNodes)
	for _, member := range s.view.ListWitnessMembers() {
		witness := s.findServer(member.Name)
		if witness == nil {
			continue
		}
		calls.Go(func() error {
			for _, group := range groups {
				request := &protocol.TermStarts{GenesisId: s.view.GenesisID(), GroupId: group.GroupID}
				saved := new(protocol.SavedTermStarts)
				err := c.callNode(ctx, witness.address, protocol.Method_MERGE_TERM_STARTS, request, saved)
				if err != nil {
					return fmt.Errorf("server %q: %w", witness.name, err)
				}
				mutex.Lock()
				starts[group.GroupID] = protocol.MergeTermStarts(starts[group.GroupID], saved.Starts)
				if !saved.IsIncomplete {
					completeNames[group.GroupID] = append(completeNames[group.GroupID], witness.name)
				}
				mutex.Unlock()
			}
			mutex.Lock()
			defer mutex.Unlock()
			hasAnswered[witness.name] = true
			return nil
		})
	}
	callErr := calls.Wait()
	isCounted := func(nodeID protocol.NodeID) bool { return hasAnswered[s.view.Node(nodeID).Name] }
	if !s.view.IsWitnessQuorum(clustermap.MajorityQuorum, isCounted) {
		return nil, errors.Join(errors.New("too few witnesses answer"), callErr)
	}
	for _, group := range groups {
		if !c.AcceptsUnverifiedWrites && mayHaveOverwrittenEntries(group, starts[group.GroupID]) {
			err := checkTermStartsAreComplete(group, completeNames[group.GroupID])
			if err != nil {
				return nil, err
			}
		}
	}
	return starts, nil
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

// checkTermStartsAreComplete fails if the witnesses outside completeNames and one old copy suffice for a save.
func checkTermStartsAreComplete(group GroupPlan, completeNames []string) error {
	view := group.survey.view
	set := view.GetOldestWitnessSet()
	isOther := func(nodeID protocol.NodeID) bool { return !slices.Contains(completeNames, view.Node(nodeID).Name) }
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
	} else if !set.MayHideSave(isOther) {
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
