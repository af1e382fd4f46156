package mount

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/mount/namespace"
)

const (
	// permanentTimeout applies to what never changes: the files within a run, and most attributes.
	permanentTimeout = 24 * time.Hour
	// preferredReadBytes is st_blksize, and the kernel's own read-ahead.
	preferredReadBytes = 128 << 10
	statBlockBytes     = 512
	maxNameBytes       = 255
)

// fileSystem translates the kernel's requests for a namespace. The mount is read-only, so the kernel refuses writes.
type fileSystem struct {
	fuse.RawFileSystem
	server *fuse.Server
	names  *namespace.Namespace
	logger *slog.Logger
	owner  fuse.Owner
	// cache may be nil.
	cache       *diskCache
	nodes       *nodeTable
	files       handleTable[namespace.File]
	directories handleTable[directoryHandle]
	times       *directoryTimeTable
	deferrals   *deferralTable
	failedReads failedReadTable
	// isStarting is set during fuse.Server.WaitMount, whose path walk looks like a stat of the root.
	isStarting atomic.Bool
	// keepsFailedNames means that the kernel keeps a name whose revalidation has failed with EIO.
	keepsFailedNames bool
	// invalidateAttributes makes the kernel send a GETATTR before its next use of a node.
	invalidateAttributes func(nodeID uint64)
}

func newFileSystem(names *namespace.Namespace, logger *slog.Logger) *fileSystem {
	s := &fileSystem{
		RawFileSystem: fuse.NewDefaultRawFileSystem(), names: names, logger: logger,
		owner: fuse.Owner{Uid: uint32(os.Geteuid()), Gid: uint32(os.Getegid())}, nodes: newNodeTable(names.GetRoot()),
		deferrals: newDeferralTable(),
	}
	s.times = &directoryTimeTable{
		list: s.listDirectory, countKeys: names.CountKeys, readClock: readCoarseClock,
		records: map[namespace.ID]*directoryRecord{},
	}
	return s
}

// convertError logs the errors that the status does not explain.
func (s *fileSystem) convertError(operation, path string, err error) fuse.Status {
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return fuse.ENOENT
	case errors.Is(err, namespace.ErrStale):
		return statusStale
	case errors.Is(err, errCallerKilled):
		return fuse.EINTR
	case errors.Is(err, objectio.ErrPermissionDenied):
		return fuse.EACCES
	}
	s.reportFailure(operation, path, err)
	return fuse.EIO
}

func (s *fileSystem) reportFailure(operation, path string, err error) {
	if !errors.Is(err, context.Canceled) && !errors.Is(err, objectio.ErrClosed) {
		s.logger.Warn("returning EIO", "operation", operation, "path", path, "error", err)
	}
}

func convertMode(mode fs.FileMode) uint32 {
	switch mode.Type() {
	case fs.ModeDir:
		return syscall.S_IFDIR | uint32(mode.Perm())
	case fs.ModeSymlink:
		return syscall.S_IFLNK | uint32(mode.Perm())
	}
	return syscall.S_IFREG | uint32(mode.Perm())
}

func (s *fileSystem) convertAttributes(entry *namespace.Entry) fuse.Attr {
	attributes := fuse.Attr{
		Ino: entry.ComputeInodeNumber(), Mode: convertMode(entry.Mode), Nlink: 1, Owner: s.owner,
		Size: uint64(entry.Size), Blocks: uint64(entry.Size+statBlockBytes-1) / statBlockBytes,
		Blksize: preferredReadBytes,
	}
	attributes.SetTimes(&entry.ModifiedAt, &entry.ModifiedAt, &entry.ModifiedAt)
	return attributes
}

// selectEntryTimeout returns how long the kernel may resolve a name of parent to entry without a lookup.
func selectEntryTimeout(parent, entry *namespace.Entry) time.Duration {
	switch {
	case entry.Mode.IsDir() && (entry.IsPermanent || !entry.IsInsideRun()):
		// Even a permanent directory gets another node once a nested run at its prefix is replaced.
		return namespace.GetKernelTimeout(*parent)
	case entry.IsPermanent:
		return permanentTimeout
	}
	// An open gets the current version of a plain object. The entries of a run must all change at once.
	return 0
}

