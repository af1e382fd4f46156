package objectio

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/tracing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Range selects bytes of an object. Length and Suffix are clamped to the object's size.
type Range struct {
	Offset int64
	// Length 0 extends the range to the end of the object.
	Length int64
	// Suffix, if positive, selects that many bytes at the end. Offset and Length must then be 0.
	Suffix int64
}

// resolve returns the range's bounds in an object of size bytes.
func (r Range) resolve(size int64) (offset, end int64, isValid bool) {
	switch {
	case min(r.Offset, r.Length, r.Suffix) < 0 || r.Offset >= size:
		return 0, 0, false
	case r.Suffix > 0:
		return max(size-r.Suffix, 0), size, r.Offset == 0 && r.Length == 0
	case r.Length == 0:
		return r.Offset, size, true
	}
	return r.Offset, r.Offset + min(r.Length, size-r.Offset), true
}

// IsOpenEnded reports whether r selects the rest of the object. Programs that seek, such as samtools, abandon that.
func IsOpenEnded(r Range) bool { return (r.Length == 0) && (r.Suffix == 0) }

// GetOptions are the options of Get, GetTo and GetFile.
type GetOptions struct {
	// Range is nil for the whole object. One that selects no byte fails with ErrInvalidRange.
	Range *Range
	// IfVersion, if set, makes Get fail with ErrPreconditionFailed unless it is the current version.
	IfVersion uint64
	// VersionID, if set, selects a current or a retained version. See also ErrDeleteMarker.
	VersionID VersionID
	// IncludeParts fills ObjectInfo.Parts for a multipart object.
	IncludeParts bool
	// Progress receives the size of each piece that GetTo or GetFile has written.
	Progress func(byteCount int64)
	// OnStart receives the number of bytes that GetTo or GetFile will write, just before the first of them.
	OnStart func(length int64)

	guard LookupGuard
	// awaited is the lookup of WaitForContent, or empty.
	awaited LookupResult
}

// Reader reads one version of an object, even if the key is overwritten or
// deleted meanwhile. It keeps that version from being reclaimed until it is closed.
//
// ReadAt and Close may be called concurrently with any method. Read, WriteTo and
// SetRange share one position, and must not be called concurrently with each other.
type Reader struct {
	client    *Client
	ctx       context.Context
	cancel    context.CancelCauseFunc
	info      ObjectInfo
	locations locations
	// otherContentUnixMs is as in GuardedInfo.
	otherContentUnixMs int64
	// inlineData is the content of an object that is stored in its metadata entry.
	inlineData       []byte
	isInline         bool
	includeParts     bool
	stream           stream
	sequences        sequenceTable
	closeOnce        sync.Once
	provisionalFetch *provisionalFetch
	// traced ends at Close, with firstFailure.
	traced       *tracedOperation
	firstFailure atomic.Pointer[error]
}

// Get opens a version of the key. If the object or the range has at most 256 KiB, it may start to fetch
// the data before the first read. ctx governs the Reader until it is closed.
func (c *Client) Get(ctx context.Context, bucket, key string, options GetOptions) (*Reader, error) {
	get, err := c.startGet(ctx, bucket, key, options)
	return get.reader, err
}

