package mount

import (
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/curlew-genomics/cpstore/internal/mount/namespace"
)

// nodeTable holds the entries that the kernel knows. A node ID is never reused, and has one namespace.ID.
// The kernel keeps one page cache for each node ID, so that never mixes versions.
type nodeTable struct {
	mutex      sync.RWMutex
	nodes      map[uint64]*node
	nodesByID  map[namespace.ID]*node
	lastNodeID uint64
	// children holds the names that the kernel may revalidate, with their latest nodes.
	children map[childKey]*node
}

type childKey struct {
	parentID uint64
	name     string
}

type node struct {
	nodeID uint64
	entry  namespace.Entry
	// lookupCount is the number of replies with this node that the kernel has not forgotten.
	lookupCount uint64
	firstOpen   sync.Once
	// key is the only one that nodeTable.children may have for this node.
	key childKey
}

func newNodeTable(root namespace.Entry) *nodeTable {
	return &nodeTable{
		nodes:     map[uint64]*node{fuse.FUSE_ROOT_ID: {nodeID: fuse.FUSE_ROOT_ID, entry: root, lookupCount: 1}},
		nodesByID: map[namespace.ID]*node{}, lastNodeID: fuse.FUSE_ROOT_ID, children: map[childKey]*node{},
	}
}

// getNode requires a node ID that the kernel has not forgotten.
func (t *nodeTable) getNode(nodeID uint64) *node {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.nodes[nodeID]
}

func (t *nodeTable) getEntry(nodeID uint64) *namespace.Entry { return &t.getNode(nodeID).entry }

// addLookup returns the node ID for one reply.
func (t *nodeTable) addLookup(entry *namespace.Entry) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found := t.nodesByID[entry.ID]
	if found == nil {
		t.lastNodeID++
		found = &node{nodeID: t.lastNodeID, entry: *entry}
		t.nodes[found.nodeID] = found
		t.nodesByID[entry.ID] = found
	}
	found.lookupCount++
	return found.nodeID
}

func (t *nodeTable) forgetLookups(nodeID, lookupCount uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found := t.nodes[nodeID]
	if (found == nil) || (nodeID == fuse.FUSE_ROOT_ID) {
		return
	}
	found.lookupCount -= min(lookupCount, found.lookupCount)
	if found.lookupCount == 0 {
		delete(t.nodes, nodeID)
		delete(t.nodesByID, found.entry.ID)
		t.removeKey(found)
	}
}

// removeKey requires the mutex.
func (t *nodeTable) removeKey(child *node) {
	if t.children[child.key] == child {
		delete(t.children, child.key)
	}
}

// setChild requires a node ID from addLookup.
func (t *nodeTable) setChild(parentID uint64, name string, nodeID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	child := t.nodes[nodeID]
	t.removeKey(child)
	child.key = childKey{parentID, name}
	t.children[child.key] = child
}

func (t *nodeTable) removeChild(parentID uint64, name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.children, childKey{parentID, name})
}

// findChild returns nil if the kernel has no node for the name.
func (t *nodeTable) findChild(parentID uint64, name string) *node {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.children[childKey{parentID, name}]
}

// handleTable numbers the open files or the open directories.
type handleTable[Handle any] struct {
	handles      sync.Map
	lastHandleID atomic.Uint64
}

func (t *handleTable[Handle]) addHandle(handle *Handle) uint64 {
	handleID := t.lastHandleID.Add(1)
	t.handles.Store(handleID, handle)
	return handleID
}

// getHandle requires a handle that the kernel has not released.
func (t *handleTable[Handle]) getHandle(handleID uint64) *Handle {
	handle, _ := t.handles.Load(handleID)
	return handle.(*Handle)
}

func (t *handleTable[Handle]) removeHandle(handleID uint64) *Handle {
	handle, _ := t.handles.LoadAndDelete(handleID)
	return handle.(*Handle)
}
