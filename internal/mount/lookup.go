package mount

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/curlew-genomics/cpstore/internal/mount/namespace"
)

// statusStale makes the kernel resolve the path again, and repeat the system call once.
const statusStale = fuse.Status(syscall.ESTALE)

func (s *fileSystem) Lookup(_ <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	retryTimeout := s.deferrals.getRetryTimeout(in.Pid)
	// The ID of a thread in another PID namespace may be 0.
	status := s.lookUpName(in, name, out, (retryTimeout == 0) && (in.Pid != 0))
	s.recordWalk(in.Pid, status, retryTimeout)
	return status
}

// recordWalk precedes a reply to a path walk, whose request has arrived with retryTimeout.
func (s *fileSystem) recordWalk(threadID uint32, status fuse.Status, retryTimeout time.Duration) {
	switch {
	case status == statusStale:
		s.deferrals.setRetryTimeout(threadID, pathWalkTimeout)
	case retryTimeout == 0:
	case (status == fuse.EIO) || (status == fuse.EINTR):
		s.deferrals.setRetryTimeout(threadID, 0)
	default:
		s.deferrals.setRetryTimeout(threadID, retryTimeout)
	}
}

func (s *fileSystem) lookUpName(in *fuse.InHeader, name string, out *fuse.EntryOut, mayDefer bool) fuse.Status {
	parent := s.nodes.getEntry(in.NodeId)
	if isOuterDirectory(parent) {
		s.times.recordLookup(parent.ID)
	}
	startTime := time.Now()
	lookup := &deferredLookup{startCall(func() (namespace.Entry, error) { return s.names.LookUp(*parent, name) }), name}
	// The kernel revalidates a cached name concurrently, and ESTALE would remove that.
	cached := s.nodes.findChild(in.NodeId, name)
	var timeout <-chan time.Time
	if mayDefer && (cached == nil) {
		timeout = time.After(s.deferrals.selectDelay(in.NodeId, name))
	}
	entry, err := lookup.waitForResult(in.Pid, timeout)
	switch {
	case err == nil:
		s.setEntry(out, &entry, namespace.ComputeRemainingTimeout(selectEntryTimeout(parent, &entry), startTime))
		if !entry.IsPermanent || entry.Mode.IsDir() {
			s.nodes.setChild(in.NodeId, name, out.NodeId)
		}
		return fuse.OK
	case errors.Is(err, errCallPending):
		s.deferLookup(in.NodeId, in.Pid, lookup)
		return statusStale
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, namespace.ErrStale):
		s.nodes.removeChild(in.NodeId, name)
	}
	if errors.Is(err, fs.ErrNotExist) && parent.BelongsToRun() {
		// Each samtools command looks for two other index files. Node ID 0 makes the kernel cache the absence.
		*out = fuse.EntryOut{}
		out.SetEntryTimeout(namespace.ComputeRemainingTimeout(namespace.MaxKernelTimeout, startTime))
		return fuse.OK
	}
	status := s.convertError("lookup", parent.ID.Path+name, err)
	if (status != fuse.EIO) || s.keepsFailedNames || (cached == nil) || !cached.entry.Mode.IsDir() || (in.Pid == 0) {
		return status
	}
	// The kernel would unlink the directory from its processes, and detach the mounts below it. So the name stays,
	// without a timeout, and the GETATTR that precedes each use of the directory gets the error.
	s.setEntry(out, &cached.entry, 0)
	s.deferLookup(out.NodeId, in.Pid, &deferredLookup{pendingCall: lookup.pendingCall})
	out.SetAttrTimeout(0)
	return fuse.OK
}

func (s *fileSystem) deferLookup(nodeID uint64, threadID uint32, lookup *deferredLookup) {
	s.deferrals.addLookup(nodeID, threadID, lookup)
	// The kernel also discards the attributes of the replies that are under way. Later ones see the lookup.
	s.invalidateAttributes(nodeID)
}

// waitForDeferredLookup returns the failure of the thread's lookup, if a new LOOKUP would only repeat its wait.
func (s *fileSystem) waitForDeferredLookup(in *fuse.InHeader) fuse.Status {
	lookup := s.deferrals.findLookup(in.NodeId, in.Pid)
	if lookup == nil {
		return fuse.OK
	}
	defer s.deferrals.removeLookup(in.NodeId, in.Pid, lookup)
	retryTimeout := s.deferrals.getRetryTimeout(in.Pid)
	status := fuse.OK
	_, err := lookup.waitForResult(in.Pid, nil)
	if err != nil {
		status = s.convertError("lookup", s.nodes.getEntry(in.NodeId).ID.Path+lookup.name, err)
	}
	if (status != fuse.EIO) && (status != fuse.EINTR) {
		status = fuse.OK
	}
	s.recordWalk(in.Pid, status, retryTimeout)
	return status
}

// isKernelAtLeast reports false for an unknown release.
func isKernelAtLeast(major, minor int) bool {
	var system unix.Utsname
	_ = unix.Uname(&system)
	var actual [2]int
	_, _ = fmt.Sscanf(unix.ByteSliceToString(system.Release[:]), "%d.%d", &actual[0], &actual[1])
	return slices.Compare(actual[:], []int{major, minor}) >= 0
}