func (c *Client) openReader(
	ctx context.Context, t Target, options GetOptions, fetch *provisionalFetch, traced *tracedOperation,
) (*Reader, error) {
	// A whole read of a multipart object needs the parts for their checksums.
	request := &protocol.LookupRequest{
		Length: MaxObjectBytes, IncludeParts: options.IncludeParts || options.Range == nil,
	}
	request.VersionId = uint64(options.VersionID)
	if options.Range != nil && options.Range.Suffix == 0 {
		offset, end, isValid := options.Range.resolve(MaxObjectBytes)
		if isValid {
			request.Offset = uint64(offset)
			request.Length = uint64(end - offset)
		}
	}
	var onProvisional func(message []byte)
	// The offset of a suffix is unknown until the lookup returns the size.
	if options.Range == nil || options.Range.Suffix == 0 {
		fetch.offset = int64(request.Offset)
		fetch.end = int64(request.Offset + request.Length)
		onProvisional = fetch.start
	}
	startTime := time.Now()
	info, response, err := c.lookUpContent(ctx, t, request, options, onProvisional)
	// A reply that took a whole lease may name a reclaimed version. A late lookup must not reopen a read session.
	hasExpired := (err == nil) && (time.Since(response.requestedAt) >= c.GetSettings().ReadLease())
	if hasExpired && (options.IfVersion == 0) && (options.guard.Request == nil) {
		info, response, err = c.lookUpInfo(ctx, t, request, options.guard, nil)
	}
	if err != nil {
		return nil, err
	}
	if options.IfVersion != 0 && options.IfVersion != info.Version {
		err := fmt.Errorf(
			"%w: the key has version %d, expected %d", ErrPreconditionFailed, info.Version, options.IfVersion,
		)
		return nil, &Error{Operation: "get", Bucket: t.bucket, Key: t.Key, CurrentVersion: info.Version, Err: err}
	}
	r := &Reader{
		client: c, info: info, inlineData: response.InlineData, isInline: int64(len(response.InlineData)) == info.Size,
		includeParts: options.IncludeParts, otherContentUnixMs: response.Object.GetOtherContentUnixMs(),
	}
	r.locations = locations{client: c, target: t, version: info.Version, size: info.Size}
	r.locations.versionID = options.VersionID
	r.stream.extents.reader = r
	r.provisionalFetch = fetch
	r.traced = traced
	r.recordLookup(time.Since(startTime))
	if options.Range == nil {
		r.stream.restart(newReadAheadWindow(0, info.Size, true))
	} else {
		err := r.SetRange(*options.Range)
		if err != nil {
			return nil, err
		}
	}
	if r.isInline {
		err = verifyInlineData(info, r.inlineData)
	} else {
		r.locations.addWindow(window{protocol.DecodeLocations(response), response.requestedAt})
	}
	if err != nil {
		return nil, err
	}
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	if !r.isInline && !c.leases.addReader(r) {
		r.cancel(ErrClosed)
		return nil, ErrClosed
	}
	return r, nil
}

// lookUpContent needs no request while the lookup of WaitForContent has half of its read lease left.
func (c *Client) lookUpContent(
	ctx context.Context, t Target, request *protocol.LookupRequest, options GetOptions, onProvisional func([]byte),
) (ObjectInfo, LookupResult, error) {
	awaited := options.awaited
	if (awaited.LookupResponse == nil) || (time.Since(awaited.requestedAt) >= c.GetSettings().ReadLease()/2) {
		return c.lookUpInfo(ctx, t, request, options.guard, onProvisional)
	}
	info, err := decodeLookup(t, awaited)
	return info, awaited, err
}

// Info describes the version that r reads.
func (r *Reader) Info() ObjectInfo {
	info := r.info
	if !r.includeParts {
		info.Parts = nil
	}
	return info
}

// Range returns the bytes that Read and WriteTo deliver.
func (r *Reader) Range() (offset, length int64) {
	window := r.stream.extents.window
	return window.start, window.end - window.start
}

// SetRange makes Read and WriteTo deliver another range of the same version, from its start.
func (r *Reader) SetRange(selected Range) error {
	offset, end, isValid := selected.resolve(r.info.Size)
	if !isValid {
		err := fmt.Errorf("%w: offset %d, length %d and suffix %d select nothing in %d bytes",
			ErrInvalidRange, selected.Offset, selected.Length, selected.Suffix, r.info.Size)
		return &Error{Operation: "get", Bucket: r.info.Bucket, Key: r.info.Key, Size: r.info.Size, Err: err}
	}
	r.stream.restart(newReadAheadWindow(offset, end, !IsOpenEnded(selected)))
	return nil
}

