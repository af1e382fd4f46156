package agent

import (
	"context"
	"fmt"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const termStartsFilePrefix = "term-starts-"

// handleMergeTermStarts durably adds the request's term starts, if it has any, and otherwise returns the saved ones.
func (a *Agent) handleMergeTermStarts(
	ctx context.Context, _ *rpc.Call, request *protocol.TermStarts,
) (rpc.Message, error) {
	a.termStartsMutex.Lock()
	defer a.termStartsMutex.Unlock()
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	fileName := fmt.Sprint(termStartsFilePrefix, request.GroupId)
	saved := &protocol.TermStarts{}
	isIntact, err := a.loadFile(fileName, saved)
	if err != nil {
		return nil, err
	}
	if !isIntact || (saved.GenesisId != request.GenesisId) {
		saved = &protocol.TermStarts{GenesisId: request.GenesisId}
	}
	if len(request.Starts) == 0 {
		return saved, nil
	}
	saved.Starts = protocol.MergeTermStarts(saved.Starts, request.Starts)
	return &protocol.TermStarts{}, a.saveFile(fileName, saved)
}