func (s *fileSystem) setEntry(out *fuse.EntryOut, entry *namespace.Entry, timeout time.Duration) {
	out.NodeId = s.nodes.addLookup(entry)
	out.Attr = s.convertAttributes(entry)
	out.SetEntryTimeout(timeout)
	switch {
	case isOuterDirectory(entry):
		// Only GetAttr has its time, but a concurrent stat can read this one from the kernel's inode.
		modifiedAt := time.Now().Add(-directoryTimeAge)
		out.SetTimes(&modifiedAt, &modifiedAt, nil)
	case !s.deferrals.hasLookups(out.NodeId):
		out.SetAttrTimeout(permanentTimeout)
	}
}

func (s *fileSystem) Forget(nodeID, lookupCount uint64) { s.nodes.forgetLookups(nodeID, lookupCount) }

func (s *fileSystem) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	status := s.waitForDeferredLookup(&in.InHeader)
	if status != fuse.OK {
		return status
	}
	entry, timeout := s.nodes.getEntry(in.NodeId), permanentTimeout
	out.Attr = s.convertAttributes(entry)
	switch {
	case s.isStarting.Load():
		timeout = 0
	case isOuterDirectory(entry):
		startTime := time.Now()
		modifiedAt, isShared := s.times.getTime(entry, in.Pid)
		// tar compares the change time from before the open, so that stays constant.
		out.SetTimes(&modifiedAt, &modifiedAt, nil)
		timeout = 0
		if isShared {
			timeout = namespace.ComputeRemainingTimeout(directoryTimeAge, startTime)
		}
	}
	if !s.deferrals.hasLookups(in.NodeId) {
		out.SetTimeout(timeout)
	}
	return fuse.OK
}

func (s *fileSystem) Readlink(_ <-chan struct{}, in *fuse.InHeader) ([]byte, fuse.Status) {
	return []byte(s.nodes.getEntry(in.NodeId).LinkTarget), fuse.OK
}

// StatFs reports no blocks, so that it answers during an outage too.
func (s *fileSystem) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	*out = fuse.StatfsOut{Bsize: preferredReadBytes, Frsize: preferredReadBytes, NameLen: maxNameBytes}
	return fuse.OK
}

func (s *fileSystem) Open(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	entry := s.nodes.getEntry(in.NodeId)
	file := s.names.OpenIfReady(entry.ID)
	if file == nil {
		open := func() (*namespace.File, error) { return s.names.Open(*entry) }
		var err error
		file, err = runUntilKilled(in.Pid, open, (*namespace.File).Close)
		if err != nil {
			status := s.convertError("open", entry.ID.Path, err)
			s.recordWalk(in.Pid, status, 0)
			return status
		}
	}
	s.nodes.getNode(in.NodeId).firstOpen.Do(func() { s.storeFetchedContent(in.NodeId, file) })
	out.Fh = s.files.addHandle(file)
	out.OpenFlags = fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_NOFLUSH
	return fuse.OK
}

// storeFetchedContent puts a file that is already in memory into the page cache, which spares its reader a request.
// It must precede the reply to each open of the node. Otherwise a read could hold the lock of a page, for which this
// thread would wait even after SIGKILL.
func (s *fileSystem) storeFetchedContent(nodeID uint64, file *namespace.File) {
	if s.cache != nil {
		// Read fills the cache on disk.
		return
	}
	// Before Linux 6.11, the last page's bytes after the end of the file may stay uninitialized, and a mapping shows
	// them (CVE-2024-44947). Protocol 7.41 came with Linux 6.12.
	if !s.server.KernelSettings().SupportsVersion(7, 41) {
		return
	}
	// After a failure, the kernel reads the missing pages.
	_ = s.server.InodeNotifyStoreCache(nodeID, 0, file.ReadFetchedContent())
}

// Init precedes all requests.
func (s *fileSystem) Init(server *fuse.Server) {
	s.server, s.keepsFailedNames = server, isKernelAtLeast(7, 3)
	// A negative offset spares the page cache. It fails for a node that the kernel does not have.
	s.invalidateAttributes = func(nodeID uint64) { _ = server.InodeNotify(nodeID, -1, 0) }
}

func (s *fileSystem) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	s.files.removeHandle(in.Fh).Close()
}
