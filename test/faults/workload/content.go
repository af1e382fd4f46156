package workload

import (
	"cmp"
	"math/rand/v2"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/bench/payload"
	"github.com/curlew-genomics/cpstore/test/history"
)

// minDistinctSize is the size from which on two contents with different IDs cannot be equal by chance.
const minDistinctSize = 64

// getContent derives a put's bytes from what a reader learns about it, so the reader can verify any range.
func (k *key) getContent(writeID client.WriteID, size int64) payload.Value {
	k.mutex.Lock()
	contentID := cmp.Or(k.contentIDsByWriteID[writeID], writeID)
	k.mutex.Unlock()
	seed := xxh3.Hash(contentID[:])
	if k.hasDerivedWriteIDs {
		seed = uint64(size)
	}
	return payload.Value{KeyHash: xxh3.HashString(k.name), Seed: seed, Size: size}
}

// reserveSize returns the first size from size on that no other put of the key has.
func (k *key) reserveSize(size int64) int64 {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for k.usedSizes[size] {
		size++
	}
	k.usedSizes[size] = true
	k.contentCount++
	return size
}

// hasSingleContent reports whether all committed puts have the same bytes. The puts of a private group are not counted.
func (k *key) hasSingleContent() bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.group.bucket.isWriteOnce || (k.contentCount == 1)
}

// repeatContent gives put the size of the last committed put and mostly also its bytes, if there is such a put.
func (k *key) repeatContent(random *rand.Rand, put *history.Operation) (isRepeated bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.lastCommittedPut.WriteID.IsZero() {
		return false
	}
	put.Size = k.lastCommittedPut.Size
	if (put.Size >= minDistinctSize) && (random.IntN(3) == 0) {
		k.contentCount++
		return true
	}
	put.ContentID = k.lastCommittedPut.GetContentID()
	k.contentIDsByWriteID[put.WriteID] = put.ContentID
	return true
}

// drawContent sets the bytes of a put, its part size and its immutability.
func (w *Workload) drawContent(random *rand.Rand, put *write) {
	k := put.key
	put.IsWriteOnce = k.group.bucket.isWriteOnce
	put.IsImmutable = k.group.repeatsContent && (random.IntN(4) == 0)
	isRepeated := false
	if k.group.repeatsContent && (random.IntN(2) == 0) {
		isRepeated = k.repeatContent(random, &put.Operation)
	}
	putsPerMultipartUpload := 4
	if !isRepeated {
		putsPerMultipartUpload = 40
		put.Size = k.reserveSize(w.drawSize(random))
	}
	switch {
	case (put.Size > s3MinPartBytes) && (random.IntN(2) == 0):
		put.partSize = s3MinPartBytes
	case (put.Size > 0) && (random.IntN(putsPerMultipartUpload) == 0):
		put.partSize = put.Size/(1+random.Int64N(3)) + 1
	}
}
