package encryption

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const chunkBytes = protocol.ChunkBytes

var spanSizes = []int{1, 8192, chunkBytes - 1, chunkBytes, chunkBytes + 1, 3 * chunkBytes, 3*chunkBytes + 5}

func encryptRandomSpan(size int) (plaintext, stored []byte, span *protocol.Span) {
	plaintext = make([]byte, size)
	_, _ = rand.Read(plaintext)
	stored = make([]byte, protocol.ComputeEncryptedSize(size))
	copy(stored, plaintext)
	return plaintext, stored, EncryptSpan(stored, size)
}

// The expected bytes are built from the specification in docs/internals/formats/stripe.md, without this package.
func TestStoredBytesFollowTheSpecification(t *testing.T) {
	for _, size := range spanSizes {
		plaintext, stored, span := encryptRandomSpan(size)
		require.Len(t, span.Key, 32)
		block, err := aes.NewCipher(span.Key)
		require.NoError(t, err)
		aead, err := cipher.NewGCM(block)
		require.NoError(t, err)
		var expected []byte
		chunks := slices.Collect(slices.Chunk(plaintext, 65536))
		for index, chunk := range chunks {
			nonce := []byte{10: byte(index), 11: 0}
			if index == len(chunks)-1 {
				nonce[11] = 1
			}
			expected = aead.Seal(expected, nonce, chunk, nil)
		}
		require.Len(t, span.LastTag, 16)
		require.True(t, bytes.Equal(expected, slices.Concat(stored, span.LastTag)), "size %d", size)
	}
}

func TestEveryChunkRangeDecryptsFromAnyPieces(t *testing.T) {
	for _, size := range spanSizes {
		plaintext, stored, span := encryptRandomSpan(size)
		chunkCount := FindChunks(0, size).End
		for first := range chunkCount {
			for end := first + 1; end <= chunkCount; end++ {
				chunks := ChunkRange{first, end}
				offset, endOffset := chunks.ComputePlaintextBounds(span)
				storedOffset, storedEnd := chunks.ComputeStoredBounds(span)
				for _, pieceSize := range []int{1000, chunkBytes, storedChunkBytes, 100_000, len(stored)} {
					pieces := slices.Collect(slices.Chunk(stored[storedOffset:storedEnd], pieceSize))
					actual := make([]byte, endOffset-offset)
					require.NoError(t, DecryptChunks(actual, span, chunks, pieces...))
					require.True(t, bytes.Equal(plaintext[offset:endOffset], actual), "size %d, %v", size, chunks)
				}
			}
		}
	}
}

func TestEncryptionDrawsANewKeyAndStaysInItsBuffer(t *testing.T) {
	pack := make([]byte, 300)
	second := EncryptSpan(pack[100:200], 100)
	require.Equal(t, make([]byte, 100), pack[:100])
	require.Equal(t, make([]byte, 100), pack[200:])
	first := EncryptSpan(pack[:100], 100)
	require.NotEqual(t, first.Key, second.Key)
	require.NotEqual(t, pack[:100], pack[100:200])
}

func TestChangedMovedAndTruncatedChunksFail(t *testing.T) {
	const size = 3 * chunkBytes
	_, stored, span := encryptRandomSpan(size)
	destination := make([]byte, size)
	for _, offset := range []int{0, chunkBytes, storedChunkBytes, len(stored) - 1} {
		stored[offset] ^= 1
		require.ErrorIs(t, DecryptChunks(destination, span, ChunkRange{0, 3}, stored), ErrTagMismatch)
		stored[offset] ^= 1
	}
	firstChunk := stored[:storedChunkBytes]
	require.ErrorIs(t, DecryptChunks(destination[:chunkBytes], span, ChunkRange{1, 2}, firstChunk), ErrTagMismatch)
	truncated := &protocol.Span{Size: chunkBytes, Key: span.Key, LastTag: firstChunk[chunkBytes:]}
	err := DecryptChunks(destination[:chunkBytes], truncated, ChunkRange{0, 1}, firstChunk[:chunkBytes])
	require.ErrorIs(t, err, ErrTagMismatch)

	require.ErrorContains(t, DecryptChunks(destination, span, ChunkRange{0, 3}, stored[1:]), "cannot decrypt")
	require.ErrorContains(t, DecryptChunks(destination, span, ChunkRange{0, 4}, stored), "cannot decrypt")
	span.Key = nil
	require.ErrorContains(t, DecryptChunks(destination, span, ChunkRange{0, 3}, stored), "key of 0 bytes")
}
