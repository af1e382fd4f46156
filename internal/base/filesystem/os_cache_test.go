package filesystem

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCachedReadStartsNoDeviceRead(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	data := make([]byte, 16*os.Getpagesize())
	require.NoError(t, os.WriteFile(path, data, 0o600))
	require.NoError(t, SyncAndEvict(NewOS(), path))
	file, err := NewOS().OpenDataFile(path)
	require.NoError(t, err)
	defer file.Close()
	isCached, isKnown := file.(*osFile).queryCache(0, int64(len(data)))
	if isCached || !isKnown {
		t.Skip("the file system or the kernel cannot show an eviction")
	}
	require.False(t, file.ReadCachedAt(data, 0))
	isCached, _ = file.(*osFile).queryCache(0, int64(len(data)))
	require.False(t, isCached)
}

func TestSplitWriteIsComplete(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	file, err := NewOS().CreateDataFile(path)
	require.NoError(t, err)
	defer file.Close()
	expected := make([]byte, 3*writebackBytes)
	rand.Read(expected)
	buffers := slices.AppendSeq([][]byte{expected[:writebackBytes+1]}, slices.Chunk(expected[writebackBytes+1:], 1<<20))
	require.NoError(t, file.WriteVectorAt(buffers, 0))
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}
