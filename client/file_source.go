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
	// digester has all that was read.
	digester        digester
	digestSelection DigestSelection
}

// newFileSource returns nil unless source is a regular file.
func newFileSource(source io.Reader) (*fileSource, error) {
	existing, isFileSource := source.(*fileSource)
	if isFileSource {
		existing.resetHashes()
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
	return &fileSource{File: file, initial: localfile.GetState(file, info), startOffset: startOffset}, nil
}

// resetHashes precedes each pass over the content.
func (s *fileSource) resetHashes() {
	s.earlyHasher.Reset()
	s.earlyBytes = 0
	s.digester = newDigester(s.digestSelection)
}

func (s *fileSource) Read(destination []byte) (int, error) {
	isEarly := time.Now().Before(s.initial.GetConclusiveTime())
	readCount, err := s.File.Read(destination)
	_, _ = s.digester.Write(destination[:readCount])
	if isEarly {
		_, _ = s.earlyHasher.Write(destination[:readCount]) // It never fails.
		s.earlyBytes += int64(readCount)
	}
	return readCount, err
}

func newFileChangedError(path string) error { return fmt.Errorf("%q: %w", path, ErrFileChanged) }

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
	hasher := xxh3.New()
	err := copyUntilDone(ctx, hasher, source)
	return hasher.Sum128().Bytes(), err
}

// copyUntilDone is io.Copy that stops at the end of ctx.
func copyUntilDone(ctx context.Context, destination io.Writer, source io.Reader) error {
	block := buffer.Get(hashBufferBytes)
	defer block.Release()
	for ctx.Err() == nil {
		readCount, readErr := source.Read(block.Bytes)
		_, err := destination.Write(block.Bytes[:readCount])
		if err != nil || errors.Is(readErr, io.EOF) {
			return err
		}
		if readErr != nil {
			return readErr
		}
	}
	return convertError(ctx, ctx.Err(), ErrUnavailable)
}
