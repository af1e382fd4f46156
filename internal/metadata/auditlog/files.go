package auditlog

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

const (
	fileSuffix = ".jsonl"
	// filesPerStream is the number of full files that fit the limit of a stream.
	filesPerStream = 8
	// minFileBytes is the space that a shorter file is taken to use. It bounds the number of files.
	minFileBytes = 4 << 10
)

// fileSeries holds the files STREAM-NUMBER.jsonl. It never renames or reopens one, so a log shipper needs no
// rotation handling, and only the last line of a file can be incomplete. NUMBER is the creation time in Unix
// milliseconds, raised above that of every other file.
type fileSeries struct {
	fs        vfs.FS
	directory string
	stream    Stream
	maxBytes  int64
	// evictor is nil for a stream that removes its oldest files.
	evictor *fairEvictor

	// file is the newest one, or nil if the next write must create one.
	file       vfs.File
	fileID     filesystem.FileID
	fileNumber int64
	fileBytes  int64
	// createdPaths lists the files that the latest batch has started.
	createdPaths []string
}

func (s *fileSeries) formatPath(fileNumber int64) string {
	return s.fs.PathJoin(s.directory, fmt.Sprintf("%s-%013d%s", s.stream, fileNumber, fileSuffix))
}

// writeLines appends whole lines to one file.
func (s *fileSeries) writeLines(lines []byte) error {
	if (s.file == nil) || (s.fileBytes+int64(len(lines)) > s.getMaxFileBytes()) {
		err := s.rotateFile()
		if err != nil {
			return err
		}
	}
	s.fileBytes += int64(len(lines))
	_, err := s.file.Write(lines)
	return err
}

func (s *fileSeries) syncFile() error {
	if s.file == nil {
		return nil
	}
	return s.file.SyncData()
}

func (s *fileSeries) closeFile() {
	if s.file != nil {
		_ = s.file.Close() // Its lines are synced, or counted as dropped.
		s.file = nil
	}
}

// closeIfRotatedExternally closes a file that another program has moved, removed, replaced or truncated.
func (s *fileSeries) closeIfRotatedExternally() {
	info, err := s.fs.Stat(s.formatPath(s.fileNumber))
	if (err != nil) || (filesystem.GetFileID(info) != s.fileID) || (info.Size() != s.fileBytes) {
		s.closeFile()
	}
}

func (s *fileSeries) rotateFile() error {
	err := errors.Join(s.syncFile(), filesystem.CreateDirectory(s.fs, s.directory))
	if err != nil {
		return err
	}
	s.closeFile()
	err = s.evictRecords()
	if err != nil {
		return err
	}
	file, err := s.fs.Create(s.formatPath(s.fileNumber), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return errors.Join(err, file.Close())
	}
	s.file = file
	s.fileID = filesystem.GetFileID(info)
	s.fileBytes = 0
	s.createdPaths = append(s.createdPaths, s.formatPath(s.fileNumber))
	return filesystem.SyncDirectory(s.fs, s.directory)
}

// listFileNumbers returns them in ascending order.
func (s *fileSeries) listFileNumbers() (fileNumbers []int64, _ error) {
	names, err := s.fs.List(s.directory)
	for _, name := range names {
		digits, hasPrefix := strings.CutPrefix(name, string(s.stream)+"-")
		digits, hasSuffix := strings.CutSuffix(digits, fileSuffix)
		fileNumber, parseErr := strconv.ParseInt(digits, 10, 64)
		if hasPrefix && hasSuffix && (parseErr == nil) {
			fileNumbers = append(fileNumbers, fileNumber)
		}
	}
	slices.Sort(fileNumbers)
	return fileNumbers, err
}

// storedFile is a closed file that is not empty.
type storedFile struct {
	path      string
	sizeBytes int64
}

// getUsedBytes returns the space that the file counts for.
func (f storedFile) getUsedBytes() int64 { return max(f.sizeBytes, minFileBytes) }

// listStoredFiles also removes the empty files of failed writes, which would otherwise evict records while the disk
// is full. It raises fileNumber above that of every file.
func (s *fileSeries) listStoredFiles() (files []storedFile, usedBytes int64, _ error) {
	fileNumbers, err := s.listFileNumbers()
	if err != nil {
		return nil, 0, err
	}
	s.fileNumber = max(time.Now().UnixMilli(), slices.Max(append(fileNumbers, s.fileNumber))+1)
	for _, fileNumber := range fileNumbers {
		path := s.formatPath(fileNumber)
		info, err := s.fs.Stat(path)
		if (err == nil) && (info.Size() == 0) {
			err = s.fs.Remove(path)
		} else if err == nil {
			files = append(files, storedFile{path: path, sizeBytes: info.Size()})
			usedBytes += files[len(files)-1].getUsedBytes()
		}
		if ignoreAbsence(err) != nil {
			return nil, 0, err
		}
	}
	return files, usedBytes, nil
}

func (s *fileSeries) getMaxFileBytes() int64 { return s.maxBytes / filesPerStream }

func (s *fileSeries) getProtectedBytes() int64 { return s.maxBytes / 2 }

// newEviction takes the file numbers for its copies.
func (s *fileSeries) newEviction(files []storedFile, excessBytes int64) *eviction {
	run := &eviction{
		fs: s.fs, directory: s.directory, files: files, excessBytes: excessBytes, protectedBytes: s.getProtectedBytes(),
		reserve: s.getReserve(), maxCopyBytes: s.getMaxFileBytes(),
	}
	for range filesPerStream {
		run.unusedPaths = append(run.unusedPaths, s.formatPath(s.fileNumber))
		s.fileNumber++
	}
	return run
}

// evictRecords leaves space for one more full file, or has the evictor do so in the background.
func (s *fileSeries) evictRecords() error {
	hasFailedEviction := s.evictor.waitForEviction()
	files, usedBytes, err := s.listStoredFiles()
	if err != nil {
		return err
	}
	excessBytes := usedBytes + s.getMaxFileBytes() - s.maxBytes
	// Without an excess, the evictor only creates the reserve.
	if (s.evictor != nil) && (usedBytes > s.getProtectedBytes()) {
		s.evictor.startEviction(s.newEviction(files, excessBytes))
		// A repeated failure fails the write, or the files would grow without a bound.
		if hasFailedEviction && s.evictor.waitForEviction() {
			return s.evictor.err
		}
		return nil
	}
	for ; excessBytes > 0; files = files[1:] {
		excessBytes -= files[0].getUsedBytes()
		err := ignoreAbsence(s.fs.Remove(files[0].path))
		if err != nil {
			return err
		}
	}
	return nil
}

// ignoreAbsence allows for a log shipper that moves the closed files.
func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
