// Package buffer pools payload memory by size class.
package buffer

import "math/bits"

// Each power of two is split into four classes, which wastes at most a fifth of a buffer.
const (
	minSizeBits  = 9
	maxSizeBits  = 26
	subclassBits = 2
	classCount   = (maxSizeBits-minSizeBits)<<subclassBits + 1
)

// Buffer is pooled memory with one owner.
type Buffer struct {
	// Bytes may be resliced freely. It is nil after Release.
	Bytes []byte

	storage    []byte
	isReleased bool
	// slab is set if storage begins at its firstUnit, and belongs to processArena instead of a pool.
	slab      *arenaSlab
	firstUnit int
}

// Get returns a buffer whose Bytes has length size and arbitrary contents.
func Get(size int) *Buffer {
	if size > 1<<maxSizeBits {
		return Wrap(make([]byte, size))
	}
	b := processArena.getBuffer(size)
	if b != nil {
		return b
	}
	classIndex, capacity := findClass(size)
	b, _ = selectPool(classIndex, capacity).Get().(*Buffer)
	if b == nil {
		b = &Buffer{storage: allocateStorage(capacity)}
	}
	b.Bytes = b.storage[:size]
	b.isReleased = false
	return b
}

// Wrap returns an unpooled buffer that refers to data.
func Wrap(data []byte) *Buffer { return &Buffer{Bytes: data} }

// GetBytes returns Bytes, or nil for a nil buffer.
func (b *Buffer) GetBytes() []byte {
	if b == nil {
		return nil
	}
	return b.Bytes
}

// Release recycles the buffer. Neither it nor its bytes may be used afterwards. A nil buffer is ignored.
func (b *Buffer) Release() {
	if b == nil {
		return
	}
	if b.isReleased {
		panic("buffer: released twice")
	}
	b.Bytes = nil
	b.isReleased = true
	switch {
	case b.slab != nil:
		processArena.releaseBuffer(b)
	case b.storage != nil:
		selectPool(findClass(len(b.storage))).Put(b)
	}
}

// findClass returns the smallest class that holds size bytes.
func findClass(size int) (classIndex, capacity int) {
	if size <= 1<<minSizeBits {
		return 0, 1 << minSizeBits
	}
	exponent := bits.Len(uint(size-1)) - 1
	stepBits := exponent - subclassBits
	stepCount := (size-1)>>stepBits + 1
	return (exponent-minSizeBits)<<subclassBits + stepCount - 1<<subclassBits, stepCount << stepBits
}
