package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"
)

// modificationTimeResolution exceeds the interval at which Linux advances file timestamps.
const modificationTimeResolution = 20 * time.Millisecond

// backgroundSyncBytes is the least that is written to a file between two background syncs.
const backgroundSyncBytes = 64 << 20

// fileSource fails at the end of a regular file whose size or modification time has changed since it was opened.
type fileSource struct {
	file    *os.File
	initial fs.FileInfo
}

func openFileSource(path string) (*fileSource, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	// A write within the same clock tick as the previous one would leave the timestamp unchanged.
	if age := time.Since(info.ModTime()); info.Mode().IsRegular() && age >= 0 && age < modificationTimeResolution {
		time.Sleep(modificationTimeResolution - age)
	}
	return &fileSource{file, info}, nil
}

func (s *fileSource) Read(destination []byte) (int, error) {
	readCount, err := s.file.Read(destination)
	if !errors.Is(err, io.EOF) || !s.initial.Mode().IsRegular() {
		return readCount, err
	}
	final, err := s.file.Stat()
	if err != nil {
		return readCount, err
	}
	if final.Size() != s.initial.Size() || !final.ModTime().Equal(s.initial.ModTime()) {
		return readCount, fmt.Errorf("%s: %w", s.file.Name(), ErrFileChanged)
	}
	return readCount, io.EOF
}

func (s *fileSource) Seek(offset int64, whence int) (int64, error) {
	return s.file.Seek(offset, whence)
}

// PutFile is Put from a file. It fails with ErrFileChanged, and commits nothing,
// if the file's size or modification time changes while it is read.
func (c *Client) PutFile(ctx context.Context, bucket, key, path string, options PutOptions) (ObjectInfo, error) {
	source, err := openFileSource(path)
	if err != nil {
		return ObjectInfo{}, wrapError("put", bucket, key, err)
	}
	defer source.file.Close()
	isSizeFromFile := options.Size <= 0 && source.initial.Mode().IsRegular()
	if isSizeFromFile {
		options.Size = source.initial.Size()
	}
	info, err := c.Put(ctx, bucket, key, source, options)
	if isSizeFromFile && errors.Is(err, ErrSourceSize) {
		err = wrapError("put", bucket, key, fmt.Errorf("%s: %w", path, ErrFileChanged))
	}
	return info, err
}

// GetFile writes an object, or a range of it, to a temporary file, and renames that
// to path, so a failure leaves no partial file. A device or a pipe is written directly.
func (c *Client) GetFile(ctx context.Context, bucket, key, path string, options GetOptions) (ObjectInfo, error) {
	reader, err := c.Get(ctx, bucket, key, options)
	if err != nil {
		return ObjectInfo{}, err
	}
	defer reader.Close()
	if err := writeFile(path, reader, options.Progress); err != nil {
		return ObjectInfo{}, wrapError("get", bucket, key, err)
	}
	return reader.Info(), nil
}

func writeFile(path string, reader *Reader, progress func(int64)) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		defer file.Close()
		_, err = reader.WriteTo(progressWriter{file, progress})
		return err
	}
	// Renaming onto a symbolic link would replace the link instead of its target.
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		path = resolved
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o666), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	if err := copyToFile(file.File, reader, progress); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}

// copyToFile overlaps the device's writes with the transfer, so that the caller's final sync has little left to do.
func copyToFile(file *os.File, reader *Reader, progress func(int64)) error {
	var syncs errgroup.Group
	syncs.SetLimit(1)
	var unsyncedBytes int64
	_, err := reader.WriteTo(progressWriter{file, func(byteCount int64) {
		if unsyncedBytes += byteCount; unsyncedBytes >= backgroundSyncBytes && syncs.TryGo(file.Sync) {
			unsyncedBytes = 0
		}
		reportProgress(progress, int(byteCount))
	}})
	// Linux reports a write-back error only once, so a later sync would succeed.
	return cmp.Or(err, syncs.Wait())
}

type progressWriter struct {
	writer   io.Writer
	progress func(byteCount int64)
}

func (w progressWriter) Write(data []byte) (int, error) {
	writtenCount, err := w.writer.Write(data)
	reportProgress(w.progress, writtenCount)
	return writtenCount, err
}
