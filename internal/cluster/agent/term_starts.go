package agent

import (
	"cmp"
	"context"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	termStartsFileName    = "term-starts"
	maxTermStartsPerGroup = 32
)

// handleMergeTermStarts durably adds the request's term starts, if it has any, and otherwise returns the saved ones.
func (a *Agent) handleMergeTermStarts(
	ctx context.Context, _ *rpc.Call, request *protocol.TermStarts,
) (rpc.Message, error) {
	a.termStartsMutex.Lock()
	defer a.termStartsMutex.Unlock()
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	saved := &protocol.TermStarts{}
	isIntact, err := a.loadFile(termStartsFileName, saved)
	if err != nil {
		return nil, err
	}
	if !isIntact || (saved.GenesisId != request.GenesisId) {
		saved = &protocol.TermStarts{GenesisId: request.GenesisId}
	}
	if len(request.Starts) == 0 {
		return saved, nil
	}
	saved.Starts = mergeTermStarts(saved.Starts, request.Starts)
	return &protocol.TermStarts{}, a.saveFile(termStartsFileName, saved)
}

// mergeTermStarts keeps the earliest entry of each of the latest terms of each group.
func mergeTermStarts(saved, added []*protocol.TermStart) []*protocol.TermStart {
	starts := slices.Concat(saved, added)
	slices.SortFunc(starts, func(a, b *protocol.TermStart) int {
		return cmp.Or(
			cmp.Compare(a.GroupId, b.GroupId), cmp.Compare(b.Term, a.Term),
			cmp.Compare(a.Index, b.Index), cmp.Compare(b.PreviousTerm, a.PreviousTerm),
		)
	})
	starts = slices.CompactFunc(starts, func(a, b *protocol.TermStart) bool {
		return (a.GroupId == b.GroupId) && (a.Term == b.Term)
	})
	termCounts := map[protocol.GroupID]int{}
	return slices.DeleteFunc(starts, func(start *protocol.TermStart) bool {
		termCounts[start.GroupId]++
		return termCounts[start.GroupId] > maxTermStartsPerGroup
	})
}
