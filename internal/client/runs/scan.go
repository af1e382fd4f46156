package runs

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/base/localfile"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// A scan reads the states of scanConcurrency batches of files at a time, to hide the latency of a network share.
const (
	scanConcurrency = 16
	scanBatchSize   = 64
)

// A recorded modification time lies in the years 1 to 9999, which JSON can encode, and after the zero time.
const (
	minModifiedUnixSeconds = -62_135_596_799
	maxModifiedUnixSeconds = 253_402_300_799
)

var (
	errSpecialFile  = errors.New("it is not a regular file, a directory or a symbolic link; remove or exclude it")
	errReservedPath = errors.New("its name is reserved for an unfinished download")
)

// localRun is a directory, with the rules that select its entries.
type localRun struct {
	// directory is not empty.
	directory string
	// An empty include covers everything.
	include, exclude globSet
	followsLinks     bool
	// onCacheWait, if set, receives the duration for which scanUntilStable is about to wait for caches to expire.
	onCacheWait func(time.Duration)
	// getEarlierState, if set, returns the zero State or one that a file has had. That may save system calls.
	getEarlierState func(path string) localfile.State
}

// getFullPath does not clean the directory's path, in which ".." may follow a symbolic link.
func (r localRun) getFullPath(localPath string) string {
	if os.IsPathSeparator(r.directory[len(r.directory)-1]) {
		return r.directory + filepath.FromSlash(localPath)
	}
	return r.directory + string(filepath.Separator) + filepath.FromSlash(localPath)
}

// getDirectoryPath ends with a separator, which keeps a FIFO that has taken the name from being opened.
func (r localRun) getDirectoryPath(localPath string) string {
	return r.getFullPath(joinKey(localPath, ""))
}

// isSelected reports whether the entry at prefix+name belongs to the run, or is a directory that may hold such entries.
// It requires that the entry's parent is selected.
func (r localRun) isSelected(prefix, name string, isDirectory bool) bool {
	if len(r.include)+len(r.exclude) == 0 {
		return true
	}
	localPath := prefix + name
	if r.exclude.matchesPath(localPath, isDirectory) {
		return false
	}
	return (len(r.include) == 0) || r.include.coversPath(localPath, isDirectory) ||
		(isDirectory && r.include.mayMatchBelow(localPath))
}

func (r localRun) hasEntry(localPath string) bool {
	_, err := os.Lstat(r.getFullPath(localPath))
	return err == nil
}

// directoryScan describes a localRun. Only scanUntilStable shows that it held all of that at one instant.
type directoryScan struct {
	localRun
	// manifest lacks versions, checksums and digests, until a publication completes its entries in place.
	manifest Manifest
	// fileIndex is that of manifest.Files. It does not read them, so they may be modified meanwhile.
	fileIndex pathIndex
	// states corresponds to manifest.Files.
	states []localfile.State
	// directories and stateReader are those of the latest directoryWalk.
	directories map[string]directoryRecord
	stateReader *localfile.StateReader
	// omitsDirectories is set if manifest is of a release that recorded none.
	omitsDirectories bool
	// problemList holds the entries that cannot be read or represented.
	problemList
}

// scanDirectory fails only if the scan cannot be completed. The caller must check the result's problems.
func (r localRun) scanDirectory(ctx context.Context) (*directoryScan, error) {
	var paths []string
	isEscaped := map[string]bool{}
	w := &directoryWalk{localRun: r, visitFile: func(localPath string) {
		encoded, needsEscaping := encodePath(localPath, r.hasEntry)
		paths = append(paths, encoded)
		if needsEscaping {
			isEscaped[encoded] = true
		}
	}}
	err := w.walkRun(ctx)
	if err != nil {
		return nil, w.convertScanError(ctx, err)
	}
	slices.Sort(paths)
	paths = slices.Compact(paths)
	s := &directoryScan{localRun: r, manifest: w.manifest, states: make([]localfile.State, len(paths))}
	s.fileIndex = newPathIndex(len(paths), func(index int) (string, bool) {
		return paths[index], isEscaped[paths[index]]
	})
	s.manifest.Files = make([]ManifestFile, len(paths))
	var indexer sync.WaitGroup
	defer indexer.Wait()
	indexer.Go(s.fileIndex.addHashTable)
	err = forEachIndex(ctx, len(paths), func(index int) {
		var earlier localfile.State
		if r.getEarlierState != nil {
			earlier = r.getEarlierState(paths[index])
		}
		s.states[index] = w.readState(earlier, s.getLocalPath(index))
		s.resetFile(index)
	})
	err = w.convertScanError(ctx, err)
	if err != nil {
		return nil, err
	}
	s.problems = w.problems
	s.directories, s.stateReader = w.directories, w.stateReader
	s.manifest.FormatVersion = s.manifest.selectFormatVersion(0)
	return s, nil
}

// resetFiles gives each entry exactly its path, and the size and the attributes of its state.
func (s *directoryScan) resetFiles() {
	for index := range s.states {
		s.resetFile(index)
	}
}

func (s *directoryScan) resetFile(index int) {
	state := &s.states[index]
	file := ManifestFile{Size: state.Size}
	file.Path, file.IsEscaped = s.fileIndex.getPath(index)
	file.recordAttributes(state.Mode, state.ModifiedAt)
	s.manifest.Files[index] = file
}

