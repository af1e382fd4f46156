package faults

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/test/faults/diskfault"
	"github.com/curlew-genomics/cpstore/test/history"
)

// This file has the faults in which another program interferes with the files or the log of a running server.

// changeFiles calls change while target executes nothing, so that change is atomic for it.
func (f *fault) changeFiles(target *host, change func(filesystem.FS) error) error {
	return target.runExclusively(func() error {
		target.machine.setPaused(true)
		defer target.machine.setPaused(false)
		// A simulated pause stops no timer, but none expires in the same random nanosecond as this one.
		time.Sleep(drawLogUniform(f.random, time.Millisecond, 10*time.Millisecond))
		// A batch that is being written may go to a file that change replaces.
		defer target.updateReadLog(func(m *auditedMachine) { m.excuseUnsyncedReads(time.Now()) })
		return change(target.machine.getFileSystem())
	})
}

// restartServers kills and starts the hosts. It excuses reads only until their disks have opened.
func (n *nemesis) restartServers(hosts []*host) error {
	restart := &fault{nemesis: n}
	restart.markImpairedUntilPickup(hosts...)
	err := restart.stopServers(hosts, (*host).stopServer)
	return errors.Join(err, restart.undo())
}

// planCopiedFiles replaces the files or the disks of one or all servers of a role with their copies. That counts as no
// damage, since the copies have every acknowledged write. The restart at the end closes the original files.
func (f *fault) planCopiedFiles() {
	targets := f.pickHosts(f.pickDiskRole(), pickElement(f.random, 1, len(f.hosts), len(f.hosts)))
	replacesDirectories := f.random.IntN(2) == 0
	copyFiles := func(target *host, fileSystem filesystem.FS) (err error) {
		paths := target.GetDiskPaths()
		if target.Role == config.RoleMetadata {
			paths = []string{target.DataDirectory}
			target.updateState(func() { target.hasDiskErrors = true })
		}
		if !replacesDirectories {
			_, paths = diskfault.ListTree(fileSystem, getRootDirectory(target.Server))
		}
		for _, path := range paths {
			err = errors.Join(err, diskfault.ReplaceWithCopy(fileSystem, path))
		}
		return err
	}
	f.inject = func() (err error) {
		f.markImpaired(targets...)
		f.addUndo(func() error { return f.restartServers(targets) })
		for _, target := range targets {
			change := func(fileSystem filesystem.FS) error { return copyFiles(target, fileSystem) }
			err = errors.Join(err, f.changeFiles(target, change))
		}
		f.workload.StartBurst(2 * burstCallCount)
		return err
	}
}

func (f *fault) truncateFile(fileSystem filesystem.FS, path string) error {
	return diskfault.TruncateFile(fileSystem, path, pickElement(f.random, 0, f.random.Float64()))
}

// planLostFiles removes or truncates all or half of the segments of a server of role, or of all its files.
func (f *fault) planLostFiles(role string, isLimitedToSegments bool) {
	damageFile := pickElement(f.random, diskfault.RemoveFile, f.truncateFile)
	target := f.pickDamageTarget(role, !isLimitedToSegments)
	if target == nil {
		return
	}
	directory := f.pickDirectory(target)
	probability := pickElement(f.random, 0.5, 1, 1)
	damageFiles := func(fileSystem filesystem.FS) (err error) {
		_, paths := diskfault.ListTree(fileSystem, directory)
		for _, path := range paths {
			isSegment := filepath.Base(filepath.Dir(path)) == "segments"
			if (isSegment || !isLimitedToSegments) && (f.random.Float64() < probability) {
				err = errors.Join(err, damageFile(fileSystem, path))
			}
		}
		return err
	}
	// Without restarts, a disk's doubling delay after each loss would exceed the time allowed for healing.
	target.fileLossCount++
	if target.fileLossCount%3 == 0 {
		f.addUndo(func() error { return f.restartServers(f.targets) })
	}
	f.inject = func() error {
		err := f.changeFiles(target, damageFiles)
		if (err != nil) || (f.roundFaultCount > 1) || f.hasCorruptedHost() {
			return err
		}
		return f.requireCompleteStripes(target)
	}
}

// requireCompleteStripes puts objects, and requires that they survive a restart of target while m other servers are
// down. So each fragment that target acknowledges must be in a file that it still has.
func (f *fault) requireCompleteStripes(target *host) error {
	others := filterHosts(f.listHosts(config.RoleStorage), func(listed *host) bool { return listed != target })
	objects := f.workload.PutStripedObjects(f.random)
	f.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	outage := &fault{nemesis: f.nemesis}
	err := outage.stopServers(others[:f.settings.ParityFragments], (*host).stopServer)
	err = errors.Join(err, f.restartServers([]*host{target}))
	f.waitUntil(history.Durability, recoveryTimeout, objects.ReadObjects)
	f.countAction("complete stripes required after a file loss")
	objects.Release()
	return errors.Join(err, outage.undo())
}

// planReadOnlyDisks write-protects every storage disk, and requires that reads succeed, possibly after a restart.
func (f *fault) planReadOnlyDisks() {
	f.targets = f.listHosts(config.RoleStorage)
	f.isExclusive = true
	f.inject = func() (err error) {
		f.addUndo(func() error { return f.restartServers(f.targets) })
		for _, target := range f.targets {
			// A server exits at its start if it can read no disk, as when an emptied one cannot be formatted.
			isDamaged := target.isDamaged()
			target.updateState(func() { target.hasDiskErrors = isDamaged })
			protectDisks := func(r *rules) { r.Disk.ReadOnlyDirectories = target.GetDiskPaths() }
			err = errors.Join(err, f.addRules([]*host{target}, protectDisks))
		}
		f.addUndo(func() (err error) {
			if f.random.IntN(2) == 0 {
				err = f.restartServers(f.targets)
			}
			f.requireReads()
			return err
		})
		return err
	}
}

// requireReads waits for a lookup in each shard, and for an error-free series of native and S3 gets.
func (f *fault) requireReads() {
	readObjects := func(context.Context) error { return f.workload.ReadRandomObjects(f.random) }
	f.waitUntil(history.Progress, recoveryTimeout, f.prober.readEachShard)
	f.waitUntil(history.Progress, recoveryTimeout, readObjects)
}

// planBlockedLog blocks the log of every server process, restarts two servers so that all have something to log, and
// requires that writes succeed meanwhile.
func (f *fault) planBlockedLog() {
	f.pickHosts(config.RoleMetadata, 1)
	f.pickHosts(config.RoleStorage, 1)
	f.isExclusive = true
	f.inject = func() error {
		err := f.addRules(f.listServers(), func(r *rules) { r.IsLogBlocked = true })
		f.addUndo(func() error {
			f.waitUntil(history.Progress, recoveryTimeout, f.probeWrites)
			return nil
		})
		return errors.Join(err, f.restartServers(f.targets))
	}
}
