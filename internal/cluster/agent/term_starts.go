package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	termStartsFilePrefix   = "term-starts-"
	termStartIndexFileName = "term-start-index"
)

// handleMergeTermStarts durably adds the request's term starts, if it has any, and otherwise returns the saved ones.
// A corrupt file fails a read. A save replaces a corrupt or lost file, but that stays incomplete, because the sender
// may be a deposed leader.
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
	if !isIntact && (len(request.Starts) == 0) && !a.isFileAbsent(fileName) {
		return nil, protocol.Errorf(protocol.Code_CORRUPT, "%s is corrupt; start the other storage servers, or "+
			"remove the file", a.options.FS.PathJoin(a.options.Directory, fileName))
	}
	if !isIntact || (saved.GenesisId != request.GenesisId) {
		saved = &protocol.TermStarts{GenesisId: request.GenesisId}
	}
	index, err := a.loadTermStartIndex(request.GenesisId)
	if err != nil {
		return nil, err
	}
	isListed := slices.Contains(index.SavedGroupIds, request.GroupId)
	isLost := isListed && !isIntact
	isIncomplete := (index.GenesisId != request.GenesisId) || slices.Contains(index.IncompleteGroupIds, request.GroupId)
	if len(request.Starts) == 0 {
		return &protocol.SavedTermStarts{Starts: saved.Starts, IsIncomplete: isLost || isIncomplete}, nil
	}
	if isLost && !isIncomplete {
		index.IncompleteGroupIds = append(index.IncompleteGroupIds, request.GroupId)
		err = a.saveFile(termStartIndexFileName, index)
		if err != nil {
			return nil, err
		}
	}
	saved.Starts = protocol.MergeTermStarts(saved.Starts, request.Starts)
	err = a.saveFile(fileName, saved)
	if (err == nil) && !isListed {
		index.SavedGroupIds = append(index.SavedGroupIds, request.GroupId)
		err = a.saveFile(termStartIndexFileName, index)
	}
	return &protocol.TermStarts{}, err
}

func (a *Agent) isFileAbsent(name string) bool {
	_, err := a.options.FS.Stat(a.options.FS.PathJoin(a.options.Directory, name))
	return errors.Is(err, fs.ErrNotExist)
}

// loadTermStartIndex returns an index of no genesis if the file is corrupt or the directory is lost. An earlier
// release, which has acknowledged no save, leaves a witness file and no index.
func (a *Agent) loadTermStartIndex(genesisID uint64) (*protocol.TermStartIndex, error) {
	index := new(protocol.TermStartIndex)
	isIntact, err := a.loadFile(termStartIndexFileName, index)
	if isIntact || (err != nil) {
		return index, err
	}
	_, witnessErr := a.options.FS.Stat(a.options.FS.PathJoin(a.options.Directory, witnessFileName))
	if (witnessErr == nil) && a.isFileAbsent(termStartIndexFileName) {
		return &protocol.TermStartIndex{GenesisId: genesisID}, nil
	}
	return new(protocol.TermStartIndex), nil
}

// recordFirstRegistration records that no earlier directory of this node has held term starts.
func (a *Agent) recordFirstRegistration() error {
	a.termStartsMutex.Lock()
	defer a.termStartsMutex.Unlock()
	genesisID := a.options.Router.View().GenesisID()
	index, err := a.loadTermStartIndex(genesisID)
	if err != nil {
		return err
	}
	index.GenesisId = genesisID
	return a.saveFile(termStartIndexFileName, index)
}
