package faults

import (
	"context"
	"errors"
	"fmt"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/test/history"
)

// planFlashFailure fills, hangs or unmounts the flash disk of every storage server, which holds the indexes of its hard
// disks. It requires that the hard disks stay in service.
func (f *fault) planFlashFailure() {
	if !f.cluster.shape.hasFlash {
		return
	}
	condition := pickElement(f.random, "full", "hung", "lost")
	f.targets = f.listHosts(config.RoleStorage)
	f.isExclusive = true
	f.duration += hangDetectionTime
	f.inject = func() (err error) {
		wereHardDisksOnline := f.callControl(f.checkHardDisks) == nil
		if condition == "lost" {
			f.markImpaired(f.targets...)
		}
		f.addUndo(func() error { return f.restartServers(f.targets) })
		for _, target := range f.targets {
			err = errors.Join(err, f.failFlash(target, condition))
		}
		if !wereHardDisksOnline || f.hasCorruptedHost() {
			return err
		}
		f.addUndo(func() error {
			f.waitUntil(history.Progress, recoveryTimeout, f.checkHardDisks)
			f.waitUntil(history.Progress, recoveryTimeout, f.putAndReadObjects)
			f.countAction("hard disks required with " + condition + " flash")
			return nil
		})
		return err
	}
}

func (f *fault) failFlash(target *host, condition string) error {
	flashPath := target.Disks[0]
	switch condition {
	case "hung":
		return f.addRules([]*host{target}, func(r *rules) { r.Disk.HungDirectory = flashPath })
	case "full":
		return f.addRules([]*host{target}, func(r *rules) { r.Disk.FullDirectory = flashPath })
	}
	unmountedPath := flashPath + unmountedSuffix
	f.addUndo(func() error { return target.renameDisk(unmountedPath, flashPath) })
	return target.renameDisk(flashPath, unmountedPath)
}

// checkHardDisks returns nil if the status shows no active hard disk as offline.
func (f *fault) checkHardDisks(ctx context.Context) error {
	status, err := admin.GetStatus(ctx, f.router)
	if err != nil {
		return err
	}
	for _, node := range status.Nodes {
		for _, disk := range node.Disks {
			if (disk.Class == "hdd") && (disk.State != "replaced") && disk.IsOffline {
				return fmt.Errorf("hard disk %s is offline: %s", disk.Path, disk.OfflineReason)
			}
		}
	}
	return nil
}

func (f *fault) putAndReadObjects(ctx context.Context) error {
	objects := f.workload.PutStripedObjects(f.random)
	defer objects.Release()
	if !objects.IsComplete() {
		return errors.New("a put of a full stripe has failed")
	}
	return objects.ReadObjects(ctx)
}
