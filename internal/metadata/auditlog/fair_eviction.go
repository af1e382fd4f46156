package auditlog

// The owner of a record is its pair of access key and bucket. Half of a stream's space is divided equally among the
// owners, and what one does not use goes to the others. An eviction deletes the oldest files, but first copies the
// records that their owners need to fill their shares. So a busy owner cannot evict the records of a quiet one, and
// at most half of the stream's bytes are ever copied for each full turnover.

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

// ownerSizes maps the result of appendOwner to the bytes of that owner's lines.
type ownerSizes map[string]*int64

func (s ownerSizes) addBytes(owner []byte, byteCount int64) {
	total := s[string(owner)]
	if total == nil {
		total = new(int64)
		s[string(owner)] = total
	}
	*total += byteCount
}

// computeShareBytes returns the highest limit for each owner with which all of them fit in availableBytes.
func (s ownerSizes) computeShareBytes(availableBytes int64) int64 {
	var sizes []int64
	for _, size := range s {
		sizes = append(sizes, *size)
	}
	slices.Sort(sizes)
	for index, size := range sizes {
		shareBytes := availableBytes / int64(len(sizes)-index)
		if size > shareBytes {
			return shareBytes
		}
		availableBytes -= size
	}
	return math.MaxInt64
}

// appendOwner appends the fields access_key and bucket_id of line. JSON escapes each quote within a value, so no
// object's key can imitate them.
func appendOwner(owner, line []byte) []byte {
	for _, name := range []string{`,"access_key":`, `,"bucket_id":`} {
		_, rest, _ := bytes.Cut(line, []byte(name))
		value, _, _ := bytes.Cut(rest, []byte(","))
		owner = append(owner, value...)
	}
	return owner
}

// fairEvictor runs one eviction at a time, in the background, since reads wait for the stream's writer.
// Only that writer calls its methods.
type fairEvictor struct {
	// done is nil before the first eviction. The other fields belong to the eviction until it is closed.
	done chan struct{}
	err  error
	// sizesByFile keeps each file from being counted more than once.
	sizesByFile map[storedFile]ownerSizes
}

// startEviction requires that waitForEviction has returned.
func (e *fairEvictor) startEviction(run *eviction) {
	e.done = make(chan struct{})
	go func() {
		defer close(e.done)
		e.err = e.evictExcess(run)
		if e.err == nil {
			run.reserve.createFile()
		}
	}()
}

func (e *fairEvictor) evictExcess(run *eviction) error {
	if run.excessBytes <= 0 {
		return nil
	}
	err := e.countOwners(run)
	if err != nil {
		return err
	}
	return run.evictFiles(e.sizesByFile)
}

// waitForEviction reports whether the latest eviction has failed. e may be nil.
func (e *fairEvictor) waitForEviction() (hasFailed bool) {
	if (e == nil) || (e.done == nil) {
		return false
	}
	<-e.done
	return e.err != nil
}

// countOwners sets sizesByFile to the sizes in run.files.
func (e *fairEvictor) countOwners(run *eviction) error {
	sizesByFile := map[storedFile]ownerSizes{}
	for _, file := range run.files {
		sizes := e.sizesByFile[file]
		if sizes == nil {
			sizes = ownerSizes{}
			err := run.visitLines(file, func(owner, line []byte) { sizes.addBytes(owner, int64(len(line))) })
			if err != nil {
				return err
			}
		}
		sizesByFile[file] = sizes
	}
	e.sizesByFile = sizesByFile
	return nil
}

// eviction frees excessBytes of files, which are in the order of their creation.
type eviction struct {
	fs        vfs.FS
	directory string
	files     []storedFile
	// protectedBytes is the sum of the owners' shares.
	excessBytes, protectedBytes int64
	reserve                     evictionReserve

	// unusedPaths are for the copies of the records that stay. A copy gets up to maxCopyBytes, so that the
	// reserve covers its later eviction.
	unusedPaths  []string
	maxCopyBytes int64
	// copyFile is the latest copy, or nil. copyBytes includes its buffered lines.
	copyFile  vfs.File
	copyBytes int64
	// redundantPaths lists the copies whose records are all still in their source.
	redundantPaths []string
}

