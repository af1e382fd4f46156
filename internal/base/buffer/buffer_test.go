package buffer

import (
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"
)

func TestClassesAreContiguousAndTight(t *testing.T) {
	size := 0
	for expectedIndex := range classCount {
		classIndex, capacity := findClass(size)
		require.Equal(t, expectedIndex, classIndex)
		require.GreaterOrEqual(t, capacity, size)
		require.LessOrEqual(t, capacity, max(1<<minSizeBits, size+size/4))
		classIndex, _ = findClass(capacity)
		require.Equal(t, expectedIndex, classIndex)
		size = capacity + 1
	}
	require.Equal(t, 1<<maxSizeBits+1, size)
}

func TestGetRestoresReslicedBuffer(t *testing.T) {
	for _, size := range []int{0, 1, 1000, 1000, 1024, 1<<maxSizeBits + 1} {
		b := Get(size)
		require.Len(t, b.Bytes, size)
		b.Bytes = b.Bytes[size/2:]
		b.Release()
	}
}

func TestReleaseTwicePanics(t *testing.T) {
	b := Wrap([]byte{1})
	b.Release()
	require.Panics(t, b.Release)
	require.NotPanics(t, (*Buffer)(nil).Release)
}

func TestLargeBuffersAreSharedAndCollected(t *testing.T) {
	const size = maxPerProcessorBytes + 1
	released := Get(size)
	released.Release()
	reused := make(chan *Buffer)
	go func() { reused <- Get(size) }()
	require.Same(t, released, <-reused)

	reference := weak.Make(released)
	released.Release()
	runtime.GC()
	require.Nil(t, reference.Value())
	require.Len(t, Get(size).Bytes, size)
}
