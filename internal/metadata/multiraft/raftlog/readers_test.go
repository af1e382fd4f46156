package raftlog

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOpenReadersAreBounded(t *testing.T) {
	const frameCount = 10 * maxReaderCount
	log := openLog(t, vfs.NewMem())
	writeFrames(t, log, frameCount)
	require.Greater(t, len(log.segments), maxReaderCount)
	log.Groups()[1].EvictEntries(frameCount)
	for range 2 {
		entries, err := log.Groups()[1].Entries(1, frameCount+1, math.MaxUint64)
		require.NoError(t, err)
		require.Len(t, entries, frameCount)
	}
	readerCount := 0
	for _, segment := range log.segments {
		if segment.reader != nil {
			readerCount++
		}
	}
	require.Equal(t, maxReaderCount, readerCount)
}
