package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

var (
	errNeedsSnapshot = errors.New("the copy needs a new snapshot")
	errLostCommits   = fmt.Errorf("%w: the group has lost commits that it holds", errNeedsSnapshot)
	// errUnconfirmedRecovery keeps the copy from which the recovery could be repeated.
	errUnconfirmedRecovery = errors.New("the copy from before the group's recovery is kept until " +
		"'cpstore confirm-recovery'; to back up the recovered state now, use another directory")
)

// groupCopy is a copy whose files are synced. The zero value stands for no copy.
type groupCopy struct {
	Group
	// hasUntrustedSource means that the replica with SourceReplicaID has diverged, or that the rows which it supplied
	// are no longer compared with the others. readLog sets it.
	hasUntrustedSource bool
}

func (g *groupCopy) exists() bool { return g.Snapshot.Name != "" }

func (g *groupCopy) getPoint() *protocol.BackupPoint {
	if !g.exists() {
		return nil
	}
	return &protocol.BackupPoint{Index: g.Index, RecoveryEpoch: g.RecoveryEpoch, ShardTimeMs: g.ShardTimeMs}
}

func (g *groupCopy) setPoint(point *protocol.BackupPoint) {
	g.Index = point.GetIndex()
	g.Term = point.GetTerm()
	g.RecoveryEpoch = point.GetRecoveryEpoch()
	g.Time = time.UnixMilli(point.GetUnixMs()).UTC()
	g.ShardTimeMs = point.GetShardTimeMs()
}

func (g *groupCopy) isSourceTrusted(response *protocol.ReadBackupLogResponse) bool {
	installationID, isKnown := response.InstallationIds[g.SourceReplicaID]
	if isKnown && (installationID != g.SourceInstallationID) {
		return false
	}
	return (len(response.TrustedReplicaIds) == 0) || slices.Contains(response.TrustedReplicaIds, g.SourceReplicaID)
}

func (c *groupCopier) callLeader(ctx context.Context, request rpc.Request) error {
	ctx, cancel := context.WithTimeout(ctx, c.RequestTimeout)
	defer cancel()
	return c.Router.CallGroup(ctx, c.groupID, request)
}

// readLog returns base, extended by at least the entries that were committed before the call.
// After an error, base is still valid.
func (c *groupCopier) readLog(ctx context.Context, base groupCopy) (_ groupCopy, err error) {
	extended := base
	response, err := c.requestEntries(ctx, extended)
	if err != nil {
		return base, err
	}
	// Later responses do not move the target, so the loop ends under any load.
	target := response.Latest
	extended.setPoint(target)
	extended.hasUntrustedSource = !base.isSourceTrusted(response)
	if len(response.Entries) == 0 {
		return extended, nil
	}
	writer, err := c.directory.openRecordWriter(base.Log)
	if err != nil {
		return base, err
	}
	for err == nil {
		err = writer.appendRecord(response.Entries)
		extended.Index = response.LastIndex
		extended.LastEntry = newFingerprint(response.LastEntry)
		extended.Log = writer.File
		c.addProgress(0, len(response.Entries))
		if (err != nil) || (extended.Index >= target.GetIndex()) {
			break
		}
		response, err = c.requestEntries(ctx, extended)
	}
	err = cmp.Or(writer.close(), err)
	if err != nil {
		return base, err
	}
	return extended, nil
}

func (c *groupCopier) requestEntries(ctx context.Context, base groupCopy) (*protocol.ReadBackupLogResponse, error) {
	response := new(protocol.ReadBackupLogResponse)
	request := &protocol.ReadBackupLogRequest{
		GenesisId: c.genesisID, GroupId: c.groupID, After: base.getPoint(), MaxBytes: c.maxLogBytes,
	}
	err := c.callLeader(ctx, rpc.Request{Method: protocol.Method_READ_BACKUP_LOG, Message: request, Response: response})
	if err == nil {
		err = c.checkRecovery(response.Latest)
	}
	if err == nil {
		err = base.checkContinuation(response)
	}
	return response, err
}

// checkContinuation returns an error that matches errNeedsSnapshot unless the log in response continues g.
func (g *groupCopy) checkContinuation(response *protocol.ReadBackupLogResponse) error {
	hasFingerprints := (response.PreviousEntry != nil) && (g.LastEntry != Fingerprint{})
	switch {
	case (g.RecoveryEpoch == response.Latest.GetRecoveryEpoch()) && (g.Index > response.Latest.GetIndex()):
		return errLostCommits
	case hasFingerprints && !g.LastEntry.matchesEntry(response.PreviousEntry):
		return errLostCommits
	case response.NeedsSnapshot:
		return errNeedsSnapshot
	case g.LastEntry.Term == 0:
		return errNeedsSnapshot
	default:
		return nil
	}
}

