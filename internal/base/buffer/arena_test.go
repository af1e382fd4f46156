package buffer

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestArenaReusesMemoryForAnySize(t *testing.T) {
	var a arena
	require.Nil(t, a.getBuffer(minHugePagedBytes-1), "a small command uses no slab")
	random := rand.New(rand.NewPCG(1, 2))
	var liveBuffers []*Buffer
	for index := range 200 {
		b := a.getBuffer(minArenaBufferBytes + random.IntN(slabBytes/16))
		copy(b.Bytes, bytes.Repeat([]byte{byte(index)}, len(b.Bytes)))
		liveBuffers = append(liveBuffers, b)
		if len(liveBuffers) < 6 {
			continue
		}
		releasedIndex := random.IntN(len(liveBuffers))
		released := liveBuffers[releasedIndex]
		require.Equal(t, len(released.Bytes), bytes.Count(released.Bytes, released.Bytes[:1]), "buffers overlap")
		a.releaseBuffer(released)
		liveBuffers = slices.Delete(liveBuffers, releasedIndex, releasedIndex+1)
	}
	require.Len(t, a.slabs, 1)
}

func TestArenaIsBounded(t *testing.T) {
	var a arena
	var last *Buffer
	for range maxSlabCount * slabBytes / maxArenaBufferBytes {
		last = a.getBuffer(maxArenaBufferBytes)
		require.Equal(t, maxArenaBufferBytes, cap(last.Bytes))
	}
	require.Nil(t, a.getBuffer(minArenaBufferBytes))
	a.releaseBuffer(last)
	require.NotNil(t, a.getBuffer(minArenaBufferBytes))
}
