package raftlog

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
)

// A new file grows by zero-filling this fraction of a segment at a time, so most
// writes overwrite allocated blocks and their fdatasync changes no metadata.
const growthStepsPerSegment = 16

// segmentWriter is the state of Log.Write.
type segmentWriter struct {
	options Options
	file    *filesystem.ReachableFile
	zeros   []byte
}

func (w *segmentWriter) writeFrame(frame *Frame) error {
	err := w.writeAndSync(frame)
	if err != nil {
		return fmt.Errorf("write Raft log segment %s: %w", w.options.getSegmentPath(frame.segmentNumber), err)
	}
	for _, number := range frame.removedNumbers {
		err := w.options.FS.Remove(w.options.getSegmentPath(number))
		if err != nil {
			return fmt.Errorf("remove obsolete Raft log segment: %w", err)
		}
	}
	return nil
}

func (w *segmentWriter) writeAndSync(frame *Frame) error {
	if frame.offset == 0 {
		err := w.openSegment(frame)
		if err != nil {
			return err
		}
	}
	header := frame.header
	payload := frame.data[frameHeaderBytes:]
	header.payloadBytes = uint32(len(payload))
	header.payloadChecksum = codec.ComputeChecksum(0, payload)
	header.encode(frame.data, computeSeed(w.options.StoreID, frame.segmentNumber, frame.offset))
	end := frame.offset + int64(len(frame.data))
	extendsFile := end > w.file.GetSize()
	_, err := w.file.WriteAt(frame.data, frame.offset)
	if err != nil {
		return err
	}
	if extendsFile && (end < w.options.SegmentBytes) {
		if w.zeros == nil {
			w.zeros = make([]byte, w.options.SegmentBytes/growthStepsPerSegment)
		}
		_, err := w.file.WriteAt(w.zeros, end)
		if err != nil {
			return err
		}
	}
	err = w.file.SyncData()
	if err != nil || frame.offset != 0 {
		return err
	}
	return filesystem.SyncDirectory(w.options.FS, w.options.Directory)
}

func (w *segmentWriter) openSegment(frame *Frame) error {
	// The new segment is opened by its path, so it would not reveal a replaced directory.
	if w.file != nil {
		err := w.file.CheckPath()
		if err != nil {
			return err
		}
	}
	err := w.closeFile()
	if err != nil {
		return err
	}
	path := w.options.getSegmentPath(frame.segmentNumber)
	if frame.recycledNumber != 0 {
		err := w.options.FS.Rename(w.options.getSegmentPath(frame.recycledNumber), path)
		if err != nil {
			return err
		}
	}
	file, err := w.options.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w.file, err = filesystem.NewReachableFile(w.options.FS, path, file)
	return err
}

func (w *segmentWriter) closeFile() error {
	if w.file == nil {
		return nil
	}
	file := w.file
	w.file = nil
	return file.Close()
}
