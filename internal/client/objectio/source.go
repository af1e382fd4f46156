package objectio

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/base/tracing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripe/encryption"
)

const (
	unknownSize = -1
	// maxEmptyReadCount is the number of consecutive empty reads after which a source counts as broken.
	maxEmptyReadCount = 100
)

// stripeData is the content of one stripe, with its memory reservation.
type stripeData struct {
	*buffer.Buffer
	offset        int64
	reservedBytes int
	// needsEncryption implies that the capacity of Bytes suffices for its ciphertext.
	needsEncryption bool
}

// encodePack returns the bytes to stage and, if they are encrypted, their span. It overwrites Bytes, which must not be
// empty, and so is called once.
func (d stripeData) encodePack(ctx context.Context) (pack []byte, span *protocol.Span) {
	if !d.needsEncryption {
		return d.Bytes, nil
	}
	traced := tracing.StartSpan(ctx, "encrypt")
	defer traced.End()
	pack = d.Bytes[:protocol.ComputeEncryptedSize(len(d.Bytes))]
	return pack, encryption.EncryptSpan(pack, len(d.Bytes))
}

// countSpans returns the spanCount of Transfer.StagePack for a result of encodePack.
func countSpans(span *protocol.Span) int {
	if span == nil {
		return 0
	}
	return 1
}

// isEncodingOutdated reports whether the present settings refuse the pack of data.
func (c *Client) isEncodingOutdated(data stripeData, pack []byte) bool {
	return c.GetSettings().CheckPackEncoding(len(pack), !data.needsEncryption) != nil
}

// rereadStripe undoes the encodePack that has returned pack and span. It returns a reader that cuts and encrypts
// the content of data for the present settings.
func (c *Client) rereadStripe(data stripeData, pack []byte, span *protocol.Span) (*sourceReader, error) {
	if span != nil {
		plaintext := buffer.Get(len(data.Bytes))
		defer plaintext.Release()
		err := encryption.DecryptChunks(plaintext.Bytes, span, encryption.FindChunks(0, len(data.Bytes)), pack)
		if err != nil {
			return nil, fmt.Errorf("%w: decrypt a stripe in memory: %w", ErrChecksumMismatch, err)
		}
		copy(data.Bytes, plaintext.Bytes)
	}
	return c.newSourceReader(bytes.NewReader(data.Bytes), int64(len(data.Bytes)))
}

// interruptibleSource is a source whose blocked Read the client can end.
type interruptibleSource interface {
	// interruptRead makes the current and all later reads fail.
	interruptRead()
}

// sourceReader cuts a source into stripes and checks its length.
type sourceReader struct {
	source io.Reader
	memory *memoryBudget
	// settings are those of the latest stripe. getSettings returns the present ones.
	settings    *protocol.Settings
	getSettings func() *protocol.Settings
	// interruptible is the original source, or nil if that cannot be interrupted.
	interruptible interruptibleSource
	// expectedSize may be unknownSize.
	expectedSize int64
	// offset is the number of bytes returned in stripes.
	offset int64
	// lookahead holds the byte that showed that the source continues after a stripe.
	lookahead    [1]byte
	hasLookahead bool
	isAtEnd      bool
}

func (c *Client) newSourceReader(source io.Reader, size int64) (*sourceReader, error) {
	sized, hasLength := source.(interface{ Len() int })
	switch {
	case source == nil:
		return nil, fmt.Errorf("%w: the source is nil", ErrInvalidArgument)
	case size > MaxObjectBytes:
		return nil, fmt.Errorf("%w: size is %d bytes, the limit is %d", ErrInvalidArgument, size, int64(MaxObjectBytes))
	case size > 0:
	case hasLength && sized.Len() > 0:
		size = int64(sized.Len())
	default:
		size = unknownSize
	}
	reader := &sourceReader{source: source, memory: &c.memory, settings: c.GetSettings(), expectedSize: size}
	reader.getSettings = c.GetSettings
	reader.interruptible, _ = source.(interruptibleSource)
	return reader, nil
}

// allocateStripe returns a buffer for the next stripe, if the budget allows it. With
// isOnlyStripe, for a transfer that holds no other stripe, it shrinks the buffer and always succeeds.
func (r *sourceReader) allocateStripe(isOnlyStripe bool) (stripeData, bool) {
	r.settings = r.getSettings()
	size := r.getFullStripeBytes()
	if r.expectedSize != unknownSize {
		size = int(min(int64(size), r.expectedSize-r.offset))
	}
	for {
		if isOnlyStripe && size <= BaseTransferBytes {
			return r.newStripe(size, 0), true
		}
		dataCount := int(r.settings.DataFragmentCount)
		codedBytes := size / dataCount * (dataCount + int(r.settings.ParityFragmentCount))
		isReserved := r.memory.tryReserve(codedBytes, isOnlyStripe)
		if isReserved {
			return r.newStripe(size, codedBytes), true
		}
		// A further stripe in flight is not worth a smaller one, which costs metadata for as long as the object exists.
		if !isOnlyStripe {
			return stripeData{}, false
		}
		size = max(size/2, BaseTransferBytes)
	}
}