// Read implements io.Reader.
func (r *Reader) Read(destination []byte) (int, error) {
	readCount, err := r.stream.read(destination)
	return readCount, r.wrapError(err)
}

// WriteTo implements io.WriterTo. It passes the verified buffers to writer without
// a copy, and returns writer's errors unchanged.
func (r *Reader) WriteTo(writer io.Writer) (int64, error) {
	var totalCount int64
	for {
		piece, err := r.stream.takePiece()
		if err == io.EOF { //nolint:errorlint // A wrapped io.EOF is a failure.
			return totalCount, nil
		} else if err != nil {
			return totalCount, r.wrapError(err)
		}
		span := tracing.StartSpan(r.ctx, "write_destination")
		writtenCount, err := writer.Write(piece)
		span.End()
		if (writtenCount < 0) || (writtenCount > len(piece)) {
			if err == nil {
				err = fmt.Errorf("the writer returned the count %d for %d bytes", writtenCount, len(piece))
			}
			writtenCount = 0
		}
		totalCount += int64(writtenCount)
		if err == nil && writtenCount < len(piece) {
			err = io.ErrShortWrite
		}
		r.stream.returnPiece(writtenCount)
		if err != nil {
			r.recordFailure(err)
			return totalCount, err
		}
	}
}

// ReadAt implements io.ReaderAt. offset counts from the start of the object, whatever the range.
// It reads ahead of up to 32 sequences of consecutive calls.
func (r *Reader) ReadAt(destination []byte, offset int64) (int, error) {
	if offset < 0 {
		return 0, r.wrapError(fmt.Errorf("%w: offset is %d", ErrInvalidRange, offset))
	}
	err := r.ctx.Err()
	if err != nil {
		return 0, r.wrapError(err)
	}
	if offset >= r.info.Size {
		return 0, io.EOF
	}
	readCount := int(min(int64(len(destination)), r.info.Size-offset))
	if r.isInline {
		copy(destination, r.inlineData[offset:])
	} else {
		err := r.readSequence(destination[:readCount], offset)
		if err != nil {
			return 0, r.wrapError(err)
		}
	}
	if readCount < len(destination) {
		return readCount, io.EOF
	}
	return readCount, nil
}

// Close interrupts reads in progress, frees the read-ahead buffers and ends the lease renewals.
func (r *Reader) Close() error {
	r.closeOnce.Do(func() {
		r.releaseResources()
		var err error
		failure := r.firstFailure.Load()
		if failure != nil {
			err = *failure
		}
		r.client.endOperation(r.traced, err)
	})
	return nil
}

// closeForRestart is Close without the end of the traced operation. It reports false if Close came first.
func (r *Reader) closeForRestart() (wasOpen bool) {
	r.closeOnce.Do(func() {
		r.releaseResources()
		wasOpen = true
	})
	return wasOpen
}

func (r *Reader) releaseResources() {
	r.cancel(ErrClosed)
	r.provisionalFetch.stop()
	r.stream.extents.discardExtents()
	r.sequences.discardAll()
	if !r.isInline {
		r.client.leases.removeReader(r)
	}
}

func (r *Reader) wrapError(err error) error {
	if err == nil || err == io.EOF { //nolint:errorlint // A wrapped io.EOF is a failure.
		return err
	}
	if errors.Is(context.Cause(r.ctx), ErrClosed) {
		err = ErrClosed
	} else if (r.ctx.Err() != nil) && !isUnreadableAtDeadline(r.ctx, err) {
		err = ConvertError(r.ctx, r.ctx.Err(), ErrUnavailable)
	}
	err = r.locations.target.wrapError("get", err)
	r.recordFailure(err)
	return err
}

func (r *Reader) recordFailure(err error) { r.firstFailure.CompareAndSwap(nil, &err) }
