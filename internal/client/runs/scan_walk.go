package runs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"unicode/utf8"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/base/localfile"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// directoryPageSize bounds the entries of one directory in memory.
const directoryPageSize = 1 << 13

// directoryWalk lists the entries of a localRun, and opens no file.
type directoryWalk struct {
	localRun
	// readers bounds the directories that are read concurrently.
	readers     errgroup.Group
	stateReader *localfile.StateReader
	// mutex guards the following fields during walkRun.
	mutex sync.Mutex
	// visitFile receives the local path of each file, in no particular order.
	visitFile func(localPath string)
	fileCount int
	// manifest receives the directories and the links.
	manifest Manifest
	// directories has each directory that could be read by its local path, which is "" for the run's own.
	directories map[string]directoryRecord
	// problemList holds the entries that cannot be read or represented.
	problemList
}

// directoryRecord is an observation of one directory.
type directoryRecord struct {
	// digest is that of listDirectory.
	digest uint64
	// state was read after the listing.
	state localfile.State
}

// walkRun sorts w.manifest at its end. A listing omits or repeats the entries that change during it, so visitFile may
// receive a path twice, and only scanUntilStable proves the result complete.
func (w *directoryWalk) walkRun(ctx context.Context) error {
	w.directories, w.stateReader = map[string]directoryRecord{}, &localfile.StateReader{}
	subdirectories, _, err := w.readDirectory("")
	if err == nil {
		w.readers.SetLimit(scanConcurrency - 1)
		err = w.addDirectories(ctx, subdirectories)
		err = cmp.Or(err, w.readers.Wait())
	}
	w.manifest.sortEntries()
	w.manifest.Files = removeRepeatedEntries(w.manifest.Files)
	w.manifest.Directories = removeRepeatedEntries(w.manifest.Directories)
	w.manifest.Links = removeRepeatedEntries(w.manifest.Links)
	return err
}

func removeRepeatedEntries[Entry manifestEntry](sorted []Entry) []Entry {
	return slices.CompactFunc(sorted, func(a, b Entry) bool { return a.getEncodedPath() == b.getEncodedPath() })
}

// convertScanError also fails if a problem is the lack of a file descriptor.
func (w *directoryWalk) convertScanError(ctx context.Context, err error) error {
	for _, problem := range w.problems {
		if (err == nil) && objectio.IsDescriptorExhaustion(problem.Err) {
			err = problem.Err
		}
	}
	if err != nil {
		return fmt.Errorf("read directory %s: %w", w.directory, objectio.ConvertLocalError(ctx, err))
	}
	return nil
}

func (w *directoryWalk) checkLimits() error {
	err := checkEntryCounts(w.fileCount, len(w.manifest.Directories)+len(w.manifest.Links)+len(w.problems))
	if err != nil {
		return fmt.Errorf("%w: %w", objectio.ErrInvalidArgument, err)
	}
	return nil
}

// listDirectory passes the selected entries of one directory to visitPage, until that fails. digest covers their
// names, types and link targets, in any order. isEmpty also considers the entries that are not selected.
func (r localRun) listDirectory(
	directoryPath string, visitPage func([]fs.DirEntry) error,
) (digest uint64, isEmpty bool, _ error) {
	directory, err := os.Open(r.getDirectoryPath(directoryPath))
	if err != nil {
		return 0, true, err
	}
	defer directory.Close()
	prefix := joinKey(directoryPath, "")
	for isEmpty = true; err == nil; {
		var entries []fs.DirEntry
		entries, err = directory.ReadDir(directoryPageSize)
		isEmpty = isEmpty && (len(entries) == 0)
		if r.followsLinks {
			r.followDirectoryLinks(prefix, entries)
		}
		entries = slices.DeleteFunc(entries, func(entry fs.DirEntry) bool {
			return !r.isSelected(prefix, entry.Name(), entry.IsDir())
		})
		for _, entry := range entries {
			text := entry.Name()
			if entry.Type() == fs.ModeSymlink {
				target, _ := os.Readlink(r.getFullPath(prefix + text)) // The target is empty after an error.
				text += "/" + target
			}
			digest += xxh3.HashStringSeed(text, uint64(entry.Type()))
		}
		err = cmp.Or(visitPage(entries), err)
	}
	if errors.Is(err, io.EOF) {
		return digest, isEmpty, nil
	}
	return 0, isEmpty, err
}

