package namespace

import (
	"container/list"
	"maps"
	"sync"
	"time"
	"weak"

	"github.com/curlew-genomics/cpstore/internal/client/runs"
)

// Beyond maxCachedEntryCount entries of about 250 bytes, only the minCachedTreeCount most recently used trees stay.
const (
	maxCachedEntryCount = 2_000_000
	minCachedTreeCount  = 4
	// treeOverheadEntryCount is the fixed size of a cached tree, in entries.
	treeOverheadEntryCount = 8
)

// A tree that is needed again within treeIdleTimeout of its eviction belongs to the working set of concurrent jobs.
// It then stays until it has been unused for that long, unless the cache exceeds the size of the largest manifest.
const (
	treeIdleTimeout         = 30 * time.Second
	maxWorkingSetEntryCount = 10_000_000
)

// treeCache holds the most recently used trees.
type treeCache struct {
	mutex sync.Mutex
	trees map[ID]*cachedTree
	// recency holds the ID of each loaded tree, the most recently used first.
	recency    list.List
	entryCount int
	evicted    map[ID]evictedTree
	// cleanupTimer is nil unless it is pending.
	cleanupTimer *time.Timer
}

type evictedTree struct {
	// tree lasts while a RunListing refers to it, so that no second copy is loaded.
	tree      weak.Pointer[tree]
	evictedAt time.Time
}

type cachedTree struct {
	// done is closed once tree and err are set.
	done chan struct{}
	tree *tree
	err  error
	// The following fields are guarded by treeCache.mutex. element is nil until the tree is loaded.
	element        *list.Element
	usedAt         time.Time
	isInWorkingSet bool
}

// loadTree fails with ErrStale if it must read a manifest that is no longer current.
func (n *Namespace) loadTree(run *runs.StoredRun) (*tree, error) {
	id := getRunID(run)
	cached, isNew := n.trees.findOrAdd(id)
	if isNew {
		if cached.tree == nil {
			cached.tree, cached.err = n.readManifestTree(run)
		}
		n.trees.finishLoad(id, cached)
	}
	<-cached.done
	return cached.tree, cached.err
}

func (n *Namespace) readManifestTree(run *runs.StoredRun) (*tree, error) {
	manifest, err := run.ReadManifest(n.ctx)
	if err != nil {
		return nil, n.convertRunError(run, err)
	}
	return newTree(run, manifest), nil
}

// findLoadedTree returns nil instead of waiting.
func (c *treeCache) findLoadedTree(id ID) *tree {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached := c.trees[id]
	if (cached == nil) || (cached.element == nil) {
		return nil
	}
	c.recordUse(cached)
	return cached.tree
}

// recordUse requires the mutex, and a loaded tree.
func (c *treeCache) recordUse(cached *cachedTree) {
	c.recency.MoveToFront(cached.element)
	cached.usedAt = time.Now()
}

// findOrAdd reports whether the caller must call finishLoad, and before that load the tree unless it is set.
func (c *treeCache) findOrAdd(id ID) (cached *cachedTree, isNew bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached = c.trees[id]
	if cached != nil {
		if cached.element != nil {
			c.recordUse(cached)
		}
		return cached, false
	}
	if c.trees == nil {
		c.trees, c.evicted = map[ID]*cachedTree{}, map[ID]evictedTree{}
	}
	evicted := c.evicted[id]
	delete(c.evicted, id)
	cached = &cachedTree{
		done: make(chan struct{}), tree: evicted.tree.Value(),
		isInWorkingSet: time.Since(evicted.evictedAt) < treeIdleTimeout,
	}
	c.trees[id] = cached
	return cached, true
}

func (c *treeCache) finishLoad(id ID, cached *cachedTree) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	close(cached.done)
	if cached.err != nil {
		delete(c.trees, id)
		return
	}
	cached.element = c.recency.PushFront(id)
	c.entryCount += cached.tree.countEntries()
	cached.usedAt = time.Now()
	c.evictTrees()
}

// evictTrees requires the mutex. It runs again later if it has left the cache above maxCachedEntryCount.
func (c *treeCache) evictTrees() {
	element := c.recency.Back()
	for count := c.recency.Len(); (count > minCachedTreeCount) && (c.entryCount > maxCachedEntryCount); count-- {
		id, previous := element.Value.(ID), element.Prev()
		cached := c.trees[id]
		isNeeded := cached.isInWorkingSet && (time.Since(cached.usedAt) < treeIdleTimeout)
		if !isNeeded || (c.entryCount > maxWorkingSetEntryCount) {
			c.recency.Remove(element)
			c.entryCount -= cached.tree.countEntries()
			delete(c.trees, id)
			c.evicted[id] = evictedTree{tree: weak.Make(cached.tree), evictedAt: time.Now()}
			c.scheduleCleanup()
		}
		element = previous
	}
	if (c.entryCount > maxCachedEntryCount) && (c.recency.Len() > minCachedTreeCount) {
		c.scheduleCleanup()
	}
}

// scheduleCleanup requires the mutex.
func (c *treeCache) scheduleCleanup() {
	if c.cleanupTimer != nil {
		return
	}
	c.cleanupTimer = time.AfterFunc(treeIdleTimeout, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.cleanupTimer = nil
		maps.DeleteFunc(c.evicted, func(_ ID, evicted evictedTree) bool {
			return (time.Since(evicted.evictedAt) >= treeIdleTimeout) && (evicted.tree.Value() == nil)
		})
		c.evictTrees()
	})
}
