package raftlog

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

type storedFrame struct {
	header          frameHeader
	payload         []byte
	payloadPosition uint64
}

// Open recovers the log in an existing directory. It writes no frame, so a
// restart alone never raises SyncCount. Each group then needs Reconcile.
func Open(options Options) (*Log, error) {
	l := &Log{
		options: options, writer: segmentWriter{options: options}, mustRotate: true, syncedFirstSegment: 1,
		groups: map[protocol.GroupID]*Group{}, removed: map[Replica]bool{}, witness: map[uint64]uint64{},
	}
	err := l.recoverSegments()
	if err != nil {
		return nil, fmt.Errorf("open Raft log %s: %w", options.Directory, err)
	}
	return l, nil
}

func (l *Log) recoverSegments() error {
	numbers, err := l.listSegments()
	if err != nil || len(numbers) == 0 {
		return err
	}
	lastNumber := numbers[len(numbers)-1]
	// Only the last frame can be missing from the device, after a process crash or a failed sync.
	err = filesystem.SyncAndEvict(l.options.FS, l.options.getSegmentPath(lastNumber))
	if err != nil {
		return err
	}
	frames, err := l.readSegment(lastNumber)
	if err == nil && len(frames) == 0 {
		// The first frame of a new segment is torn. Its predecessor must be intact.
		removeErr := l.options.FS.Remove(l.options.getSegmentPath(lastNumber))
		if removeErr != nil {
			return removeErr
		}
		lastNumber--
		if lastNumber == 0 {
			return filesystem.SyncDirectory(l.options.FS, l.options.Directory)
		}
		frames, err = l.readLiveSegment(numbers, lastNumber)
	}
	if err != nil {
		return err
	}
	l.syncedFirstSegment = frames[len(frames)-1].header.firstSegment
	for _, number := range numbers {
		if number < l.syncedFirstSegment {
			l.spares = append(l.spares, number)
		}
	}
	for number := l.syncedFirstSegment; number <= lastNumber; number++ {
		err := l.replaySegment(numbers, number)
		if err != nil {
			return err
		}
	}
	return filesystem.SyncDirectory(l.options.FS, l.options.Directory)
}