func (e *eviction) evictFiles(sizesByFile map[storedFile]ownerSizes) (err error) {
	totals := ownerSizes{}
	for _, sizes := range sizesByFile {
		for owner, size := range sizes {
			totals.addBytes([]byte(owner), *size)
		}
	}
	shareBytes := totals.computeShareBytes(e.protectedBytes)
	for index := 0; (err == nil) && (e.excessBytes > 0) && (index < len(e.files)); index++ {
		file := e.files[index]
		err = e.copyProtectedLines(file, totals, shareBytes)
		if err == nil {
			e.redundantPaths = nil
			e.excessBytes -= file.getUsedBytes()
			err = ignoreAbsence(e.fs.Remove(file.path))
		}
	}
	err = errors.Join(err, e.closeCopy())
	// Each retry on a full disk would leave another partial copy.
	for _, path := range e.redundantPaths {
		err = errors.Join(err, e.fs.Remove(path))
	}
	return err
}

// copyProtectedLines makes the lines of file durable in the copies, except those whose owners exceed shareBytes.
// It subtracts the latter from totals.
func (e *eviction) copyProtectedLines(file storedFile, totals ownerSizes, shareBytes int64) error {
	writer := bufio.NewWriterSize(e, maxWriteBytes)
	var copyErr error
	err := e.visitLines(file, func(owner, line []byte) {
		total := totals[string(owner)]
		if (total != nil) && (*total > shareBytes) {
			*total -= int64(len(line))
			return
		}
		e.excessBytes += int64(len(line))
		if copyErr == nil {
			copyErr = e.copyLine(writer, line)
		}
	})
	err = errors.Join(err, copyErr)
	if err != nil {
		return err
	}
	return e.syncCopy(writer)
}

func (e *eviction) copyLine(writer *bufio.Writer, line []byte) error {
	isCopyFull := (e.copyBytes > 0) && (e.copyBytes+int64(len(line)) > e.maxCopyBytes)
	if isCopyFull && (len(e.unusedPaths) > 1) {
		err := errors.Join(e.syncCopy(writer), e.closeCopy())
		if err != nil {
			return err
		}
	}
	e.copyBytes += int64(len(line))
	_, err := writer.Write(line)
	return err
}

func (e *eviction) syncCopy(writer *bufio.Writer) error {
	err := writer.Flush()
	if (err != nil) || (e.copyFile == nil) {
		return err
	}
	return errors.Join(e.copyFile.SyncData(), filesystem.SyncDirectory(e.fs, e.directory))
}

func (e *eviction) closeCopy() error {
	file := e.copyFile
	e.copyFile, e.copyBytes = nil, 0
	if file == nil {
		return nil
	}
	return file.Close()
}

// Write appends to copyFile, which it creates first.
func (e *eviction) Write(lines []byte) (int, error) {
	if e.copyFile == nil {
		file, err := e.fs.Create(e.unusedPaths[0], vfs.WriteCategoryUnspecified)
		if err != nil {
			return 0, err
		}
		e.copyFile = file
		e.redundantPaths = append(e.redundantPaths, e.unusedPaths[0])
		e.unusedPaths = e.unusedPaths[1:]
	}
	return e.copyFile.Write(lines)
}

// visitLines omits an incomplete last line. visit must not retain its arguments.
func (e *eviction) visitLines(file storedFile, visit func(owner, line []byte)) error {
	source, err := e.fs.Open(file.path)
	if err != nil {
		return ignoreAbsence(err)
	}
	defer source.Close()
	reader := bufio.NewReaderSize(source, maxWriteBytes)
	var owner []byte
	for {
		line, err := reader.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		owner = appendOwner(owner[:0], line)
		visit(owner, line)
	}
}
