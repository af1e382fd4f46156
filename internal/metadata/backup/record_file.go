package backup

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
)

const (
	// A record's header holds the length of its payload, and the CRC-32C of all payloads up to and including it.
	recordHeaderBytes = 8
	// maxRecordBytes exceeds every reply of a server, and bounds the memory that a damaged length can claim.
	maxRecordBytes = 64 << 20
)

// classifyFileError adds ErrCorrupt to the errors by which a disk or a file system reports damage. err may be nil.
func classifyFileError(err error) error {
	// ext4 and XFS report a wrong checksum of their metadata as EBADMSG.
	if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

// readRecords passes the verified payloads in the committed prefix of a file to consume, which must not retain them.
func readRecords(ctx context.Context, source io.Reader, file File, consume func(payload []byte) error) error {
	var payload []byte
	var checksum uint32
	var offset int64
	for offset < file.SizeBytes {
		var err error
		payload, checksum, err = readRecord(source, payload, checksum)
		err = classifyFileError(err)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			err = fmt.Errorf("%w: the record is truncated", ErrCorrupt)
		}
		if err == nil {
			err = consume(payload)
		}
		if err != nil {
			return fmt.Errorf("%s at offset %d: %w", file.Name, offset, err)
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		offset += recordHeaderBytes + int64(len(payload))
	}
	if (offset != file.SizeBytes) || (checksum != file.Checksum) {
		return fmt.Errorf("%s: %w: the file does not match its checksum in %s", file.Name, ErrCorrupt, manifestFileName)
	}
	return nil
}

// readRecord reuses buffer for the payload.
func readRecord(source io.Reader, buffer []byte, previousChecksum uint32) (payload []byte, checksum uint32, err error) {
	var header [recordHeaderBytes]byte
	_, err = io.ReadFull(source, header[:])
	if err != nil {
		return nil, 0, err
	}
	length := int(binary.LittleEndian.Uint32(header[:]))
	if (length == 0) || (length > maxRecordBytes) {
		return nil, 0, fmt.Errorf("%w: record length is %d, expected 1 to %d", ErrCorrupt, length, maxRecordBytes)
	}
	payload = slices.Grow(buffer[:0], length)[:length]
	_, err = io.ReadFull(source, payload)
	if err != nil {
		return nil, 0, err
	}
	checksum = codec.ComputeChecksum(previousChecksum, payload)
	if checksum != binary.LittleEndian.Uint32(header[4:]) {
		return nil, 0, fmt.Errorf("%w: checksum mismatch", ErrCorrupt)
	}
	return payload, checksum, nil
}

// recordWriter appends records to the prefix of a file that its File describes, and updates that.
type recordWriter struct {
	output vfs.File
	File
}

// appendRecord ignores an empty payload. It may modify payload.
func (w *recordWriter) appendRecord(payload []byte) error {
	if len(payload) == 0 {
		return nil
	}
	checksum := codec.ComputeChecksum(w.Checksum, payload)
	header := binary.LittleEndian.AppendUint32(nil, uint32(len(payload)))
	header = binary.LittleEndian.AppendUint32(header, checksum)
	_, err := w.output.WriteAt(header, w.SizeBytes)
	if err == nil {
		_, err = w.output.WriteAt(payload, w.SizeBytes+recordHeaderBytes)
	}
	if err != nil {
		return err
	}
	w.SizeBytes += recordHeaderBytes + int64(len(payload))
	w.Checksum = checksum
	return nil
}

// close makes the records durable.
func (w *recordWriter) close() error { return errors.Join(w.output.Sync(), w.output.Close()) }