// readDirectory adds the entries of one directory. It leaves the local paths of the subdirectories to its caller,
// so that a reader has one directory open.
func (w *directoryWalk) readDirectory(directoryPath string) (subdirectories []string, isEmpty bool, err error) {
	prefix := joinKey(directoryPath, "")
	var record directoryRecord
	record.digest, isEmpty, err = w.listDirectory(directoryPath, func(entries []fs.DirEntry) error {
		slices.SortFunc(entries, func(a, b fs.DirEntry) int { return cmp.Compare(a.Name(), b.Name()) })
		w.mutex.Lock()
		defer w.mutex.Unlock()
		for _, entry := range entries {
			localPath := prefix + entry.Name()
			switch {
			case localfile.IsReservedPath(localPath):
				w.addProblem(localPath, errReservedPath)
			case entry.IsDir():
				subdirectories = append(subdirectories, localPath)
			default:
				w.addProblem(localPath, w.addLeaf(localPath, entry.Type()))
			}
		}
		return w.checkLimits()
	})
	if err == nil {
		record.state, err = w.stateReader.ReadDirectoryState(w.getDirectoryPath(directoryPath))
	}
	if err == nil {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.directories[directoryPath] = record
	}
	return subdirectories, isEmpty, err
}

// addDirectories passes each directory to a new reader, or reads it itself if there are enough.
func (w *directoryWalk) addDirectories(ctx context.Context, directories []string) error {
	for _, next := range directories {
		if w.readers.TryGo(func() error { return w.addTree(ctx, next) }) {
			continue
		}
		err := w.addTree(ctx, next)
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (w *directoryWalk) addTree(ctx context.Context, localPath string) error {
	subdirectories, isEmpty, readErr := w.readDirectory(localPath)
	// This directory belongs to the file system, and only root can read it.
	if (localPath == localfile.RecoveryDirectoryName) && isEmpty {
		return nil
	}
	var directory ManifestDirectory
	directory.Path, directory.IsEscaped = encodePath(localPath, w.hasEntry)
	w.mutex.Lock()
	w.addProblem(localPath, readErr)
	state := w.directories[localPath].state
	directory.recordAttributes(state.Mode, state.ModifiedAt)
	w.manifest.Directories = append(w.manifest.Directories, directory)
	err := cmp.Or(w.checkLimits(), ctx.Err())
	w.mutex.Unlock()
	if err != nil {
		return err
	}
	return w.addDirectories(ctx, subdirectories)
}

// addLeaf adds an entry that is no directory.
func (w *directoryWalk) addLeaf(localPath string, fileType fs.FileMode) error {
	switch {
	case fileType.IsRegular():
		w.addFile(localPath)
		return nil
	case (fileType == fs.ModeSymlink) && w.followsLinks:
		return w.addLinkTarget(localPath)
	case fileType == fs.ModeSymlink:
		return w.addLink(localPath)
	}
	return errSpecialFile
}

func (w *directoryWalk) addFile(localPath string) {
	w.fileCount++
	w.visitFile(localPath)
}

// readState returns the zero State after it has added a problem. earlier may be zero. It is safe for concurrent use.
func (w *directoryWalk) readState(earlier localfile.State, localPath string) localfile.State {
	state, err := w.stateReader.ReadNextState(w.getFullPath(localPath), earlier)
	w.addProblem(localPath, err)
	return state
}

func (w *directoryWalk) addLink(localPath string) error {
	target, err := os.Readlink(w.getFullPath(localPath))
	if err != nil {
		return err
	}
	link := ManifestLink{Target: filepath.ToSlash(target)}
	link.Path, link.IsEscaped = encodePath(localPath, w.hasEntry)
	if !utf8.ValidString(target) {
		link.Target = escapeText(link.Target)
		link.IsTargetEscaped = true
	}
	w.manifest.Links = append(w.manifest.Links, link)
	return nil
}
