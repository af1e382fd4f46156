// Package encryption encrypts a span with AES-256-GCM, in chunks that can be verified and decrypted separately.
// It performs no I/O. docs/internals/formats/stripe.md specifies the format.
package encryption

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	nonceBytes = 12
	// storedChunkBytes is the distance between the starts of two consecutive chunks in a pack.
	storedChunkBytes = protocol.ChunkBytes + protocol.ChunkTagBytes
)

// ErrTagMismatch means that the stored bytes of a chunk are not those that the span's key has encrypted.
var ErrTagMismatch = errors.New("authentication tag mismatch")

// ChunkRange selects the chunks [First, End) of a span.
type ChunkRange struct{ First, End int }

// FindChunks returns the chunks that hold the non-empty range [offset, end) of a span's plaintext.
func FindChunks(offset, end int) ChunkRange {
	return ChunkRange{First: offset / protocol.ChunkBytes, End: (end-1)/protocol.ChunkBytes + 1}
}

// ComputePlaintextBounds returns the range [offset, end) of the span's plaintext that the chunks hold.
func (c ChunkRange) ComputePlaintextBounds(span *protocol.Span) (offset, end int) {
	return c.First * protocol.ChunkBytes, min(c.End*protocol.ChunkBytes, int(span.Size))
}

// ComputeStoredBounds returns the range [offset, end) of the encrypted span's stored bytes that the chunks take.
func (c ChunkRange) ComputeStoredBounds(span *protocol.Span) (offset, end int) {
	return c.First * storedChunkBytes, min(c.End*storedChunkBytes, span.ComputeStoredSize())
}

// chunkCipher belongs to one span, and is not safe for concurrent use.
type chunkCipher struct {
	cipher.AEAD
	lastIndex int
	nonce     [nonceBytes]byte
}

func newChunkCipher(span *protocol.Span) (*chunkCipher, error) {
	if len(span.Key) != protocol.SpanKeyBytes {
		return nil, fmt.Errorf("span has a key of %d bytes, expected %d", len(span.Key), protocol.SpanKeyBytes)
	}
	block, err := aes.NewCipher(span.Key)
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCM(block)
	return &chunkCipher{AEAD: aead, lastIndex: (int(span.Size) - 1) / protocol.ChunkBytes}, err
}

// makeNonce returns chunkIndex in 11 big-endian bytes, then 1 for the last chunk and 0 for the others.
// The result is valid until the next call.
func (c *chunkCipher) makeNonce(chunkIndex int) []byte {
	binary.BigEndian.PutUint64(c.nonce[3:], uint64(chunkIndex))
	c.nonce[nonceBytes-1] = 0
	if chunkIndex == c.lastIndex {
		c.nonce[nonceBytes-1] = 1
	}
	return c.nonce[:]
}

// EncryptSpan encrypts the first plaintextSize bytes of data in place, and returns a span without a pack ID or offset.
// plaintextSize is positive, and data has protocol.ComputeEncryptedSize(plaintextSize) bytes. No other byte is
// accessed, so neighbours in a pack can be encrypted concurrently.
//
// It draws the key itself, and no other function encrypts. So no key and nonce ever meet two plaintexts.
func EncryptSpan(data []byte, plaintextSize int) *protocol.Span {
	if (plaintextSize <= 0) || (len(data) != protocol.ComputeEncryptedSize(plaintextSize)) {
		panic(fmt.Sprintf("encryption: buffer of %d bytes for plaintextSize %d", len(data), plaintextSize))
	}
	keyAndTag := make([]byte, protocol.SpanKeyBytes+protocol.ChunkTagBytes)
	span := &protocol.Span{
		Size:    uint32(plaintextSize),
		Key:     keyAndTag[:protocol.SpanKeyBytes:protocol.SpanKeyBytes],
		LastTag: keyAndTag[protocol.SpanKeyBytes:],
	}
	_, _ = rand.Read(span.Key) // It never fails.
	c, err := newChunkCipher(span)
	if err != nil {
		panic(fmt.Sprintf("encryption: %v", err))
	}
	// Seal appends the tag, for which data has no room after the last chunk.
	lastChunk := data[c.lastIndex*protocol.ChunkBytes : plaintextSize]
	scratch := buffer.Get(len(lastChunk) + protocol.ChunkTagBytes)
	defer scratch.Release()
	sealed := c.Seal(scratch.Bytes[:0], c.makeNonce(c.lastIndex), lastChunk, nil)
	copy(data[c.lastIndex*storedChunkBytes:], sealed)
	copy(span.LastTag, sealed[len(lastChunk):])
	// Each chunk moves up by the tags before it, so the order is descending. Seal forbids a partial overlap.
	for index := c.lastIndex - 1; index >= 0; index-- {
		chunk := data[index*storedChunkBytes:][:protocol.ChunkBytes]
		copy(chunk, data[index*protocol.ChunkBytes:])
		c.Seal(chunk[:0], c.makeNonce(index), chunk, nil)
	}
	return span
}

