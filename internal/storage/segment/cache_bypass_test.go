package segment

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

// pageCacheFS has files whose writes take copyTime unless they bypass the page cache.
type pageCacheFS struct {
	filesystem.FS
	copyTime, syncTime time.Duration
	uncachedWriteCount atomic.Int64
}

func (fs *pageCacheFS) CreateDataFile(name string) (filesystem.DataFile, error) {
	file, err := fs.FS.CreateDataFile(name)
	return pageCacheFile{DataFile: file, fs: fs}, err
}

type pageCacheFile struct {
	filesystem.DataFile
	fs *pageCacheFS
}

func (f pageCacheFile) WriteVectorAt(buffers [][]byte, offset int64) error {
	time.Sleep(f.fs.copyTime)
	return f.DataFile.WriteVectorAt(buffers, offset)
}

func (f pageCacheFile) WriteUncachedAt(buffers [][]byte, offset int64) error {
	if slices.ContainsFunc(buffers, func(buffer []byte) bool { return len(buffer)%pageSize != 0 }) {
		return f.WriteVectorAt(buffers, offset)
	}
	f.fs.uncachedWriteCount.Add(1)
	return f.DataFile.WriteVectorAt(buffers, offset)
}

func (f pageCacheFile) SyncData() error {
	time.Sleep(f.fs.syncTime)
	return f.DataFile.SyncData()
}

func (pageCacheFile) Prefetch(_, _ int64) error { return errors.ErrUnsupported }
func (pageCacheFile) StartReadAhead(_, _ int64) {}
func (pageCacheFile) GetDescriptor() int        { return -1 }

func TestOnlyQueuedLargeWritesBypassASlowPageCache(t *testing.T) {
	const fragmentCount = 5
	const syncTime = 5 * time.Millisecond
	for name, test := range map[string]struct {
		copyTime      time.Duration
		isConcurrent  bool
		missingBytes  int
		expectedCount int64
	}{
		// The first commit measures the copy, and the last has no backlog.
		"slow copy": {copyTime: 4 * syncTime, isConcurrent: true, expectedCount: fragmentCount - 2},
		"partial page": {
			copyTime: 4 * syncTime, isConcurrent: true, missingBytes: 100, expectedCount: fragmentCount - 2,
		},
		"fast copy":  {copyTime: syncTime / 2, isConcurrent: true},
		"no backlog": {copyTime: 4 * syncTime},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fileSystem := &pageCacheFS{FS: filesystem.NewMemory(), copyTime: test.copyTime, syncTime: syncTime}
				store := openTestStore(t, fileSystem)
				defer store.Close()
				fragments := newFragments(fragmentCount, maxCommitBytes-test.missingBytes)
				if test.isConcurrent {
					require.NoError(t, errors.Join(writeAll(store, fragments...)...))
				} else {
					writeEach(t, store, fragments...)
				}
				require.Equal(t, test.expectedCount, fileSystem.uncachedWriteCount.Load())
				requirePresence(t, store, true, fragments...)
			})
		})
	}
}
