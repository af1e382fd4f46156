package agent

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/witness"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	termStartsFileName = "term-starts"
	// On a full disk, the file can grow by about 25 elections of each shard, and by at least 3,000.
	spareBytesPerShard = 512
	minSpareBytes      = 64 << 10
)

// savedTermStarts is the content of the file.
type savedTermStarts struct {
	genesisID uint64
	shards    witness.TermStartSet
	// isComplete means that the node has every start whose save it has acknowledged.
	isComplete bool
	// isTransferred means that this process has been completed. Until then, its directory may be an old copy.
	isTransferred bool
	// isDurable is false until this process has written the present content.
	isDurable bool
	// failedSaveBytes is the size of the largest failed save, until a save of that size succeeds.
	failedSaveBytes int
}

// useTermStarts calls use with the term starts of a genesis, and with the mutex held.
func (a *Agent) useTermStarts(ctx context.Context, genesisID uint64, use func(*savedTermStarts) error) error {
	a.termStartsMutex.Lock()
	defer a.termStartsMutex.Unlock()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	err := a.ensureTermStartsLocked(genesisID, a.loadFile)
	if err != nil {
		return err
	}
	return use(a.termStarts)
}

// fileLoader is loadFile or loadReplaceableFile.
type fileLoader func(name string, message rpc.Message) (isIntact bool, _ error)

// ensureTermStartsLocked loads the term starts of a genesis, unless termStarts has them.
func (a *Agent) ensureTermStartsLocked(genesisID uint64, loadFile fileLoader) error {
	isLost := (a.termStarts != nil) && a.termStarts.isDurable && a.isFileAbsent(termStartsFileName)
	if (a.termStarts == nil) || (a.termStarts.genesisID != genesisID) || isLost {
		loaded, err := a.loadTermStarts(genesisID, loadFile)
		if err != nil {
			return err
		}
		a.termStarts = loaded
	}
	return nil
}

// loadTermStarts returns an incomplete result for a file that is lost, corrupt or of another genesis.
func (a *Agent) loadTermStarts(genesisID uint64, loadFile fileLoader) (*savedTermStarts, error) {
	saved := &savedTermStarts{genesisID: genesisID, shards: witness.TermStartSet{}}
	index, err := a.importRevision3TermStarts(saved, loadFile)
	if err != nil {
		return nil, err
	}
	if a.isFileAbsent(termStartsFileName) {
		saved.isComplete = saved.isComplete && (index.GenesisId != 0) && (index.GenesisId == genesisID)
		return saved, nil
	}
	file := new(protocol.TermStartFile)
	isIntact, err := loadFile(termStartsFileName, file)
	isValid := isIntact && (file.GenesisId == genesisID)
	if isValid {
		saved.shards.Merge(file.Shards...)
	}
	saved.isComplete = saved.isComplete && isValid && file.IsComplete
	return saved, err
}

// mergeTermStarts durably adds shards. isCompleted means that nothing that the node has lost is missing afterwards.
// An ordinary save cannot claim that, because its sender may be a deposed leader.
func (a *Agent) mergeTermStarts(
	ctx context.Context, genesisID uint64, shards []*protocol.TermStarts, isCompleted bool,
) error {
	return a.useTermStarts(ctx, genesisID, func(saved *savedTermStarts) error {
		merged := maps.Clone(saved.shards)
		isChanged := merged.Merge(shards...)
		isComplete := saved.isComplete || isCompleted
		if saved.isDurable && !isChanged && (isComplete == saved.isComplete) {
			saved.isTransferred = saved.isTransferred || isCompleted
			return nil
		}
		err := a.writeTermStartFile(saved, merged, isComplete, 0)
		saved.isTransferred = saved.isTransferred || (isCompleted && (err == nil))
		return err
	})
}

// writeTermStartFile replaces the content of saved and of the file, which it pads to at least minBytes.
func (a *Agent) writeTermStartFile(
	saved *savedTermStarts, shards witness.TermStartSet, isComplete bool, minBytes int,
) error {
	headroomBytes := minSpareBytes
	if view := a.options.Router.View(); view != nil {
		headroomBytes = max(headroomBytes, spareBytesPerShard*int(view.Settings().GetShardCount()))
	}
	sizeBytes := max(minBytes, 1)
	// Reads wait for this save after a failover, so a full disk must not fail it.
	replaceFile := func(fileSystem vfs.FS, path string, contents []byte) error {
		sizeBytes = max(sizeBytes, len(contents))
		contents = append(contents, bytes.Repeat([]byte{' '}, sizeBytes-len(contents))...)
		return filesystem.ReplaceFileFromSpare(fileSystem, path, contents, headroomBytes)
	}
	err := a.saveFileWith(replaceFile, termStartsFileName, &protocol.TermStartFile{
		GenesisId: saved.genesisID, Shards: slices.Concat(shards.ListPages(0)...), IsComplete: isComplete,
	})
	if err == nil {
		saved.shards = shards
		saved.isComplete = isComplete
	}
	if (err == nil) && !saved.isDurable {
		err = a.invalidateRevision3TermStarts()
	}
	saved.isDurable = err == nil
	if err != nil {
		saved.failedSaveBytes = max(saved.failedSaveBytes, sizeBytes)
	} else if sizeBytes >= saved.failedSaveBytes {
		saved.failedSaveBytes = 0
	}
	return err
}

// checkTermStartFile writes the file again with the size of a failed save. Less could fit, and would hide the failure.
func (a *Agent) checkTermStartFile() error {
	a.termStartsMutex.Lock()
	saved := a.termStarts
	hasFailedSave := (saved != nil) && (saved.failedSaveBytes > 0)
	a.termStartsMutex.Unlock()
	if !hasFailedSave {
		return nil
	}
	return a.useTermStarts(a.ctx, saved.genesisID, func(saved *savedTermStarts) error {
		return a.writeTermStartFile(saved, saved.shards, saved.isComplete, saved.failedSaveBytes)
	})
}

// handleMergeTermStarts durably adds the request's term starts, if it has any, and otherwise returns the saved ones.
func (a *Agent) handleMergeTermStarts(
	ctx context.Context, _ *rpc.Call, request *protocol.TermStarts,
) (rpc.Message, error) {
	response := &protocol.SavedTermStarts{NodeName: a.options.NodeName}
	if len(request.Starts) == 0 {
		return response, a.useTermStarts(ctx, request.GenesisId, func(saved *savedTermStarts) error {
			response.Starts = saved.shards[request.GroupId]
			response.IsIncomplete = !saved.isComplete
			response.MayBeOldCopy = !saved.isTransferred
			return nil
		})
	}
	err := a.mergeTermStarts(ctx, request.GenesisId, []*protocol.TermStarts{request}, false)
	// A caller of v0.4.0 sends no epoch, and reads no changes.
	if request.MapEpoch != 0 {
		response.Changes = a.getWitnessGroupChanges(request.MapEpoch)
	}
	return response, err
}

func (a *Agent) isFileAbsent(name string) bool {
	_, err := a.options.FS.Stat(a.options.FS.PathJoin(a.options.Directory, name))
	return errors.Is(err, fs.ErrNotExist)
}

// recordFirstRegistration records that no earlier directory of this node has held term starts.
func (a *Agent) recordFirstRegistration() error {
	return a.mergeTermStarts(context.Background(), a.options.Router.View().GenesisID(), nil, true)
}
