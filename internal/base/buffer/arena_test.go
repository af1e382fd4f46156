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
	a.limits.Store(&commandArenaLimits)
	require.Nil(t, a.getBuffer(minHugePagedBytes-1), "a small command uses no slab")
	random := rand.New(rand.NewPCG(1, 2))
	var liveBuffers []*Buffer
	for index := range 200 {
		b := a.getBuffer(commandArenaLimits.MinBufferBytes + random.IntN(slabBytes/16))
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
	a.limits.Store(&commandArenaLimits)
	var last *Buffer
	for range commandArenaLimits.TotalBytes / maxArenaBufferBytes {
		last = a.getBuffer(maxArenaBufferBytes)
		require.Equal(t, maxArenaBufferBytes, cap(last.Bytes))
	}
	require.Nil(t, a.getBuffer(commandArenaLimits.MinBufferBytes))
	a.releaseBuffer(last)
	require.NotNil(t, a.getBuffer(commandArenaLimits.MinBufferBytes))
}

func TestArenaAssignsTheLowestRangeThatFits(t *testing.T) {
	var a arena
	require.Nil(t, a.getBuffer(maxArenaBufferBytes), "the arena is disabled")
	a.limits.Store(&ArenaLimits{MinBufferBytes: arenaUnitBytes, TotalBytes: slabBytes})
	a.releaseBuffer(a.getBuffer(maxArenaBufferBytes))
	require.Nil(t, a.getBuffer(arenaUnitBytes-1))
	var buffers []*Buffer
	for unit := range slabBytes / arenaUnitBytes {
		buffers = append(buffers, a.getBuffer(arenaUnitBytes))
		require.Equal(t, unit, buffers[unit].firstUnit)
	}
	lastUnit := len(buffers) - 1
	for _, unit := range []int{1, 3, 4, lastUnit} {
		a.releaseBuffer(buffers[unit])
	}
	require.Equal(t, 3, a.getBuffer(arenaUnitBytes+1).firstUnit)
	require.Nil(t, a.getBuffer(arenaUnitBytes+1))
	require.Equal(t, 1, a.getBuffer(arenaUnitBytes).firstUnit)
	require.Equal(t, lastUnit, a.getBuffer(arenaUnitBytes).firstUnit)
}
