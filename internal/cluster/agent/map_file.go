package agent

// A large map is saved as a complete file and a file with all changes since. The complete one is written again once
// the writes of the changes have added up to its size. So a save costs about the geometric mean of both sizes.

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	mapFileName        = "cluster-map"
	mapChangesFileName = "cluster-map-changes"
	// A map below minSplitMapBytes is always saved complete.
	minSplitMapBytes = 128 << 10
)

// completeMapFile describes the complete map that this process has saved. Agent.saveMutex guards it.
type completeMapFile struct {
	epoch uint64
	// remainingBytes is what the following files of changes may add up to. It is 0 before the first save.
	remainingBytes int
}

// loadMap returns nil if there is no map, or if either file is corrupt: the complete one alone may lack a seal.
func (a *Agent) loadMap() (*protocol.ClusterMap, error) {
	complete := new(protocol.ClusterMap)
	hasMap, err := a.loadFile(mapFileName, complete)
	if !hasMap {
		return nil, err
	}
	_, err = a.options.FS.Stat(a.options.FS.PathJoin(a.options.Directory, mapChangesFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return complete, nil
	}
	changes := new(protocol.ClusterMap)
	hasChanges, err := a.loadFile(mapChangesFileName, changes)
	if errors.Is(err, syscall.EIO) {
		return nil, fmt.Errorf("%w, and %s beside it", err, mapFileName)
	}
	if !hasChanges {
		return nil, err
	}
	if changes.BaseEpoch != complete.Epoch {
		return complete, nil // A crash has kept the changes of the previous complete map.
	}
	view, err := clustermap.New(complete).Apply(changes)
	if err != nil {
		return nil, err
	}
	return view.Delta(0), nil
}

// writeMapLocked makes view durable.
func (a *Agent) writeMapLocked(view *clustermap.View) error {
	// v0.4.0 would ignore the changes, and can return until the cluster has Revision4.
	if (a.completeMap.remainingBytes > 0) && (view.Settings().GetRevision() >= protocol.Revision4) {
		changes := view.Delta(a.completeMap.epoch)
		a.completeMap.remainingBytes -= changes.SizeVT()
		if (changes.BaseEpoch != 0) && (a.completeMap.remainingBytes > 0) && a.hasMapFile() {
			return a.saveFile(mapChangesFileName, changes)
		}
	}
	return a.writeCompleteMapLocked(view.Delta(0))
}

// hasMapFile is false after the replacement of the directory's disk.
func (a *Agent) hasMapFile() bool {
	_, err := a.options.FS.Stat(a.options.FS.PathJoin(a.options.Directory, mapFileName))
	return err == nil
}

func (a *Agent) writeCompleteMapLocked(clusterMap *protocol.ClusterMap) error {
	a.completeMap = completeMapFile{} // A save may fail after its rename.
	err := a.saveFile(mapFileName, clusterMap)
	if err != nil {
		return err
	}
	err = a.options.FS.Remove(a.options.FS.PathJoin(a.options.Directory, mapChangesFileName))
	if (err != nil) && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	sizeBytes := clusterMap.SizeVT()
	if sizeBytes >= minSplitMapBytes {
		a.completeMap = completeMapFile{epoch: clusterMap.Epoch, remainingBytes: sizeBytes}
	}
	return nil
}
