package recovery

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/cluster/ballot"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// readTermStarts returns the distinct term starts of a quorum, which intersects the servers of every leader's save.
func (c *coordinator) readTermStarts(
	ctx context.Context, s *survey,
) (map[protocol.GroupID][]*protocol.TermStart, error) {
	starts := map[protocol.GroupID][]*protocol.TermStart{}
	request := &protocol.TermStarts{GenesisId: s.view.GenesisID()}
	hasAnswered := map[string]bool{}
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentNodes)
	for _, witness := range s.servers {
		calls.Go(func() error {
			saved := new(protocol.TermStarts)
			err := c.callNode(ctx, witness.address, protocol.Method_MERGE_TERM_STARTS, request, saved)
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			hasAnswered[witness.name] = true
			for _, start := range saved.Starts {
				if !slices.ContainsFunc(starts[start.GroupId], start.EqualVT) {
					starts[start.GroupId] = append(starts[start.GroupId], start)
				}
			}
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
