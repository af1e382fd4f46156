package auditlog

// A fair eviction writes before it deletes, which a full disk prevents. So a stream that uses over half of its limit
// keeps a file without records, and exchanges it for the space of the copies when a write finds the disk full.

import (
	"crypto/rand"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// reserveSlackBytes covers the partly used blocks of the copies.
const reserveSlackBytes = 4 * minFileBytes

// evictionReserve is a file that holds the space for the copies of one evicted file.
type evictionReserve struct {
	fs        vfs.FS
	path      string
	sizeBytes int64
}

func (s *fileSeries) getReserve() evictionReserve {
	return evictionReserve{
		fs: s.fs, path: s.fs.PathJoin(s.directory, "reserve-"+string(s.stream)),
		sizeBytes: s.getMaxFileBytes() + reserveSlackBytes,
	}
}

// createFile does nothing if the file exists or does not fit. The next rotation repeats a failed try.
func (r evictionReserve) createFile() {
	info, err := r.fs.Stat(r.path)
	if (err == nil) && (info.Size() == r.sizeBytes) {
		return
	}
	usage, err := r.fs.GetDiskUsage(r.fs.PathDir(r.path))
	if (err != nil) || (int64(usage.AvailBytes) < r.sizeBytes) {
		return
	}
	file, err := r.fs.Create(r.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return
	}
	// A compressing file system would allocate nothing for zeros.
	chunk := make([]byte, maxWriteBytes)
	for remainingBytes := r.sizeBytes; (err == nil) && (remainingBytes > 0); remainingBytes -= maxWriteBytes {
		rand.Read(chunk)
		_, err = file.Write(chunk[:min(remainingBytes, maxWriteBytes)])
	}
	err = errors.Join(err, file.Close())
	if err != nil {
		r.removeFile()
	}
}

// removeFile ignores a failure, after which the eviction only lacks that space.
func (r evictionReserve) removeFile() { _ = r.fs.Remove(r.path) }

// evictOnFullDisk frees the space of one full file, unless that would take the stream below its protected half.
// It blocks the stream's writer, which would otherwise take the space of the reserve.
func (s *fileSeries) evictOnFullDisk() (hasFreedSpace bool) {
	if s.evictor == nil {
		return false
	}
	s.closeFile()
	s.evictor.waitForEviction()
	files, usedBytes, err := s.listStoredFiles()
	if (err != nil) || (usedBytes-s.getMaxFileBytes() < s.getProtectedBytes()) {
		return false
	}
	run := s.newEviction(files, s.getMaxFileBytes()+max(usedBytes-s.maxBytes, 0))
	run.reserve.removeFile()
	s.evictor.startEviction(run)
	hasFailed := s.evictor.waitForEviction()
	return !hasFailed
}
