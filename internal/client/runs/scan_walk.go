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
	"syscall"
	"unicode/utf8"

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
	stateReader localfile.StateReader
	// mutex guards the following fields during walkRun.
	mutex sync.Mutex
	// visitFile receives the local path of each file, in no particular order.
	visitFile func(localPath string)
	fileCount int
	// manifest receives the directories and the links.
	manifest Manifest
	// problemList holds the entries that cannot be read or represented.
	problemList
}

// walkRun sorts w.manifest at its end.
func (w *directoryWalk) walkRun(ctx context.Context) error {
	subdirectories, _, err := w.readDirectory("")
	if err == nil {
		w.readers.SetLimit(scanConcurrency - 1)
		err = w.addDirectories(ctx, subdirectories)
		err = cmp.Or(err, w.readers.Wait())
	}
	w.manifest.sortEntries()
	return err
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

// subdirectory is an entry that readDirectory leaves to its caller, so that a reader has one directory open.
type subdirectory struct {
	localPath string
	entry     fs.DirEntry
}

// readDirectory adds the entries of one directory, apart from its subdirectories.
func (w *directoryWalk) readDirectory(directoryPath string) (subdirectories []subdirectory, isEmpty bool, _ error) {
	// The trailing separator keeps a FIFO that has taken the name from being opened.
	prefix := joinKey(directoryPath, "")
	directory, err := os.Open(w.getFullPath(prefix))
	if err != nil {
		return nil, true, err
	}
	defer directory.Close()
	for isEmpty = true; ; {
		entries, err := directory.ReadDir(directoryPageSize)
		isEmpty = isEmpty && (len(entries) == 0)
		slices.SortFunc(entries, func(a, b fs.DirEntry) int { return cmp.Compare(a.Name(), b.Name()) })
		w.mutex.Lock()
		for _, entry := range entries {
			localPath := prefix + entry.Name()
			switch {
			case w.exclude.matchesPath(localPath, entry.IsDir()):
			case localfile.IsReservedPath(localPath):
				w.addProblem(localPath, errReservedPath)
			case entry.IsDir():
				subdirectories = append(subdirectories, subdirectory{localPath, entry})
			default:
				w.addProblem(localPath, w.addLeaf(localPath, entry.Type()))
			}
		}
		err = cmp.Or(w.checkLimits(), err)
		w.mutex.Unlock()
		if errors.Is(err, io.EOF) {
			return subdirectories, isEmpty, nil
		}
		if err != nil {
			return subdirectories, isEmpty, err
		}
	}
}

// addDirectories passes each directory to a new reader, or reads it itself if there are enough.
func (w *directoryWalk) addDirectories(ctx context.Context, directories []subdirectory) error {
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

func (w *directoryWalk) addTree(ctx context.Context, root subdirectory) error {
	subdirectories, isEmpty, readErr := w.readDirectory(root.localPath)
	// This directory belongs to the file system, and only root can read it.
	if (root.localPath == localfile.RecoveryDirectoryName) && isEmpty {
		return nil
	}
	var directory ManifestDirectory
	directory.Path, directory.IsEscaped = encodePath(root.localPath, w.hasEntry)
	info, infoErr := root.entry.Info()
	if infoErr == nil {
		directory.recordAttributes(info.Mode(), info.ModTime())
	}
	w.mutex.Lock()
	w.addProblem(root.localPath, readErr)
	w.addProblem(root.localPath, infoErr)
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

// addLinkTarget adds a link to a regular file as that file, and any other as a link. It fails if it cannot tell which.
func (w *directoryWalk) addLinkTarget(localPath string) error {
	target, err := os.Stat(w.getFullPath(localPath))
	isDangling := errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ELOOP)
	switch {
	case (err == nil) && target.Mode().IsRegular():
		w.addFile(localPath)
		return nil
	case (err == nil) || isDangling:
		return w.addLink(localPath)
	}
	return fmt.Errorf("follow the link: %w", err)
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
