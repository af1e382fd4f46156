package filesystem

import (
	"maps"
	"math/rand/v2"
	"slices"
)

// page is immutable once a file refers to it, so clones share pages.
type page [PageSize]byte

// entryChange is an atomic change to a directory; a nil inode removes the name.
type entryChange map[string]*inode

func (c entryChange) applyTo(entries map[string]*inode) {
	for name, node := range c {
		if node == nil {
			delete(entries, name)
		} else {
			entries[name] = node
		}
	}
}

// inode is a file or a directory of a Memory.
type inode struct {
	linkCount int

	// Directories: entries is syncedEntries with unsyncedChanges applied.
	entries, syncedEntries map[string]*inode
	unsyncedChanges        []entryChange

	// Files: a missing or nil page is a hole. syncedPages holds the durable
	// contents of each page that has changed since the last sync.
	pages, syncedPages map[int64]*page
	size, syncedSize   int64
	// failedPages marks the elements of syncedPages that a sync skips; see FailWriteback.
	failedPages map[int64]bool
}

func newDirectory() *inode {
	return &inode{entries: map[string]*inode{}, syncedEntries: map[string]*inode{}}
}

func newFile() *inode { return &inode{pages: map[int64]*page{}, syncedPages: map[int64]*page{}} }

func (n *inode) isDirectory() bool { return n.entries != nil }

func (n *inode) countAllocatedBytes() int64 {
	total := int64(len(n.pages)) * PageSize
	for _, child := range n.entries {
		total += child.countAllocatedBytes()
	}
	return total
}

func (n *inode) markSynced() {
	for _, change := range n.unsyncedChanges {
		change.applyTo(n.syncedEntries)
	}
	n.unsyncedChanges = nil
	maps.DeleteFunc(n.syncedPages, func(pageIndex int64, _ *page) bool { return !n.failedPages[pageIndex] })
	n.syncedSize = n.size
}

// Clone returns an independent copy in which everything written so far is
// durable, except for the pages whose writeback failed. Locks are not copied.
func (m *Memory) Clone() *Memory {
	return m.cloneWith(cloner{isPersisted: func() bool { return true }, keepsPageCache: true})
}

// CrashClone returns the file system as a power loss would leave it if no unsynced change survived.
func (m *Memory) CrashClone() *Memory {
	return m.cloneWith(cloner{isPersisted: func() bool { return false }})
}

// PartialCrashClone returns the file system after a power loss in which each
// unsynced page and file size survives independently with the given
// probability. Of a directory's unsynced changes, a prefix survives.
func (m *Memory) PartialCrashClone(random *rand.Rand, probability float64) *Memory {
	return m.cloneWith(cloner{isPersisted: func() bool { return random.Float64() < probability }})
}

func (m *Memory) cloneWith(cloner cloner) *Memory {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	cloner.clones = map[*inode]*inode{}
	clone := NewMemory()
	clone.capacityBytes = m.capacityBytes
	clone.blockBytes = m.blockBytes
	clone.mountPoint = m.mountPoint
	clone.root = cloner.cloneInode(m.root)
	for _, node := range cloner.clones {
		clone.allocatedBytes += int64(len(node.pages)) * PageSize
	}
	return clone
}

// cloner visits inodes and pages in a fixed order, so a seed reproduces a clone.
type cloner struct {
	isPersisted func() bool
	// keepsPageCache is set if the machine stays up, so that failed pages remain readable but not durable.
	keepsPageCache bool
	clones         map[*inode]*inode
}

func (c *cloner) cloneInode(node *inode) *inode {
	clone := c.clones[node]
	if clone == nil {
		if node.isDirectory() {
			clone = c.cloneDirectory(node)
		} else {
			clone = c.cloneFile(node)
		}
		c.clones[node] = clone
	}
	clone.linkCount++
	return clone
}

func (c *cloner) cloneDirectory(directory *inode) *inode {
	entries := maps.Clone(directory.syncedEntries)
	for _, change := range directory.unsyncedChanges {
		if !c.isPersisted() {
			break
		}
		change.applyTo(entries)
	}
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		entries[name] = c.cloneInode(entries[name])
	}
	return &inode{entries: entries, syncedEntries: maps.Clone(entries)}
}

func (c *cloner) cloneFile(file *inode) *inode {
	clone := newFile()
	clone.pages = maps.Clone(file.pages)
	clone.size = file.syncedSize
	if c.isPersisted() {
		clone.size = file.size
	}
	for _, pageIndex := range slices.Sorted(maps.Keys(file.syncedPages)) {
		if !c.isPersisted() {
			clone.pages[pageIndex] = file.syncedPages[pageIndex]
		}
	}
	maps.DeleteFunc(clone.pages, func(pageIndex int64, contents *page) bool {
		return contents == nil || pageIndex*PageSize >= clone.size
	})
	last := clone.pages[clone.size/PageSize]
	if last != nil {
		clone.pages[clone.size/PageSize] = truncatePage(last, clone.size%PageSize)
	}
	clone.syncedSize = clone.size
	if c.keepsPageCache {
		clone.failedPages = maps.Clone(file.failedPages)
		for pageIndex := range file.failedPages {
			clone.syncedPages[pageIndex] = file.syncedPages[pageIndex]
		}
	}
	return clone
}

// truncatePage returns a copy of contents that is zero from length on.
func truncatePage(contents *page, length int64) *page {
	truncated := new(page)
	copy(truncated[:], contents[:length])
	return truncated
}