// visitAttributes yields the attributes of each entry of s.manifest that differ from its state, with their new value.
func (s *directoryScan) visitAttributes(yield func(recorded *EntryAttributes, current EntryAttributes) bool) {
	visit := func(recorded *EntryAttributes, state localfile.State) (continues bool) {
		current := *recorded
		current.recordAttributes(state.Mode, state.ModifiedAt)
		return (current == *recorded) || yield(recorded, current)
	}
	for index := range s.states {
		if !visit(&s.manifest.Files[index].EntryAttributes, s.states[index]) {
			return
		}
	}
	for index, directory := range s.manifest.Directories {
		if !visit(&s.manifest.Directories[index].EntryAttributes, s.directories[directory.GetLocalPath()].state) {
			return
		}
	}
}

func (s *directoryScan) hasStaleAttributes() bool {
	for range s.visitAttributes {
		return true
	}
	return false
}

// updateAttributes gives the entries of s.manifest the modes and times of the latest scan.
func (s *directoryScan) updateAttributes() {
	for recorded, current := range s.visitAttributes {
		*recorded = current
	}
}

// formattedModes holds EntryAttributes.Mode by its value, so that entries share the strings.
var formattedModes = sync.OnceValue(func() (modes *[fs.ModePerm + 1]string) {
	modes = new([fs.ModePerm + 1]string)
	for permissions := range modes {
		modes[permissions] = fmt.Sprintf("%03o", permissions)
	}
	return modes
})

func (a *EntryAttributes) recordAttributes(mode fs.FileMode, modifiedAt time.Time) {
	unixSeconds := min(max(modifiedAt.Unix(), minModifiedUnixSeconds), maxModifiedUnixSeconds)
	a.ModifiedAt = time.Unix(unixSeconds, int64(modifiedAt.Nanosecond())).UTC()
	// Windows has no permission bits, and Go reports its files as writable by everybody.
	if runtime.GOOS != "windows" {
		a.Mode = formattedModes()[mode.Perm()]
	}
}

// forEachIndex calls process in parallel for each index below count. It fails only if ctx ends.
func forEachIndex(ctx context.Context, count int, process func(index int)) error {
	var group errgroup.Group
	group.SetLimit(scanConcurrency)
	for start := 0; (start < count) && (ctx.Err() == nil); start += scanBatchSize {
		group.Go(func() error {
			for index := start; index < min(start+scanBatchSize, count) && ctx.Err() == nil; index++ {
				process(index)
			}
			return nil
		})
	}
	_ = group.Wait()
	return ctx.Err()
}

// getState returns the state of the file at localPath, or the zero State if the scan has read none.
func (s *directoryScan) getState(localPath string) localfile.State {
	index, isFound := s.fileIndex.findIndex(localPath)
	if !isFound {
		return localfile.State{}
	}
	return s.states[index]
}

// useFile calls use with a scanned file, whose reader fails with ErrFileChanged if it was written since the scan.
func (s *directoryScan) useFile(
	ctx context.Context, localPath string, digests objectio.DigestSelection, use func(*objectio.FileSource) error,
) error {
	state := s.getState(localPath)
	err := localfile.UseSource(ctx, s.getFullPath(localPath), func(file *os.File) error {
		return use(objectio.NewScannedFileSource(file, state, digests))
	})
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", objectio.ErrFileChanged, err)
	}
	return objectio.ConvertLocalError(ctx, err)
}

// readFile fills destination with a scanned file, and sets the checksum and the selected digests of its entry.
func (s *directoryScan) readFile(
	ctx context.Context, entry *ManifestFile, digests objectio.DigestSelection, destination []byte,
) error {
	localPath := entry.GetLocalPath()
	if s.readSettledFile(ctx, s.getState(localPath), entry, digests, destination) {
		return nil
	}
	return s.useFile(ctx, localPath, digests, func(source *objectio.FileSource) (err error) {
		entry.Checksum, err = source.ReadWhole(ctx, destination)
		entry.Digests = source.GetDigests()
		return err
	})
}

// readSettledFile is readFile for a file that still has state, if a stat can show that.
func (r localRun) readSettledFile(
	ctx context.Context, state localfile.State, entry *ManifestFile, digests objectio.DigestSelection,
	destination []byte,
) (isRead bool) {
	if (ctx.Err() != nil) || !state.ReadIfUnwritten(r.getFullPath(entry.GetLocalPath()), destination) {
		return false
	}
	digester := objectio.NewDigester(digests)
	_, _ = digester.Write(destination) // It never fails.
	entry.Checksum, entry.Digests = xxh3.Hash128(destination).Bytes(), digester.GetDigests()
	return true
}

// describeFile reads a scanned file, and returns entry with that file's size, checksum and selected digests.
// If the size differs from that of entry, it reads nothing, and returns only that size.
func (s *directoryScan) describeFile(
	ctx context.Context, entry ManifestFile, digests objectio.DigestSelection,
) (ManifestFile, error) {
	err := s.useFile(ctx, entry.GetLocalPath(), digests, func(source *objectio.FileSource) (err error) {
		if source.GetInitialSize() != entry.Size {
			entry = ManifestFile{Size: source.GetInitialSize()}
			return nil
		}
		entry.Checksum, err = objectio.ComputeChecksum(ctx, source)
		if err != nil {
			return err
		}
		entry.Digests = source.GetDigests()
		return source.VerifyUnchanged(ctx, entry.Checksum)
	})
	return entry, err
}
