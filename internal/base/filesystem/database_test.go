package filesystem_test

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

const generationCount = 4

func openTestDatabase(t *testing.T, fileSystem vfs.FS) (*pebble.DB, error) {
	require.NoError(t, filesystem.RemoveUnusedDatabaseFiles(fileSystem, "db"))
	return filesystem.OpenDatabase("db", &pebble.Options{
		FS: fileSystem, Logger: failingLogger{t}, DisableWAL: true, DisableAutomaticCompactions: true,
		DisableTableStats: true, FormatMajorVersion: pebble.FormatValueSeparation, MemTableSize: 64 << 10,
	})
}

// writeGeneration flushes a row for generation, and overwrites the row "latest".
func writeGeneration(t *testing.T, db *pebble.DB, generation int) {
	require.NoError(t, db.Set(fmt.Append(nil, generation), nil, pebble.NoSync))
	require.NoError(t, db.Set([]byte("latest"), fmt.Append(nil, generation), pebble.NoSync))
	require.NoError(t, db.Flush())
}

// createTestDatabase returns a database whose manifest lists half of the generations in its first record.
func createTestDatabase(t *testing.T) vfs.FS {
	memory := vfs.NewMem()
	require.NoError(t, memory.MkdirAll("db", 0o700))
	for generation := 0; generation < generationCount; generation += 2 {
		db, err := openTestDatabase(t, memory)
		require.NoError(t, err)
		writeGeneration(t, db, generation)
		writeGeneration(t, db, generation+1)
		require.NoError(t, db.Close())
	}
	return memory
}

func listRows(t *testing.T, db *pebble.DB) (rows []string) {
	iterator, err := db.NewIter(nil)
	require.NoError(t, err)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		rows = append(rows, fmt.Sprintf("%s=%s", iterator.Key(), iterator.Value()))
	}
	require.NoError(t, iterator.Close())
	return rows
}

// requireCorruptOrConsistent requires a corruption error, or the state of a flush that later writes only extend.
func requireCorruptOrConsistent(t *testing.T, fileSystem vfs.FS, description string) (isCorrupt bool) {
	db, err := openTestDatabase(t, fileSystem)
	if err != nil {
		require.True(t, pebble.IsCorruptionError(err), "%s: %v", description, err)
		return true
	}
	defer func() { require.NoError(t, db.Close()) }()
	rows := listRows(t, db)
	var expected []string
	for generation := range len(rows) - 1 {
		expected = append(expected, fmt.Sprintf("%d=", generation))
	}
	if len(rows) > 0 {
		require.Equal(t, append(slices.Clone(expected), fmt.Sprintf("latest=%d", len(expected)-1)), rows, description)
	}
	require.NoError(t, db.Set([]byte("latest"), []byte("new"), pebble.NoSync))
	for range 4 * generationCount {
		require.NoError(t, db.Delete([]byte("absent"), pebble.NoSync))
	}
	require.NoError(t, db.Flush())
	require.NoError(t, db.Compact(t.Context(), []byte("0"), []byte("z"), false))
	require.Equal(t, append(expected, "latest=new"), listRows(t, db), description)
	return false
}

func TestDamagedDatabaseIsRefusedOrOpensAtEarlierFlush(t *testing.T) {
	original := createTestDatabase(t)
	names, err := original.List("db")
	require.NoError(t, err)
	for _, name := range names {
		path := "db/" + name
		openCopy := func(description string, contents []byte) (isCorrupt bool) {
			memory := vfs.NewMem()
			_, err := vfs.Clone(original, memory, "db", "db")
			require.NoError(t, err)
			require.NoError(t, memory.Remove(path))
			if contents != nil {
				require.NoError(t, filesystem.ReplaceFile(memory, path, contents))
			}
			return requireCorruptOrConsistent(t, memory, name+": "+description)
		}
		contents, err := filesystem.ReadFile(original, path)
		require.NoError(t, err)
		isTable := strings.HasSuffix(name, ".sst")
		isCorrupt := openCopy("removed", nil)
		require.True(t, isCorrupt || !isTable)
		// Reads verify the contents of a table, and the options are not read.
		stepBytes := 1
		if !strings.HasPrefix(name, "MANIFEST-") {
			stepBytes = 97
		}
		for offset := 0; offset < len(contents); offset += stepBytes {
			isCorrupt = openCopy(fmt.Sprintf("truncated to %d bytes", offset), contents[:offset])
			require.True(t, isCorrupt || !isTable)
			if !isTable {
				damaged := slices.Clone(contents)
				damaged[offset] ^= 1
				openCopy(fmt.Sprintf("bit flipped at offset %d", offset), damaged)
			}
		}
	}
}

func TestFailedReadAtOpenIsNotCorruption(t *testing.T) {
	original := createTestDatabase(t)
	for failingIndex := 1; ; failingIndex++ {
		memory := vfs.NewMem()
		_, err := vfs.Clone(original, memory, "db", "db")
		require.NoError(t, err)
		remainingCount := failingIndex
		faulty := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if (operation.Kind.ReadOrWrite() == errorfs.OpIsRead) && (operation.Kind != errorfs.OpGetDiskUsage) {
				remainingCount--
				if remainingCount == 0 {
					return syscall.EMFILE
				}
			}
			return nil
		}))
		options := &pebble.Options{FS: faulty, Logger: failingLogger{t}, DisableWAL: true, ReadOnly: true}
		db, err := filesystem.OpenDatabase("db", options)
		if remainingCount > 0 {
			require.NoError(t, err)
			require.NoError(t, db.Close())
			require.Greater(t, failingIndex, generationCount)
			return
		}
		require.ErrorIs(t, err, syscall.EMFILE, "failingIndex %d", failingIndex)
		require.False(t, pebble.IsCorruptionError(err), "failingIndex %d: %v", failingIndex, err)
	}
}
