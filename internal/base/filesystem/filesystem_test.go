package filesystem

import (
	"bytes"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func readAll(t require.TestingT, fileSystem FS, path string) []byte {
	contents, err := ReadFile(fileSystem, path)
	require.NoError(t, err)
	return contents
}

// runOnBoth keeps Memory consistent with the operating system.
func runOnBoth(t *testing.T, test func(t *testing.T, fileSystem FS, directory string)) {
	for name, fileSystem := range map[string]FS{"os": NewOS(), "memory": NewMemory()} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir() + "/a/b"
			require.NoError(t, CreateDirectory(fileSystem, directory))
			test(t, fileSystem, directory)
		})
	}
}

func TestDataFileMatchesModel(t *testing.T) {
	runOnBoth(t, func(t *testing.T, fileSystem FS, directory string) {
		rapid.Check(t, func(t *rapid.T) {
			path := directory + "/file"
			require.NoError(t, fileSystem.RemoveAll(path))
			file, err := fileSystem.CreateDataFile(path)
			require.NoError(t, err)
			defer file.Close()
			model := []byte{}
			offsets := rapid.IntRange(0, 5*PageSize)
			resize := func(size int) {
				model = append(model[:min(size, len(model))], make([]byte, max(size-len(model), 0))...)
			}
			t.Repeat(map[string]func(*rapid.T){
				"write": func(t *rapid.T) {
					piece := bytes.Repeat(
						[]byte{rapid.Byte().Draw(t, "value")}, rapid.IntRange(1, 9).Draw(t, "piece size"),
					)
					buffers := slices.Repeat(
						[][]byte{nil, piece}, rapid.IntRange(1, 2*maxVectorLength).Draw(t, "piece count"),
					)
					offset := offsets.Draw(t, "offset")
					data := bytes.Join(buffers, nil)
					require.NoError(t, file.WriteVectorAt(buffers, int64(offset)))
					resize(max(len(model), offset+len(data)))
					copy(model[offset:], data)
				},
				"punch": func(t *rapid.T) {
					offset := offsets.Draw(t, "offset") / PageSize * PageSize
					require.NoError(t, file.PunchHole(int64(offset), 2*PageSize))
					clear(model[min(offset, len(model)):min(offset+2*PageSize, len(model))])
				},
				"truncate": func(t *rapid.T) {
					resize(offsets.Draw(t, "size"))
					require.NoError(t, file.Truncate(int64(len(model))))
				},
				"": func(t *rapid.T) {
					size, err := file.GetSize()
					require.NoError(t, err)
					require.EqualValues(t, len(model), size)
					actual := make([]byte, size+1)
					require.False(t, file.ReadCachedAt(actual, 0))
					count, err := file.ReadAt(actual, 0)
					require.ErrorIs(t, err, io.EOF)
					require.True(t, bytes.Equal(model, actual[:count]))
					// The kernel may decline a cached read.
					clear(actual)
					if file.ReadCachedAt(actual[:size/2], size/3) {
						require.True(t, bytes.Equal(model[size/3:][:size/2], actual[:size/2]))
					}
				},
			})
		})
	})
}

func TestNamespace(t *testing.T) {
	runOnBoth(t, func(t *testing.T, fileSystem FS, directory string) {
		path := directory + "/file"
		_, err := fileSystem.OpenDataFile(path)
		require.ErrorIs(t, err, fs.ErrNotExist)
		require.ErrorIs(t, fileSystem.Remove(path), fs.ErrNotExist)
		require.NoError(t, ReplaceFile(fileSystem, path, []byte("old")))
		require.NoError(t, fileSystem.Link(path, directory+"/link"))
		require.NoError(t, ReplaceFile(fileSystem, path, []byte("new")))
		require.Equal(
			t, "new old", string(readAll(t, fileSystem, path))+" "+string(readAll(t, fileSystem, directory+"/link")),
		)
		_, err = fileSystem.CreateDataFile(path)
		require.ErrorIs(t, err, fs.ErrExist)
		require.ErrorIs(t, fileSystem.Remove(directory), syscall.ENOTEMPTY)
		names, err := fileSystem.List(directory)
		require.NoError(t, err)
		require.ElementsMatch(t, []string{"file", "link"}, names)

		lock, err := fileSystem.Lock(directory + "/lock")
		require.NoError(t, err)
		_, err = fileSystem.Lock(directory + "/lock")
		require.Error(t, err)
		require.NoError(t, lock.Close())
	})
}

func TestCrashCloneDropsUnsyncedChanges(t *testing.T) {
	memory := NewMemory()
	synced := bytes.Repeat([]byte{1}, 16*PageSize)
	unsynced := bytes.Repeat([]byte{2}, 32*PageSize)
	require.NoError(t, ReplaceFile(memory, "file", synced))
	file, err := memory.OpenDataFile("file")
	require.NoError(t, err)
	require.NoError(t, file.PunchHole(0, PageSize))
	require.NoError(t, file.WriteVectorAt([][]byte{unsynced}, 0))
	require.NoError(t, memory.Rename("file", "renamed"))

	require.Equal(t, synced, readAll(t, memory.CrashClone(), "file"))
	require.Equal(t, unsynced, readAll(t, memory.Clone().CrashClone(), "renamed"))
	for seed := range uint64(20) {
		crashed := memory.PartialCrashClone(rand.New(rand.NewPCG(seed, 0)), 0.5)
		names, err := crashed.List("/")
		require.NoError(t, err)
		require.Len(t, names, 1, "a rename is atomic")
		contents := readAll(t, crashed, names[0])
		require.Contains(t, contents, byte(1))
		require.Contains(t, contents, byte(2))
	}
}

func TestCapacityCountsAllocatedPages(t *testing.T) {
	memory := NewMemory()
	memory.SetCapacity(4 * PageSize)
	file, err := memory.CreateDataFile("file")
	require.NoError(t, err)
	require.True(t, IsFull(file.WriteVectorAt([][]byte{make([]byte, 5*PageSize)}, 0)))
	require.EqualValues(t, 4*PageSize, memory.GetAllocatedBytes("/"))
	require.NoError(t, file.PunchHole(PageSize, PageSize))
	require.NoError(t, file.WriteVectorAt([][]byte{{1}}, 100*PageSize))
	require.NoError(t, memory.Remove("file"))
	usage, err := memory.GetDiskUsage("/")
	require.NoError(t, err)
	require.EqualValues(t, 4*PageSize, usage.AvailBytes)
}
