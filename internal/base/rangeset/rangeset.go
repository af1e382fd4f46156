// Package rangeset implements sets of byte offsets.
package rangeset

import (
	"fmt"
	"iter"
	"slices"
)

// Set holds the start and the exclusive end of each of its ranges, in strictly ascending order. So a set has only one
// representation, and nil is the empty set. Only RemoveRange modifies a Set.
type Set []uint32

// New returns the set of the offsets in [offset, offset+size).
func New(offset, size uint32) Set {
	if size == 0 {
		return nil
	}
	return Set{offset, offset + size}
}

// Validate checks the representation. The other methods require it.
func (s Set) Validate() error {
	if len(s)%2 != 0 {
		return fmt.Errorf("range set has %d boundaries, expected an even count", len(s))
	}
	for index := 1; index < len(s); index++ {
		if s[index] <= s[index-1] {
			return fmt.Errorf("range set has boundary %d after %d, expected ascending values", s[index], s[index-1])
		}
	}
	return nil
}

// IterateRanges yields the start and the exclusive end of each range.
func (s Set) IterateRanges() iter.Seq2[uint32, uint32] {
	return func(yield func(start, end uint32) bool) {
		for index := 0; index < len(s); index += 2 {
			if !yield(s[index], s[index+1]) {
				return
			}
		}
	}
}

// CountBytes returns the number of offsets in the set.
func (s Set) CountBytes() (byteCount uint32) {
	for start, end := range s.IterateRanges() {
		byteCount += end - start
	}
	return byteCount
}

// Subtract returns the offsets of s that other lacks.
func (s Set) Subtract(other Set) Set { return s.selectOffsets(other, false) }

// RemoveRange is Subtract for the offsets in [offset, offset+size). It reuses the array of s, and leaves that
// unmodified unless hasChanged.
func (s Set) RemoveRange(offset, size uint32) (_ Set, hasChanged bool) {
	// The boundaries in [offset, offset+size] are s[first:last]. An odd index is within a range.
	first, startsAtBoundary := slices.BinarySearch(s, offset)
	last, endsAtBoundary := slices.BinarySearch(s, offset+size)
	firstAbove := first
	if startsAtBoundary {
		firstAbove++
	}
	if (size == 0) || ((firstAbove == last) && (last%2 == 0)) {
		return s, false
	}
	if endsAtBoundary {
		last++
	}
	boundaries := make([]uint32, 0, 2)
	if first%2 == 1 {
		boundaries = append(boundaries, offset)
	}
	if last%2 == 1 {
		boundaries = append(boundaries, offset+size)
	}
	return slices.Replace(s, first, last, boundaries...), true
}

// Intersect returns the offsets that both sets have.
func (s Set) Intersect(other Set) Set { return s.selectOffsets(other, true) }

// Contains reports whether s has every offset of other.
func (s Set) Contains(other Set) bool { return len(other.Subtract(s)) == 0 }

// selectOffsets returns the offsets of s whose membership in other equals isInOther.
func (s Set) selectOffsets(other Set, isInOther bool) (result Set) {
	// An offset is in a set if the number of boundaries at or below it is odd.
	for index, otherIndex := 0, 0; index < len(s); {
		boundary := s[index]
		if (otherIndex < len(other)) && (other[otherIndex] <= boundary) {
			boundary = other[otherIndex]
			otherIndex++
		}
		if s[index] == boundary {
			index++
		}
		isSelected := (index%2 == 1) && ((otherIndex%2 == 1) == isInOther)
		if isSelected != (len(result)%2 == 1) {
			result = append(result, boundary)
		}
	}
	return result
}

// LocateRange returns the position of [offset, offset+size) in the concatenation of the set's ranges.
// isFound is false unless the set has all of those offsets.
func (s Set) LocateRange(offset, size uint32) (position uint32, isFound bool) {
	for start, end := range s.IterateRanges() {
		if (start <= offset) && (uint64(offset)+uint64(size) <= uint64(end)) {
			return position + (offset - start), true
		}
		position += end - start
	}
	return 0, false
}
