package mount

import (
	"math"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/curlew-genomics/cpstore/internal/mount/namespace"
)

// dotNames precede the entries of a directory.
var dotNames = []string{".", ".."}

// directoryHandle holds one listing, so that a run cannot change between two replies.
// The kernel sends the requests of one handle one at a time.
type directoryHandle struct {
	directory *namespace.Entry
	// threadID has opened the handle.
	threadID uint32
	// The offsets are those of dotNames, of runEntries, and of otherEntries, in that order.
	runEntries   namespace.RunListing
	otherEntries packedListing
	isListed     bool
}

func (s *fileSystem) OpenDir(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	directory := s.nodes.getEntry(in.NodeId)
	if isOuterDirectory(directory) {
		s.times.addHandle(directory.ID, in.Pid)
		// The thread's next fstat must reach getTime.
		s.invalidateAttributes(in.NodeId)
	}
	out.Fh = s.directories.addHandle(&directoryHandle{directory: directory, threadID: in.Pid})
	return fuse.OK
}

func (s *fileSystem) ReleaseDir(in *fuse.ReleaseIn) {
	handle := s.directories.removeHandle(in.Fh)
	if isOuterDirectory(handle.directory) {
		s.times.removeHandle(handle.directory.ID, handle.threadID)
	}
}

func (s *fileSystem) listDirectory(directory *namespace.Entry) (namespace.Listing, error) {
	startTime := time.Now()
	listing, err := s.names.List(*directory)
	if (err == nil) && isOuterDirectory(directory) {
		s.times.recordListing(directory.ID, listing, startTime)
	}
	return listing, err
}

func (s *fileSystem) ReadDir(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return s.readDirectory(in, func(name fuse.DirEntry, _ *namespace.Entry) bool { return out.AddDirEntry(name) })
}

func (s *fileSystem) ReadDirPlus(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	directory := s.nodes.getEntry(in.NodeId)
	return s.readDirectory(in, func(name fuse.DirEntry, entry *namespace.Entry) bool {
		entryOut := out.AddDirLookupEntry(name)
		// The listing may be old. The kernel ignores a zero EntryOut, and looks the name up.
		if (entryOut != nil) && (entry != nil) && (selectEntryTimeout(directory, entry) == permanentTimeout) {
			s.setEntry(entryOut, entry, permanentTimeout)
		}
		return entryOut != nil
	})
}

// readDirectory calls add until that reports a full reply. Its entry is nil unless a manifest lists it.
func (s *fileSystem) readDirectory(in *fuse.ReadIn, add func(fuse.DirEntry, *namespace.Entry) bool) fuse.Status {
	handle := s.directories.getHandle(in.Fh)
	directory := handle.directory
	if (in.Offset == 0) || !handle.isListed {
		list := func() (namespace.Listing, error) { return s.listDirectory(directory) }
		listing, err := runUntilKilled(in.Pid, list, nil)
		if err != nil {
			return s.convertError("list", directory.ID.Path, err)
		}
		handle.runEntries, handle.otherEntries = listing.RunEntries, packListing(listing.OtherEntries)
		handle.isListed = true
		if isOuterDirectory(directory) {
			s.times.recordRead(directory.ID, handle.threadID)
		}
	}
	handle.addEntries(int(min(in.Offset, math.MaxInt32)), add)
	return fuse.OK
}

func convertEntry(entry *namespace.Entry) fuse.DirEntry {
	return fuse.DirEntry{Name: entry.GetName(), Mode: convertMode(entry.Mode), Ino: entry.ComputeInodeNumber()}
}

func (h *directoryHandle) addEntries(startOffset int, add func(fuse.DirEntry, *namespace.Entry) bool) {
	addAt := func(offset int, name fuse.DirEntry, entry *namespace.Entry) bool {
		name.Off = uint64(offset + 1)
		return add(name, entry)
	}
	for offset := startOffset; offset < len(dotNames); offset++ {
		name := fuse.DirEntry{Name: dotNames[offset], Mode: syscall.S_IFDIR, Ino: h.directory.ComputeInodeNumber()}
		if !addAt(offset, name, nil) {
			return
		}
	}
	firstOffset := len(dotNames)
	for index, entry := range h.runEntries.IterateFrom(startOffset - firstOffset) {
		if !addAt(firstOffset+index, convertEntry(&entry), &entry) {
			return
		}
	}
	firstOffset += h.runEntries.CountIndexes()
	for index, name := range h.otherEntries.iterateFrom(startOffset - firstOffset) {
		if !addAt(firstOffset+index, name, nil) {
			return
		}
	}
}
