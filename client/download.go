package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/base/localfile"
)

// DownloadOptions are the options of Download.
type DownloadOptions struct {
	// Wait makes Download wait until the manifest exists.
	Wait bool
	// Concurrency and Progress are as in PublishOptions.
	Concurrency int
	Progress    func(Progress)
}

// Download fills directory with exactly the content that PREFIX/manifest.json describes,
// or fails with an error that names the file, and leaves nothing.
//
// The directory must be absent or empty. An absent one appears atomically. An existing one keeps
// its inode and its access rights, and receives its entries once all of them are complete and durable.
func (c *Client) Download(
	ctx context.Context, bucket, prefix, directory string, options DownloadOptions,
) (RunInfo, error) {
	run, err := c.downloadRun(admission.WithClosedLoop(ctx), bucket, prefix, directory, options)
	if err != nil {
		return RunInfo{}, wrapError("download", bucket, prefix, convertLocalError(ctx, err))
	}
	run.TransferredCount = len(run.Manifest.Files)
	return run, nil
}

func (c *Client) downloadRun(
	ctx context.Context, bucket, prefix, directory string, options DownloadOptions,
) (RunInfo, error) {
	if err := localfile.CheckEmpty(directory); err != nil {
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
	return run, localfile.WriteDirectory(directory, func(tree *localfile.Tree) error {
		downloadFile := func(ctx context.Context, file *ManifestFile, addBytes func(int64)) error {
			key := joinKey(prefix, file.Path)
			return wrapError("download", bucket, key, c.downloadFile(ctx, bucket, key, tree, *file, addBytes))
		}
		return processFiles(ctx, run.Manifest.Files, options.Concurrency, options.Progress, downloadFile)
	})
}

// downloadFile creates nothing before it has found the object, so a manifest alone cannot fill a disk with directories.
func (c *Client) downloadFile(
	ctx context.Context, bucket, key string, tree *localfile.Tree, file ManifestFile, addBytes func(int64),
) error {
	content, err := c.openRunFile(ctx, bucket, key, file)
	if errors.Is(err, ErrNotFound) {
		return fmt.Errorf("%w: version %d was deleted: %w", ErrVersionChanged, file.Version, ErrNotFound)
	}
	if err != nil {
		return err
	}
	defer content.reader.Close()
	return tree.WriteFile(file.Path, func(output *os.File) error { return copyToFile(output, content, addBytes) })
}

// runFileReader reads an object, of any version, that must have the content of a manifest entry.
// A difference is ErrVersionChanged, from openRunFile or at the end of WriteTo.
type runFileReader struct {
	reader   *Reader
	expected ManifestFile
}

func (c *Client) openRunFile(ctx context.Context, bucket, key string, expected ManifestFile) (runFileReader, error) {
	reader, err := c.Get(ctx, bucket, key, GetOptions{})
	if err != nil {
		return runFileReader{}, err
	}
	content := runFileReader{reader: reader, expected: expected}
	info := reader.Info()
	if info.Size != expected.Size || (info.PartCount == 0 && info.Checksum != expected.Checksum) {
		_ = reader.Close()
		return runFileReader{}, content.newMismatchError(info.Checksum)
	}
	return content, nil
}

func (r runFileReader) WriteTo(writer io.Writer) (int64, error) {
	if r.reader.Info().Checksum == r.expected.Checksum {
		return r.reader.WriteTo(writer)
	}
	// The checksum of a multipart object, such as an S3 tool's copy, is not that of its content.
	hasher := xxh3.New()
	writtenCount, err := r.reader.WriteTo(io.MultiWriter(writer, hasher))
	checksum := Checksum(hasher.Sum128().Bytes())
	if err == nil && checksum != r.expected.Checksum {
		err = r.newMismatchError(checksum)
	}
	return writtenCount, err
}

func (r runFileReader) newMismatchError(checksum Checksum) error {
	info := r.reader.Info()
	return fmt.Errorf("%w: version %d has size %d and checksum %s, expected %d and %s",
		ErrVersionChanged, info.Version, info.Size, checksum, r.expected.Size, r.expected.Checksum)
}
