package buffer

import (
	"testing"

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
