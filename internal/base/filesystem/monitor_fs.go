package filesystem

import (
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Wrap returns a file system that reports to m each call of a segment store that can wait for the device.
func (m *Monitor) Wrap(inner FS) FS { return &monitoredFS{FS: inner, monitor: m} }

type monitoredFS struct {
	FS
	monitor *Monitor
}

func (f *monitoredFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &monitoredFile{File: file, monitor: f.monitor}, nil
}

func (f *monitoredFS) wrapDataFile(file DataFile, err error) (DataFile, error) {
	if err != nil {
		return nil, err
	}
	monitored := monitoredDataFile{DataFile: file, monitor: f.monitor}
	cached, hasCache := file.(CachedFile)
	if hasCache {
		return &monitoredCachedFile{monitoredDataFile: monitored, cached: cached}, nil
	}
	return &monitored, nil
}

func (f *monitoredFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer f.monitor.writes.beginCall().Add(-1)
	return f.wrapFile(f.FS.Create(name, category))
}

func (f *monitoredFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	defer f.monitor.reads.beginCall().Add(-1)
	return f.wrapFile(f.FS.Open(name, options...))
}

func (f *monitoredFS) OpenDir(name string) (vfs.File, error) {
	defer f.monitor.reads.beginCall().Add(-1)
	return f.wrapFile(f.FS.OpenDir(name))
}

func (f *monitoredFS) CreateDataFile(name string) (DataFile, error) {
	defer f.monitor.writes.beginCall().Add(-1)
	return f.wrapDataFile(f.FS.CreateDataFile(name))
}

// OpenDataFile counts as a write, because Linux blocks it on a frozen file system unless the name is cached.
func (f *monitoredFS) OpenDataFile(name string) (DataFile, error) {
	defer f.monitor.writes.beginCall().Add(-1)
	return f.wrapDataFile(f.FS.OpenDataFile(name))
}

func (f *monitoredFS) OpenReadOnlyDataFile(name string) (DataFile, error) {
	defer f.monitor.reads.beginCall().Add(-1)
	return f.wrapDataFile(f.FS.OpenReadOnlyDataFile(name))
}

func (f *monitoredFS) ReadUncachedAt(name string, data []byte, offset int64) error {
	defer f.monitor.reads.beginCall().Add(-1)
	defer f.monitor.dataReadCount.Add(1)
	return f.FS.ReadUncachedAt(name, data, offset)
}

func (f *monitoredFS) Remove(name string) error {
	defer f.monitor.writes.beginCall().Add(-1)
	return f.FS.Remove(name)
}

func (f *monitoredFS) RemoveAll(name string) error {
	defer f.monitor.writes.beginCall().Add(-1)
	return f.FS.RemoveAll(name)
}

func (f *monitoredFS) Rename(oldName, newName string) error {
	defer f.monitor.writes.beginCall().Add(-1)
	return f.FS.Rename(oldName, newName)
}

func (f *monitoredFS) MkdirAll(name string, mode os.FileMode) error {
	defer f.monitor.writes.beginCall().Add(-1)
	return f.FS.MkdirAll(name, mode)
}

func (f *monitoredFS) Lock(name string) (io.Closer, error) {
	defer f.monitor.writes.beginCall().Add(-1)
	return f.FS.Lock(name)
}

func (f *monitoredFS) CanFreePages(directory string) (bool, error) {
	defer f.monitor.writes.beginCall().Add(-1)
	return f.FS.CanFreePages(directory)
}

func (f *monitoredFS) List(name string) ([]string, error) {
	defer f.monitor.reads.beginCall().Add(-1)
	return f.FS.List(name)
}

func (f *monitoredFS) Stat(name string) (vfs.FileInfo, error) {
	defer f.monitor.reads.beginCall().Add(-1)
	return f.FS.Stat(name)
}

func (f *monitoredFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	defer f.monitor.reads.beginCall().Add(-1)
	return f.FS.GetDiskUsage(path)
}

func (f *monitoredFS) FindMountPoint(path string) (string, error) {
	defer f.monitor.reads.beginCall().Add(-1)
	return f.FS.FindMountPoint(path)
}

func (f *monitoredFS) DetectMedium(path string) Medium {
	defer f.monitor.reads.beginCall().Add(-1)
	return f.FS.DetectMedium(path)
}

type monitoredFile struct {
	vfs.File
	monitor *Monitor
}

func (f *monitoredFile) Read(data []byte) (int, error) {
	defer f.monitor.reads.beginCall().Add(-1)
	return f.File.Read(data)
}

func (f *monitoredFile) ReadAt(data []byte, offset int64) (int, error) {
	defer f.monitor.reads.beginCall().Add(-1)
	return f.File.ReadAt(data, offset)
}

func (f *monitoredFile) Write(data []byte) (int, error) {
	defer f.monitor.writes.beginCall().Add(-1)
	return f.File.Write(data)
}

func (f *monitoredFile) Sync() error {
	defer f.monitor.writes.beginCall().Add(-1)
	defer f.monitor.syncCount.Add(1)
	return f.File.Sync()
}

func (f *monitoredFile) SyncData() error {
	defer f.monitor.writes.beginCall().Add(-1)
	defer f.monitor.syncCount.Add(1)
	return f.File.SyncData()
}

type monitoredDataFile struct {
	DataFile
	monitor *Monitor
}

func (f *monitoredDataFile) ReadAt(data []byte, offset int64) (int, error) {
	defer f.monitor.reads.beginCall().Add(-1)
	defer f.monitor.dataReadCount.Add(1)
	return f.DataFile.ReadAt(data, offset)
}

func (f *monitoredDataFile) ListExtents() ([]Extent, error) {
	defer f.monitor.reads.beginCall().Add(-1)
	return f.DataFile.ListExtents()
}

func (f *monitoredDataFile) WriteVectorAt(buffers [][]byte, offset int64) error {
	defer f.monitor.writes.beginCall().Add(-1)
	return f.DataFile.WriteVectorAt(buffers, offset)
}

func (f *monitoredDataFile) SyncData() error {
	defer f.monitor.writes.beginCall().Add(-1)
	defer f.monitor.syncCount.Add(1)
	return f.DataFile.SyncData()
}

func (f *monitoredDataFile) PunchHole(offset, length int64) error {
	defer f.monitor.writes.beginCall().Add(-1)
	return f.DataFile.PunchHole(offset, length)
}

func (f *monitoredDataFile) Truncate(size int64) error {
	defer f.monitor.writes.beginCall().Add(-1)
	return f.DataFile.Truncate(size)
}

// Close counts as a write, because it frees the blocks of an unlinked file.
func (f *monitoredDataFile) Close() error {
	defer f.monitor.writes.beginCall().Add(-1)
	return f.DataFile.Close()
}

type monitoredCachedFile struct {
	monitoredDataFile
	cached CachedFile
}

var _ CachedFile = (*monitoredCachedFile)(nil)

func (f *monitoredCachedFile) Prefetch(offset, length int64) error {
	defer f.monitor.reads.beginCall().Add(-1)
	defer f.monitor.dataReadCount.Add(1)
	return f.cached.Prefetch(offset, length)
}

func (f *monitoredCachedFile) WriteUncachedAt(buffers [][]byte, offset int64) error {
	defer f.monitor.writes.beginCall().Add(-1)
	return f.cached.WriteUncachedAt(buffers, offset)
}

func (f *monitoredCachedFile) GetDescriptor() int { return f.cached.GetDescriptor() }

func (f *monitoredCachedFile) StartReadAhead(offset, length int64) {
	defer f.monitor.reads.beginCall().Add(-1)
	f.cached.StartReadAhead(offset, length)
}
