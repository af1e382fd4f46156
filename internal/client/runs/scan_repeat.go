package runs

import (
	"context"

	"github.com/curlew-genomics/cpstore/internal/base/localfile"
)

// stateChange relates two states of a file.
type stateChange struct {
	isModified, isInodeChanged, mayBeMapped bool
}

// rescan is what a directoryScan has found when it was repeated. It holds no entry of a file that is still there.
type rescan struct {
	// local has the directories, the links and the new files. expected has the earlier ones, and the vanished files.
	local, expected Manifest
	// changes corresponds to the files of the scan.
	changes  []stateChange
	problems []RunProblem
}

// newExpectedScan returns a scan of exactly the entries of expected, without states. Its files must not be modified.
func (r localRun) newExpectedScan(expected Manifest) *directoryScan {
	return &directoryScan{
		localRun: r, manifest: expected, fileIndex: expected.indexList(typeFile),
		states: make([]localfile.State, len(expected.Files)),
	}
}

// repeatScan replaces the states, and leaves s.manifest alone. A file that has vanished gets the zero State.
// It fails like scanDirectory.
func (s *directoryScan) repeatScan(ctx context.Context) (rescan, error) {
	isPresent := make([]bool, len(s.states))
	w := &directoryWalk{localRun: s.localRun}
	w.visitFile = func(localPath string) {
		index, isFound := s.fileIndex.findIndex(localPath)
		if isFound {
			isPresent[index] = true
			return
		}
		var file ManifestFile
		file.Path, file.IsEscaped = encodePath(localPath, s.hasEntry)
		w.manifest.Files = append(w.manifest.Files, file)
	}
	err := w.walkRun(ctx)
	if err != nil {
		return rescan{}, w.convertScanError(ctx, err)
	}
	result := rescan{local: w.manifest, expected: s.manifest, changes: make([]stateChange, len(s.states))}
	err = forEachIndex(ctx, len(s.states), func(index int) {
		earlier := s.states[index]
		var current localfile.State
		if isPresent[index] {
			current = w.readState(earlier, unescapeText(s.fileIndex.getPath(index)))
		}
		s.states[index] = current
		result.changes[index] = stateChange{
			isModified: current.IsModifiedSince(earlier), isInodeChanged: current.IsInodeChangedSince(earlier),
			mayBeMapped: earlier.MayBeMapped || current.MayBeMapped,
		}
	})
	result.problems = w.problems
	result.expected.Files = nil
	for index := range isPresent {
		if !isPresent[index] {
			var file ManifestFile
			file.Path, file.IsEscaped = s.fileIndex.getPath(index)
			result.expected.Files = append(result.expected.Files, file)
		}
	}
	return result, w.convertScanError(ctx, err)
}