// checkRecovery returns errUnconfirmedRecovery if the state at point must not replace the saved copy.
func (c *groupCopier) checkRecovery(point *protocol.BackupPoint) error {
	saved, exists := c.directory.newReader().Groups[c.groupID]
	if exists && point.GetHasUnconfirmedRecovery() && (saved.RecoveryEpoch != point.RecoveryEpoch) {
		return errUnconfirmedRecovery
	}
	return nil
}

// readSnapshot returns a new copy in new files, which no manifest names yet. It does not use c.current.
func (c *groupCopier) readSnapshot(ctx context.Context) (next groupCopy, err error) {
	err = c.snapshotSlots.Acquire(ctx, 1)
	if err != nil {
		return groupCopy{}, err
	}
	defer c.snapshotSlots.Release(1)
	var writer *recordWriter
	next.Group, err = c.directory.createFiles(c.groupID)
	if err == nil {
		writer, err = c.directory.openRecordWriter(next.Snapshot)
	}
	if err == nil {
		err = c.readRows(ctx, writer, &next)
		err = cmp.Or(writer.close(), err)
		next.Snapshot = writer.File
	}
	if err != nil {
		return groupCopy{}, cmp.Or(c.directory.removeFiles(next.listFileNames()...), err)
	}
	return next, nil
}

// readRows writes one transfer to writer, and sets next to its point. With ShouldFollow, it also extends the log of
// next meanwhile, because the servers may truncate theirs before a large transfer ends.
func (c *groupCopier) readRows(ctx context.Context, writer *recordWriter, next *groupCopy) error {
	chunk, err := c.requestRows(ctx, nil)
	if err == nil {
		err = c.checkRecovery(chunk.Point)
	}
	if err != nil {
		return err
	}
	next.setPoint(chunk.Point)
	next.LastEntry = newFingerprint(chunk.LastEntry)
	next.SourceReplicaID = chunk.ReplicaId
	next.SourceInstallationID = chunk.InstallationId
	var logReadTime time.Time
	for {
		err = writer.appendRecord(chunk.Rows)
		c.addProgress(0, len(chunk.Rows))
		if (err != nil) || chunk.IsLast {
			return err
		}
		if c.ShouldFollow && (time.Since(logReadTime) >= followInterval) {
			err = c.followUnfinishedCopy(ctx, next)
			logReadTime = time.Now()
		}
		if err == nil {
			chunk, err = c.requestRows(ctx, chunk)
		}
		if err != nil {
			return err
		}
	}
}

// followUnfinishedCopy tolerates a failover, which does not end the transfer of the rows.
func (c *groupCopier) followUnfinishedCopy(ctx context.Context, next *groupCopy) error {
	err := c.reportCopy(ctx, *next)
	if err == nil {
		*next, err = c.readLog(ctx, *next)
	}
	if isRetryable(err) {
		return nil
	}
	return err
}

// requestRows returns the chunk after previous or, if that is nil, the first chunk of a new transfer.
func (c *groupCopier) requestRows(
	ctx context.Context, previous *protocol.ReadBackupSnapshotResponse,
) (*protocol.ReadBackupSnapshotResponse, error) {
	chunk := new(protocol.ReadBackupSnapshotResponse)
	message := &protocol.ReadBackupSnapshotRequest{
		GenesisId: c.genesisID, GroupId: c.groupID, TransferId: previous.GetTransferId(),
	}
	request := rpc.Request{Method: protocol.Method_READ_BACKUP_SNAPSHOT, Message: message, Response: chunk}
	if previous == nil {
		return chunk, c.callLeader(ctx, request)
	}
	ctx, cancel := context.WithTimeout(ctx, c.RequestTimeout)
	defer cancel()
	address := c.Router.GetAddress(c.Router.View().Node(previous.NodeId))
	payload, err := c.Router.Pool().Call(ctx, address, request)
	payload.Release()
	if (err == nil) && (chunk.Sequence != previous.Sequence+1) {
		return nil, protocol.Errorf(protocol.Code_UNAVAILABLE,
			"snapshot chunk has sequence %d, expected %d", chunk.Sequence, previous.Sequence+1)
	}
	return chunk, err
}
