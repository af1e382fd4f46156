package crc

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCombine64AtEveryOffset(t *testing.T) {
	data := make([]byte, 1000)
	rand.Read(data)
	for offset := range len(data) + 1 {
		suffix := data[offset:]
		combined := Combine64(Compute64(data[:offset]), Compute64(suffix), int64(len(suffix)))
		require.Equal(t, Compute64(data), combined, "offset %d", offset)
	}
}

func BenchmarkCompute64(b *testing.B) {
	data := make([]byte, 64<<10)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		Compute64(data)
	}
}
