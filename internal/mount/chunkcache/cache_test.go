package chunkcache

import (
	"bytes"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const testSizeBytes = 4 << 20

func openCache(t *testing.T, directory string, sizeBytes int64) *Cache {
	cache, err := Open(directory, sizeBytes)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, cache.Close()) })
	return cache
}

func TestChunksSurviveReopening(t *testing.T) {
	directory := t.TempDir()
	first := openCache(t, directory, testSizeBytes)
	chunks := make([][]byte, first.setCount*slotsPerSet)
	for index := range chunks {
		chunks[index] = testutil.GenerateBytes(ChunkBytes - index)
		require.NoError(t, first.StoreChunk(ContentID{1}, int64(index), chunks[index]))
	}
	second := openCache(t, directory, testSizeBytes)
	for index, expected := range chunks {
		actual := make([]byte, len(expected))
		require.True(t, second.LoadChunk(ContentID{1}, int64(index), actual), "chunk %d", index)
		require.True(t, bytes.Equal(expected, actual))
		require.False(t, second.LoadChunk(ContentID{1, 15: 1}, int64(index), actual))
	}
}

func TestEvictionKeepsTheBoundAndTheLatestChunks(t *testing.T) {
	directory := t.TempDir()
	for _, sizeBytes := range []int64{testSizeBytes, MinSizeBytes} {
		cache := openCache(t, directory, sizeBytes)
		chunk := make([]byte, ChunkBytes)
		const chunkCount = 200
		for index := range int64(chunkCount) {
			require.NoError(t, cache.StoreChunk(ContentID{1}, index, chunk))
		}
		for index := range int64(chunkCount) {
			isExpected := index >= chunkCount-cache.setCount*slotsPerSet
			require.Equal(t, isExpected, cache.LoadChunk(ContentID{1}, index, chunk), "chunk %d", index)
		}
		info, err := os.Stat(filepath.Join(directory, fileName))
		require.NoError(t, err)
		require.LessOrEqual(t, info.Size(), sizeBytes)
	}
}

func TestDamageCausesAMissUntilTheNextStore(t *testing.T) {
	cache := openCache(t, t.TempDir(), testSizeBytes)
	chunk := testutil.GenerateBytes(ChunkBytes)
	location := cache.locateChunk(ContentID{1}, 0)
	damages := map[string]func() error{
		"changed byte": func() error {
			slotIndex, _ := cache.findSlot(location)
			_, err := cache.file.WriteAt([]byte{^chunk[9]}, cache.getSlotOffset(location, slotIndex)+9)
			return err
		},
		"overwritten table": func() error {
			_, err := cache.file.WriteAt(bytes.Repeat([]byte{0xff}, int(cache.slotsOffset)), 0)
			return err
		},
		"truncation": func() error { return cache.file.Truncate(0) },
	}
	for name, damage := range damages {
		require.NoError(t, cache.StoreChunk(ContentID{1}, 0, chunk))
		require.True(t, cache.LoadChunk(ContentID{1}, 0, make([]byte, ChunkBytes)), name)
		require.NoError(t, damage())
		require.False(t, cache.LoadChunk(ContentID{1}, 0, make([]byte, ChunkBytes)), name)
	}
}

func TestRacingUsersGetNoWrongChunk(t *testing.T) {
	directory := t.TempDir()
	var users sync.WaitGroup
	for userIndex := range byte(4) {
		cache := openCache(t, directory, MinSizeBytes)
		users.Go(func() {
			actual := make([]byte, ChunkBytes)
			for round := range 300 {
				id := ContentID{userIndex + byte(round%12)}
				expected := bytes.Repeat(id[:1], ChunkBytes)
				if cache.LoadChunk(id, 0, actual) {
					assert.True(t, bytes.Equal(expected, actual))
				} else {
					assert.NoError(t, cache.StoreChunk(id, 0, expected))
				}
			}
		})
	}
	users.Wait()
}

func TestOpenRefusesAFileThatOthersCanAccess(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, fileName)
	require.NoError(t, os.WriteFile(path, []byte("kept"), 0o600))
	require.NoError(t, os.Chmod(path, 0o644))
	_, err := Open(directory, testSizeBytes)
	require.ErrorContains(t, err, "expected a regular file that only user")

	linkDirectory := t.TempDir()
	require.NoError(t, os.Chmod(path, 0o600))
	require.NoError(t, os.Symlink(path, filepath.Join(linkDirectory, fileName)))
	_, err = Open(linkDirectory, testSizeBytes)
	require.Error(t, err)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "kept", string(content))
}
