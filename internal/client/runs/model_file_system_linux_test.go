package runs

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	fusefs "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"

	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// modelTraits select the weaknesses of a modelFileSystem.
type modelTraits struct {
	resolution, clockSkew, cacheLifetime time.Duration
	hasChangeTime, hasStableNumbers      bool
}

type modelEntry struct {
	// mode has the type bits. content is the target of a link.
	mode                  uint32
	content               string
	number                uint64
	modifiedAt, changedAt time.Time
}

type cachedValue[Value any] struct {
	value     Value
	expiresAt time.Time
}

// modelFileSystem is a FUSE file system that promises only what POSIX does, and records every state that it has had.
// It uses no code of the product. Its methods require the mutex.
type modelFileSystem struct {
	mutex  sync.Mutex
	random *rand.Rand
	modelTraits
	now     time.Time
	entries map[string]*modelEntry
	// history holds the result of describeEntries after each change.
	history    []string
	lastNumber uint64
	attributes map[string]cachedValue[modelEntry]
	listings   map[string]cachedValue[[]fuse.DirEntry]
	// touchedPaths holds the paths that were removed or added during the current listing.
	touchedPaths map[string]bool
	// onRequest is called in each request, with the path of a directory that is being listed, or else "/".
	onRequest func(listedPath string)
}

// mountModel returns the mount point of model, which must be reset before its use.
func mountModel(t *testing.T, model *modelFileSystem) string {
	mountPoint := t.TempDir()
	noCaching := time.Duration(0)
	server, err := fusefs.Mount(mountPoint, &modelNode{model: model}, &fusefs.Options{
		// The caches of a file system of this type are known to last 1 s.
		MountOptions: fuse.MountOptions{DirectMount: true, DisableReadDirPlus: true, Name: "bindfs"},
		EntryTimeout: &noCaching, AttrTimeout: &noCaching,
	})
	if err != nil {
		t.Skipf("FUSE is not available: %v", err)
	}
	t.Cleanup(func() { assert.NoError(t, testutil.UnmountFUSE(mountPoint, server.Unmount)) })
	return mountPoint
}

func (m *modelFileSystem) resetModel(random *rand.Rand, traits modelTraits, now time.Time) {
	m.random, m.modelTraits, m.now = random, traits, now
	m.entries, m.touchedPaths = map[string]*modelEntry{}, map[string]bool{}
	m.attributes, m.listings = map[string]cachedValue[modelEntry]{}, map[string]cachedValue[[]fuse.DirEntry]{}
	m.history, m.onRequest = nil, func(string) {}
	m.createEntry("", syscall.S_IFDIR|0o755, "")
}

func (m *modelFileSystem) getTimestamp() time.Time {
	return m.now.Add(m.clockSkew).Truncate(m.resolution)
}

func (m *modelFileSystem) writeEntry(entry *modelEntry, content string) {
	entry.content, entry.modifiedAt, entry.changedAt = content, m.getTimestamp(), m.getTimestamp()
}

// setEntry adds, replaces or, for nil, removes the name entryPath.
func (m *modelFileSystem) setEntry(entryPath string, entry *modelEntry) {
	m.entries[entryPath] = entry
	if entry == nil {
		delete(m.entries, entryPath)
	} else {
		entry.changedAt = m.getTimestamp()
	}
	m.touchedPaths[entryPath] = true
	m.writeEntry(m.entries[getModelParent(entryPath)], "")
}

func (m *modelFileSystem) createEntry(entryPath string, mode uint32, content string) {
	m.lastNumber++
	entry := &modelEntry{mode: mode, number: m.lastNumber + 1}
	m.writeEntry(entry, content)
	m.setEntry(entryPath, entry)
}

func getModelParent(entryPath string) string { return strings.TrimSuffix(path.Dir(entryPath), ".") }

func (m *modelFileSystem) recordState() { m.history = append(m.history, m.describeEntries()) }

// describeEntries omits the names that end with ".tmp".
func (m *modelFileSystem) describeEntries() string {
	var lines []string
	for entryPath, entry := range m.entries {
		if (entryPath != "") && !strings.HasSuffix(entryPath, ".tmp") {
			lines = append(lines, fmt.Sprintf("%s %o %s", entryPath, entry.mode, entry.content))
		}
	}
	return strings.Join(slices.Sorted(slices.Values(lines)), "\n")
}

func (m *modelFileSystem) drawExpiry() time.Time {
	return m.now.Add(time.Duration(m.random.Int64N(int64(m.cacheLifetime) + 1)))
}

func (m *modelFileSystem) readAttributes(entryPath string) (_ modelEntry, exists bool) {
	cached := m.attributes[entryPath]
	if m.now.Before(cached.expiresAt) {
		return cached.value, true
	}
	entry, exists := m.entries[entryPath]
	if !exists {
		return modelEntry{}, false
	}
	m.attributes[entryPath] = cachedValue[modelEntry]{*entry, m.drawExpiry()}
	return *entry, true
}

