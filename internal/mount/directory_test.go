package mount

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
	"unique"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/mount/namespace"
)

func (f *fixture) openDirectory(nodeID uint64) (handleID uint64) {
	var out fuse.OpenOut
	require.Equal(f, fuse.OK, f.OpenDir(nil, &fuse.OpenIn{InHeader: fuse.InHeader{NodeId: nodeID}}, &out))
	return out.Fh
}

// listNames takes one entry with each request.
func (f *fixture) listNames(nodeID uint64) (names []string) {
	in := &fuse.ReadIn{InHeader: fuse.InHeader{NodeId: nodeID}, Fh: f.openDirectory(nodeID)}
	defer f.ReleaseDir(&fuse.ReleaseIn{InHeader: in.InHeader, Fh: in.Fh})
	for isAdded := true; isAdded; {
		isAdded = false
		require.Equal(f, fuse.OK, f.readDirectory(in, func(name fuse.DirEntry, _ *namespace.Entry) bool {
			names, in.Offset, isAdded = append(names, name.Name), name.Off, true
			return false
		}))
	}
	return names
}

func (f *fixture) putObject(key string) {
	_, err := f.store.Put(f.Context(), testBucket, key, strings.NewReader(key), client.PutOptions{})
	require.NoError(f, err)
}

func TestListingResumesAtEachOffset(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.publishRun("42")
		f.putObject("42/notes")
		f.putObject("42/results/1")
		time.Sleep(time.Second)
		run := f.requireLookup(fuse.FUSE_ROOT_ID, "42")
		require.Equal(t, []string{".", "..", "data", "results", "notes"}, f.listNames(run.NodeId))
	})
}

func TestListingOfARunCopiesNoEntry(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		directory := f.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, "target"), nil, 0o644))
		for index := range 99 {
			require.NoError(t, os.Symlink("target", filepath.Join(directory, fmt.Sprint(index))))
		}
		_, err := f.store.Publish(f.Context(), directory, testBucket, "42", client.PublishOptions{})
		require.NoError(t, err)
		listing, err := f.names.List(*f.nodes.getEntry(f.requireLookup(fuse.FUSE_ROOT_ID, "42").NodeId))
		require.NoError(t, err)
		require.Equal(t, 100, listing.RunEntries.CountIndexes())
		require.Empty(t, listing.OtherEntries)
	})
}

func TestPackedListingsShareUnchangedChunks(t *testing.T) {
	var entries []namespace.Entry
	for index := range 20 * meanChunkEntryCount {
		entries = append(entries, namespace.Entry{ID: namespace.ID{Path: fmt.Sprint(index, "/")}, Mode: fs.ModeDir})
	}
	first, second := packListing(entries), packListing(entries[1:])
	distinctChunks := map[unique.Handle[string]]bool{}
	for _, chunk := range append(second, first...) {
		distinctChunks[chunk.records] = true
	}
	require.Greater(t, len(first), 10)
	require.Len(t, distinctChunks, len(first)+1)

	for _, startIndex := range []int{0, first[0].endIndex - 1, first[0].endIndex, len(entries)} {
		expectedIndex := startIndex
		for index, name := range first.iterateFrom(startIndex) {
			require.Equal(t, expectedIndex, index)
			require.Equal(t, convertEntry(&entries[index]), name)
			expectedIndex++
		}
		require.Len(t, entries, expectedIndex)
	}
}
