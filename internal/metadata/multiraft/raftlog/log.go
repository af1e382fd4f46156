// Package raftlog is the write-ahead log that all Raft groups of a host share.
//
// One goroutine owns a Log and its Groups. It appends records, calls Seal, has
// Write called on any goroutine, and calls Finish. One frame is in flight at a time.
package raftlog

import (
	"errors"
	"maps"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// ErrCorrupt reports that data which was synced is damaged or missing.
var ErrCorrupt = errors.New("synced data is corrupt")

const (
	// Obsolete segments are kept for reuse while rotations are frequent, because
	// fdatasync of overwritten blocks needs no file system journal commit.
	maxSpareCount        = 48
	spareRetention       = 10 * time.Second
	maxRemovalsPerFrame  = 4
	maxReusedBufferBytes = 4 << 20
	// maxReaderCount bounds the file descriptors with which lagging replicas are served.
	maxReaderCount = 32
)

// Options configure Open.
type Options struct {
	FS        vfs.FS
	Directory string
	StoreID   uint64
	// SegmentBytes is the size at which the next frame starts a new segment.
	SegmentBytes int64
}

// Replica identifies one replica of one group.
type Replica struct {
	GroupID   protocol.GroupID
	ReplicaID uint64
}

type segment struct {
	number   uint32
	size     int64
	sealedAt time.Time // when its successor was started
	reader   vfs.File  // opened on first use
}

// Log is the shared log.
type Log struct {
	options  Options
	groups   map[protocol.GroupID]*Group
	removed  map[Replica]bool
	witness  map[uint64]uint64
	segments []*segment // live, oldest first
	spares   []uint32   // obsolete segment files
	// readSegments includes each segment whose reader is open, in the order of opening.
	readSegments []*segment
	// syncedFirstSegment is the oldest segment that recovery would read.
	syncedFirstSegment uint32

	open          *Frame // collects records; nil when there are none
	spareBuffer   []byte
	mustRotate    bool
	rotatedAt     time.Time
	sealedCount   uint64
	syncCount     uint64
	storeCount    uint64
	origin        countOrigin // includes the records that are not synced
	syncedEnd     uint64      // position after the last synced frame
	appendedBytes int64
	cachedBytes   int

	writer segmentWriter
}

// Groups returns the groups by ID. The caller must not modify the map.
func (l *Log) Groups() map[protocol.GroupID]*Group { return l.groups }

// RemovedReplicas returns every replica that was ever removed. The caller must not modify the map.
func (l *Log) RemovedReplicas() map[Replica]bool { return l.removed }

// CopyWitnessedCounts returns the highest recorded sync count of each peer store.
func (l *Log) CopyWitnessedCounts() map[uint64]uint64 { return maps.Clone(l.witness) }

// SyncCount returns the number of frames that were ever synced.
func (l *Log) SyncCount() uint64 { return l.syncCount }

// RequiredCount returns the SyncCount at which every record appended so far is durable.
func (l *Log) RequiredCount() uint64 {
	if l.open != nil {
		return l.sealedCount + 1
	}
	return l.sealedCount
}

// UnsealedBytes returns the size of the frame that Seal would return, or 0 if there is none.
func (l *Log) UnsealedBytes() int {
	if l.open == nil {
		return 0
	}
	return len(l.open.data)
}

// AppendedBytes returns the bytes recovered by Open plus those sealed since.
func (l *Log) AppendedBytes() int64 { return l.appendedBytes }

// CachedBytes returns the memory held by cached entries.
func (l *Log) CachedBytes() int { return l.cachedBytes }

// LiveBytes returns the size of all live segments.
func (l *Log) LiveBytes() (total int64) {
	for _, segment := range l.segments {
		total += segment.size
	}
	return total
}

// AddGroup records a new replica. initialVoters is empty unless the replica is bootstrapped.
func (l *Log) AddGroup(replica Replica, initialVoters []uint64) *Group {
	group := &Group{log: l, Replica: replica, InitialVoters: initialVoters}
	group.appendDescriptor(l.getOpenFrame())
	group.requiredCount = l.RequiredCount()
	l.groups[replica.GroupID] = group
	return group
}

// RemoveGroup records that a replica was removed, and discards its entries.
func (l *Log) RemoveGroup(group *Group) {
	l.appendRecord(recordRemoval, uint64(group.GroupID), group.ReplicaID)
	group.discardEntries(0, 0)
	delete(l.groups, group.GroupID)
	l.removed[group.Replica] = true
}

// SetWitnessedCount records a peer store's sync count, if it is the highest so far.
func (l *Log) SetWitnessedCount(storeID, syncCount uint64) {
	if syncCount > l.witness[storeID] {
		l.appendRecord(recordWitness, storeID, syncCount)
		l.witness[storeID] = syncCount
	}
}

// RequestFrame makes UnsealedBytes positive, so that the next sync count covers a change made outside the log.
func (l *Log) RequestFrame() { l.getOpenFrame() }

func (l *Log) appendRecord(fields ...uint64) {
	frame := l.getOpenFrame()
	frame.data = codec.AppendUints(frame.data, fields...)
}

func (l *Log) getOpenFrame() *Frame {
	if l.open != nil {
		return l.open
	}
	l.open = &Frame{data: append(l.spareBuffer[:0], make([]byte, frameHeaderBytes)...)}
	l.spareBuffer = nil
	if l.mustRotate || l.getLastSegment().size >= l.options.SegmentBytes {
		l.startSegment()
	}
	l.open.segmentNumber, l.open.offset = l.getLastSegment().number, l.getLastSegment().size
	return l.open
}

func (l *Log) getLastSegment() *segment { return l.segments[len(l.segments)-1] }

// startSegment begins a segment with a checkpoint of everything but entries, so
// that older segments are needed only for their entries.
func (l *Log) startSegment() {
	l.mustRotate = false
	l.rotatedAt = time.Now()
	number := uint32(1)
	if len(l.segments) > 0 {
		l.getLastSegment().sealedAt = l.rotatedAt
		number = l.getLastSegment().number + 1
	}
	l.segments = append(l.segments, &segment{number: number})
	if len(l.spares) > 0 {
		l.open.recycledNumber = l.spares[0]
		l.spares = l.spares[1:]
	}
	for replica := range l.removed {
		l.appendRecord(recordRemoval, uint64(replica.GroupID), replica.ReplicaID)
	}
	for _, group := range l.groups {
		group.appendDescriptor(l.open)
		group.appendHardState()
	}
	for storeID, syncCount := range l.witness {
		l.appendRecord(recordWitness, storeID, syncCount)
	}
	l.appendOrigin()
}

// Seal returns the records appended since the last call, for Write.
func (l *Log) Seal() *Frame {
	frame := l.getOpenFrame()
	l.open = nil
	l.sealedCount++
	frame.header = frameHeader{version: formatVersion, syncCount: l.sealedCount, firstSegment: l.segments[0].number}
	frame.storeCount = l.origin.computeStoreCount(l.sealedCount)
	removalCount := min(l.countExcessSpares(), maxRemovalsPerFrame)
	frame.removedNumbers = l.spares[:removalCount]
	l.spares = l.spares[removalCount:]
	l.getLastSegment().size += int64(len(frame.data))
	l.appendedBytes += int64(len(frame.data))
	return frame
}

func (l *Log) countExcessSpares() int {
	if time.Since(l.rotatedAt) > spareRetention {
		return len(l.spares)
	}
	return max(len(l.spares)-maxSpareCount, 0)
}

// HasExcessSpares reports whether the next frame would delete obsolete files.
func (l *Log) HasExcessSpares() bool { return l.countExcessSpares() > 0 }

// Write makes frame durable. It may run concurrently with the other methods,
// except Close. After an error the log must be closed.
func (l *Log) Write(frame *Frame) error { return l.writer.writeFrame(frame) }

// Finish records that Write of frame succeeded.
func (l *Log) Finish(frame *Frame) {
	l.syncCount, l.storeCount = frame.header.syncCount, frame.storeCount
	l.syncedEnd = makePosition(frame.segmentNumber, frame.offset+int64(len(frame.data)))
	if cap(frame.data) <= maxReusedBufferBytes {
		l.spareBuffer = frame.data
	}
	for ; l.syncedFirstSegment < frame.header.firstSegment; l.syncedFirstSegment++ {
		l.spares = append(l.spares, l.syncedFirstSegment)
	}
}

// GetOldestSegmentAge returns how long ago the oldest segment was filled. It
// returns false if that segment holds the newest synced checkpoint.
func (l *Log) GetOldestSegmentAge() (time.Duration, bool) {
	if len(l.segments) < 2 || l.segments[0].number >= uint32(l.syncedEnd>>32) {
		return 0, false
	}
	return time.Since(l.segments[0].sealedAt), true
}

// DropOldestSegment truncates every group to its GetLastIndexInOldestSegment.
// GetOldestSegmentAge must have returned true. The next frame makes it durable.
func (l *Log) DropOldestSegment() {
	for _, group := range l.groups {
		group.truncate(group.GetLastIndexInOldestSegment())
	}
	l.segments[0].closeReader()
	l.segments = l.segments[1:]
	l.getOpenFrame()
}

func (s *segment) closeReader() {
	if s.reader != nil {
		_ = s.reader.Close() // A read-only file has nothing to lose.
		s.reader = nil
	}
}

func (l *Log) readAt(data []byte, position uint64) (err error) {
	segment := l.segments[uint32(position>>32)-l.segments[0].number]
	if segment.reader == nil {
		if len(l.readSegments) == maxReaderCount {
			l.readSegments[0].closeReader()
			l.readSegments = l.readSegments[1:]
		}
		segment.reader, err = l.options.FS.Open(l.options.getSegmentPath(segment.number))
		if err != nil {
			return err
		}
		l.readSegments = append(l.readSegments, segment)
	}
	_, err = segment.reader.ReadAt(data, int64(uint32(position)))
	return err
}

// Close releases the files. Records that were not written are lost.
func (l *Log) Close() error {
	for _, segment := range l.segments {
		segment.closeReader()
	}
	return l.writer.closeFile()
}

func (o *Options) getSegmentPath(number uint32) string {
	return o.FS.PathJoin(o.Directory, formatSegmentName(number))
}
