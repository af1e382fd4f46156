package objectio

import (
	"cmp"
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

// FileSource is a regular file, with its state before the first read.
type FileSource struct {
	*os.File
	initial localfile.State
	// startOffset is where the content begins. Standard input may be partly consumed.
	startOffset int64
	// earlyHasher has the first earlyBytes of the content, which were read
	// while a write could still leave the timestamps unchanged.
	earlyHasher xxh3.Hasher
	earlyBytes  int64
	// digester has all that was read.
	digester        Digester
	digestSelection DigestSelection
}

// newFileSource returns nil unless source is a regular file.
func newFileSource(source io.Reader) (*FileSource, error) {
	existing, isFileSource := source.(*FileSource)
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
	return &FileSource{File: file, initial: localfile.GetState(file, info), startOffset: startOffset}, nil
}

// resetHashes precedes each pass over the content.
func (s *FileSource) resetHashes() {
	s.earlyHasher.Reset()
	s.earlyBytes = 0
	s.digester = NewDigester(s.digestSelection)
}

func (s *FileSource) Read(destination []byte) (int, error) {
	isEarly := time.Now().Before(s.initial.GetConclusiveTime())
	readCount, err := s.File.Read(destination)
	_, _ = s.digester.Write(destination[:readCount])
	if isEarly {
		_, _ = s.earlyHasher.Write(destination[:readCount]) // It never fails.
		s.earlyBytes += int64(readCount)
	}
	return readCount, err
}

// ReadWhole fills destination, which has the initial size, and returns its checksum. It includes VerifyUnchanged.
func (s *FileSource) ReadWhole(ctx context.Context, destination []byte) (Checksum, error) {
	_, err := io.ReadFull(s, destination)
	if err == nil {
		var excess [1]byte
		_, err = io.ReadFull(s, excess[:])
		if errors.Is(err, io.EOF) {
			checksum := Checksum(xxh3.Hash128(destination).Bytes())
			return checksum, s.VerifyUnchanged(ctx, checksum)
		}
	}
	if (err != nil) && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return Checksum{}, err
	}
	_, err = s.checkState()
	sizeErr := fmt.Errorf("%w: %q does not have %d bytes", ErrSourceSize, s.Name(), len(destination))
	return Checksum{}, cmp.Or(err, sizeErr)
}

// NewFileChangedError returns an ErrFileChanged that names path.
func NewFileChangedError(path string) error { return fmt.Errorf("%q: %w", path, ErrFileChanged) }

// checkState fails with ErrFileChanged if the size or the modification time has changed.
func (s *FileSource) checkState() (localfile.State, error) {
	info, err := s.Stat()
	if err != nil {
		return localfile.State{}, err
	}
	current := s.initial.GetNextState(s.File, info)
	if current.IsModifiedSince(s.initial) {
		return current, NewFileChangedError(s.Name())
	}
	return current, nil
}

// VerifyUnchanged fails with ErrFileChanged if the file was written during the read that gave readChecksum.
// It reads again the part of the file for which the state is inconclusive.
func (s *FileSource) VerifyUnchanged(ctx context.Context, readChecksum Checksum) error {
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
	checksum, err := ComputeChecksum(ctx, io.NewSectionReader(s.File, s.startOffset, length))
	if errors.Is(err, syscall.ESPIPE) {
		// The file is a stream, which cannot be read twice.
		return nil
	}
	if err != nil {
		return err
	}
	if checksum != expectedChecksum {
		return NewFileChangedError(s.Name())
	}
	_, err = s.checkState()
	return err
}

// ComputeChecksum reads source to its end, or until ctx ends.
func ComputeChecksum(ctx context.Context, source io.Reader) (Checksum, error) {
	hasher := xxh3.New()
	err := CopyUntilDone(ctx, hasher, source)
	return hasher.Sum128().Bytes(), err
}

// CopyUntilDone is io.Copy that stops at the end of ctx.
func CopyUntilDone(ctx context.Context, destination io.Writer, source io.Reader) error {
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
	return ConvertError(ctx, ctx.Err(), ErrUnavailable)
}

// NewScannedFileSource returns a source that fails unless file still has the initial state, and that computes digests.
func NewScannedFileSource(file *os.File, initial localfile.State, digests DigestSelection) *FileSource {
	source := &FileSource{File: file, initial: initial, digestSelection: digests}
	source.resetHashes()
	return source
}

// GetInitialSize returns the size that the file must keep.
func (s *FileSource) GetInitialSize() int64 { return s.initial.Size }

// GetDigests returns the digests of the latest pass over the content.
func (s *FileSource) GetDigests() Digests { return s.digester.GetDigests() }
