package localfile

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
	"time"
)

// timestampResolution exceeds the interval at which Linux advances file timestamps.
const timestampResolution = 20 * time.Millisecond

// State holds the attributes of a regular file that a write changes. Equal states imply equal content,
// if WaitForTimestampTick preceded the read.
type State struct {
	Size           int64
	modifiedUnixNs int64
	// changedUnixNs is the inode's change time. A writer cannot restore it, as `cp -p` restores the
	// modification time, but chmod, link and rename advance it too. It is 0 on systems other than Linux.
	changedUnixNs int64
}

// GetState extracts the state from info.
func GetState(info fs.FileInfo) State {
	return State{Size: info.Size(), modifiedUnixNs: info.ModTime().UnixNano(), changedUnixNs: getChangedUnixNs(info)}
}

// ReadState returns the state of the file at path. It opens the file, because NFS may answer
// a stat from its attribute cache, but revalidates the cache on open.
func ReadState(path string) (State, error) {
	// O_NONBLOCK covers a file that was just replaced by a FIFO.
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		// Another process, such as Samba, holds a write lease. A blocking open waits for its release.
		file, err = os.Open(path)
	}
	if err != nil {
		return State{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return State{}, err
	}
	return GetState(info), nil
}

// IsModifiedSince reports whether the size or the modification time differs. If the states are
// unequal otherwise, only the content shows whether the file was written.
func (s State) IsModifiedSince(earlier State) bool {
	return s.Size != earlier.Size || s.modifiedUnixNs != earlier.modifiedUnixNs
}

// WaitForTimestampTick returns once a further write would get a later timestamp than the last one.
func (s State) WaitForTimestampTick() {
	for _, unixNs := range []int64{s.modifiedUnixNs, s.changedUnixNs} {
		age := time.Since(time.Unix(0, unixNs))
		if age >= 0 && age < timestampResolution {
			time.Sleep(timestampResolution - age)
		}
	}
}
