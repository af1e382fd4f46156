package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	// A copy is replaced once its log exceeds both half of its snapshot and minReplacedLogBytes. That bounds the size
	// of the directory and the time of a recovery; see journal/backup.md.
	minReplacedLogBytes = 1 << 20
	// maxSnapshotTries applies without Options.ShouldFollow.
	maxSnapshotTries = 3
)

// groupCopier maintains the copy of one group. Only one goroutine at a time may use current and isDone.
type groupCopier struct {
	*runner
	groupID protocol.GroupID
	// current is the copy in the manifest, or the zero value.
	current groupCopy
	isDone  bool
	// damagedSnapshot holds the Snapshot of the copy in which verifyCopy has found damage.
	damagedSnapshot atomic.Value
}

// copyGroup brings the copy up to date, from the log if possible.
func (c *groupCopier) copyGroup(ctx context.Context) error {
	err := c.verifyCopy(ctx)
	if err != nil {
		return err
	}
	for tryCount := 1; ; tryCount++ {
		err = c.updateCopy(ctx)
		if !errors.Is(err, errNeedsSnapshot) {
			return err
		}
		next, err := c.readSnapshot(ctx)
		if err == nil {
			err = c.prepareReplacement(ctx, next)
		}
		if err == nil {
			return c.commitCopy(ctx, next)
		}
		if !isRetryable(err) || (tryCount == maxSnapshotTries) {
			return err
		}
	}
}

// refreshCopy is updateCopy for a copy that is recent enough as it is, unless it holds lost commits.
func (c *groupCopier) refreshCopy(ctx context.Context) error {
	err := c.updateCopy(ctx)
	if errors.Is(err, errLostCommits) {
		return c.copyGroup(ctx)
	}
	if errors.Is(err, errNeedsSnapshot) {
		return nil
	}
	return err
}

// verifyCopy reads the copy that an earlier Run has left. If it is damaged, updateCopy no longer extends it.
func (c *groupCopier) verifyCopy(ctx context.Context) error {
	reader := c.directory.newReader()
	group, exists := reader.Groups[c.groupID]
	if !exists {
		return nil
	}
	err := c.verifierSlots.Acquire(ctx, 1)
	if err != nil {
		return err
	}
	defer c.verifierSlots.Release(1)
	err = reader.VerifyGroup(ctx, c.groupID, func(int64) {})
	if errors.Is(err, ErrCorrupt) {
		c.markDamaged(group, err)
		return nil
	}
	return err
}

func (c *groupCopier) markDamaged(group Group, cause error) {
	previous := c.damagedSnapshot.Swap(group.Snapshot)
	if previous != group.Snapshot {
		c.Logger.Warn("replacing a damaged copy", "group", formatGroupName(c.groupID), "error", cause)
	}
}

// updateCopy extends the current copy with the group's log and commits it. It returns errNeedsSnapshot if that is
// impossible, if the extended log has grown too large, or if the snapshot's source is no longer trusted.
func (c *groupCopier) updateCopy(ctx context.Context) error {
	base := c.current
	if base.exists() {
		err := c.directory.checkSizes(base.Group)
		if errors.Is(err, ErrCorrupt) {
			c.markDamaged(base.Group, err)
		} else if err != nil {
			return err
		}
	}
	if c.damagedSnapshot.Load() == base.Snapshot {
		base = groupCopy{}
	}
	// Even without a base, this request keeps a group that has no leader from occupying a snapshot slot.
	extended, err := c.readLog(ctx, base)
	// An append fails too if the last block of the log is unreadable.
	if errors.Is(classifyFileError(err), ErrCorrupt) {
		c.markDamaged(base.Group, err)
		return errNeedsSnapshot
	}
	if errors.Is(err, errLostCommits) {
		return cmp.Or(c.archiveLostCommits(), err)
	}
	if err != nil {
		return err
	}
	err = c.commitCopy(ctx, extended)
	isLogTooLarge := extended.Log.SizeBytes > max(extended.Snapshot.SizeBytes/2, minReplacedLogBytes)
	if (err == nil) && (isLogTooLarge || extended.hasUntrustedSource) {
		return errNeedsSnapshot
	}
	return err
}

