package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"syscall"
	"time"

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
	// earlyHasher has the first earlyBytes of the content, which were read
	// while a write could still leave the timestamps unchanged.
	earlyHasher xxh3.Hasher
	earlyBytes  int64
}

// newFileSource returns nil unless source is a regular file.
func newFileSource(source io.Reader) (*fileSource, error) {
	if existing, isFileSource := source.(*fileSource); isFileSource {
		return &fileSource{File: existing.File, initial: existing.initial, startOffset: existing.startOffset}, nil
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
	return &fileSource{File: file, initial: localfile.GetState(file, info), startOffset: startOffset}, nil
}

func (s *fileSource) Read(destination []byte) (int, error) {
	isEarly := time.Now().Before(s.initial.GetConclusiveTime())
	readCount, err := s.File.Read(destination)
	if isEarly {
		_, _ = s.earlyHasher.Write(destination[:readCount]) // It never fails.
		s.earlyBytes += int64(readCount)
	}
	return readCount, err
}

func newFileChangedError(path string) error { return fmt.Errorf("%s: %w", path, ErrFileChanged) }

// checkState fails with ErrFileChanged if the size or the modification time has changed.
func (s *fileSource) checkState() (localfile.State, error) {
	info, err := s.Stat()
	if err != nil {
		return localfile.State{}, err
	}
	current := localfile.GetState(s.File, info)
	if current.IsModifiedSince(s.initial) {
		return current, newFileChangedError(s.Name())
	}
	return current, nil
}

// verifyUnchanged fails with ErrFileChanged if the file was written during the read that gave readChecksum.
// It reads again the part of the file for which the state is inconclusive.
func (s *fileSource) verifyUnchanged(ctx context.Context, readChecksum Checksum) error {
	s.initial.WaitForActiveWriter()
	current, err := s.checkState()
	if err != nil {
		return err
	}
	length := s.earlyBytes
	expectedChecksum := Checksum(s.earlyHasher.Sum128().Bytes())
	if current.IsInodeChangedSince(s.initial) || s.initial.MayBeMapped || current.MayBeMapped {
		length = math.MaxInt64
		expectedChecksum = readChecksum
	}
	// A file of /proc has size 0, and generates other content for each read.
	if length == 0 || current.Size == 0 {
		return nil
	}
	checksum, err := computeChecksum(ctx, io.NewSectionReader(s.File, s.startOffset, length))
	if errors.Is(err, syscall.ESPIPE) {
		// The file is a stream, which cannot be read twice.
		return nil
	}
	if err != nil {
		return err
	}
	if checksum != expectedChecksum {
		return newFileChangedError(s.Name())
	}
	_, err = s.checkState()
	return err
}

func computeChecksum(ctx context.Context, source io.Reader) (Checksum, error) {
	block := buffer.Get(hashBufferBytes)
	defer block.Release()
	hasher := xxh3.New()
	for ctx.Err() == nil {
		readCount, err := source.Read(block.Bytes)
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
		checksum, err := computeChecksum(ctx, source)
		if err != nil {
			return err
		}
		isEqual = checksum == expected.Checksum
		return source.verifyUnchanged(ctx, checksum)
	})
	return isEqual, convertLocalError(ctx, err)
}
