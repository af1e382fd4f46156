package faults

import (
	"context"
	"time"

	"github.com/curlew-genomics/cpstore/internal/config"
)

// planUnwritableDisks fills every disk of one role, or hangs its writes, and requires that reads succeed meanwhile.
// It excuses neither ErrUnreadable nor an exit, and restarts no server.
func (f *fault) planUnwritableDisks() {
	role := pickElement(f.random, diskRoles...)
	condition := pickElement(f.random, "full", "hung")
	f.targets = f.listHosts(role)
	f.isExclusive = true
	f.duration += hangDetectionTime
	f.inject = func() error {
		for _, target := range f.targets {
			err := f.addRules([]*host{target}, func(r *rules) {
				if condition == "hung" {
					r.Disk.HungDirectory = getRootDirectory(target.Server)
					return
				}
				r.Disk.IsFull = true
				r.Disk.IsWriteRefused = true
			})
			if err != nil {
				return err
			}
		}
		if (role == config.RoleMetadata) && !f.hasLeaderInEachShard() {
			f.countAction("unwritable disks during an election")
			return nil
		}
		f.addUndo(func() error {
			f.requireReads()
			f.countAction("reads required with " + condition + " " + role + " disks")
			return nil
		})
		return nil
	}
}

// hasLeaderInEachShard reports whether every shard answers once the servers have applied their rules.
// An election that is under way at that moment cannot end until a quorum can write.
func (f *fault) hasLeaderInEachShard() bool {
	time.Sleep(5 * controlPollInterval)
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	return f.prober.readEachShard(ctx) == nil
}