func (l *Log) listSegments() ([]uint32, error) {
	names, err := l.options.FS.List(l.options.Directory)
	var numbers []uint32
	for _, name := range names {
		number, parseErr := strconv.ParseUint(strings.TrimSuffix(name, ".log"), 10, 32)
		if parseErr == nil && number > 0 && name == formatSegmentName(uint32(number)) {
			numbers = append(numbers, uint32(number))
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// readSegment returns a segment's frames up to the first invalid one. A frame is
// written only after its predecessor was synced, so a valid frame further on
// proves that the invalid one is corrupt and not torn.
func (l *Log) readSegment(number uint32) ([]storedFrame, error) {
	data, err := filesystem.ReadFile(l.options.FS, l.options.getSegmentPath(number))
	if err != nil {
		return nil, err
	}
	var frames []storedFrame
	for offset, validEnd := 0, 0; offset < len(data); {
		header, payload, isValid := parseFrame(data[offset:], computeSeed(l.options.StoreID, number, int64(offset)))
		switch {
		case !isValid:
			offset++
			continue
		case offset != validEnd:
			return nil, fmt.Errorf(
				"%w: segment %d has an invalid frame at offset %d and a valid one at offset %d", ErrCorrupt, number,
				validEnd, offset,
			)
		case header.version != formatVersion:
			return nil, fmt.Errorf(
				"segment %d has format version %d, expected %d", number, header.version, formatVersion,
			)
		}
		frames = append(frames, storedFrame{header, payload, makePosition(number, int64(offset+frameHeaderBytes))})
		offset += frameHeaderBytes + len(payload)
		validEnd = offset
	}
	return frames, nil
}

// readLiveSegment reads a segment that must exist and hold at least one frame.
func (l *Log) readLiveSegment(numbers []uint32, number uint32) ([]storedFrame, error) {
	_, isPresent := slices.BinarySearch(numbers, number)
	if !isPresent {
		return nil, fmt.Errorf("%w: segment %d is missing", ErrCorrupt, number)
	}
	frames, err := l.readSegment(number)
	if err == nil && len(frames) == 0 {
		err = fmt.Errorf("%w: segment %d has no valid frame", ErrCorrupt, number)
	}
	return frames, err
}

func (l *Log) replaySegment(numbers []uint32, number uint32) error {
	frames, err := l.readLiveSegment(numbers, number)
	if err != nil {
		return err
	}
	for _, frame := range frames {
		if l.syncCount != 0 && frame.header.syncCount != l.syncCount+1 {
			return fmt.Errorf(
				"%w: segment %d has frame %d, expected frame %d", ErrCorrupt, number, frame.header.syncCount,
				l.syncCount+1,
			)
		}
		err := l.replayFrame(frame)
		if err != nil {
			return fmt.Errorf("%w: frame %d in segment %d: %w", ErrCorrupt, frame.header.syncCount, number, err)
		}
		l.syncCount, l.sealedCount = frame.header.syncCount, frame.header.syncCount
		l.storeCount = l.origin.computeStoreCount(l.syncCount)
		l.syncedEnd = frame.payloadPosition + uint64(len(frame.payload))
	}
	size := int64(uint32(l.syncedEnd))
	l.segments = append(l.segments, &segment{number: number, size: size, sealedAt: time.Now()})
	l.appendedBytes += size
	return nil
}

func (l *Log) replayFrame(frame storedFrame) error {
	decoder := &codec.Decoder{Remaining: frame.payload}
	for decoder.HasMore() {
		recordType := decoder.ReadUint()
		if l.replayStoreRecord(recordType, decoder) {
			continue
		}
		groupID := protocol.GroupID(decoder.ReadUint32())
		group := l.groups[groupID]
		switch {
		case recordType == recordGroup:
			replica := Replica{groupID, decoder.ReadUint()}
			initialVoters := decoder.ReadList()
			if group == nil {
				l.groups[groupID] = &Group{log: l, Replica: replica, InitialVoters: initialVoters}
			}
		case recordType == recordRemoval:
			replica := Replica{groupID, decoder.ReadUint()}
			l.removed[replica] = true
			if group != nil && group.Replica == replica {
				delete(l.groups, groupID)
			}
		case group == nil:
			return fmt.Errorf("record of type %d names unknown group %d", recordType, groupID)
		case recordType == recordHardState:
			group.hardState = HardState{Term: decoder.ReadUint(), Vote: decoder.ReadUint(), Commit: decoder.ReadUint()}
		case recordType == recordReset:
			group.discardEntries(0, 0)
		case recordType == recordEntries:
			group.replayEntries(decoder, frame.payloadPosition+uint64(len(frame.payload)))
		default:
			return fmt.Errorf("unknown record type %d", recordType)
		}
	}
	return decoder.Err
}

// replayStoreRecord replays a record that belongs to no group, and reports whether recordType is such a type.
func (l *Log) replayStoreRecord(recordType uint64, decoder *codec.Decoder) bool {
	switch recordType {
	case recordWitness:
		storeID := decoder.ReadUint()
		l.witness[storeID] = decoder.ReadUint()
	case recordCountOrigin:
		l.origin = countOrigin{storeCount: decoder.ReadUint(), frameNumber: decoder.ReadUint()}
	case recordFrozenCount:
		l.origin = countOrigin{storeCount: decoder.ReadUint(), isFrozen: true}
	default:
		return false
	}
	return true
}

func (g *Group) replayEntries(decoder *codec.Decoder, frameEnd uint64) {
	firstIndex := decoder.ReadUint()
	if firstIndex <= g.truncatedIndex || firstIndex > g.GetLastIndex()+1 {
		g.discardEntries(firstIndex-1, 0)
	}
	g.discardSuffix(firstIndex)
	for range decoder.ReadCount(3) {
		term := decoder.ReadUint()
		entryType := raftpb.EntryType(decoder.ReadUint32())
		data := decoder.ReadBytes()
		g.addLocation(term, entryType, data, frameEnd-uint64(len(decoder.Remaining)+len(data)))
	}
}
