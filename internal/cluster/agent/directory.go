package agent

import (
	"errors"
	"io/fs"
	"math"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// restoreLostDirectory saves the state in memory again if the directory has no witness file, as after the replacement
// of its disk. That file is written last, so a failed attempt is repeated, and a restart sees a new directory.
func (a *Agent) restoreLostDirectory() error {
	if a.options.PrepareNewDirectory == nil {
		return nil
	}
	_, err := a.options.FS.Stat(a.options.FS.PathJoin(a.options.Directory, witnessFileName))
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	a.ballotMutex.Lock()
	defer a.ballotMutex.Unlock()
	a.termStartsMutex.Lock()
	defer a.termStartsMutex.Unlock()
	a.saveMutex.Lock()
	defer a.saveMutex.Unlock()
	err = a.options.PrepareNewDirectory()
	if err == nil {
		err = filesystem.CreateDirectory(a.options.FS, a.options.Directory)
	}
	// The next use finds no file, so the term starts count as incomplete until a transfer.
	a.termStarts = nil
	ballotState := a.ballotState.Load()
	if (err == nil) && (ballotState != nil) {
		err = a.saveFile(ballotFileName, ballotState)
	}
	view := a.options.Router.View()
	isGenesisReplaced := a.savedEpoch == math.MaxUint64
	if (err == nil) && (view != nil) && !isGenesisReplaced {
		err = a.writeCompleteMapLocked(view.Delta(0))
	}
	if err != nil {
		return err
	}
	a.savedWitnessRevision = 0 // The save below may fail after its rename.
	counts, _ := a.heardCounts.listCounts()
	return a.saveFile(witnessFileName, &protocol.HeartbeatResponse{SyncCounts: counts})
}
