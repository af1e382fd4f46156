package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/base/localfile"
)

// hashBufferBytes is small enough for the CPU's cache.
const hashBufferBytes = 256 << 10

// fileSource is a regular file, with its state before the first read.
type fileSource struct {
	*os.File
	initial localfile.State
	// startOffset is where the content begins. Standard input may be partly consumed.
	startOffset int64
}

// newFileSource returns nil unless source is a regular file.
func newFileSource(source io.Reader) (*fileSource, error) {
	if existing, isFileSource := source.(*fileSource); isFileSource {
		return existing, nil
	}
	file, isFile := source.(*os.File)
	if !isFile {
		return nil, nil
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return nil, err
	}
	// Some regular files of /proc and FUSE cannot seek. They are read from the start.
	startOffset, _ := file.Seek(0, io.SeekCurrent)
	initial := localfile.GetState(info)
	initial.WaitForTimestampTick()
	return &fileSource{File: file, initial: initial, startOffset: startOffset}, nil
}

func newFileChangedError(path string) error { return fmt.Errorf("%s: %w", path, ErrFileChanged) }

// checkState fails with ErrFileChanged if the size or the modification time has changed.
func (s *fileSource) checkState() (localfile.State, error) {
	info, err := s.Stat()
	if err != nil {
		return localfile.State{}, err
	}
	current := localfile.GetState(info)
	if current.IsModifiedSince(s.initial) {
		return current, newFileChangedError(s.Name())
	}
	return current, nil
}

// verifyUnchanged fails with ErrFileChanged if the file was written during the read that gave readChecksum.
// It reads the file again only if the state is inconclusive.
func (s *fileSource) verifyUnchanged(ctx context.Context, readChecksum Checksum) error {
	current, err := s.checkState()
	if err != nil || current == s.initial {
		return err
	}
	currentChecksum, err := s.computeChecksum(ctx)
	if err != nil {
		return err
	}
	if currentChecksum != readChecksum {
		return newFileChangedError(s.Name())
	}
	_, err = s.checkState()
	return err
}

func (s *fileSource) computeChecksum(ctx context.Context) (Checksum, error) {
	block := buffer.Get(hashBufferBytes)
	defer block.Release()
	hasher := xxh3.New()
	for offset := s.startOffset; ctx.Err() == nil; offset += hashBufferBytes {
		readCount, err := s.ReadAt(block.Bytes, offset)
		_, _ = hasher.Write(block.Bytes[:readCount]) // It never fails.
		if errors.Is(err, io.EOF) {
			return hasher.Sum128().Bytes(), nil
		}
		if err != nil {
			return Checksum{}, err
		}
	}
	return Checksum{}, convertError(ctx, ctx.Err(), ErrUnavailable)
}

// hasFileContent reports whether the regular file at path has the size and the checksum of expected.
func hasFileContent(ctx context.Context, path string, expected ManifestFile) (isEqual bool, err error) {
	err = localfile.UseFile(ctx, path, os.O_RDONLY, func(file *os.File) error {
		source, err := newFileSource(file)
		if source == nil || source.initial.Size != expected.Size {
			return err
		}
		checksum, err := source.computeChecksum(ctx)
		if err != nil {
			return err
		}
		isEqual = checksum == expected.Checksum
		return source.verifyUnchanged(ctx, checksum)
	})
	return isEqual, convertLocalError(ctx, err)
}