func (m *modelFileSystem) listEntries(directoryPath string) (listing []fuse.DirEntry) {
	for _, entryPath := range slices.Sorted(maps.Keys(m.entries)) {
		if (entryPath != "") && (getModelParent(entryPath) == directoryPath) {
			mode := m.entries[entryPath].mode
			listing = append(listing, fuse.DirEntry{Name: path.Base(entryPath), Mode: mode, Ino: 1})
		}
	}
	return listing
}

// readListing returns each name that changes meanwhile in its old form, its new form, both or neither.
func (m *modelFileSystem) readListing(directoryPath string) []fuse.DirEntry {
	cached := m.listings[directoryPath]
	if m.now.Before(cached.expiresAt) {
		return cached.value
	}
	listing := m.listEntries(directoryPath)
	clear(m.touchedPaths)
	m.onRequest(directoryPath)
	isTouched := func(entry fuse.DirEntry) bool { return m.touchedPaths[path.Join(directoryPath, entry.Name)] }
	listing = slices.DeleteFunc(listing, func(entry fuse.DirEntry) bool {
		return isTouched(entry) && (m.random.IntN(3) > 0)
	})
	for _, entry := range m.listEntries(directoryPath) {
		if isTouched(entry) && (m.random.IntN(3) == 0) {
			listing = append(listing, entry)
		}
	}
	m.listings[directoryPath] = cachedValue[[]fuse.DirEntry]{listing, m.drawExpiry()}
	// The attributes of a directory are never older than its listing.
	delete(m.attributes, directoryPath)
	return listing
}

// modelNode is a path of a modelFileSystem.
type modelNode struct {
	fusefs.Inode
	model     *modelFileSystem
	entryPath string
}

func (n *modelNode) beginRequest() (endRequest func()) {
	n.model.mutex.Lock()
	n.model.onRequest("/")
	return n.model.mutex.Unlock
}

func (n *modelNode) encodeAttributes(entryPath string, output *fuse.Attr) syscall.Errno {
	entry, exists := n.model.readAttributes(entryPath)
	if !exists {
		return syscall.ENOENT
	}
	if !n.model.hasChangeTime {
		entry.changedAt = entry.modifiedAt
	}
	output.Mode, output.Size, output.Ino, output.Nlink = entry.mode, uint64(len(entry.content)), entry.number, 1
	output.SetTimes(nil, &entry.modifiedAt, &entry.changedAt)
	return 0
}

func (n *modelNode) Lookup(ctx context.Context, name string, output *fuse.EntryOut) (*fusefs.Inode, syscall.Errno) {
	defer n.beginRequest()()
	child := &modelNode{model: n.model, entryPath: path.Join(n.entryPath, name)}
	number := n.encodeAttributes(child.entryPath, &output.Attr)
	if number != 0 {
		return nil, number
	}
	// The generation keeps the library from reusing the node of another path.
	identity := fusefs.StableAttr{Mode: output.Mode & syscall.S_IFMT, Ino: output.Ino}
	for _, character := range child.entryPath {
		identity.Gen = 31*identity.Gen + uint64(character)
	}
	if !n.model.hasStableNumbers && (identity.Mode != syscall.S_IFDIR) {
		identity.Ino += uint64(n.model.now.Unix()%1000) << 32
	}
	return n.NewInode(ctx, child, identity), 0
}

func (n *modelNode) Getattr(_ context.Context, _ fusefs.FileHandle, output *fuse.AttrOut) syscall.Errno {
	defer n.beginRequest()()
	return n.encodeAttributes(n.entryPath, &output.Attr)
}

func (n *modelNode) Readdir(context.Context) (fusefs.DirStream, syscall.Errno) {
	defer n.beginRequest()()
	return fusefs.NewListDirStream(slices.Clone(n.model.readListing(n.entryPath))), 0
}

func (n *modelNode) Readlink(context.Context) ([]byte, syscall.Errno) {
	defer n.beginRequest()()
	entry, exists := n.model.readAttributes(n.entryPath)
	if !exists {
		return nil, syscall.ENOENT
	}
	return []byte(entry.content), 0
}

func (n *modelNode) Open(context.Context, uint32) (fusefs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, 0
}

func (n *modelNode) Read(
	_ context.Context, _ fusefs.FileHandle, _ []byte, offset int64,
) (fuse.ReadResult, syscall.Errno) {
	defer n.beginRequest()()
	entry, exists := n.model.entries[n.entryPath]
	if !exists {
		return nil, syscall.ENOENT
	}
	return fuse.ReadResultData([]byte(entry.content[min(int(offset), len(entry.content)):])), 0
}
