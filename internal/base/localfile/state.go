package localfile

import (
	"cmp"
	"encoding/binary"
	"io/fs"
	"math"
	"os"
	"time"
)

// clockTick exceeds the interval at which Linux and Windows advance the clock that stamps files.
const clockTick = 20 * time.Millisecond

// State is an observation of the attributes of a regular file or a directory that a write changes. Equal states imply
// that it was not written between GetConclusiveTime of the earlier one and the later one, unless MayBeMapped is set.
type State struct {
	Size       int64
	ModifiedAt time.Time
	Mode       fs.FileMode
	// MayBeMapped is set if a process may write the file through a shared mapping, which changes no attribute.
	MayBeMapped bool
	settlement  settlement
	// isOwned is set if the process has the rights of the file's owner.
	isOwned bool
	// These three are those of inodeState. A run has up to 10 million states, which this layout keeps at 64 bytes.
	hasChangeTime bool
	number        uint64
	changedUnixNs int64
	// observedOffset is the time of the observation since clockOrigin, and not 0.
	observedOffset time.Duration
}

// settlement says whether a stat alone will show any later write.
type settlement uint8

const (
	// neverSettled is the value for a file system without inodeState.stampsEveryWriter.
	neverSettled settlement = iota
	// notYetSettled means that the timestamp is current, or that the file may have dirty pages.
	notYetSettled
	settled
)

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
	// hasChangeTime is set if the file system is known to maintain changedUnixNs, and to keep number. FAT has no such
	// time, and Samba and many FUSE file systems report the modification time in its place. All of those may
	// assign a new number once the kernel has evicted the inode.
	hasChangeTime bool
	// hidesMappedWrites is set if not even the first store to a clean page is certain to update the timestamps.
	hidesMappedWrites bool
	// stampsEveryWriter is set if the file system uses the local clock, has no attribute cache,
	// and updates the change time at the first store to a clean page.
	stampsEveryWriter bool
	// isLocal is set if only this kernel changes the file system, so that inotify reports every change.
	isLocal bool
	// isCoherent is set if an open is known to bypass any cache of attributes and listings.
	isCoherent bool
	isOwned    bool
	device     uint64
}

const (
	// At most this fraction of a recent file is written back. Beyond that, it is cheaper to read the file again.
	maxWritebackDivisor = 8
	// A file of this size is not read again only because its timestamp is current, or its dirty pages are unknown.
	minLargeFileBytes = 64 << 20
)

// GetState returns the state of file, whose Stat has just returned info.
func GetState(file *os.File, info fs.FileInfo) State {
	inode := readInode(file, info)
	state := convertInfo(info).addInode(inode, State{})
	if state.Size >= minLargeFileBytes {
		state.WaitForActiveWriter()
	}
	return state.checkMappings(inode, state, getPageCleaner(file, inode))
}

func convertInfo(info fs.FileInfo) State {
	return State{Size: info.Size(), Mode: info.Mode(), ModifiedAt: info.ModTime()}
}

// addInode completes a state that has only its size, mode and modification time, apart from checkMappings.
// If it equals earlier, which may be zero, it inherits the time of that observation.
func (s State) addInode(inode inodeState, earlier State) State {
	s.observedOffset = time.Since(clockOrigin)
	s.hasChangeTime, s.number, s.changedUnixNs = inode.hasChangeTime, inode.number, inode.changedUnixNs
	s.isOwned = inode.isOwned
	if s.isRepetitionOf(earlier) {
		s.observedOffset = earlier.observedOffset
	}
	return s
}

func (s State) isRepetitionOf(earlier State) bool {
	return !earlier.IsZero() && !s.IsChangedSince(earlier) && !s.IsRenumberedSince(earlier)
}

// pageCleaner writes back the dirty pages of a file unless they exceed maxDirtyBytes, and reports whether none is left.
type pageCleaner func(maxDirtyBytes int64) (isClean bool)

// checkMappings sets MayBeMapped and settlement. Only a store to a clean page updates the timestamps, so the pages must
// be clean at a time when that update would be visible. A recent file may still be written, so it is cleaned only
// if s repeats earlier.
func (s State) checkMappings(inode inodeState, earlier State, cleanPages pageCleaner) State {
	now := time.Now()
	age := now.Sub(s.GetChangeTime())
	isRecent := age < getMaxWritebackDelay()
	isOld := age > s.getTimestampResolution()+clockTick
	isClean := false
	switch {
	case inode.hidesMappedWrites:
	case !inode.stampsEveryWriter:
		// Another host may have dirty pages, or the timestamps may change only at the writeback.
		isClean = !isRecent && cleanPages(math.MaxInt64)
	case !isRecent:
		isClean = cleanPages(math.MaxInt64)
	case s.isRepetitionOf(earlier) && (isOld || !now.Before(s.GetConclusiveTime())):
		isClean = cleanPages(s.Size / maxWritebackDivisor)
	}
	s.MayBeMapped = !isClean
	switch {
	case inode.stampsEveryWriter && isClean:
		s.settlement = settled
	case inode.stampsEveryWriter:
		s.settlement = notYetSettled
	}
	return s
}

