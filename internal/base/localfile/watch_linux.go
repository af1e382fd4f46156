package localfile

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	removalEvents = unix.IN_DELETE | unix.IN_MOVED_FROM
	watchedEvents = unix.IN_CREATE | unix.IN_MOVED_TO | removalEvents | unix.IN_MOVE_SELF | unix.IN_ONLYDIR
	// maxEventBufferCount bounds one call of ReadChanges, whatever the rate of the changes.
	maxEventBufferCount = 64
	eventBufferBytes    = 64 << 10
)

// DirectoryWatch reports which entries of local directories change. The zero value watches nothing.
type DirectoryWatch struct {
	descriptor int
	// labels maps inotify's watch descriptors to the arguments of AddDirectory. It is nil until descriptor is open.
	labels map[int][]string
	buffer []byte
}

// ReadWatchBudget returns half of a user's limit of watches, since other programs share that limit.
func ReadWatchBudget() int {
	const minWatchLimit = 8192
	content, _ := os.ReadFile("/proc/sys/fs/inotify/max_user_watches") // The content is empty after an error.
	watchLimit, err := strconv.Atoi(strings.TrimSpace(string(content)))
	if err != nil {
		watchLimit = minWatchLimit
	}
	return watchLimit / 2
}

// AddDirectory requires a path that ends with a separator. It watches nothing if another host can change
// the directory, or if the user's limits of inotify are reached.
func (w *DirectoryWatch) AddDirectory(path, label string) (isWatched bool) {
	_, inode, err := new(StateReader).readDirectoryAttributes(path)
	if (err != nil) || !inode.isLocal {
		return false
	}
	if w.labels == nil {
		w.descriptor, err = unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
		if err != nil {
			return false
		}
		w.labels, w.buffer = map[int][]string{}, make([]byte, eventBufferBytes)
	}
	watchID, err := unix.InotifyAddWatch(w.descriptor, path, watchedEvents)
	if err != nil {
		return false
	}
	if !slices.Contains(w.labels[watchID], label) {
		w.labels[watchID] = append(w.labels[watchID], label)
	}
	return true
}

// ReadChanges visits the changes since its last call, including each that a finished listing can have seen.
// isComplete is false if some were lost, or if a watched directory was moved or deleted.
func (w *DirectoryWatch) ReadChanges(visit func(DirectoryChange)) (isComplete bool) {
	if w.labels == nil {
		return true
	}
	isComplete = true
	for range maxEventBufferCount {
		byteCount, err := unix.Read(w.descriptor, w.buffer)
		if err != nil {
			return isComplete && errors.Is(err, unix.EAGAIN)
		}
		isComplete = w.visitEvents(w.buffer[:byteCount], visit) && isComplete
		if byteCount < len(w.buffer)-unix.SizeofInotifyEvent-(unix.NAME_MAX+1) {
			// A further event would have fitted, so the queue was empty.
			return isComplete
		}
	}
	return false
}

// visitEvents parses a sequence of struct inotify_event.
func (w *DirectoryWatch) visitEvents(events []byte, visit func(DirectoryChange)) (isComplete bool) {
	isComplete = true
	for len(events) > 0 {
		watchID, mask := int32(binary.NativeEndian.Uint32(events)), binary.NativeEndian.Uint32(events[4:])
		endOffset := unix.SizeofInotifyEvent + int(binary.NativeEndian.Uint32(events[12:]))
		name := unix.ByteSliceToString(events[unix.SizeofInotifyEvent:endOffset])
		events = events[endOffset:]
		if name == "" {
			isComplete = false
			continue
		}
		for _, label := range w.labels[int(watchID)] {
			visit(DirectoryChange{
				Label: label, Name: name, IsDirectory: mask&unix.IN_ISDIR != 0, IsRemoval: mask&removalEvents != 0,
			})
		}
	}
	return isComplete
}

// Close ends all watches.
func (w *DirectoryWatch) Close() {
	if w.labels != nil {
		_ = unix.Close(w.descriptor)
		w.labels = nil
	}
}
