package namespace

import (
	"container/list"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/client/runs"
)

// Beyond maxCachedEntryCount entries of about 250 bytes, only the minCachedTreeCount most recently used trees stay.
const (
	maxCachedEntryCount = 2_000_000
	minCachedTreeCount  = 4
)

// treeCache holds the most recently used trees.
type treeCache struct {
	mutex sync.Mutex
	trees map[ID]*cachedTree
	// recency holds the ID of each loaded tree, the most recently used first.
	recency    list.List
	entryCount int
}

type cachedTree struct {
	// done is closed once tree and err are set.
	done chan struct{}
	tree *tree
	err  error
	// element is nil until the tree is loaded. It is guarded by treeCache.mutex.
	element *list.Element
}

// loadTree fails with ErrStale if it must read a manifest that is no longer current.
func (n *Namespace) loadTree(run *runs.StoredRun) (*tree, error) {
	id := getRunID(run)
	cached, isNew := n.trees.findOrAdd(id)
	if isNew {
		manifest, err := run.ReadManifest(n.ctx)
		if err == nil {
			cached.tree = newTree(run, manifest)
		}
		cached.err = n.convertRunError(run, err)
		n.trees.finishLoad(id, cached)
	}
	<-cached.done
	return cached.tree, cached.err
}

// findLoadedTree returns nil instead of waiting.
func (c *treeCache) findLoadedTree(id ID) *tree {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached := c.trees[id]
	if (cached == nil) || (cached.element == nil) {
		return nil
	}
	return cached.tree
}

// findOrAdd reports whether the caller must load the tree and call finishLoad.
func (c *treeCache) findOrAdd(id ID) (cached *cachedTree, isNew bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached = c.trees[id]
	if cached != nil {
		if cached.element != nil {
			c.recency.MoveToFront(cached.element)
		}
		return cached, false
	}
	if c.trees == nil {
		c.trees = map[ID]*cachedTree{}
	}
	cached = &cachedTree{done: make(chan struct{})}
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
	for (c.entryCount > maxCachedEntryCount) && (c.recency.Len() > minCachedTreeCount) {
		evictedID := c.recency.Remove(c.recency.Back()).(ID)
		c.entryCount -= c.trees[evictedID].tree.countEntries()
		delete(c.trees, evictedID)
	}
}
