package mount

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/curlew-genomics/cpstore/internal/mount/namespace"
)

// dotNames precede the entries of a directory.
var dotNames = []string{".", ".."}

// directoryHandle holds one listing, so that a run cannot change between two replies.
// The kernel sends the requests of one handle one at a time.
type directoryHandle struct {
	entries  []namespace.Entry
	isListed bool
}

func (s *fileSystem) OpenDir(_ <-chan struct{}, _ *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	out.Fh = s.directories.addHandle(&directoryHandle{})
	return fuse.OK
}

func (s *fileSystem) ReleaseDir(in *fuse.ReleaseIn) { s.directories.removeHandle(in.Fh) }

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

// readDirectory calls add until that reports a full reply. Its entry is nil for dotNames.
func (s *fileSystem) readDirectory(in *fuse.ReadIn, add func(fuse.DirEntry, *namespace.Entry) bool) fuse.Status {
	handle := s.directories.getHandle(in.Fh)
	directory := s.nodes.getEntry(in.NodeId)
	if (in.Offset == 0) || !handle.isListed {
		list := func() ([]namespace.Entry, error) { return s.names.List(*directory) }
		entries, err := runUntilKilled(in.Pid, list, nil)
		if err != nil {
			return s.convertError("list", directory.ID.Path, err)
		}
		*handle = directoryHandle{entries: entries, isListed: true}
	}
	dotCount := uint64(len(dotNames))
	for offset := in.Offset; offset < dotCount+uint64(len(handle.entries)); offset++ {
		name := fuse.DirEntry{Mode: syscall.S_IFDIR, Ino: directory.ComputeInodeNumber(), Off: offset + 1}
		var entry *namespace.Entry
		if offset < dotCount {
			name.Name = dotNames[offset]
		} else {
			entry = &handle.entries[offset-dotCount]
			name.Name = entry.GetName()
			name.Mode = convertMode(entry.Mode)
			name.Ino = entry.ComputeInodeNumber()
		}
		hasSpace := add(name, entry)
		if !hasSpace {
			break
		}
	}
	return fuse.OK
}
