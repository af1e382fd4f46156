package segment

import (
	"fmt"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

const (
	maxOpenSegmentCount = 256
	// maxCachedFileCount includes the tables of the index.
	maxCachedFileCount = maxOpenSegmentCount * 3 / 2
)

// segmentFile is a shared read-only descriptor of a segment. It closes with its last reference.
type segmentFile struct {
	filesystem.DataFile
	cache *fileCache
	// referenceCount includes the cache's own reference. Guarded by cache.mutex.
	referenceCount int
}

// fileCache bounds the open segment files. The committer opens its own: Linux
// reports a write-back error once per open file, and that sync must see it.
type fileCache struct {
	store *Store

	mutex sync.Mutex
	// files is nil after close.
	files     map[uint32]*segmentFile
	dropCount uint64
}

func newFileCache(store *Store) *fileCache {
	return &fileCache{store: store, files: map[uint32]*segmentFile{}}
}

// acquireIfOpen returns nil if the segment is not open. Otherwise the caller must release it.
func (c *fileCache) acquireIfOpen(segmentID uint32) *segmentFile {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	file := c.files[segmentID]
	if file != nil {
		file.referenceCount++
	}
	return file
}

// acquire returns an open segment, which the caller must release.
func (c *fileCache) acquire(segmentID uint32) (*segmentFile, error) {
	file := c.acquireIfOpen(segmentID)
	if file != nil {
		return file, nil
	}
	c.mutex.Lock()
	dropCount := c.dropCount
	c.mutex.Unlock()
	opened, err := c.store.options.FS.OpenReadOnlyDataFile(c.store.getFilePath(segmentsDirectory, segmentID))
	if err != nil {
		return nil, err
	}
	file = &segmentFile{DataFile: opened, cache: c, referenceCount: 1}
	var evicted *segmentFile
	c.mutex.Lock()
	// A file that was unlinked meanwhile would keep its space for as long as it was cached.
	if c.files != nil && c.files[segmentID] == nil && c.dropCount == dropCount {
		for evictedID := range c.files {
			if len(c.files) >= c.store.options.MaxCachedFileCount*2/3 {
				evicted = c.files[evictedID]
				delete(c.files, evictedID)
			}
			break
		}
		file.referenceCount++
		c.files[segmentID] = file
	}
	c.mutex.Unlock()
	evicted.release()
	return file, nil
}

// release ignores a nil file.
func (f *segmentFile) release() {
	if f == nil {
		return
	}
	f.cache.mutex.Lock()
	f.referenceCount--
	isUnused := f.referenceCount == 0
	f.cache.mutex.Unlock()
	if isUnused {
		// Only SyncData's result says whether a change is durable.
		_ = f.Close()
	}
}

// drop forgets a segment that has been unlinked.
func (c *fileCache) drop(segmentID uint32) {
	c.mutex.Lock()
	file := c.files[segmentID]
	delete(c.files, segmentID)
	c.dropCount++
	c.mutex.Unlock()
	file.release()
}

func (c *fileCache) close() {
	c.mutex.Lock()
	files := c.files
	c.files = nil
	c.mutex.Unlock()
	for _, file := range files {
		file.release()
	}
}

// use runs action on an open segment.
func (c *fileCache) use(segmentID uint32, action func(file filesystem.DataFile) error) error {
	file, err := c.acquire(segmentID)
	if err != nil {
		return err
	}
	defer file.release()
	return action(file.DataFile)
}

// useWritable runs action on a writable descriptor of the file that use would pass to it.
func (c *fileCache) useWritable(segmentID uint32, action func(file filesystem.DataFile) error) error {
	return c.use(segmentID, func(cached filesystem.DataFile) error {
		path := c.store.getFilePath(segmentsDirectory, segmentID)
		file, err := c.store.options.FS.OpenDataFile(path)
		if err != nil {
			return err
		}
		defer file.Close()
		if file.GetID() != cached.GetID() {
			return fmt.Errorf("segment %s: %w", path, filesystem.ErrReplaced)
		}
		return action(file)
	})
}
