package namespace

import (
	"sync"

	"github.com/curlew-genomics/cpstore/internal/client/runs"
)

// maxFindCounterCount bounds findCounters, which then starts again.
const maxFindCounterCount = 10_000

// findCounters counts the names of each run that were resolved without its tree.
type findCounters struct {
	mutex  sync.Mutex
	counts map[ID]int
}

// admitFind returns false once those lookups have cost as much as the tree, which serves all further ones.
func (c *findCounters) admitFind(run *runs.StoredRun) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	id := getRunID(run)
	if c.counts[id] >= run.GetFindLimit() {
		return false
	}
	if (c.counts == nil) || (len(c.counts) >= maxFindCounterCount) {
		c.counts = map[ID]int{}
	}
	c.counts[id]++
	return true
}

// lookUpOwnEntry resolves a name from the manifest of the parent's run.
func (n *Namespace) lookUpOwnEntry(parent Entry, name string) (_ Entry, isFound bool, _ error) {
	entry, isFound := n.findIndexedEntry(parent, name)
	if isFound {
		return entry, true, nil
	}
	t, err := n.loadTree(parent.run)
	if err != nil {
		return Entry{}, false, err
	}
	entry, isFound = t.findEntry(parent, name)
	return entry, isFound, nil
}

func (t *tree) findEntry(parent Entry, name string) (_ Entry, isFound bool) {
	own := t.getLayer(parent.ID.Path)
	child, isFound := own.findChild(name)
	if !isFound {
		return Entry{}, false
	}
	return own.newEntry(child), true
}

// findIndexedEntry spares a job that reads a few files of a large run the whole manifest. Only the tree shows that
// a name is absent, and its load reports any error.
func (n *Namespace) findIndexedEntry(parent Entry, name string) (_ Entry, isFound bool) {
	localPath := parent.ID.Path[len(getRunPrefix(parent.run)):] + name
	// A file with the manifest's name is escaped, so the index cannot find it.
	needsTree := (localPath == runs.ManifestName) || (n.trees.findLoadedTree(getRunID(parent.run)) != nil)
	if needsTree || !n.finds.admitFind(parent.run) {
		return Entry{}, false
	}
	found, index, err := parent.run.FindEntry(n.ctx, localPath)
	if err != nil {
		return Entry{}, false
	}
	entry, isFound := newTree(parent.run, found).findEntry(parent, name)
	if len(found.Files) > 0 {
		entry.fileIndex = index
		entry.file = &found.Files[0]
	}
	if len(found.Directories) > 0 {
		entry.directoryNumber = index + 1
	}
	return entry, isFound
}
