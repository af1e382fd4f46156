package runs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"time"
	"unicode/utf8"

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
	directory    string
	exclude      globSet
	followsLinks bool
}

// getFullPath does not clean the directory's path, in which ".." may follow a symbolic link.
func (r localRun) getFullPath(localPath string) string {
	if os.IsPathSeparator(r.directory[len(r.directory)-1]) {
		return r.directory + filepath.FromSlash(localPath)
	}
	return r.directory + string(filepath.Separator) + filepath.FromSlash(localPath)
}

func (r localRun) hasEntry(localPath string) bool {
	_, err := os.Lstat(r.getFullPath(localPath))
	return err == nil
}

// directoryScan describes a localRun at one time.
type directoryScan struct {
	localRun
	// manifest lacks versions, checksums and digests.
	manifest Manifest
	// states corresponds to manifest.Files.
	states []localfile.State
	// problemList holds the entries that cannot be read or represented.
	problemList
}

// scanDirectory fails only if the scan cannot be completed. The caller must check the result's problems.
func (r localRun) scanDirectory(ctx context.Context) (*directoryScan, error) {
	s := &directoryScan{localRun: r}
	entries, err := os.ReadDir(r.directory)
	if err == nil {
		err = s.addEntries(ctx, "", entries)
	}
	if err == nil {
		s.manifest.sortEntries()
		s.manifest.FormatVersion = s.manifest.selectFormatVersion()
		err = s.readStates(ctx)
	}
	for _, problem := range s.problems {
		if (err == nil) && objectio.IsDescriptorExhaustion(problem.Err) {
			err = problem.Err
		}
	}
	if err != nil {
		return nil, fmt.Errorf("read directory %s: %w", r.directory, objectio.ConvertLocalError(ctx, err))
	}
	return s, nil
}

func (s *directoryScan) addEntries(ctx context.Context, parentPath string, entries []fs.DirEntry) error {
	for _, entry := range entries {
		localPath := path.Join(parentPath, entry.Name())
		switch {
		case s.exclude.matchesPath(localPath, entry.IsDir()):
		case s.manifest.countEntries()+len(s.problems) >= maxManifestEntryCount:
			return fmt.Errorf("%w: it exceeds the limit of %d entries", objectio.ErrInvalidArgument,
				maxManifestEntryCount)
		case localfile.IsReservedPath(localPath):
			s.addProblem(localPath, errReservedPath)
		case entry.IsDir():
			err := s.addDirectory(ctx, localPath, entry)
			if err != nil {
				return err
			}
		case entry.Type().IsRegular():
			s.addFile(localPath)
		case (entry.Type() == fs.ModeSymlink) && s.followsLinks:
			s.addProblem(localPath, s.addLinkTarget(localPath))
		case entry.Type() == fs.ModeSymlink:
			s.addProblem(localPath, s.addLink(localPath))
		default:
			s.addProblem(localPath, errSpecialFile)
		}
	}
	return ctx.Err()
}

func (s *directoryScan) addFile(localPath string) {
	var file ManifestFile
	file.Path, file.IsEscaped = encodePath(localPath, s.hasEntry)
	s.manifest.Files = append(s.manifest.Files, file)
}

// addLinkTarget adds a link to a regular file as that file, and any other as a link. It fails if it cannot tell which.
func (s *directoryScan) addLinkTarget(localPath string) error {
	target, err := os.Stat(s.getFullPath(localPath))
	isDangling := errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ELOOP)
	switch {
	case (err == nil) && target.Mode().IsRegular():
		s.addFile(localPath)
		return nil
	case (err == nil) || isDangling:
		return s.addLink(localPath)
	}
	return fmt.Errorf("follow the link: %w", err)
}

