package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// PublishOptions are the options of Publish.
type PublishOptions struct {
	// Concurrency is the number of small files in flight. 0 selects the default.
	Concurrency int
	// Progress is never called concurrently.
	Progress func(Progress)
}

// publication is the state of one Publish call.
type publication struct {
	client                    *Client
	directory, bucket, prefix string
	options                   PublishOptions
	files                     []ManifestFile
	uploadedCount             atomic.Int64
}

// Publish stores each file under directory as PREFIX/PATH, and then commits
// PREFIX/manifest.json. Repeating it resumes an interrupted call, and changes
// nothing after a successful one. It needs read and write grants.
//
// Publish never overwrites an object. If the prefix holds other content, or a
// manifest of other files, it fails with ErrPreconditionFailed.
func (c *Client) Publish(ctx context.Context, directory, bucket, prefix string, options PublishOptions) (RunInfo, error) {
	p := &publication{client: c, directory: directory, bucket: bucket, prefix: prefix, options: options}
	run, err := p.run(ctx)
	if err != nil {
		return RunInfo{}, wrapError("publish", bucket, prefix, err)
	}
	run.TransferredCount = int(p.uploadedCount.Load())
	return run, nil
}

func (p *publication) run(ctx context.Context) (RunInfo, error) {
	if err := p.findFiles(); err != nil {
		return RunInfo{}, err
	}
	published, err := p.client.readManifest(ctx, p.bucket, p.prefix)
	if err == nil {
		return published, p.compareFiles(ctx, published.Manifest)
	} else if !errors.Is(err, ErrNotFound) {
		return RunInfo{}, err
	}
	if err := processFiles(ctx, p.files, p.options.Concurrency, p.options.Progress, p.storeFile); err != nil {
		return RunInfo{}, err
	}
	return p.commitManifest(ctx)
}

// findFiles lists the regular files, and the symbolic links to regular files.
func (p *publication) findFiles() error {
	p.files = []ManifestFile{}
	err := fs.WalkDir(os.DirFS(p.directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := os.Stat(p.getLocalPath(path))
		switch {
		case err != nil:
			return err
		case !info.Mode().IsRegular():
			return fmt.Errorf("%w: %s is not a regular file", ErrInvalidArgument, path)
		case path == ManifestName:
			return fmt.Errorf("%w: the name %s is reserved for the run's manifest", ErrInvalidArgument, path)
		}
		if err := protocol.ValidateKey(joinKey(p.prefix, path)); err != nil {
			return fmt.Errorf("%q: %w", path, convertInvalid(err))
		}
		p.files = append(p.files, ManifestFile{Path: path, Size: info.Size()})
		return nil
	})
	if err != nil {
		return fmt.Errorf("read directory %s: %w", p.directory, err)
	}
	slices.SortFunc(p.files, func(a, b ManifestFile) int { return cmp.Compare(a.Path, b.Path) })
	return nil
}

func (p *publication) getLocalPath(path string) string {
	return filepath.Join(p.directory, filepath.FromSlash(path))
}

// storeFile uploads a file if its key is absent, accepts an object with the same
// content, and completes the file's entry. A differing object may belong to a
// manifest that another publisher is about to commit, so it is never replaced.
func (p *publication) storeFile(ctx context.Context, file *ManifestFile, addBytes func(int64)) error {
	key := joinKey(p.prefix, file.Path)
	info, err := p.client.Stat(ctx, p.bucket, key)
	isUploaded := false
	if errors.Is(err, ErrNotFound) {
		info, err = p.client.PutFile(ctx, p.bucket, key, p.getLocalPath(file.Path), PutOptions{Condition: Condition{IfAbsent: true}, Progress: addBytes})
		isUploaded = err == nil
		if failure, _ := errors.AsType[*Error](err); errors.Is(err, ErrPreconditionFailed) && failure.CurrentVersion != 0 {
			info, err = p.client.Stat(ctx, p.bucket, key)
		}
	}
	if err != nil {
		return err
	}
	file.Version, file.Size, file.Checksum = info.Version, info.Size, info.Checksum
	if !isUploaded {
		return p.compareFile(ctx, *file)
	}
	p.uploadedCount.Add(1)
	return nil
}

// compareFile checks that a local file has the content of the stored one.
func (p *publication) compareFile(ctx context.Context, stored ManifestFile) error {
	source, err := openFileSource(p.getLocalPath(stored.Path))
	if err != nil {
		return err
	}
	defer source.file.Close()
	if source.initial.Size() == stored.Size {
		hasher := xxh3.New()
		for err == nil {
			if _, err = io.CopyN(hasher, source, maxStripeBytes); err == nil {
				err = convertError(ctx, ctx.Err(), ErrUnavailable)
			}
		}
		if !errors.Is(err, io.EOF) {
			return err
		}
		if hasher.Sum128().Bytes() == stored.Checksum {
			return nil
		}
	}
	err = fmt.Errorf("%w: the key holds other content than %s; publish under a new prefix", ErrPreconditionFailed, source.file.Name())
	return &Error{Operation: "publish", Bucket: p.bucket, Key: joinKey(p.prefix, stored.Path), CurrentVersion: stored.Version, Err: err}
}

// compareFiles checks that the directory holds exactly the files of a published manifest.
func (p *publication) compareFiles(ctx context.Context, published Manifest) error {
	if err := p.comparePaths(published); err != nil {
		return err
	}
	return processFiles(ctx, published.Files, p.options.Concurrency, p.options.Progress, func(ctx context.Context, file *ManifestFile, _ func(int64)) error {
		return p.compareFile(ctx, *file)
	})
}

func (p *publication) comparePaths(published Manifest) error {
	local, stored := p.files, published.Files
	for len(local) > 0 && len(stored) > 0 && local[0].Path == stored[0].Path {
		local, stored = local[1:], stored[1:]
	}
	switch {
	case len(local) > 0 && (len(stored) == 0 || local[0].Path < stored[0].Path):
		return fmt.Errorf("%w: the prefix is already published, without %q", ErrPreconditionFailed, local[0].Path)
	case len(stored) > 0:
		return fmt.Errorf("%w: the prefix is already published, with %q, which %s lacks", ErrPreconditionFailed, stored[0].Path, p.directory)
	}
	return nil
}

func (p *publication) commitManifest(ctx context.Context) (RunInfo, error) {
	manifest := Manifest{FormatVersion: manifestFormatVersion, Files: p.files}
	encoded, err := json.Marshal(manifest)
	if err != nil {
		return RunInfo{}, err
	}
	if encoded = append(encoded, '\n'); len(encoded) > maxManifestBytes {
		return RunInfo{}, fmt.Errorf("%w: the manifest of %d files has %d bytes, the limit is %d", ErrInvalidArgument, len(p.files), len(encoded), maxManifestBytes)
	}
	options := PutOptions{Condition: Condition{IfAbsent: true}, SystemMetadata: map[string]string{"Content-Type": "application/json"}}
	info, putErr := p.client.Put(ctx, p.bucket, joinKey(p.prefix, ManifestName), bytes.NewReader(encoded), options)
	if !errors.Is(putErr, ErrPreconditionFailed) {
		return newRunInfo(manifest, info), putErr
	}
	// Another publisher was first. That is a success if it published the same versions.
	published, err := p.client.readManifest(ctx, p.bucket, p.prefix)
	if errors.Is(err, ErrNotFound) || err == nil && !slices.Equal(published.Manifest.Files, p.files) {
		return RunInfo{}, putErr
	}
	return published, err
}
