package runs

import (
	"context"

	"github.com/curlew-genomics/cpstore/internal/base/localfile"
)

// stateChange relates two states of a file.
type stateChange struct {
	isModified, isInodeChanged bool
	// mayBeHidden is set if the states are equal, but do not prove that the content is.
	mayBeHidden bool
}

func compareStates(earlier, later localfile.State) stateChange {
	// Without a change time, only the mode itself shows a chmod.
	isInodeChanged := later.IsInodeChangedSince(earlier) || (later.Mode != earlier.Mode)
	if later.IsModifiedSince(earlier) || isInodeChanged {
		return stateChange{isModified: later.IsModifiedSince(earlier), isInodeChanged: isInodeChanged}
	}
	return stateChange{mayBeHidden: earlier.MayBeMapped || later.MayBeMapped || later.IsRenumberedSince(earlier)}
}

// rescan is what a directoryScan has found when it was repeated.
type rescan struct {
	// differences holds the entries that cannot be read, and those whose type differs from that in the manifest.
	differences []RunProblem
	// changes corresponds to the files of the scan.
	changes []stateChange
}

// newExpectedScan returns a scan of exactly the entries of expected, without states. Its files must not be modified.
func (r localRun) newExpectedScan(expected Manifest) *directoryScan {
	return &directoryScan{
		localRun: r, manifest: expected, fileIndex: expected.indexList(typeFile),
		states: make([]localfile.State, len(expected.Files)), omitsDirectories: expected.omitsDirectories(),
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
	changes := make([]stateChange, len(s.states))
	err = forEachIndex(ctx, len(s.states), func(index int) {
		earlier := s.states[index]
		var current localfile.State
		if isPresent[index] {
			current = w.readState(earlier, s.getLocalPath(index))
		}
		s.states[index] = current
		changes[index] = compareStates(earlier, current)
	})
	s.directories, s.stateReader = w.directories, w.stateReader
	differences := append(s.compareEntries(w.manifest, isPresent), w.problems...)
	return rescan{differences: differences, changes: changes}, w.convertScanError(ctx, err)
}

// compareEntries compares s.manifest with local, which has only the new files. isPresent corresponds to s.states.
func (s *directoryScan) compareEntries(local Manifest, isPresent []bool) []RunProblem {
	expected := Manifest{Directories: s.manifest.Directories, Links: s.manifest.Links}
	for index := range isPresent {
		if !isPresent[index] {
			var file ManifestFile
			file.Path, file.IsEscaped = s.fileIndex.getPath(index)
			expected.Files = append(expected.Files, file)
		}
	}
	// The parents of the run's selected files are selected too.
	expectedDirectories := expected.indexList(typeDirectory)
	local = local.selectEntriesAndDirectories(s.include, nil, func(localPath string) bool {
		_, isExpected := expectedDirectories.findIndex(localPath)
		return isExpected
	})
	return compareShapes(local, expected, s.omitsDirectories)
}

func (s *directoryScan) getLocalPath(fileIndex int) string {
	return unescapeText(s.fileIndex.getPath(fileIndex))
}
