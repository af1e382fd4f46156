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

func TestUnalignedRangeIsCachedOnlyWithItsLastPage(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	pageBytes := int64(os.Getpagesize())
	cachedBytes := 16 * pageBytes
	require.NoError(t, os.WriteFile(path, make([]byte, 16*cachedBytes), 0o600))
	require.NoError(t, SyncAndEvict(NewOS(), path))
	opened, err := NewOS().OpenDataFile(path)
	require.NoError(t, err)
	defer opened.Close()
	file := opened.(*osFile)
	_, err = file.ReadAt(make([]byte, cachedBytes), 0)
	require.NoError(t, err)
	isCached, isKnown := file.queryCache(cachedBytes, pageBytes)
	if isCached || !isKnown {
		t.Skip("the file system or the kernel cannot show an eviction")
	}
	isCached, _ = file.queryCache(512, cachedBytes-512)
	require.True(t, isCached)
	isCached, _ = file.queryCache(512, cachedBytes)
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

// newAlignedData returns pageCount pages of random bytes that begin at a page boundary.
func newAlignedData(pageCount int) []byte {
	data := make([]byte, (pageCount+1)*PageSize)
	rand.Read(data)
	return data[-getAddress(data)%PageSize:][:pageCount*PageSize]
}

func TestUncachedWriteIsComplete(t *testing.T) {
	for name, splitOffset := range map[string]int{"aligned": PageSize, "unaligned": PageSize + 1} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "file")
			file, err := NewOS().CreateDataFile(path)
			require.NoError(t, err)
			defer file.Close()
			page := newAlignedData(1)
			data := newAlignedData(256)
			require.NoError(t, file.WriteVectorAt([][]byte{page}, 0))
			buffers := [][]byte{data[:splitOffset], data[splitOffset:]}
			require.NoError(t, file.(CachedFile).WriteUncachedAt(buffers, PageSize))
			require.NoError(t, file.WriteVectorAt([][]byte{page}, int64(PageSize+len(data))))
			actual, err := os.ReadFile(path)
			require.NoError(t, err)
			require.True(t, bytes.Equal(slices.Concat(page, data, page), actual))
		})
	}
}

func TestUncachedWriteDoesNotFollowAReplacedPath(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	file, err := NewOS().CreateDataFile(path)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, os.Rename(path, path+".old"))
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	data := newAlignedData(1)
	require.NoError(t, file.(CachedFile).WriteUncachedAt([][]byte{data}, 0))
	for checkedPath, expected := range map[string][]byte{path: {}, path + ".old": data} {
		actual, err := os.ReadFile(checkedPath)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), checkedPath)
	}
}
