package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/base/localfile"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A scan reads the states of scanConcurrency batches of files at a time, to hide the latency of a network share.
const (
	scanConcurrency = 16
	scanBatchSize   = 64
)

// scannedFile is a file of the directory that is being published.
type scannedFile struct {
	// path is as in ManifestFile.
	path  string
	state localfile.State
}

// getLocalPath does not clean the directory's path, in which ".." may follow a symbolic link.
func (p *publication) getLocalPath(path string) string {
	if os.IsPathSeparator(p.directory[len(p.directory)-1]) {
		return p.directory + filepath.FromSlash(path)
	}
	return p.directory + string(filepath.Separator) + filepath.FromSlash(path)
}

// scanDirectory returns the regular files, and the symbolic links to regular files, sorted by path.
func (p *publication) scanDirectory(ctx context.Context) ([]scannedFile, error) {
	files, err := p.listFiles(ctx)
	if err == nil {
		err = p.readStates(ctx, files)
	}
	if err != nil {
		return nil, fmt.Errorf("read directory %s: %w", p.directory, convertLocalError(ctx, err))
	}
	slices.SortFunc(files, func(a, b scannedFile) int { return cmp.Compare(a.path, b.path) })
	return files, nil
}

// listFiles stops at the first file that might not fit into the manifest.
func (p *publication) listFiles(ctx context.Context) ([]scannedFile, error) {
	var files []scannedFile
	manifestBytes := emptyManifestBytes
	err := fs.WalkDir(os.DirFS(p.directory), ".", func(path string, entry fs.DirEntry, err error) error {
		err = cmp.Or(err, ctx.Err())
		if err != nil || entry.IsDir() {
			return err
		}
		if err := p.validateFile(path, entry); err != nil {
			return err
		}
		manifestBytes += computeMaxEntryBytes(path)
		if manifestBytes > maxManifestBytes {
			return fmt.Errorf("%w: the manifest's limit of %d bytes is reached after %d files; publish fewer per run",
				ErrInvalidArgument, maxManifestBytes, len(files))
		}
		files = append(files, scannedFile{path: path})
		return nil
	})
	return files, err
}

func (p *publication) validateFile(path string, entry fs.DirEntry) error {
	if !entry.Type().IsRegular() {
		target, err := os.Stat(p.getLocalPath(path))
		if err != nil {
			return err
		}
		if !target.Mode().IsRegular() {
			return fmt.Errorf("%w: %s is not a regular file", ErrInvalidArgument, path)
		}
	}
	if path == ManifestName {
		return fmt.Errorf("%w: the name %s is reserved for the run's manifest", ErrInvalidArgument, path)
	}
	if err := protocol.ValidateKey(joinKey(p.prefix, path)); err != nil {
		return fmt.Errorf("%q: %w", path, convertInvalid(err))
	}
	return nil
}

func (p *publication) readStates(parent context.Context, files []scannedFile) error {
	group, ctx := errgroup.WithContext(parent)
	group.SetLimit(scanConcurrency)
	for batch := range slices.Chunk(files, scanBatchSize) {
		group.Go(func() error {
			for index := 0; index < len(batch) && ctx.Err() == nil; index++ {
				state, err := localfile.ReadState(p.getLocalPath(batch[index].path))
				if err != nil {
					return err
				}
				batch[index].state = state
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// waitUntilScanIsConclusive returns once a write to any scanned file would change its timestamps.
func (p *publication) waitUntilScanIsConclusive() {
	for _, file := range p.scanned {
		time.Sleep(time.Until(file.state.GetConclusiveTime()))
	}
}

// verifyDirectory fails with ErrFileChanged unless the directory still holds exactly p.files. It
// compares the content of each file whose state is inconclusive. That takes time, so it then scans again.
func (p *publication) verifyDirectory(ctx context.Context) error {
	const maxScanCount = 3
	var uncertainFiles []ManifestFile
	for scanIndex := range maxScanCount {
		var err error
		uncertainFiles, err = p.rescanDirectory(ctx, scanIndex == 0)
		if err != nil || len(uncertainFiles) == 0 {
			return err
		}
		err = processFiles(ctx, uncertainFiles, p.options.Concurrency, nil, p.verifyContent)
		if err != nil {
			return err
		}
	}
	return newFileChangedError(p.getLocalPath(uncertainFiles[0].Path))
}

func (p *publication) verifyContent(ctx context.Context, file *ManifestFile, _ func(int64)) error {
	isEqual, err := hasFileContent(ctx, p.getLocalPath(file.Path), *file)
	if err == nil && !isEqual {
		return newFileChangedError(p.getLocalPath(file.Path))
	}
	return err
}

// rescanDirectory updates p.scanned, and returns the files of which only the change time differs.
// With includesMapped, it also returns those that may have been written through a mapping.
func (p *publication) rescanDirectory(ctx context.Context, includesMapped bool) ([]ManifestFile, error) {
	current, err := p.scanDirectory(ctx)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", ErrFileChanged, err)
	}
	if err != nil {
		return nil, err
	}
	addedPath, removedPath := findPathDifference(current, p.files)
	switch {
	case addedPath != "":
		return nil, fmt.Errorf("%w: %s was added", ErrFileChanged, p.getLocalPath(addedPath))
	case removedPath != "":
		return nil, fmt.Errorf("%w: %s was removed", ErrFileChanged, p.getLocalPath(removedPath))
	}
	var uncertainFiles []ManifestFile
	for index, file := range current {
		earlier := p.scanned[index].state
		if file.state.IsModifiedSince(earlier) {
			return nil, newFileChangedError(p.getLocalPath(file.path))
		}
		if file.state.IsInodeChangedSince(earlier) || (includesMapped && earlier.MayBeMapped) {
			uncertainFiles = append(uncertainFiles, p.files[index])
		}
	}
	p.scanned = current
	return uncertainFiles, nil
}

// findPathDifference returns the first path that only one of two sorted lists has. The other result is empty.
func findPathDifference(local []scannedFile, listed []ManifestFile) (onlyLocal, onlyListed string) {
	for len(local) > 0 && len(listed) > 0 && local[0].path == listed[0].Path {
		local = local[1:]
		listed = listed[1:]
	}
	switch {
	case len(local) > 0 && (len(listed) == 0 || local[0].path < listed[0].Path):
		return local[0].path, ""
	case len(listed) > 0:
		return "", listed[0].Path
	}
	return "", ""
}
