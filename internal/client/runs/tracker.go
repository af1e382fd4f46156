package runs

import (
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/localfile"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// tracker remembers, across the scans of a directory, what each file held when it was last read. It performs no I/O.
//
// Invariant: a file has an entry only if a read produced it that began after the conclusive time of the file's state,
// and every later scan has found that state. So a write during or after the read ends the entry at the next scan.
type tracker struct {
	// fileIndex is that of the latest scan, and files corresponds to it.
	fileIndex pathIndex
	files     []*trackedFile
}

type trackedFile struct {
	// state is the latest observation.
	state localfile.State
	// conclusiveAt belongs to the earliest of the consecutive observations that equal it.
	conclusiveAt time.Time
	// isSettled is set once there are two of those.
	isSettled bool
	// hasGrown is set if the observation before state had a lower size.
	hasGrown bool
	// isRenumbered is set if the path may have named another file since the read that produced entry.
	isRenumbered bool
	// isUploaded is set once this process has uploaded any content of the path.
	isUploaded bool
	// entry is nil unless the content is known.
	entry *trackedEntry
	// rereadDuration is the time that it last took to compare the file with its stored parts.
	rereadDuration time.Duration
}

// trackedEntry is the part of a ManifestFile that a read produces.
type trackedEntry struct {
	objectio.Content
	// digests is nil if there are none.
	digests *objectio.Digests
}

func newTrackedEntry(file *ManifestFile) *trackedEntry {
	entry := &trackedEntry{Content: file.getContent()}
	if file.Digests != (objectio.Digests{}) {
		entry.digests = new(file.Digests)
	}
	return entry
}

// completeFile is the inverse of newTrackedEntry, for a file that has its size.
func (e *trackedEntry) completeFile(file *ManifestFile) {
	file.Checksum = e.Checksum
	file.Digests = objectio.Digests{}
	if e.digests != nil {
		file.Digests = *e.digests
	}
}

// findFile takes a ManifestFile.Path. It returns nil if the latest scan lacks that.
func (t *tracker) findFile(path string) *trackedFile {
	index, isFound := t.fileIndex.findEncodedPath(path)
	if !isFound {
		return nil
	}
	return t.files[index]
}

// observeScan ends the entries of the files that may have changed, and reports whether scan differs from the previous.
func (t *tracker) observeScan(scan *directoryScan) (hasChanges bool) {
	earlier := *t
	*t = tracker{fileIndex: scan.fileIndex, files: make([]*trackedFile, len(scan.states))}
	for index, state := range scan.states {
		path, _ := scan.fileIndex.getPath(index)
		file := earlier.findFile(path)
		if file == nil {
			file = &trackedFile{}
		}
		t.files[index] = file
		if isSameState(file.state, state) {
			if state.MayBeMapped != file.state.MayBeMapped {
				// A period has ended in which a mapping may have hidden a write.
				file.entry = nil
			}
			file.isRenumbered = (file.entry != nil) && (file.isRenumbered || state.IsRenumberedSince(file.state))
			file.isSettled = true
			file.state = state
			continue
		}
		hasChanges = hasChanges || !state.IsZero()
		file.hasGrown = !file.state.IsZero() && (state.Size > file.state.Size)
		file.state = state
		file.conclusiveAt = state.GetConclusiveTime()
		file.isSettled = false
		file.entry = nil
	}
	return hasChanges || (len(t.files) != len(earlier.files))
}

// getState returns the zero State for an unknown path.
func (t *tracker) getState(path string) localfile.State {
	file := t.findFile(path)
	if file == nil {
		return localfile.State{}
	}
	return file.state
}

// isSameState is false for an unreadable file.
func isSameState(earlier, later localfile.State) bool {
	return !earlier.IsZero() && !later.IsZero() && !later.IsChangedSince(earlier)
}

// forgetEntries ends the entry of each file that satisfies isInconclusive.
func (t *tracker) forgetEntries(isInconclusive func(*trackedFile) bool) {
	for _, file := range t.files {
		if isInconclusive(file) {
			file.entry = nil
			file.isRenumbered = false
		}
	}
}