// DecryptChunks verifies chunks of span, and writes their plaintext to destination, which has exactly its length.
// The concatenation of pieces holds exactly their stored bytes. The pieces do not overlap destination, and are not
// changed. After an error, the content of destination is undefined.
func DecryptChunks(destination []byte, span *protocol.Span, chunks ChunkRange, pieces ...[]byte) error {
	err := checkLengths(destination, span, chunks, pieces)
	if err != nil {
		return err
	}
	c, err := newChunkCipher(span)
	if err != nil {
		return err
	}
	scratch := buffer.Get(min(len(destination), protocol.ChunkBytes) + protocol.ChunkTagBytes)
	defer scratch.Release()
	source := pieceReader{remaining: pieces}
	for index := chunks.First; index < chunks.End; index++ {
		plaintextSize := min(len(destination), protocol.ChunkBytes)
		sealed := scratch.Bytes[:plaintextSize+protocol.ChunkTagBytes]
		if index == c.lastIndex {
			source.copyBytes(sealed[:plaintextSize])
			copy(sealed[plaintextSize:], span.LastTag)
		} else {
			sealed = source.takeBytes(sealed)
		}
		_, err := c.Open(destination[:0], c.makeNonce(index), sealed, nil)
		if err != nil {
			return fmt.Errorf("%w in chunk %d", ErrTagMismatch, index)
		}
		destination = destination[plaintextSize:]
	}
	return nil
}

func checkLengths(destination []byte, span *protocol.Span, chunks ChunkRange, pieces [][]byte) error {
	offset, end := chunks.ComputePlaintextBounds(span)
	storedOffset, storedEnd := chunks.ComputeStoredBounds(span)
	storedSize := 0
	for _, piece := range pieces {
		storedSize += len(piece)
	}
	isInSpan := (chunks.First >= 0) && (offset < end) && (chunks == FindChunks(offset, end))
	if !isInSpan || (len(span.LastTag) != protocol.ChunkTagBytes) || (len(destination) != end-offset) ||
		(storedSize != storedEnd-storedOffset) {
		return fmt.Errorf(
			"cannot decrypt chunks %d to %d of a span of size %d, with a tag of %d bytes, from %d bytes into %d",
			chunks.First, chunks.End, span.Size, len(span.LastTag), storedSize, len(destination))
	}
	return nil
}

// pieceReader consumes a concatenation of slices.
type pieceReader struct {
	current   []byte
	remaining [][]byte
}

func (r *pieceReader) skipEmptyPieces() {
	for len(r.current) == 0 {
		r.current, r.remaining = r.remaining[0], r.remaining[1:]
	}
}

// copyBytes fills destination with the next bytes.
func (r *pieceReader) copyBytes(destination []byte) {
	for len(destination) > 0 {
		r.skipEmptyPieces()
		copiedCount := copy(destination, r.current)
		destination, r.current = destination[copiedCount:], r.current[copiedCount:]
	}
}

// takeBytes returns the next len(scratch) bytes. It copies them to scratch only if they are in several pieces.
func (r *pieceReader) takeBytes(scratch []byte) []byte {
	r.skipEmptyPieces()
	if len(r.current) < len(scratch) {
		r.copyBytes(scratch)
		return scratch
	}
	taken := r.current[:len(scratch)]
	r.current = r.current[len(scratch):]
	return taken
}
