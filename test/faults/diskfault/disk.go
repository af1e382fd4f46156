// Package diskfault injects faults into a file system, and can drop its unsynced writes as a power loss does.
package diskfault

import (
	"io/fs"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

// MostlyUsedSuffix ends the path of a directory whose file system always reports that a fifth of it is free.
const MostlyUsedSuffix = "-mostly-used"

// Rules describe the faults of a disk.
type Rules struct {
	// SyncDelay precedes each sync, and each read of a fragment.
	SyncDelay     time.Duration `json:",omitempty"`
	IsSyncFailing bool          `json:",omitempty"`
	// IsFull reports no free space. With IsWriteRefused, writes also fail with ENOSPC.
	IsFull         bool `json:",omitempty"`
	IsWriteRefused bool `json:",omitempty"`
	// ErrorDirectory, if set, limits IsSyncFailing and IsWriteRefused to the paths that start with it.
	ErrorDirectory string `json:",omitempty"`
	// FullDirectory, if set, has no free space, and the writes below it fail with ENOSPC.
	FullDirectory string `json:",omitempty"`
	// Every change at or below one of the ReadOnlyDirectories fails with EROFS, also through an open file.
	ReadOnlyDirectories []string `json:",omitempty"`
	// The changes to the open files below HungDirectory do not return. With AreReadsHung, nor do reads of data files.
	HungDirectory string `json:",omitempty"`
	AreReadsHung  bool   `json:",omitempty"`
	// About one in PagesPerBadSector pages of the segments, summaries and delete logs is unreadable. 0 means none.
	PagesPerBadSector uint64 `json:",omitempty"`
	// A misplaced write lands at another offset of its file, and a torn one lacks its end. Both report success.
	MisplacedWriteProbability float64 `json:",omitempty"`
	TornWriteProbability      float64 `json:",omitempty"`
}

func (r *Rules) isInFullDirectory(path string) bool {
	return (r.FullDirectory != "") && isWithin(path, r.FullDirectory)
}

// Disk holds the rules of one machine.
type Disk struct {
	// MayDelay, if set, selects the files to which SyncDelay and HungDirectory apply.
	MayDelay func(path string) bool
	rules    atomic.Pointer[Rules]
}

// NewDisk returns a disk without faults.
func NewDisk() *Disk {
	disk := new(Disk)
	disk.SetRules(Rules{})
	return disk
}

// SetRules replaces the rules, for open files too.
func (d *Disk) SetRules(rules Rules) { d.rules.Store(&rules) }

// Wrap returns a file system that obeys the rules. journal may be nil.
func (d *Disk) Wrap(inner filesystem.FS, journal *Journal) filesystem.FS {
	return &faultyFS{FS: inner, disk: d, journal: journal}
}

type faultyFS struct {
	filesystem.FS
	disk    *Disk
	journal *Journal
}

func (f *faultyFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	if strings.HasSuffix(path, MostlyUsedSuffix) {
		usage.AvailBytes = usage.TotalBytes / 5
		usage.UsedBytes = usage.TotalBytes - usage.AvailBytes
	}
	rules := f.disk.rules.Load()
	if rules.IsFull || rules.isInFullDirectory(path) {
		usage.AvailBytes = 0
		usage.UsedBytes = usage.TotalBytes
	}
	return usage, err
}

func (f *faultyFS) wrapFile(path string, open func() (vfs.File, error)) (vfs.File, error) {
	var inner vfs.File
	changes, err := f.journal.openFile(path, func() (err error) {
		inner, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return &file{File: inner, handle: handle{f, path, changes}}, nil
}

func (f *faultyFS) wrapWritableFile(path string, open func() (vfs.File, error)) (vfs.File, error) {
	err := f.disk.checkWritable("open", path)
	if err != nil {
		return nil, err
	}
	return f.wrapFile(path, open)
}

func (f *faultyFS) wrapDataFile(
	path string, open func(string) (filesystem.DataFile, error),
) (filesystem.DataFile, error) {
	var inner filesystem.DataFile
	changes, err := f.journal.openFile(path, func() (err error) {
		inner, err = open(path)
		return err
	})
	if err != nil {
		return nil, err
	}
	return &dataFile{inner, handle{f, path, changes}}, nil
}

func (f *faultyFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	_, err := f.Stat(path)
	if err == nil {
		err := f.Remove(path)
		if err != nil {
			return nil, err
		}
	}
	return f.wrapWritableFile(path, func() (vfs.File, error) { return f.FS.Create(path, category) })
}

func (f *faultyFS) OpenReadWrite(
	path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	return f.wrapWritableFile(path, func() (vfs.File, error) { return f.FS.OpenReadWrite(path, category, options...) })
}

func (f *faultyFS) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	err := f.Rename(oldPath, newPath)
	if err != nil {
		return nil, err
	}
	return f.OpenReadWrite(newPath, category)
}

func (f *faultyFS) OpenDir(path string) (vfs.File, error) {
	return f.wrapFile(path, func() (vfs.File, error) { return f.FS.OpenDir(path) })
}

func (f *faultyFS) CreateDataFile(path string) (filesystem.DataFile, error) {
	err := f.disk.checkWritable("open", path)
	if err != nil {
		return nil, err
	}
	return f.wrapDataFile(path, f.FS.CreateDataFile)
}

func (f *faultyFS) OpenDataFile(path string) (filesystem.DataFile, error) {
	return f.wrapDataFile(path, f.FS.OpenDataFile)
}

func (f *faultyFS) OpenReadOnlyDataFile(path string) (filesystem.DataFile, error) {
	return f.wrapDataFile(path, f.FS.OpenReadOnlyDataFile)
}

func (f *faultyFS) Rename(oldPath, newPath string) error {
	rename := f.disk.guardChange("rename", oldPath, func() error { return f.FS.Rename(oldPath, newPath) })
	return f.journal.renamePath(oldPath, newPath, rename)
}

func (f *faultyFS) Remove(path string) error {
	return f.journal.removePath(path, f.disk.guardChange("remove", path, func() error { return f.FS.Remove(path) }))
}

func (f *faultyFS) RemoveAll(path string) error {
	return f.journal.removePath(path, f.disk.guardChange("remove", path, func() error { return f.FS.RemoveAll(path) }))
}

// handle is what both kinds of open file share.
type handle struct {
	owner   *faultyFS
	path    string
	changes *changeList
}

func (h *handle) getRules() *Rules { return h.owner.disk.rules.Load() }

func (h *handle) delayOperation() {
	delay := h.getRules().SyncDelay
	if (delay > 0) && h.owner.disk.mayDelay(h.path) {
		time.Sleep(rand.N(delay))
	}
}

// syncFile makes durable the changes that were made before the call.
func (h *handle) syncFile(sync func() error) error {
	changeCount := h.owner.journal.countChanges(h.changes)
	h.owner.disk.waitWhileHung(h.path, false)
	h.delayOperation()
	rules := h.getRules()
	if rules.IsSyncFailing && strings.HasPrefix(h.path, rules.ErrorDirectory) {
		memory, isSimulated := h.owner.FS.(*filesystem.Memory)
		if isSimulated {
			_ = memory.FailWriteback(filesystem.OperationSync, h.path) // The error below also covers directories.
		}
		return &fs.PathError{Op: "sync", Path: h.path, Err: syscall.EIO}
	}
	err := sync()
	if err == nil {
		h.owner.journal.markDurable(h.changes, changeCount)
	}
	return err
}

// writeFile calls write with the offset and the length that the rules allow.
func (h *handle) writeFile(offset, length int64, write func(offset, length int64) error) error {
	h.owner.disk.waitWhileHung(h.path, false)
	err := h.owner.disk.checkWritable("write", h.path)
	if err != nil {
		return err
	}
	rules := h.getRules()
	switch {
	case rules.IsWriteRefused && strings.HasPrefix(h.path, rules.ErrorDirectory), rules.isInFullDirectory(h.path):
		return &fs.PathError{Op: "write", Path: h.path, Err: syscall.ENOSPC}
	case rules.MisplacedWriteProbability > 0 && rand.Float64() < rules.MisplacedWriteProbability:
		offset = max(offset-(1+rand.Int64N(64))*filesystem.PageSize, offset%filesystem.PageSize)
	case rules.TornWriteProbability > 0 && rand.Float64() < rules.TornWriteProbability:
		length = rand.Int64N(length + 1)
	}
	return h.owner.journal.writeRange(h.changes, offset, length, func() error { return write(offset, length) })
}

type file struct {
	vfs.File
	handle
	position int64
}

func (f *file) Write(data []byte) (int, error) {
	count, err := f.WriteAt(data, f.position)
	f.position += int64(count)
	return count, err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	err := f.writeFile(offset, int64(len(data)), func(offset, length int64) error {
		_, err := f.File.WriteAt(data[:length], offset)
		return err
	})
	if err != nil {
		return 0, err
	}
	return len(data), nil
}

func (f *file) Sync() error     { return f.syncFile(f.File.Sync) }
func (f *file) SyncData() error { return f.syncFile(f.File.SyncData) }

// SyncTo makes nothing durable, which vfs.File allows.
func (*file) SyncTo(int64) (bool, error) { return false, nil }

type dataFile struct {
	filesystem.DataFile
	handle
}

func (f *dataFile) WriteVectorAt(buffers [][]byte, offset int64) error {
	var totalBytes int64
	for _, data := range buffers {
		totalBytes += int64(len(data))
	}
	return f.writeFile(offset, totalBytes, func(offset, length int64) error {
		for index, data := range buffers {
			buffers[index] = data[:min(int64(len(data)), length)]
			length -= int64(len(buffers[index]))
		}
		return f.DataFile.WriteVectorAt(buffers, offset)
	})
}

func (f *dataFile) SyncData() error { return f.syncFile(f.DataFile.SyncData) }

func (f *dataFile) PunchHole(offset, length int64) error {
	f.owner.disk.waitWhileHung(f.path, false)
	punch := f.owner.disk.guardChange("fallocate", f.path, func() error { return f.DataFile.PunchHole(offset, length) })
	return f.owner.journal.runPowered(punch)
}

func (f *dataFile) Truncate(size int64) error {
	truncate := f.owner.disk.guardChange("truncate", f.path, func() error { return f.DataFile.Truncate(size) })
	return f.owner.journal.runPowered(truncate)
}
