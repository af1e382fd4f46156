package protocol

import (
	"hash/crc32"
	"iter"
	"maps"
	"slices"
)

// MaxDirectoryHashCount bounds DirectorySet.hashes.
const MaxDirectoryHashCount = 16_384

// hashDirectories yields the depth, from 1, and the hash of each prefix of path that ends with a slash.
func hashDirectories(path string) iter.Seq2[uint32, uint32] {
	return func(yield func(uint32, uint32) bool) {
		var depth uint32
		encoded := []byte(path)
		for index, character := range encoded {
			if character != '/' {
				continue
			}
			depth++
			if !yield(depth, crc32.ChecksumIEEE(encoded[:index+1])) {
				return
			}
		}
	}
}

// NewDirectorySet returns a set with every directory that encloses one of paths.
// If there are too many, it also holds every directory from some depth on whose parent it holds.
func NewDirectorySet(paths []string) *DirectorySet {
	var levels []map[uint32]bool
	for _, path := range paths {
		for depth, hash := range hashDirectories(path) {
			if int(depth) > len(levels) {
				levels = append(levels, map[uint32]bool{})
			}
			if len(levels[depth-1]) > MaxDirectoryHashCount {
				// The set omits this level and all deeper ones.
				break
			}
			levels[depth-1][hash] = true
		}
	}
	set := &DirectorySet{MaxDepth: MaxKeyBytes}
	for index, level := range levels {
		if len(set.Hashes)+len(level) > MaxDirectoryHashCount {
			set.MaxDepth = uint32(index)
			break
		}
		set.Hashes = slices.AppendSeq(set.Hashes, maps.Keys(level))
	}
	slices.Sort(set.Hashes)
	return set
}

// HoldsDirectory reports whether s, which may be nil, holds a directory that is empty or ends with a slash.
func (s *DirectorySet) HoldsDirectory(directory string) bool {
	for depth, hash := range hashDirectories(directory) {
		if (depth <= s.GetMaxDepth()) && !slices.Contains(s.Hashes, hash) {
			return false
		}
	}
	return true
}

// MergeDirectorySets returns a superset of both sets, either of which may be nil.
func MergeDirectorySets(first, second *DirectorySet) *DirectorySet {
	hashes := slices.Concat(first.GetHashes(), second.GetHashes())
	slices.Sort(hashes)
	hashes = slices.Compact(hashes)
	maxDepth := min(first.GetMaxDepth(), second.GetMaxDepth())
	if (maxDepth == 0) || (len(hashes) > MaxDirectoryHashCount) {
		return nil
	}
	return &DirectorySet{MaxDepth: maxDepth, Hashes: hashes}
}
