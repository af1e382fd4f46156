package raftlog

import (
	"encoding/binary"
	"fmt"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
)

const (
	formatVersion    = 1
	frameHeaderBytes = 25
)

// Record types. A frame's payload is a sequence of records.
const (
	recordGroup = iota + 1
	recordHardState
	recordEntries
	recordReset
	recordRemoval
	recordWitness
	recordCountOrigin
	recordFrozenCount
)

// Frame is the unit of writing: all records that one fdatasync makes durable.
type Frame struct {
	header        frameHeader
	data          []byte // frameHeaderBytes of space, then the payload
	segmentNumber uint32
	offset        int64
	storeCount    uint64
	// recycledNumber is the spare file that becomes the segment when offset is 0, or 0.
	recycledNumber uint32
	// removedNumbers are the spare files to delete after the write.
	removedNumbers []uint32
}

// Size returns the frame's length in bytes.
func (f *Frame) Size() int { return len(f.data) }

type frameHeader struct {
	version         byte
	payloadBytes    uint32
	syncCount       uint64
	firstSegment    uint32 // Segments with lower numbers are obsolete.
	payloadChecksum uint32
}

// computeSeed binds a frame to its store and position, so neither the previous
// contents of a recycled file nor the data of an entry can pass as a frame.
func computeSeed(storeID uint64, segmentNumber uint32, offset int64) uint32 {
	hash := (storeID ^ makePosition(segmentNumber, offset)) * 0x9e3779b97f4a7c15
	return uint32(hash >> 32)
}

func (h frameHeader) encode(destination []byte, seed uint32) {
	destination[0] = h.version
	binary.LittleEndian.PutUint32(destination[1:], h.payloadBytes)
	binary.LittleEndian.PutUint64(destination[5:], h.syncCount)
	binary.LittleEndian.PutUint32(destination[13:], h.firstSegment)
	binary.LittleEndian.PutUint32(destination[17:], h.payloadChecksum)
	binary.LittleEndian.PutUint32(destination[21:], codec.ComputeChecksum(seed, destination[:21]))
}

// parseFrame returns the frame at the start of data, if both its checksums match.
func parseFrame(data []byte, seed uint32) (header frameHeader, payload []byte, isValid bool) {
	if len(data) < frameHeaderBytes || data[0] == 0 {
		return header, nil, false
	}
	header = frameHeader{
		version:         data[0],
		payloadBytes:    binary.LittleEndian.Uint32(data[1:]),
		syncCount:       binary.LittleEndian.Uint64(data[5:]),
		firstSegment:    binary.LittleEndian.Uint32(data[13:]),
		payloadChecksum: binary.LittleEndian.Uint32(data[17:]),
	}
	if int(header.payloadBytes) > len(data)-frameHeaderBytes ||
		binary.LittleEndian.Uint32(data[21:]) != codec.ComputeChecksum(seed, data[:21]) {
		return header, nil, false
	}
	payload = data[frameHeaderBytes:][:header.payloadBytes]
	return header, payload, codec.ComputeChecksum(0, payload) == header.payloadChecksum
}

// makePosition orders bytes across segments.
func makePosition(segmentNumber uint32, offset int64) uint64 {
	return uint64(segmentNumber)<<32 | uint64(offset)
}

func formatSegmentName(segmentNumber uint32) string { return fmt.Sprintf("%010d.log", segmentNumber) }
