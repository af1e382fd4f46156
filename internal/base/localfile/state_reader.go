package localfile

import (
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// defaultCacheLifetime is assumed for a network or FUSE file system whose caches are unknown.
const defaultCacheLifetime = 30 * time.Second

// StateReader reads the states of the entries in one scan. The zero value is ready, and is safe for concurrent use.
type StateReader struct {
	// stampingDevice is 0, or the device number of a file system with inodeState.stampsEveryWriter.
	stampingDevice atomic.Uint64
	// hasOtherFileSystem is set once a file was found on a file system without that.
	hasOtherFileSystem atomic.Bool
	// cachingDevices has the device number of each file system without inodeState.isCoherent as a key.
	cachingDevices sync.Map
}

// ReadNextState is ReadState for a path that had the state earlier, which may be zero. It usually needs only a stat.
// If the file is unchanged after the conclusive time of earlier, it may write back the file's dirty pages.
func (r *StateReader) ReadNextState(path string, earlier State) (State, error) {
	if earlier.IsSettled() {
		info, err := os.Stat(path)
		if (err == nil) && earlier.isConfirmedBy(info) {
			return earlier, nil
		}
	}
	state, isRead := r.readLocalState(path, earlier)
	if isRead {
		return state, nil
	}
	return r.readAnyState(path, earlier)
}

// ReadState returns the state of the file at path. It opens the file, because NFS may answer
// a stat from its attribute cache, but revalidates the cache on open.
func ReadState(path string) (State, error) { return new(StateReader).readAnyState(path, State{}) }

func (r *StateReader) readAnyState(path string, earlier State) (State, error) {
	file, err := OpenSource(path)
	if err != nil {
		return State{}, err
	}
	defer file.Close()
	info, inode, err := r.readAttributes(file)
	if err != nil {
		return State{}, err
	}
	state := convertInfo(info).addInode(inode, earlier)
	return state.checkMappings(inode, earlier, getPageCleaner(file, inode)), nil
}

func (r *StateReader) readAttributes(file *os.File) (fs.FileInfo, inodeState, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, inodeState{}, err
	}
	inode := readInode(file, info)
	if !inode.isCoherent {
		r.cachingDevices.LoadOrStore(inode.device, nil)
	}
	return info, inode, nil
}

// readDirectoryAttributes requires a path that ends with a separator, so that it opens no FIFO.
func (r *StateReader) readDirectoryAttributes(path string) (fs.FileInfo, inodeState, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, inodeState{}, err
	}
	defer directory.Close()
	return r.readAttributes(directory)
}

// ReadDirectoryState is ReadState for a directory, whose path ends with a separator.
// The creation, removal and renaming of an entry count as writes.
func (r *StateReader) ReadDirectoryState(path string) (State, error) {
	info, inode, err := r.readDirectoryAttributes(path)
	if err != nil {
		return State{}, err
	}
	state := convertInfo(info).addInode(inode, State{})
	if inode.stampsEveryWriter && (time.Since(state.GetChangeTime()) > state.getTimestampResolution()+clockTick) {
		state.settlement = settled
	}
	return state, nil
}

// FindCacheLifetime returns the highest age that a state, or a listing of its file system, may have had when r read it.
func (r *StateReader) FindCacheLifetime() (lifetime time.Duration) {
	for device := range r.cachingDevices.Range {
		lifetime = max(lifetime, findCacheLifetime(device.(uint64)))
	}
	return lifetime
}

// DirectoryIdentity distinguishes the directories that have had one path. A zero field is unknown.
type DirectoryIdentity struct {
	number      uint64
	birthUnixNs int64
	// Device identifies the file system until it is mounted again.
	Device uint64
}

// ReadDirectoryIdentity requires a path that ends with a separator.
func ReadDirectoryIdentity(path string) (DirectoryIdentity, error) {
	_, inode, err := new(StateReader).readDirectoryAttributes(path)
	if err != nil {
		return DirectoryIdentity{}, err
	}
	identity := DirectoryIdentity{birthUnixNs: readBirthUnixNs(path), Device: inode.device}
	if inode.hasChangeTime {
		identity.number = inode.number
	}
	return identity, nil
}

// IsKnown is false if DiffersFrom can never hold.
func (i DirectoryIdentity) IsKnown() bool { return (i.number != 0) || (i.birthUnixNs != 0) }

// DiffersFrom reports whether the two directories are known to be different ones, even after a new mount.
func (i DirectoryIdentity) DiffersFrom(other DirectoryIdentity) bool {
	hasOtherNumber := (i.number != 0) && (other.number != 0) && (i.number != other.number)
	return hasOtherNumber || ((i.birthUnixNs != 0) && (other.birthUnixNs != 0) && (i.birthUnixNs != other.birthUnixNs))
}

// DirectoryChange is the creation, removal or renaming of an entry in a directory of a DirectoryWatch.
type DirectoryChange struct {
	// Label is that of the directory.
	Label, Name            string
	IsDirectory, IsRemoval bool
}
