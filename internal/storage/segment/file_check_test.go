package segment

import (
	"errors"
	"path"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func replaceWithCopy(fileSystem filesystem.FS, name string) error {
	_, err := vfs.Clone(fileSystem, fileSystem, name, name+".copy")
	return errors.Join(err, fileSystem.RemoveAll(name), fileSystem.Rename(name+".copy", name))
}

func truncateFile(fileSystem filesystem.FS, name string, sizeBytes int64) error {
	file, err := fileSystem.OpenDataFile(name)
	if err != nil {
		return err
	}
	return errors.Join(file.Truncate(sizeBytes), file.Close())
}

// fileFaults make the file at name differ from the one that a store has open.
var fileFaults = map[string]func(fileSystem filesystem.FS, name string) error{
	"removed":   filesystem.FS.Remove,
	"replaced":  replaceWithCopy,
	"truncated": func(fileSystem filesystem.FS, name string) error { return truncateFile(fileSystem, name, 1) },
	"renamed": func(fileSystem filesystem.FS, name string) error {
		return fileSystem.Rename(name, path.Dir(name)+".file")
	},
	"parent renamed": func(fileSystem filesystem.FS, name string) error {
		return fileSystem.Rename(path.Dir(name), path.Dir(name)+".old")
	},
	"disk replaced": func(fileSystem filesystem.FS, name string) error {
		return replaceWithCopy(fileSystem, path.Dir(path.Dir(name)))
	},
}

func TestLostFileTakesStoreOffline(t *testing.T) {
	fragments := newFragments(4, 1000)
	requests := map[string]struct {
		directory string
		send      func(*Store) error
	}{
		"write":          {segmentsDirectory, func(store *Store) error { return writeAll(store, fragments[3])[0] }},
		"repeated write": {segmentsDirectory, func(store *Store) error { return writeAll(store, fragments[1])[0] }},
		"delete":         {deletesDirectory, func(store *Store) error { return store.Delete(listIDs(fragments[1])) }},
		"idle": {segmentsDirectory, func(store *Store) error {
			_ = store.CheckFiles()
			_, err := store.GetChecksum(fragments[1].ID)
			return err
		}},
	}
	for faultName, injectFault := range fileFaults {
		for requestName, request := range requests {
			t.Run(faultName+"/"+requestName, func(t *testing.T) {
				for _, fileSystem := range []filesystem.FS{filesystem.NewMemory(), filesystem.NewOS()} {
					options := newOptions(fileSystem)
					options.Directory = t.TempDir() + testDirectory
					store, err := Open(options)
					require.NoError(t, err)
					t.Cleanup(func() { _ = store.Close() })
					writeEach(t, store, fragments[:3]...)
					requirePresence(t, store, true, fragments[:3]...)
					require.NoError(t, errors.Join(store.Delete(listIDs(fragments[0])), store.CheckFiles()))
					require.NoError(t, injectFault(fileSystem, store.getFilePath(request.directory, 1)))
					testutil.RequireCode(t, protocol.Code_DISK_OFFLINE, request.send(store))
				}
			})
		}
	}
}

func TestRemovedSealedSegmentIsFound(t *testing.T) {
	fragments := newFragments(2*segmentCheckCount, 256<<10)
	lost := fragments[len(fragments)-2]
	for _, detect := range []func(*Store){
		func(store *Store) { _ = errors.Join(store.CheckFiles(), store.CheckFiles()) },
		func(store *Store) { _, _ = store.Verify(lost.ID) },
	} {
		runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
			writeEach(t, store, fragments...)
			segmentPath, _, _ := findPage(t, store, lost)
			require.NoError(t, memory.Remove(segmentPath))
			detect(store)
			require.ErrorContains(t, store.Err(), segmentPath)
		})
	}
}

func TestIndexOfTruncatedSegmentIsRebuilt(t *testing.T) {
	for _, indexParent := range []string{"", flashDirectory} {
		synctest.Test(t, func(t *testing.T) {
			memory := filesystem.NewMemory()
			fragments := newFragments(3, 5000)
			store := openWithIndexParent(t, memory, indexParent)
			writeEach(t, store, fragments...)
			segmentPath, _, dataOffset := findPage(t, store, fragments[1])
			require.NoError(t, errors.Join(store.Close(), truncateFile(memory, segmentPath, dataOffset+pageSize)))
			store = openWithIndexParent(t, memory, indexParent)
			defer store.Close()
			requireExactly(t, store, fragments[0])
		})
	}
}

func TestSegmentThatReturnsAfterARebuildIsNotUnlinked(t *testing.T) {
	runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		fragments := newFragments(3, 256<<10)
		writeEach(t, store, fragments...)
		segmentPath, _, _ := findPage(t, store, fragments[1])
		require.NoError(t, errors.Join(store.Close(), memory.Rename(segmentPath, "/moved")))
		require.NoError(t, errors.Join(openTestStore(t, memory).Close(), memory.Rename("/moved", segmentPath)))
		reopened := openTestStore(t, memory)
		defer reopened.Close()
		requireExactly(t, reopened, fragments...)
	})
}
