package buffer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSmallBuffersShareABoundedNumberOfSlabs(t *testing.T) {
	const capacity = minHugePagedBytes / 2
	var allocator slabAllocator
	storages := [][]byte{allocator.allocateBytes(capacity)}
	require.Zero(t, allocator.slabCount)
	for range slabBytes / capacity {
		storages = append(storages, allocator.allocateBytes(capacity))
	}
	require.Equal(t, 1, allocator.slabCount)
	for range maxSlabCount * slabBytes / capacity {
		storages = append(storages, allocator.allocateBytes(capacity))
	}
	require.Equal(t, maxSlabCount, allocator.slabCount)
	for index, storage := range storages {
		require.Equal(t, capacity, cap(storage))
		storage[0], storage[capacity-1] = byte(index), byte(index)
	}
	for index, storage := range storages {
		require.Equal(t, [2]byte{byte(index), byte(index)}, [2]byte{storage[0], storage[capacity-1]})
	}
}
