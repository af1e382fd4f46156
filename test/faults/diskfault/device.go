package diskfault

import (
	"io/fs"
	"strings"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

const hangPollInterval = 50 * time.Millisecond

func (r *Rules) isHung(path string, isRead bool) bool {
	return (r.HungDirectory != "") && strings.HasPrefix(path, r.HungDirectory+"/") && (!isRead || r.AreReadsHung)
}

func (d *Disk) waitWhileHung(path string, isRead bool) {
	for d.rules.Load().isHung(path, isRead) && d.mayDelay(path) {
		time.Sleep(hangPollInterval)
	}
}

func (d *Disk) mayDelay(path string) bool { return (d.MayDelay == nil) || d.MayDelay(path) }

// hasBadSector gives the same answer each time for one page of one path.
func (r *Rules) hasBadSector(path string, offset int64, length int) bool {
	if (r.PagesPerBadSector == 0) || strings.Contains(path, "/FORMAT") {
		return false
	}
	for page := offset / filesystem.PageSize; page*filesystem.PageSize < offset+int64(length); page++ {
		if xxh3.HashStringSeed(path, uint64(page))%r.PagesPerBadSector == 0 {
			return true
		}
	}
	return false
}

// beginRead applies the rules to a read of a data file.
func (h *handle) beginRead(offset int64, length int) error {
	h.owner.disk.waitWhileHung(h.path, true)
	h.delayOperation()
	if h.getRules().hasBadSector(h.path, offset, length) {
		return &fs.PathError{Op: "read", Path: h.path, Err: syscall.EIO}
	}
	return nil
}

func (f *faultyFS) ReadUncachedAt(path string, data []byte, offset int64) error {
	unopened := handle{owner: f, path: path}
	err := unopened.beginRead(offset, len(data))
	if err != nil {
		return err
	}
	return f.FS.ReadUncachedAt(path, data, offset)
}

func (f *dataFile) ReadCachedAt(data []byte, offset int64) bool {
	rules := f.getRules()
	isPrompt := (rules.SyncDelay == 0) && !rules.isHung(f.path, true) && !rules.hasBadSector(f.path, offset, len(data))
	return isPrompt && f.DataFile.ReadCachedAt(data, offset)
}

func (f *dataFile) ReadAt(data []byte, offset int64) (int, error) {
	err := f.beginRead(offset, len(data))
	if err != nil {
		return 0, err
	}
	return f.DataFile.ReadAt(data, offset)
}
