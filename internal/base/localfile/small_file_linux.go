package localfile

import (
	"io/fs"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// An os.File costs as much as the read of a small file, so these functions use a bare descriptor. They handle only
// regular files on a file system with inodeState.stampsEveryWriter, and leave every error to the general path.

// sourceFlags are those of OpenSource.
const sourceFlags = unix.O_RDONLY | unix.O_NONBLOCK | unix.O_CLOEXEC

// convertStatus returns the attributes of a State that a stat provides.
func convertStatus(status *unix.Stat_t) State {
	return State{
		Size: status.Size, Mode: fs.FileMode(status.Mode).Perm(), ModifiedAt: time.Unix(status.Mtim.Unix()),
		number: status.Ino, changedUnixNs: status.Ctim.Nano(),
	}
}

// readLocalState is ReadNextState, if isRead.
func (r *StateReader) readLocalState(path string, earlier State) (_ State, isRead bool) {
	if r.hasOtherFileSystem.Load() {
		return State{}, false
	}
	descriptor, err := unix.Open(path, sourceFlags, 0)
	if err != nil {
		return State{}, false
	}
	defer unix.Close(descriptor)
	var status unix.Stat_t
	err = unix.Fstat(descriptor, &status)
	if (err != nil) || (status.Mode&^uint32(fs.ModePerm) != unix.S_IFREG) {
		return State{}, false
	}
	if status.Dev != r.stampingDevice.Load() {
		if !describeFileSystem(getFileSystemType(uintptr(descriptor))).stampsEveryWriter {
			r.hasOtherFileSystem.Store(true)
			return State{}, false
		}
		r.stampingDevice.Store(status.Dev)
	}
	state := convertStatus(&status)
	inode := inodeState{
		number: state.number, changedUnixNs: state.changedUnixNs, hasChangeTime: true, stampsEveryWriter: true,
		isOwned: hasOwnerRights(status.Uid),
	}
	cleanFile := func(maxDirtyBytes int64) bool { return cleanPages(uintptr(descriptor), inode, maxDirtyBytes) }
	return state.addInode(inode, earlier).checkMappings(inode, earlier, cleanFile), true
}

// ReadIfUnwritten fills destination, which has the size of s, from the file at path. With isRead, that is the content
// which the file had at s or, with MayBeMapped, in two reads since. Otherwise the content of destination is arbitrary,
// and nothing is known about the file.
func (s State) ReadIfUnwritten(path string, destination []byte) (isRead bool) {
	isConclusive := s.IsSettled() || (s.CanSettle() && !time.Now().Before(s.GetConclusiveTime()))
	if !isConclusive || (int64(len(destination)) != s.Size) {
		return false
	}
	flags := sourceFlags
	if s.isOwned {
		// Under relatime, the first read of a new file would also journal its inode.
		flags |= unix.O_NOATIME
	}
	descriptor, err := unix.Open(path, flags, 0)
	if err != nil {
		return false
	}
	defer unix.Close(descriptor)
	readWhole := func() bool {
		readCount, err := unix.Pread(descriptor, destination, 0)
		return (err == nil) && (readCount == len(destination))
	}
	if !readWhole() {
		return false
	}
	if s.MayBeMapped {
		firstHash := xxh3.Hash128(destination)
		if !readWhole() || (xxh3.Hash128(destination) != firstHash) {
			return false
		}
	}
	// A write sets the change time before it changes a byte, so a stat after the read reveals it.
	var status unix.Stat_t
	return (unix.Fstat(descriptor, &status) == nil) && !convertStatus(&status).IsChangedSince(s)
}
