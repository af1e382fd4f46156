package localfile

import (
	"cmp"
	"encoding/binary"
	"io/fs"
	"os"
	"sync/atomic"
	"time"
)

// clockTick exceeds the interval at which Linux and Windows advance the clock that stamps files.
const clockTick = 20 * time.Millisecond

// State is an observation of the attributes of a regular file that a write changes. Equal states imply that the
// file was not written between GetConclusiveTime of the earlier one and the later one, unless MayBeMapped is set.
type State struct {
	Size       int64
	ModifiedAt time.Time
	Mode       fs.FileMode
	// MayBeMapped is set if a process may write the file through a shared mapping, which changes no attribute.
	MayBeMapped bool
	// isSettled is set if the file had no writer, and any later write gets a change time that a stat shows.
	isSettled bool
	// isOwned is set if the process may request a lease, and so has the rights of the file's owner.
	isOwned bool
	// These three are those of inodeState. A run has up to 10 million states, which this layout keeps at 64 bytes.
	hasChangeTime bool
	number        uint64
	changedUnixNs int64
	// observedOffset is the time of the observation since clockOrigin, and not 0.
	observedOffset time.Duration
}

var clockOrigin = time.Now().Add(-time.Nanosecond)

// getObservationTime applies the present offset between the wall clock and the monotonic one.
func (s State) getObservationTime() time.Time {
	now := time.Now()
	return now.Add(s.observedOffset - now.Sub(clockOrigin))
}

// inodeState holds the attributes that fs.FileInfo does not have on every system.
type inodeState struct {
	// number distinguishes two files with equal timestamps, after a rename of their directories.
	number uint64
	// changedUnixNs is the inode's change time, or 0. A writer cannot restore it, as `cp -p` restores the
	// modification time, but chmod, link and rename advance it too.
	changedUnixNs int64
	// hasChangeTime is set if the file system is known to maintain changedUnixNs. FAT has no such time, and Samba
	// and many FUSE file systems report the modification time in its place.
	hasChangeTime bool
	// hidesMappedWrites is set if neither probeWriters nor the timestamps exclude a write through a mapping.
	hidesMappedWrites bool
	// stampsEveryWriter is set if the file system uses the local clock, has no attribute cache,
	// and updates the change time at the first store through a new mapping.
	stampsEveryWriter bool
}

// GetState returns the state of file, whose Stat has just returned info.
func GetState(file *os.File, info fs.FileInfo) State {
	state := State{Size: info.Size(), Mode: info.Mode(), ModifiedAt: info.ModTime()}
	return state.addInode(readInode(file, info), func() (bool, bool) { return probeWriters(file) })
}

// addInode completes a state that has only its size, mode and modification time. probe is probeWriters for its file.
func (s State) addInode(inode inodeState, probe func() (hasWriter, isKnown bool)) State {
	now := time.Now()
	s.observedOffset = now.Sub(clockOrigin)
	s.hasChangeTime, s.number, s.changedUnixNs = inode.hasChangeTime, inode.number, inode.changedUnixNs
	hasWriter, isKnown := probe()
	age := now.Sub(s.getTimestamp())
	s.MayBeMapped = hasWriter || (!isKnown && (age < getMaxWritebackDelay())) || inode.hidesMappedWrites
	s.isSettled = inode.stampsEveryWriter && !s.MayBeMapped && (age > s.getTimestampResolution()+clockTick)
	s.isOwned = isKnown
	return s
}

// isConfirmedBy reports whether info alone shows that the file has not been written since s.
func (s State) isConfirmedBy(info fs.FileInfo) bool {
	return s.isConfirmedByState(State{
		Size: info.Size(), ModifiedAt: info.ModTime(),
		number: GetInodeNumber(info), changedUnixNs: getChangeUnixNs(info),
	})
}

// isConfirmedByState uses only the attributes of current that a stat returns.
func (s State) isConfirmedByState(current State) bool {
	return s.isSettled && !current.IsChangedSince(s)
}

// GetNextState is GetState for a file that had the state s. It usually needs no system call.
func (s State) GetNextState(file *os.File, info fs.FileInfo) State {
	if s.isConfirmedBy(info) {
		return s
	}
	return GetState(file, info)
}