// isConfirmedBy reports whether info alone shows that the file has not been written since s.
func (s State) isConfirmedBy(info fs.FileInfo) bool {
	current := convertInfo(info)
	current.number, current.changedUnixNs = GetInodeNumber(info), getChangeUnixNs(info)
	return s.IsSettled() && !current.IsChangedSince(s)
}

// GetNextState is GetState for a file that had the state s. It usually needs no system call, and writes back no
// recent file.
func (s State) GetNextState(file *os.File, info fs.FileInfo) State {
	if s.isConfirmedBy(info) {
		return s
	}
	inode := readInode(file, info)
	return convertInfo(info).addInode(inode, s).checkMappings(inode, State{}, getPageCleaner(file, inode))
}

// IsZero reports whether s is the zero State, which describes no file. Each attribute of a file may be zero.
func (s State) IsZero() bool { return s.observedOffset == 0 }

// IsModifiedSince reports whether the size or the modification time differs.
func (s State) IsModifiedSince(earlier State) bool {
	return s.Size != earlier.Size || !s.ModifiedAt.Equal(earlier.ModifiedAt)
}

// IsInodeChangedSince reports whether the change time or a persistent inode number differs. Unless IsModifiedSince
// holds too, only the content shows whether the file was written.
func (s State) IsInodeChangedSince(earlier State) bool {
	return (s.changedUnixNs != earlier.changedUnixNs) || (earlier.hasChangeTime && (s.number != earlier.number))
}

// IsRenumberedSince reports whether the inode number differs on a file system that need not keep it. The path may
// then name another file, but a later observation may have yet another number without any change.
func (s State) IsRenumberedSince(earlier State) bool {
	return !earlier.hasChangeTime && (s.number != earlier.number)
}

// IsChangedSince is IsModifiedSince or IsInodeChangedSince.
func (s State) IsChangedSince(earlier State) bool {
	return s.IsModifiedSince(earlier) || s.IsInodeChangedSince(earlier)
}

// HasChangeTime is false if a write may leave the state equal, provided that its writer restores the modification time.
func (s State) HasChangeTime() bool { return s.hasChangeTime }

// IsSettled reports whether the conclusive time of s has passed, and a stat will show any later write.
func (s State) IsSettled() bool { return s.settlement == settled }

// CanSettle reports whether StateReader.ReadNextState may settle s after its conclusive time, if it is unchanged.
func (s State) CanSettle() bool { return s.settlement == notYetSettled }

// HasLocalClock reports whether GetChangeTime may be compared with the time of this host.
func (s State) HasLocalClock() bool { return s.settlement != neverSettled }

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
	if s.IsSettled() {
		return s.getObservationTime()
	}
	return s.getObservationTime().Add(s.getTimestampResolution() + clockTick)
}

// WaitForActiveWriter gives a process that has just written the file the time to write again, so that a short
// read between two of its writes is noticed. It waits for at most 5 clock ticks, and not at all for an old file.
func (s State) WaitForActiveWriter() {
	resolution := s.getTimestampResolution()
	observedAt := s.getObservationTime()
	age := observedAt.Sub(s.GetChangeTime())
	if age.Abs() < resolution+clockTick {
		delay := min(resolution+clockTick-age, 5*clockTick)
		time.Sleep(time.Until(observedAt.Add(delay)))
	}
}

// GetChangeTime falls back to the modification time. Either is by the clock of the file system.
func (s State) GetChangeTime() time.Time {
	return time.Unix(0, cmp.Or(s.changedUnixNs, s.ModifiedAt.UnixNano()))
}

// getTimestampResolution returns the largest unit to which the timestamp may have been rounded:
// 2 s on FAT, and 1 s on Lustre, HFS+ and ext4 with small inodes. No system call reports it.
func (s State) getTimestampResolution() time.Duration {
	for _, resolution := range []time.Duration{2 * time.Second, time.Second} {
		if s.GetChangeTime().UnixNano()%int64(resolution) == 0 {
			return resolution
		}
	}
	return 0
}
