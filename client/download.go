package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"syscall"

	"golang.org/x/sync/errgroup"
)

// DownloadOptions are the options of Download.
type DownloadOptions struct {
	// Wait makes Download wait until the manifest exists.
	Wait bool
	// Concurrency and Progress are as in PublishOptions.
	Concurrency int
	Progress    func(Progress)
}

// Download creates directory with exactly the versions that PREFIX/manifest.json
// names, or fails with an error that names the file. The directory appears
// complete or not at all. It must not exist, or be empty.
func (c *Client) Download(ctx context.Context, bucket, prefix, directory string, options DownloadOptions) (RunInfo, error) {
	run, err := c.downloadRun(ctx, bucket, prefix, directory, options)
	if err != nil {
		return RunInfo{}, wrapError("download", bucket, prefix, err)
	}
	run.TransferredCount = len(run.Manifest.Files)
	return run, nil
}

func (c *Client) downloadRun(ctx context.Context, bucket, prefix, directory string, options DownloadOptions) (RunInfo, error) {
	if entries, err := os.ReadDir(directory); len(entries) > 0 {
		return RunInfo{}, fmt.Errorf("%w: directory %s is not empty", ErrInvalidArgument, directory)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return RunInfo{}, err
	}
	if options.Wait {
		if _, err := c.Wait(ctx, bucket, joinKey(prefix, ManifestName), 0); err != nil {
			return RunInfo{}, err
		}
	}
	run, err := c.readManifest(ctx, bucket, prefix)
	if err != nil {
		return RunInfo{}, err
	}
	return run, createDirectoryAtomically(directory, run.Manifest.Files, func(root *os.Root) error {
		return processFiles(ctx, run.Manifest.Files, options.Concurrency, options.Progress, func(ctx context.Context, file *ManifestFile, addBytes func(int64)) error {
			key := joinKey(prefix, file.Path)
			return wrapError("download", bucket, key, c.downloadFile(ctx, bucket, key, root, file, addBytes))
		})
	})
}

// createDirectoryAtomically builds the subdirectories of files in a temporary
// sibling of directory, calls writeFiles, and renames the sibling once it is durable.
func createDirectoryAtomically(directory string, files []ManifestFile, writeFiles func(*os.Root) error) error {
	if resolved, err := filepath.EvalSymlinks(directory); err == nil {
		directory = resolved
	}
	directory, err := filepath.Abs(directory)
	if err != nil {
		return err
	}
	temporary := filepath.Join(filepath.Dir(directory), ".cpstore-download-"+rand.Text())
	if err := os.MkdirAll(temporary, 0o777); err != nil {
		return err
	}
	defer os.RemoveAll(temporary)
	root, err := os.OpenRoot(temporary)
	if err != nil {
		return err
	}
	defer root.Close()

	subdirectories := map[string]bool{".": true}
	for _, file := range files {
		for parent := path.Dir(file.Path); !subdirectories[parent]; parent = path.Dir(parent) {
			subdirectories[parent] = true
			if err := root.MkdirAll(parent, 0o777); err != nil {
				return err
			}
		}
	}
	if err := writeFiles(root); err != nil {
		return err
	}
	// Syncing many small files while others are still being created takes twice as long.
	var syncs errgroup.Group
	syncs.SetLimit(defaultRunConcurrency)
	for _, file := range files {
		syncs.Go(func() error { return syncAndClose(root.Open(file.Path)) })
	}
	for subdirectory := range subdirectories {
		syncs.Go(func() error { return syncAndClose(root.Open(subdirectory)) })
	}
	if err := syncs.Wait(); err != nil {
		return err
	}
	// Unlike os.Rename, the system call replaces an empty directory.
	if err := syscall.Rename(temporary, directory); err != nil {
		return &os.LinkError{Op: "rename", Old: temporary, New: directory, Err: err}
	}
	return syncAndClose(os.Open(filepath.Dir(directory)))
}

func syncAndClose(file *os.File, err error) error {
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (c *Client) downloadFile(ctx context.Context, bucket, key string, root *os.Root, file *ManifestFile, addBytes func(int64)) error {
	reader, err := c.Get(ctx, bucket, key, GetOptions{})
	if errors.Is(err, ErrNotFound) {
		return fmt.Errorf("%w: version %d was deleted: %w", ErrVersionChanged, file.Version, ErrNotFound)
	} else if err != nil {
		return err
	}
	defer reader.Close()
	if info := reader.Info(); info.Version != file.Version || info.Size != file.Size || info.Checksum != file.Checksum {
		return fmt.Errorf("%w: it has version %d, size %d and checksum %s, expected %d, %d and %s",
			ErrVersionChanged, info.Version, info.Size, info.Checksum, file.Version, file.Size, file.Checksum)
	}
	output, err := root.OpenFile(file.Path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	return cmp.Or(copyToFile(output, reader, addBytes), output.Close())
}