// StateReader reads the states of the files in one scan. The zero value is ready, and is safe for concurrent use.
type StateReader struct {
	// stampingDevice is 0, or the device number of a file system with inodeState.stampsEveryWriter.
	stampingDevice atomic.Uint64
	// hasOtherFileSystem is set once a file was found on a file system without that.
	hasOtherFileSystem atomic.Bool
}

// ReadNextState is ReadState for a path that had the state earlier, which may be zero. It usually needs only a stat.
func (r *StateReader) ReadNextState(path string, earlier State) (State, error) {
	if earlier.isSettled {
		info, err := os.Stat(path)
		if (err == nil) && earlier.isConfirmedBy(info) {
			return earlier, nil
		}
	}
	state, isRead := r.readLocalState(path)
	if isRead {
		return state, nil
	}
	return ReadState(path)
}

// ReadState returns the state of the file at path. It opens the file, because NFS may answer
// a stat from its attribute cache, but revalidates the cache on open.
func ReadState(path string) (State, error) {
	file, err := OpenSource(path)
	if err != nil {
		return State{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return State{}, err
	}
	return GetState(file, info), nil
}

// IsZero reports whether s is the zero State, which describes no file. Each attribute of a file may be zero.
func (s State) IsZero() bool { return s.observedOffset == 0 }

// IsModifiedSince reports whether the size or the modification time differs.
func (s State) IsModifiedSince(earlier State) bool {
	return s.Size != earlier.Size || !s.ModifiedAt.Equal(earlier.ModifiedAt)
}

// IsInodeChangedSince reports whether the inode or its change time differs. Unless IsModifiedSince
// holds too, only the content shows whether the file was written.
func (s State) IsInodeChangedSince(earlier State) bool {
	return (s.changedUnixNs != earlier.changedUnixNs) || (s.number != earlier.number)
}

// IsChangedSince is IsModifiedSince or IsInodeChangedSince.
func (s State) IsChangedSince(earlier State) bool {
	return s.IsModifiedSince(earlier) || s.IsInodeChangedSince(earlier)
}

// HasChangeTime is false if a write may leave the state equal, provided that its writer restores the modification time.
func (s State) HasChangeTime() bool { return s.hasChangeTime }

// IsSettled reports whether the conclusive time of s is that of its observation.
func (s State) IsSettled() bool { return s.isSettled }

// GetInodeNumber returns 0 if the system has none.
func (s State) GetInodeNumber() uint64 { return s.number }

// AppendFingerprint appends the size and the timestamps.
func (s State) AppendFingerprint(encoded []byte) []byte {
	for _, value := range []int64{s.Size, s.ModifiedAt.UnixNano(), s.changedUnixNs} {
		encoded = binary.AppendVarint(encoded, value)
	}
	return encoded
}

// GetConclusiveTime returns the local time from which a write gets another timestamp than the observed one.
// Unless s is settled, it does not compare the timestamp with the local clock, so a file server's clock may be skewed.
func (s State) GetConclusiveTime() time.Time {
	if s.isSettled {
		return s.getObservationTime()
	}
	return s.getObservationTime().Add(s.getTimestampResolution() + clockTick)
}

// WaitForActiveWriter gives a process that has just written the file the time to write again, so that a short
// read between two of its writes is noticed. It waits for at most 5 clock ticks, and not at all for an old file.
func (s State) WaitForActiveWriter() {
	resolution := s.getTimestampResolution()
	observedAt := s.getObservationTime()
	age := observedAt.Sub(s.getTimestamp())
	if age.Abs() < resolution+clockTick {
		delay := min(resolution+clockTick-age, 5*clockTick)
		time.Sleep(time.Until(observedAt.Add(delay)))
	}
}

// getTimestamp prefers the change time, which only the file system sets.
func (s State) getTimestamp() time.Time {
	return time.Unix(0, cmp.Or(s.changedUnixNs, s.ModifiedAt.UnixNano()))
}

// getTimestampResolution returns the largest unit to which the timestamp may have been rounded:
// 2 s on FAT, and 1 s on Lustre, HFS+ and ext4 with small inodes. No system call reports it.
func (s State) getTimestampResolution() time.Duration {
	for _, resolution := range []time.Duration{2 * time.Second, time.Second} {
		if s.getTimestamp().UnixNano()%int64(resolution) == 0 {
			return resolution
		}
	}
	return 0
}