func (r *sourceReader) newStripe(size, reservedBytes int) stripeData {
	data := stripeData{offset: r.offset, reservedBytes: reservedBytes}
	data.needsEncryption = r.settings.GetEffectiveObjectLayout() >= protocol.ObjectLayout2
	if data.needsEncryption {
		data.Buffer = buffer.Get(protocol.ComputeEncryptedSize(size))
		data.Bytes = data.Bytes[:size]
	} else {
		data.Buffer = buffer.Get(size)
	}
	return data
}

func (r *sourceReader) getFullStripeBytes() int { return r.settings.ComputeMaxSpanBytes() }

func (r *sourceReader) releaseStripe(data stripeData) {
	data.Release()
	r.memory.release(data.reservedBytes)
}

// readFirstStripe returns an empty stripe for an empty source. A source of
// unknown size reserves memory only once it has exceeded BaseTransferBytes.
func (r *sourceReader) readFirstStripe(ctx context.Context) (stripeData, error) {
	if r.expectedSize != unknownSize {
		data, _ := r.allocateStripe(true)
		return data, r.fillStripe(ctx, data, 0)
	}
	start := r.newStripe(BaseTransferBytes, 0)
	err := r.fillStripe(ctx, start, 0)
	if err != nil || r.isAtEnd {
		return start, err
	}
	defer start.Release()
	r.offset = 0
	data, _ := r.allocateStripe(true)
	return data, r.fillStripe(ctx, data, copy(data.Bytes, start.Bytes))
}

// fillStripe reads into data after its first filledCount bytes, shortens it at the
// end of the source, and sets isAtEnd. It releases data if it fails.
func (r *sourceReader) fillStripe(ctx context.Context, data stripeData, filledCount int) error {
	span := tracing.StartSpan(ctx, "read_source")
	defer span.End()
	if r.interruptible != nil {
		// ctx also ends when an earlier stripe fails.
		stop := context.AfterFunc(ctx, r.interruptible.interruptRead)
		defer stop()
	}
	if r.hasLookahead && filledCount < len(data.Bytes) {
		data.Bytes[filledCount] = r.lookahead[0]
		r.hasLookahead = false
		filledCount++
	}
	readCount, err := r.readFull(ctx, data.Bytes[filledCount:])
	data.Bytes = data.Bytes[:filledCount+readCount]
	r.offset += int64(len(data.Bytes))
	if err == nil && !r.isAtEnd && !r.hasLookahead && (r.expectedSize == unknownSize || r.offset == r.expectedSize) {
		readCount, err = r.readFull(ctx, r.lookahead[:])
		// A source may return its last byte together with io.EOF, and then returns io.EOF again.
		r.hasLookahead = readCount > 0
		r.isAtEnd = readCount == 0
	}
	switch {
	case err != nil:
	case r.hasLookahead && r.expectedSize != unknownSize:
		err = fmt.Errorf("%w: it continues after %d bytes", ErrSourceSize, r.expectedSize)
	case r.isAtEnd && r.offset < r.expectedSize:
		err = fmt.Errorf("%w: it ended after %d of %d bytes", ErrSourceSize, r.offset, r.expectedSize)
	case r.offset > MaxObjectBytes:
		err = fmt.Errorf("%w: the source exceeds the limit of %d bytes", ErrInvalidArgument, int64(MaxObjectBytes))
	}
	if err != nil {
		r.releaseStripe(data)
	}
	return err
}

// startHashing returns a hasher of the whole source. consumed holds the stripes that have been read so far.
func (r *sourceReader) startHashing(consumed []byte) *xxh3.Hasher {
	hasher := xxh3.New()
	_, _ = hasher.Write(consumed) // It never fails.
	if r.hasLookahead {
		_, _ = hasher.Write(r.lookahead[:])
	}
	r.source = hashingReader{source: r.source, hasher: hasher}
	return hasher
}

// hashingReader hashes small reads of source, while their bytes are in the CPU's cache.
type hashingReader struct {
	source io.Reader
	hasher *xxh3.Hasher
}

func (r hashingReader) Read(destination []byte) (int, error) {
	return io.TeeReader(r.source, r.hasher).Read(destination[:min(len(destination), hashBufferBytes)])
}

// readFull differs from io.ReadFull in that it keeps an error that arrives with
// the last bytes, and does not confuse a source's io.ErrUnexpectedEOF with its end.
func (r *sourceReader) readFull(ctx context.Context, destination []byte) (int, error) {
	filledCount := 0
	for emptyReadCount := 0; filledCount < len(destination) && !r.isAtEnd; emptyReadCount++ {
		if ctx.Err() != nil {
			return filledCount, ConvertError(ctx, ctx.Err(), ErrUnavailable)
		}
		readCount, err := r.source.Read(destination[filledCount:])
		if readCount > 0 {
			filledCount += readCount
			emptyReadCount = 0
		} else if err == nil && emptyReadCount >= maxEmptyReadCount {
			err = io.ErrNoProgress
		}
		// Only the bare io.EOF ends a source. A wrapped one reports a failure.
		r.isAtEnd = err == io.EOF
		if err != nil && !r.isAtEnd {
			return filledCount, fmt.Errorf("read the source: %w", err)
		}
	}
	return filledCount, nil
}
