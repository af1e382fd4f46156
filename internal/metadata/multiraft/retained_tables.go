package multiraft

// A salvage cannot know whether any peer can read its own copy of a damaged replica. So the tables of that replica stay
// in the former database until a snapshot has replaced them. See docs/internals/formats/raft.md#damaged-tables.

import (
	"slices"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
)

const (
	// retainedDirectoryPrefix and a random ID name the source of a finished salvage. No replica runs on it.
	retainedDirectoryPrefix = "retained-"
	retainedCheckInterval   = time.Second
)

// reclaimRetainedDatabases returns once no retained database is left, or the host closes. Only Open adds one.
func (h *Host) reclaimRetainedDatabases() {
	for async.Sleep(h.ctx, retainedCheckInterval) == nil {
		isDone, err := h.deleteRetainedDatabases()
		if err != nil {
			h.options.Logger.Warn("a retained database was not deleted", "error", err)
		} else if isDone {
			return
		}
	}
}

// deleteRetainedDatabases deletes nothing while a replica is damaged. isDone means that none is left.
func (h *Host) deleteRetainedDatabases() (isDone bool, err error) {
	names, err := h.options.FS.List(h.options.Directory)
	if err != nil {
		return false, err
	}
	isOtherName := func(name string) bool { return !strings.HasPrefix(name, retainedDirectoryPrefix) }
	names = slices.DeleteFunc(names, isOtherName)
	if len(names) == 0 {
		return true, nil
	}
	for _, g := range *h.groups.Load() {
		// Unlike group.damage, the record lasts until the snapshot is installed.
		isDamaged, err := g.hasDamageRecord(h.db)
		if isDamaged || (err != nil) {
			return false, err
		}
	}
	// After a failed manifest write, an installed snapshot is not durable.
	err = h.Err()
	for _, name := range names {
		if err == nil {
			err = h.options.FS.RemoveAll(h.getPath(name))
		}
	}
	return err == nil, err
}