func (s *directoryScan) addDirectory(ctx context.Context, localPath string, entry fs.DirEntry) error {
	entries, err := os.ReadDir(s.getFullPath(localPath))
	// This directory belongs to the file system, and only root can read it.
	if localPath == localfile.RecoveryDirectoryName && len(entries) == 0 {
		return nil
	}
	s.addProblem(localPath, err)
	var directory ManifestDirectory
	directory.Path, directory.IsEscaped = encodePath(localPath, s.hasEntry)
	info, err := entry.Info()
	s.addProblem(localPath, err)
	if err == nil {
		directory.recordAttributes(info.Mode(), info.ModTime())
	}
	s.manifest.Directories = append(s.manifest.Directories, directory)
	return s.addEntries(ctx, localPath, entries)
}

func (s *directoryScan) addLink(localPath string) error {
	target, err := os.Readlink(s.getFullPath(localPath))
	if err != nil {
		return err
	}
	link := ManifestLink{Target: filepath.ToSlash(target)}
	link.Path, link.IsEscaped = encodePath(localPath, s.hasEntry)
	if !utf8.ValidString(target) {
		link.Target = escapeText(link.Target)
		link.IsTargetEscaped = true
	}
	s.manifest.Links = append(s.manifest.Links, link)
	return nil
}

func (a *EntryAttributes) recordAttributes(mode fs.FileMode, modifiedAt time.Time) {
	unixSeconds := min(max(modifiedAt.Unix(), minModifiedUnixSeconds), maxModifiedUnixSeconds)
	a.ModifiedAt = time.Unix(unixSeconds, int64(modifiedAt.Nanosecond())).UTC()
	// Windows has no permission bits, and Go reports its files as writable by everybody.
	if runtime.GOOS != "windows" {
		a.Mode = fmt.Sprintf("%03o", mode.Perm())
	}
}

// readStates fills s.states, and the sizes and attributes of the files.
func (s *directoryScan) readStates(ctx context.Context) error {
	files := s.manifest.Files
	s.states = make([]localfile.State, len(files))
	var group errgroup.Group
	group.SetLimit(scanConcurrency)
	for start := 0; start < len(files); start += scanBatchSize {
		group.Go(func() error {
			for index := start; index < min(start+scanBatchSize, len(files)) && ctx.Err() == nil; index++ {
				localPath := files[index].GetLocalPath()
				state, err := localfile.ReadState(s.getFullPath(localPath))
				s.addProblem(localPath, err)
				s.states[index] = state
				files[index].Size = state.Size
				files[index].recordAttributes(state.Mode, state.ModifiedAt)
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// getState returns the state of the file at localPath, or the zero State if the scan has read none.
func (s *directoryScan) getState(localPath string) localfile.State {
	comparePath := func(file ManifestFile, path string) int { return cmp.Compare(file.Path, path) }
	for _, encoded := range []string{localPath, escapeText(localPath)} {
		index, isFound := slices.BinarySearchFunc(s.manifest.Files, encoded, comparePath)
		if isFound && (s.manifest.Files[index].GetLocalPath() == localPath) {
			return s.states[index]
		}
	}
	return localfile.State{}
}

// waitUntilConclusive returns once a write to any scanned file would change its timestamps.
func (s *directoryScan) waitUntilConclusive() {
	for _, state := range s.states {
		time.Sleep(time.Until(state.GetConclusiveTime()))
	}
}

// useFile calls use with a scanned file, whose reader fails with ErrFileChanged if it was written since the scan.
func (s *directoryScan) useFile(
	ctx context.Context, localPath string, digests objectio.DigestSelection, use func(*objectio.FileSource) error,
) error {
	state := s.getState(localPath)
	err := localfile.UseFile(ctx, s.getFullPath(localPath), os.O_RDONLY, func(file *os.File) error {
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
	return s.useFile(ctx, entry.GetLocalPath(), digests, func(source *objectio.FileSource) (err error) {
		entry.Checksum, err = source.ReadWhole(ctx, destination)
		entry.Digests = source.GetDigests()
		return err
	})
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
