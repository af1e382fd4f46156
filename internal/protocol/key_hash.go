package protocol

import (
	"strings"

	"github.com/zeebo/xxh3"
)

// The hash of a key is a stored format. See "Key hash" in docs/internals/formats/shard.md.

// SiblingGroupFlag is set in the ID of each bucket that was created in ObjectLayout3.
const SiblingGroupFlag BucketID = 1 << 31

const (
	// minSiblingDepth is the number of slashes from which a key belongs to a sibling group.
	minSiblingDepth = 2
	// maxSiblingDigitCount bounds a sibling group to 10 + 100 keys.
	maxSiblingDigitCount = 2
)

// HasSiblingGroups reports whether the bucket's numbered siblings share a shard.
func (id BucketID) HasSiblingGroups() bool { return (id & SiblingGroupFlag) != 0 }

// GetSequence returns the ID without SiblingGroupFlag. It counts the buckets of a cluster from 1.
func (id BucketID) GetSequence() BucketID { return id &^ SiblingGroupFlag }

// HashKey returns the hash that selects a key's shard. The keys of a sibling group have the same one.
func HashKey(bucketID BucketID, key string) uint32 {
	seed := uint64(bucketID.GetSequence())
	if bucketID.HasSiblingGroups() {
		start, end := findSiblingDigits(key)
		if start < end {
			seed = xxh3.HashStringSeed(key[:start], seed)
			key = key[end:]
		}
	}
	return uint32(xxh3.HashStringSeed(key, seed))
}

// ComputeShardID returns the shard that owns a key.
func ComputeShardID(bucketID BucketID, key string, shardCount uint32) ShardID {
	return ShardID(HashKey(bucketID, key) % shardCount)
}

// findSiblingDigits returns the range of key in which its siblings differ: the last one or two digits of the last
// number in the stem of its file name. The range is empty if key belongs to no sibling group.
func findSiblingDigits(key string) (start, end int) {
	nameStart := strings.LastIndexByte(key, '/') + 1
	if strings.Count(key[:nameStart], "/") < minSiblingDepth {
		return 0, 0
	}
	end = nameStart + len(trimExtensions(key[nameStart:]))
	for (end > nameStart) && !isDigit(key[end-1]) {
		end--
	}
	start = end
	for (end-start < maxSiblingDigitCount) && isDigit(key[start-1]) {
		start--
	}
	return start, end
}

// trimExtensions removes each trailing extension that starts with an ASCII letter.
func trimExtensions(name string) string {
	for {
		dotIndex := strings.LastIndexByte(name, '.')
		if (dotIndex < 0) || (dotIndex == len(name)-1) || !isLetter(name[dotIndex+1]) {
			return name
		}
		name = name[:dotIndex]
	}
}

func isDigit(character byte) bool { return ('0' <= character) && (character <= '9') }

func isLetter(character byte) bool {
	return (('a' <= character) && (character <= 'z')) || (('A' <= character) && (character <= 'Z'))
}
