package faults

import (
	"context"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/metadata/backup"
)

// backupFollower runs `cpstore backup` on a directory in memory.
type backupFollower struct {
	*run
	options   backup.Options
	hasBackup bool
	// stopFollowing has no effect unless it follows.
	stopFollowing func()
}

func newBackupFollower(r *run) *backupFollower {
	options := backup.Options{Router: r.router, FS: filesystem.NewMemory(), Directory: "/backup"}
	return &backupFollower{run: r, options: options, stopFollowing: func() {}}
}

// updateBackup copies every write that has returned, and with shouldFollow also later ones.
func (b *backupFollower) updateBackup(shouldFollow bool) error {
	b.stopFollowing()
	err := backup.Run(context.Background(), b.options)
	b.hasBackup = err == nil
	if shouldFollow {
		b.resumeFollowing()
	}
	return err
}

// resumeFollowing keeps an existing backup current. The shards would otherwise keep fragments for it.
func (b *backupFollower) resumeFollowing() {
	b.stopFollowing()
	if !b.hasBackup {
		return
	}
	options := b.options
	options.ShouldFollow = true
	ctx, cancel := context.WithCancel(context.Background())
	var follower sync.WaitGroup
	follower.Go(func() {
		err := backup.Run(ctx, options)
		if ctx.Err() == nil {
			b.logger.Info("the backup has exited", "error", err) // It may, during a recovery.
		}
	})
	b.stopFollowing = func() {
		cancel()
		follower.Wait()
	}
}

func (b *backupFollower) openBackup() (*backup.Reader, error) {
	return backup.Open(b.options.FS, b.options.Directory)
}
