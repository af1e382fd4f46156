package diskfault

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

func TestCutPowerDropsOnlyUnsyncedChanges(t *testing.T) {
	for survivalProbability, expected := range map[float64]map[string]string{
		0: {"data": "synced", "replaced": "old"},
		1: {"data": "sXXced and more", "replaced": "new", "created": ""},
	} {
		directory := t.TempDir()
		journal := NewJournal()
		fileSystem := NewDisk().Wrap(filesystem.NewOS(), journal)
		getPath := func(name string) string { return filepath.Join(directory, name) }
		data, err := fileSystem.CreateDataFile(getPath("data"))
		require.NoError(t, err)
		require.NoError(t, data.WriteVectorAt([][]byte{[]byte("synced")}, 0))
		require.NoError(t, data.SyncData())
		require.NoError(t, filesystem.ReplaceFile(fileSystem, getPath("replaced"), []byte("old")))

		require.NoError(t, data.WriteVectorAt([][]byte{[]byte("XX")}, 1))
		require.NoError(t, data.WriteVectorAt([][]byte{[]byte(" and"), []byte(" more")}, 6))
		temporary, err := fileSystem.Create(getPath("temporary"), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = temporary.Write([]byte("new"))
		require.NoError(t, err)
		require.NoError(t, temporary.Sync())
		require.NoError(t, fileSystem.Rename(getPath("temporary"), getPath("replaced")))
		_, err = fileSystem.CreateDataFile(getPath("created"))
		require.NoError(t, err)

		writeCount, err := journal.CutPower(survivalProbability)
		require.NoError(t, err)
		require.Equal(t, 2, writeCount)
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		actual := map[string]string{}
		for _, entry := range entries {
			contents, err := os.ReadFile(getPath(entry.Name()))
			require.NoError(t, err)
			actual[entry.Name()] = string(contents)
		}
		require.Equal(t, expected, actual)
	}
}

func TestRulesAndFlipsChangeFiles(t *testing.T) {
	disk := NewDisk()
	memory := filesystem.NewMemory()
	file, err := disk.Wrap(memory, nil).CreateDataFile("/data")
	require.NoError(t, err)
	const offset = 100 * filesystem.PageSize
	written := bytes.Repeat([]byte{1}, 1<<20)
	isIntact := func() bool {
		contents, err := filesystem.ReadFile(memory, "/data")
		require.NoError(t, err)
		return len(contents) > offset && bytes.Equal(contents[offset:], written)
	}
	for _, rules := range []Rules{{MisplacedWriteProbability: 1}, {TornWriteProbability: 1}, {}} {
		disk.SetRules(rules)
		require.NoError(t, file.Truncate(0))
		require.NoError(t, file.WriteVectorAt([][]byte{written}, offset))
		require.Equal(t, reflect.DeepEqual(rules, Rules{}), isIntact())
	}
	require.Equal(t, 3, FlipBits(memory, "/", rand.New(rand.NewPCG(1, 1)), 1<<10, 3))
	require.False(t, isIntact())
	disk.SetRules(Rules{IsSyncFailing: true, IsWriteRefused: true})
	require.ErrorIs(t, file.SyncData(), syscall.EIO)
	require.ErrorIs(t, file.WriteVectorAt([][]byte{written}, 0), syscall.ENOSPC)
}

func TestFailedSyncLeavesPagesOnlyInSimulatedCache(t *testing.T) {
	memory := filesystem.NewMemory()
	require.NoError(t, filesystem.ReplaceFile(memory, "file", []byte("old")))
	disk := NewDisk()
	disk.SetRules(Rules{IsSyncFailing: true})
	file, err := disk.Wrap(memory, nil).OpenDataFile("file")
	require.NoError(t, err)
	require.NoError(t, file.WriteVectorAt([][]byte{[]byte("new")}, 0))
	require.ErrorIs(t, file.SyncData(), syscall.EIO)

	requireContents := func(expected string, fileSystem filesystem.FS) {
		t.Helper()
		contents, err := filesystem.ReadFile(fileSystem, "file")
		require.NoError(t, err)
		require.Equal(t, expected, string(contents))
	}
	restarted := memory.Clone()
	requireContents("new", restarted)
	requireContents("old", restarted.CrashClone())
	require.NoError(t, filesystem.SyncAndEvict(restarted, "file"))
	requireContents("old", restarted)
}
