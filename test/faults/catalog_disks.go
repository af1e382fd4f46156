package faults

import (
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/test/faults/diskfault"
)

// diskPickupTime is how long a running server may take to serve a disk that has returned.
const diskPickupTime = 3 * time.Second

// unmountedSuffix ends the path at which a disk is kept while it is not mounted.
const unmountedSuffix = ".unmounted"

// hangDetectionTime exceeds the time after which a server treats a disk as hung.
const hangDetectionTime = 10 * time.Second

// markImpairedUntilPickup is markImpaired for a fault that ends without a restart.
func (f *fault) markImpairedUntilPickup(hosts ...*host) {
	f.markImpaired(hosts...)
	f.addUndo(func() error {
		time.Sleep(diskPickupTime)
		return nil
	})
}

// listIndexDirectories returns the indexes at or below directory, those of hard disks on flash included.
func listIndexDirectories(fileSystem filesystem.FS, directory string) (paths []string) {
	if filepath.Base(directory) == "index" {
		return []string{directory}
	}
	names, _ := fileSystem.List(directory) // A file has none.
	for _, name := range names {
		paths = append(paths, listIndexDirectories(fileSystem, filepath.Join(directory, name))...)
	}
	return paths
}

// removeIndexes requires a stopped storage server.
func (h *host) removeIndexes() (err error) {
	fileSystem := h.machine.getFileSystem()
	for _, path := range listIndexDirectories(fileSystem, getRootDirectory(h.Server)) {
		err = errors.Join(err, fileSystem.RemoveAll(path), filesystem.SyncDirectory(fileSystem, filepath.Dir(path)))
	}
	return err
}

// planLostIndex counts as no damage, and may hit every storage server: a rebuild must lose no fragment.
func (f *fault) planLostIndex() {
	targetCount := pickElement(f.random, 1, len(f.hosts))
	f.duration = 0
	f.planStop(f.pickHosts(config.RoleStorage, targetCount), func(target *host) error {
		return errors.Join(target.stopServer(), target.removeIndexes())
	})
}

func (f *fault) planCorruptIndex() {
	bytesPerFlip := pickElement[int64](f.random, 1<<10, 16<<10)
	if f.pickDamageTarget(config.RoleStorage, false) == nil {
		return
	}
	f.duration = 0
	f.planStop(f.targets, func(target *host) error {
		err := target.stopServer()
		fileSystem := target.machine.getFileSystem()
		for _, path := range listIndexDirectories(fileSystem, getRootDirectory(target.Server)) {
			diskfault.FlipBits(fileSystem, path, f.random, bytesPerFlip, 100)
		}
		return err
	})
}

// planBadSectors makes some pages of a server's data files unreadable. It may restart the server meanwhile.
func (f *fault) planBadSectors() {
	target := f.pickDamageTarget(config.RoleStorage, false)
	if target == nil {
		return
	}
	pagesPerBadSector := pickElement[uint64](f.random, 10, 100)
	steps := pickElement(f.random, nil, []func() error{target.stopServer, target.tryStart},
		[]func() error{target.stopServer, target.removeIndexes, target.tryStart})
	f.inject = func() error {
		err := f.addRules(f.targets, func(r *rules) { r.Disk.PagesPerBadSector = pagesPerBadSector })
		return errors.Join(err, target.runExclusively(steps...))
	}
}

// planHungDisk blocks the writes of one disk on each target, and half of the time also its reads.
func (f *fault) planHungDisk() {
	targets := f.pickTargets(config.RoleStorage)
	areReadsHung := f.random.IntN(2) == 0
	f.duration += pickElement(f.random, 0, hangDetectionTime)
	f.inject = func() (err error) {
		f.markImpairedUntilPickup(targets...)
		for _, target := range targets {
			path := pickElement(f.random, target.GetDiskPaths()...)
			err = errors.Join(err, f.addRules([]*host{target}, func(r *rules) {
				r.Disk.HungDirectory = path
				r.Disk.AreReadsHung = areReadsHung
			}))
		}
		return err
	}
}

// renameDisk ignores a disk that another fault of the round has unmounted or replaced.
func (h *host) renameDisk(oldPath, newPath string) error {
	fileSystem := h.machine.getFileSystem()
	err := fileSystem.Rename(oldPath, newPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(err, filesystem.SyncDirectory(fileSystem, filepath.Dir(newPath)))
}

// planUnmountedDisk restarts a storage server without one of its mounted disks. The
// disk returns during another restart or, if isMountedLate, while the server is running.
func (f *fault) planUnmountedDisk(isMountedLate bool) {
	target := f.pickHosts(config.RoleStorage, 1)[0]
	if len(target.Disks) == 0 {
		return
	}
	mountedPath := pickElement(f.random, target.Disks...)
	unmountedPath := mountedPath + unmountedSuffix
	unmount := func() error { return target.renameDisk(mountedPath, unmountedPath) }
	mount := func() error { return target.renameDisk(unmountedPath, mountedPath) }
	f.inject = func() error {
		if isMountedLate {
			f.markImpairedUntilPickup(target)
			f.addUndo(func() error { return target.runExclusively(mount) })
		} else {
			f.markImpaired(target)
			f.addUndo(func() error { return target.runExclusively(target.stopServer, mount, target.tryStart) })
		}
		return target.runExclusively(target.stopServer, unmount, target.tryStart)
	}
}

// planHotSwap replaces one disk of a running server with an empty one.
func (f *fault) planHotSwap() {
	target := f.pickDamageTarget(config.RoleStorage, false)
	if target == nil {
		return
	}
	path := pickElement(f.random, target.GetDiskPaths()...)
	f.inject = func() error {
		return target.runExclusively(func() error {
			fileSystem := target.machine.getFileSystem()
			_, err := fileSystem.Stat(path)
			if errors.Is(err, fs.ErrNotExist) {
				return nil // Another fault of the round has unmounted the disk.
			}
			pulledPath := path + ".pulled"
			return errors.Join(target.renameDisk(path, pulledPath), fileSystem.RemoveAll(pulledPath),
				filesystem.CreateDirectory(fileSystem, path))
		})
	}
}
