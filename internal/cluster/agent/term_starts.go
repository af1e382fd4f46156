package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const termStartsFilePrefix = "term-starts-"

// handleMergeTermStarts durably adds the request's term starts, if it has any, and otherwise returns the saved ones.
// A corrupt file fails a read. A save replaces it, because a leader sends all its starts.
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
	if !isIntact && (len(request.Starts) == 0) {
		path := a.options.FS.PathJoin(a.options.Directory, fileName)
		_, err = a.options.FS.Stat(path)
		if !errors.Is(err, fs.ErrNotExist) {
			return nil, protocol.Errorf(protocol.Code_CORRUPT, "%s is corrupt; start the other storage servers, or "+
				"remove the file, after which the recovery may commit an aborted write", path)
		}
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
