package faults

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/test/history"
)

// planReturnedDisks gives m+1 storage servers empty directories in place of their disks, one after the other, and lets
// the cluster heal after each. Then all original disks return at once. The objects from before the fault must become
// readable without the successors. The workload's later objects may need those, so the operator then mounts them again.
func (f *fault) planReturnedDisks() {
	isChanging := func(listed *host) bool { return listed.isDamaged() || listed.isDraining }
	if slices.ContainsFunc(f.hosts, isChanging) {
		return
	}
	targets := f.pickHosts(config.RoleStorage, int(f.settings.ParityFragments)+1)
	f.isExclusive = true
	// With short timers, each original disk mostly leaves the map before the next is swapped.
	var removalDelay time.Duration
	if (f.settings.RepairDelay.Duration <= timerSlack) && (f.random.IntN(4) > 0) {
		removalDelay = f.settings.RepairDelay.Duration + maxStatusAge
	}
	f.inject = func() error {
		f.waitUntilHealthy(f.operateCluster)
		objects := f.workload.PutStripedObjects(f.random)
		for _, target := range targets {
			f.markDamaged(target, false)
			err := f.swapDisks(target)
			if err != nil {
				objects.Release()
				return err
			}
			f.waitUntilHealthy(f.operateCluster)
			time.Sleep(removalDelay)
		}
		f.addUndo(func() error {
			defer objects.Release()
			err := f.swapDisks(targets...)
			f.waitUntil(history.Durability, 3*timerSlack, objects.ReadObjects)
			return errors.Join(err, f.restoreSuccessors(targets))
		})
		return nil
	}
}

// swapDisks restarts the servers together, each with the disks that were unmounted. At first those are empty.
func (f *fault) swapDisks(servers ...*host) error {
	outage := &fault{nemesis: f.nemesis}
	outage.markImpairedUntilPickup(servers...)
	err := outage.stopServers(servers, func(server *host) error {
		err := server.stopServer()
		for _, path := range server.GetDiskPaths() {
			unmountedPath := path + unmountedSuffix
			temporaryPath := path + ".swapped"
			err = errors.Join(err,
				filesystem.CreateDirectory(server.machine.getFileSystem(), unmountedPath),
				server.renameDisk(path, temporaryPath),
				server.renameDisk(unmountedPath, path),
				server.renameDisk(temporaryPath, unmountedPath))
		}
		return err
	})
	return errors.Join(err, outage.undo())
}

// restoreSuccessors swaps the disks again if some objects stay unreadable. Once the cluster has healed, it destroys the
// disks that are not mounted.
func (f *fault) restoreSuccessors(servers []*host) (err error) {
	if f.hasUnreadableObjects() {
		f.countAction("successors of returned disks mounted again")
		err = f.swapDisks(servers...)
	}
	isHealthy := f.waitUntilHealthy(f.operateCluster)
	if !isHealthy {
		return err
	}
	for _, server := range servers {
		fileSystem := server.machine.getFileSystem()
		for _, path := range server.GetDiskPaths() {
			err = errors.Join(err, fileSystem.RemoveAll(path+unmountedSuffix),
				filesystem.SyncDirectory(fileSystem, fileSystem.PathDir(path)))
		}
	}
	return err
}

// hasUnreadableObjects reports whether every fsck during offlineDiskTimeout fails or finds an unreadable object.
func (f *fault) hasUnreadableObjects() bool {
	ctx, cancel := context.WithTimeout(context.Background(), offlineDiskTimeout)
	defer cancel()
	for ctx.Err() == nil {
		result, err := admin.CheckCluster(ctx, f.router, admin.CheckOptions{})
		if (err == nil) && (result.UnreadableObjectCount == 0) {
			return false
		}
		time.Sleep(time.Second)
	}
	return true
}
