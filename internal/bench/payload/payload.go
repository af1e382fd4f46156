// Package payload generates object contents for load generators, and verifies every byte that they read.
package payload

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"

	"github.com/zeebo/xxh3"
)

const (
	// HeaderSize is the smallest object that a zero Verifier can identify.
	HeaderSize = 24
	pageSize   = 4096
	// patternSpan fits a core's L2 cache, so that generating content is cheap next to storing it.
	patternSpan = 256 << 10
)

// ErrWrongContent marks a read that returned bytes which no write stored.
var ErrWrongContent = errors.New("wrong content")

// getPattern returns random bytes that are the same in every process.
var getPattern = sync.OnceValue(func() []byte {
	pattern := make([]byte, 2*patternSpan+pageSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(pattern) // It cannot fail.
	return pattern
})

// Value identifies the content of one write. The content starts with these three
// fields, and each page is the XOR of two windows of the pattern that the seed
// selects. So it is new and incompressible, and a reader can check every byte.
type Value struct {
	KeyHash uint64
	Seed    uint64
	Size    int64
}

// NewValue returns a value with a random seed.
func NewValue(key string, size int64) Value {
	return Value{KeyHash: xxh3.HashString(key), Seed: rand.Uint64(), Size: size}
}

// fill generates the content at offset.
func (v Value) fill(data []byte, offset int64) {
	pattern := getPattern()
	for done := 0; done < len(data); {
		position := offset + int64(done)
		mixed := mixBits(v.Seed + uint64(position/pageSize)*0x9e3779b97f4a7c15)
		inPage := int(position % pageSize)
		first := int(mixed%patternSpan) + inPage
		second := patternSpan + int(mixed>>32%patternSpan) + inPage
		length := min(pageSize-inPage, len(data)-done)
		done += subtle.XORBytes(data[done:], pattern[first:first+length], pattern[second:second+length])
	}
	if offset < HeaderSize {
		var header [HeaderSize]byte
		binary.LittleEndian.PutUint64(header[0:], v.KeyHash)
		binary.LittleEndian.PutUint64(header[8:], v.Seed)
		binary.LittleEndian.PutUint64(header[16:], uint64(v.Size))
		copy(data, header[offset:])
	}
}

// mixBits is the SplitMix64 finalizer.
func mixBits(bits uint64) uint64 {
	bits = (bits ^ bits>>30) * 0xbf58476d1ce4e5b9
	bits = (bits ^ bits>>27) * 0x94d049bb133111eb
	return bits ^ bits>>31
}

// ReadAt implements io.ReaderAt for offsets within the content.
func (v Value) ReadAt(data []byte, offset int64) (int, error) {
	v.fill(data, offset)
	return len(data), nil
}

// NewReader returns the content.
func (v Value) NewReader() *io.SectionReader { return io.NewSectionReader(v, 0, v.Size) }

// Verifier is an io.Writer that checks a read against the value in its header
// or, for a range, against a known value.
type Verifier struct {
	value  Value
	offset int64
	header [HeaderSize]byte
	// hasValue is false until the header is complete.
	hasValue bool
}

// NewVerifier returns a verifier of a known value, for a read that starts at offset.
func NewVerifier(value Value, offset int64) *Verifier {
	return &Verifier{value: value, offset: offset, hasValue: true}
}

// Value returns the value that the read is checked against.
func (v *Verifier) Value() Value { return v.value }

// Offset returns the offset of the next byte.
func (v *Verifier) Offset() int64 { return v.offset }

func (v *Verifier) Write(data []byte) (int, error) {
	remaining := data
	if !v.hasValue {
		copied := copy(v.header[v.offset:], remaining)
		remaining = remaining[copied:]
		v.offset += int64(copied)
		if v.offset < HeaderSize {
			return len(data), nil
		}
		v.hasValue = true
		v.value = Value{
			KeyHash: binary.LittleEndian.Uint64(v.header[0:]),
			Seed:    binary.LittleEndian.Uint64(v.header[8:]),
			Size:    int64(binary.LittleEndian.Uint64(v.header[16:])),
		}
	}
	var expected [pageSize]byte
	for len(remaining) > 0 {
		length := min(pageSize-int(v.offset%pageSize), len(remaining))
		v.value.fill(expected[:length], v.offset)
		if !bytes.Equal(expected[:length], remaining[:length]) {
			return 0, fmt.Errorf("%w in the page at offset %d", ErrWrongContent, v.offset)
		}
		remaining = remaining[length:]
		v.offset += int64(length)
	}
	return len(data), nil
}

// CheckComplete checks that the verifier received a whole object that was written to key.
func (v *Verifier) CheckComplete(key string) error {
	if !v.hasValue || v.offset != v.value.Size || v.value.KeyHash != xxh3.HashString(key) {
		return fmt.Errorf("%w: %d bytes with the header %+v", ErrWrongContent, v.offset, v.value)
	}
	return nil
}