// prepareReplacement archives the current copy if the group has lost its commits in a recovery, or while next waited
// for its snapshot. After an error, it removes the files of next.
func (c *groupCopier) prepareReplacement(ctx context.Context, next groupCopy) error {
	if !c.current.exists() || (c.damagedSnapshot.Load() == c.current.Snapshot) {
		return nil
	}
	_, err := c.requestEntries(ctx, c.current)
	if errors.Is(err, errNeedsSnapshot) && (next.RecoveryEpoch != c.current.RecoveryEpoch) {
		err = cmp.Or(c.checkRecoverySource(ctx), err)
	}
	if errors.Is(err, errLostCommits) {
		err = c.archiveLostCommits()
	}
	if (err == nil) || errors.Is(err, errNeedsSnapshot) {
		return nil
	}
	return cmp.Or(c.directory.removeFiles(next.listFileNames()...), err)
}

// checkRecoverySource returns errLostCommits if one of the group's recoveries has omitted entries of the current copy.
func (c *groupCopier) checkRecoverySource(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.RequestTimeout)
	defer cancel()
	view, err := c.Router.Refresh(ctx)
	if (err == nil) && c.current.HasEntriesOutside(view.Group(c.groupID).Recovery.ListLineage(false)) {
		return errLostCommits
	}
	return err
}

// archiveLostCommits preserves the current copy, which may be the last one of acknowledged writes.
func (c *groupCopier) archiveLostCommits() error {
	path, err := c.directory.archiveCopy(c.groupID)
	if err != nil {
		return fmt.Errorf("archive the commits that the group has lost in %s: %w", path, err)
	}
	c.Logger.Error("the group has lost commits that its copy holds, or has had 256 elections since; "+
		"replacing the copy",
		"group", formatGroupName(c.groupID), "index", c.current.Index, "archive", path)
	return nil
}

func (c *groupCopier) commitCopy(ctx context.Context, next groupCopy) error {
	err := c.directory.commitGroup(ctx, c.groupID, next.Group)
	if err != nil {
		return err
	}
	c.current = next
	if !c.isDone {
		c.isDone = true
		c.addProgress(1, 0)
	}
	if c.ShouldFollow {
		return c.reportCurrentCopy(ctx)
	}
	return nil
}

func (c *groupCopier) reportCurrentCopy(ctx context.Context) error {
	return c.reportCopy(ctx, c.current)
}

// reportCopy tells a shard the time of its durable copy. With ShouldFollow, the shard then keeps the log after
// followed, and the fragments that followed and the durable copy refer to.
func (c *groupCopier) reportCopy(ctx context.Context, followed groupCopy) error {
	if c.groupID == protocol.ControlGroupID {
		return nil
	}
	request := &protocol.ReportBackupRequest{GenesisId: c.genesisID, ShardId: c.groupID}
	groups := c.directory.newReader().Groups
	request.UnixMs = max(min(groups[c.groupID].Time.UnixMilli(), groups[protocol.ControlGroupID].Time.UnixMilli()), 0)
	if c.ShouldFollow {
		followed.ShardTimeMs = computeHeldShardTimeMs(groups[c.groupID], followed.Group)
		request.Followed = followed.getPoint()
	}
	return c.callLeader(ctx, rpc.Request{Method: protocol.Method_REPORT_BACKUP, Message: request})
}

// computeHeldShardTimeMs returns the shard time from which the shard must keep its garbage. An unfinished copy takes
// over from the durable one only once the shard has ceased to wait for that.
func computeHeldShardTimeMs(durable, followed Group) uint64 {
	isAwaited := (durable.ShardTimeMs != 0) && (durable.RecoveryEpoch == followed.RecoveryEpoch) &&
		(followed.ShardTimeMs < durable.ShardTimeMs+shard.MaxBackupLagMs)
	if isAwaited {
		return min(durable.ShardTimeMs, followed.ShardTimeMs)
	}
	return followed.ShardTimeMs
}
