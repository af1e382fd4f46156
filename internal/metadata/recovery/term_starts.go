package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/cluster/ballot"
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
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentNodes)
	for _, witness := range s.servers {
		calls.Go(func() error {
			for _, group := range groups {
				request := &protocol.TermStarts{GenesisId: s.view.GenesisID(), GroupId: group.GroupID}
				saved := new(protocol.TermStarts)
				err := c.callNode(ctx, witness.address, protocol.Method_MERGE_TERM_STARTS, request, saved)
				if err != nil {
					return fmt.Errorf("server %q: %w", witness.name, err)
				}
				mutex.Lock()
				starts[group.GroupID] = protocol.MergeTermStarts(starts[group.GroupID], saved.Starts)
				mutex.Unlock()
			}
			mutex.Lock()
			defer mutex.Unlock()
			hasAnswered[witness.name] = true
			return nil
		})
	}
	callErr := calls.Wait()
	err := ballot.CheckQuorum(s.view, func(name string) bool { return hasAnswered[name] })
	if err != nil {
		return nil, errors.Join(err, callErr)
	}
	return starts, nil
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
