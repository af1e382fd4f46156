package raftlog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

func TestFrameInLostSegmentIsNotAcknowledged(t *testing.T) {
	for name, loseFile := range map[string]func(t *testing.T, memory *filesystem.Memory, path string){
		"removed": func(t *testing.T, memory *filesystem.Memory, path string) {
			require.NoError(t, memory.Remove(path))
		},
		"replaced by its copy": func(t *testing.T, memory *filesystem.Memory, path string) {
			contents, err := filesystem.ReadFile(memory, path)
			require.NoError(t, err)
			require.NoError(t, filesystem.ReplaceFile(memory, path, contents))
		},
		"truncated": func(t *testing.T, memory *filesystem.Memory, path string) {
			file, err := memory.OpenDataFile(path)
			require.NoError(t, err)
			require.NoError(t, file.Truncate(0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			// The counts cover frames that overwrite zeros, that extend the segment, and that start the next one.
			for frameCount := 1; ; frameCount++ {
				memory := filesystem.NewMemory()
				log := openLog(t, memory)
				for range frameCount {
					syncLog(t, log)
				}
				loseFile(t, memory, log.options.getSegmentPath(1))
				frame := log.Seal()
				err := log.Write(frame)
				require.True(t, filesystem.IsFileLost(err), "frame %d returned the error %v", frameCount+1, err)
				if frame.segmentNumber > 1 {
					return
				}
			}
		})
	}
}
