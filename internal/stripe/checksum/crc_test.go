package checksum

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCombineCRC64AtEveryOffset(t *testing.T) {
	data := make([]byte, 1000)
	rand.Read(data)
	for offset := range len(data) + 1 {
		suffix := data[offset:]
		combined := CombineCRC64(ComputeCRC64(data[:offset]), ComputeCRC64(suffix), int64(len(suffix)))
		require.Equal(t, ComputeCRC64(data), combined, "offset %d", offset)
	}
}

func BenchmarkComputeCRC64(b *testing.B) {
	data := make([]byte, 64<<10)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		ComputeCRC64(data)
	}
}
