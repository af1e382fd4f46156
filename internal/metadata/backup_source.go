package metadata

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/agent"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	maxBackupLogBytes = 1 << 20
	backupChunkBytes  = 256 << 10
	// Each transfer pins memtables and tables, so their number and their idle time are bounded.
	maxBackupTransfers    = 8
	backupTransferTimeout = 15 * time.Second
)

// backupSource serves snapshots and log ranges to backups.
type backupSource struct {
	// ctx ends when the server stops, which then waits for workers.
	ctx     context.Context
	workers *async.Gate
	// nodeID is that of this server.
	nodeID         protocol.NodeID
	host           *multiraft.Host
	router         *routing.Router
	clock          *agent.Clock
	shards         shardList
	lease          *generationLease
	proposeCommand proposeFunction
	// recordBackup audits a reply with the rows or entries of a group.
	recordBackup func(*rpc.Call, protocol.GroupID) error

	// transferCount counts the snapshots that backups are reading.
	transferCount atomic.Int64
	// chunksByID maps a transfer ID to a chan backupChunk, which is closed when the transfer ends.
	chunksByID sync.Map
}

type backupChunk struct {
	response *protocol.ReadBackupSnapshotResponse
	err      error
}

func (s *Server) registerBackupHandlers(nodeID protocol.NodeID) {
	source := &backupSource{
		ctx: s.ctx, workers: &s.workers, nodeID: nodeID, host: s.host, router: s.options.Router, clock: s.options.Clock,
		shards: s.shards, lease: s.lease, proposeCommand: s.proposer.proposeCommand, recordBackup: s.recordBackup,
	}
	server := s.options.Server
	const access = rpc.AccessAdmin
	rpc.Handle(server, protocol.Method_READ_BACKUP_LOG, access, trackHandler(s, source.handleReadBackupLog))
	rpc.Handle(server, protocol.Method_READ_BACKUP_SNAPSHOT, access, trackHandler(s, source.handleReadBackupSnapshot))
	rpc.Handle(server, protocol.Method_REPORT_BACKUP, access, trackHandler(s, source.handleReportBackup))
}

// GetLogRetention implements multiraft.LogRetainer. Followers keep the log too, so a failover needs no snapshot.
func (r *changeRecorder) GetLogRetention() time.Duration {
	if r.GetStats().IsFollowedByBackup {
		return shard.MaxBackupLagMs * time.Millisecond
	}
	return 0
}

// computeBackupAgeMs returns GroupReport.backup_age_ms.
func computeBackupAgeMs(stats *shard.Stats, now time.Time) uint64 {
	if stats.BackupUnixMs == 0 {
		return 0
	}
	return uint64(max(now.UnixMilli()-stats.BackupUnixMs, 1))
}

// admitBackup keeps a backup from replacing its copy with the state of a cluster that formed anew after a total loss.
func (b *backupSource) admitBackup(genesisID uint64, groupID protocol.GroupID) error {
	view := b.router.View()
	if genesisID != view.GenesisID() {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"the cluster has formed anew: its genesis ID is %d, the backup's is %d", view.GenesisID(), genesisID)
	}
	if groupID == protocol.ControlGroupID {
		return nil
	}
	return b.shards.checkShardIDs(groupID)
}

// confirmBackupPoint returns the state of a group that this server leads.
func (b *backupSource) confirmBackupPoint(
	ctx context.Context, genesisID uint64, groupID protocol.GroupID,
) (*protocol.BackupPoint, error) {
	err := b.admitBackup(genesisID, groupID)
	if err != nil {
		return nil, err
	}
	err = b.lease.checkGenerationLease()
	if err != nil {
		return nil, err
	}
	// Both times are read before the index, so they are lower bounds.
	point := &protocol.BackupPoint{UnixMs: b.clock.ReadTime().UnixMilli()}
	err = b.host.WaitForRead(ctx, groupID)
	if err != nil {
		return nil, err
	}
	group := b.router.View().Group(groupID)
	point.RecoveryEpoch = group.GetRecovery().GetEpoch()
	point.HasUnconfirmedRecovery = group.HasUnconfirmedRecovery()
	if groupID != protocol.ControlGroupID {
		point.ShardTimeMs = b.shards.getMachine(groupID).GetStats().ShardTimeMs
	}
	point.Index, point.Term, err = multiraft.ReadAppliedEntry(b.host.DB(), groupID)
	if (err == nil) && (point.Index == 0) {
		return nil, protocol.NewNotLeaderError(groupID, 0)
	}
	return point, err
}

func (b *backupSource) handleReadBackupLog(
	ctx context.Context, call *rpc.Call, request *protocol.ReadBackupLogRequest,
) (rpc.Message, error) {
	latest, err := b.confirmBackupPoint(ctx, request.GenesisId, request.GroupId)
	if err != nil {
		return nil, err
	}
	after := request.After
	if (after == nil) || (after.RecoveryEpoch != latest.RecoveryEpoch) || (after.Index > latest.Index) {
		return &protocol.ReadBackupLogResponse{Latest: latest, NeedsSnapshot: true}, nil
	}
	response, err := b.readBackupLog(request, latest)
	if errors.Is(err, multiraft.ErrLogTruncated) {
		previousEntry := response.PreviousEntry
		return &protocol.ReadBackupLogResponse{Latest: latest, NeedsSnapshot: true, PreviousEntry: previousEntry}, nil
	}
	if (err == nil) && (len(response.Entries) > 0) {
		err = b.recordBackup(call, request.GroupId)
	}
	return response, err
}

// readBackupLog returns the first entries in (request.After.Index, latest.Index]. The backup decides whether they
// continue its copy. With multiraft.ErrLogTruncated, it still returns PreviousEntry.
func (b *backupSource) readBackupLog(
	request *protocol.ReadBackupLogRequest, latest *protocol.BackupPoint,
) (_ *protocol.ReadBackupLogResponse, err error) {
	afterIndex := request.After.Index
	response := &protocol.ReadBackupLogResponse{Latest: latest, LastIndex: afterIndex}
	response.TrustedReplicaIds, response.InstallationIds, err = b.host.ListTrustedReplicas(request.GroupId)
	if err != nil {
		return nil, err
	}
	response.PreviousEntry, err = b.host.ReadFingerprint(request.GroupId, afterIndex)
	if err != nil {
		return response, err
	}
	if afterIndex == latest.Index {
		response.LastEntry = response.PreviousEntry
		return response, nil
	}
	maxBytes := uint64(min(request.MaxBytes, maxBackupLogBytes))
	entries, count, err := b.host.ExportEntries(request.GroupId, afterIndex+1, latest.Index, maxBytes)
	if err != nil {
		return response, err
	}
	response.Entries = entries
	response.LastIndex += uint64(count)
	response.LastEntry, err = b.host.ReadFingerprint(request.GroupId, response.LastIndex)
	return response, err
}

func (b *backupSource) handleReadBackupSnapshot(
	ctx context.Context, call *rpc.Call, request *protocol.ReadBackupSnapshotRequest,
) (_ rpc.Message, err error) {
	transferID := request.TransferId
	if transferID == 0 {
		transferID, err = b.startBackupTransfer(ctx, call.Context(), request)
	}
	if err == nil {
		err = b.recordBackup(call, request.GroupId)
	}
	if err != nil {
		return nil, err
	}
	endError := protocol.Errorf(protocol.Code_UNAVAILABLE, "snapshot transfer %016x has timed out or ended", transferID)
	chunks, exists := b.chunksByID.Load(transferID)
	if !exists {
		return nil, endError
	}
	chunk, isOpen := <-chunks.(chan backupChunk)
	if !isOpen {
		return nil, endError
	}
	return chunk.response, chunk.err
}

// startBackupTransfer starts a worker that reads the group's rows until connection ends.
func (b *backupSource) startBackupTransfer(
	ctx, connection context.Context, request *protocol.ReadBackupSnapshotRequest,
) (transferID uint64, err error) {
	point, err := b.confirmBackupPoint(ctx, request.GenesisId, request.GroupId)
	if err != nil {
		return 0, err
	}
	// The ID is read before the rows, so those of a replaced replica never carry the ID of its successor.
	status, _ := b.host.GetStatus(request.GroupId)
	export, err := b.host.ExportRows(request.GroupId)
	if err != nil {
		return 0, err
	}
	point.Index = export.Index
	transferCount := b.transferCount.Add(1)
	release := func() {
		export.Close()
		b.transferCount.Add(-1)
	}
	if transferCount > maxBackupTransfers {
		release()
		return 0, protocol.Errorf(protocol.Code_OVERLOADED, "backups are reading %d snapshots", maxBackupTransfers)
	}
	if (request.GroupId == protocol.ControlGroupID) && !export.HasRows() {
		release()
		return 0, protocol.Errorf(protocol.Code_UNAVAILABLE, "the control group has not stored the cluster map yet")
	}
	// A copy without a fingerprint is valid, but is not extended.
	lastEntry, err := b.host.ReadFingerprint(request.GroupId, export.Index)
	if (err != nil) && !errors.Is(err, multiraft.ErrLogTruncated) {
		release()
		return 0, err
	}
	transferID = rand.Uint64() | 1
	header := &protocol.ReadBackupSnapshotResponse{
		NodeId: b.nodeID, TransferId: transferID, Point: point,
		LastEntry: lastEntry, ReplicaId: status.ReplicaID, InstallationId: export.InstallationID,
	}
	chunks := make(chan backupChunk)
	b.chunksByID.Store(transferID, chunks)
	b.workers.Go(func() {
		b.sendBackupChunks(connection, export, header, chunks)
		release()
		b.chunksByID.Delete(transferID)
		close(chunks)
	})
	return transferID, nil
}

// sendBackupChunks reads one chunk ahead of the requests.
func (b *backupSource) sendBackupChunks(
	connection context.Context, export *multiraft.RowExport, header *protocol.ReadBackupSnapshotResponse,
	chunks chan<- backupChunk,
) {
	for sequence := uint64(0); ; sequence++ {
		rows, err := export.ReadRows(backupChunkBytes)
		response := header.CloneVT()
		response.Sequence = sequence
		response.Rows = rows
		response.IsLast = !export.HasRows()
		select {
		case chunks <- backupChunk{response: response, err: err}:
			if (err == nil) && export.HasRows() {
				continue
			}
		case <-time.After(backupTransferTimeout):
		case <-connection.Done():
		case <-b.ctx.Done():
		}
		return
	}
}

func (b *backupSource) handleReportBackup(
	ctx context.Context, _ *rpc.Call, request *protocol.ReportBackupRequest,
) (rpc.Message, error) {
	shardErr := b.shards.checkShardIDs(request.ShardId)
	err := errors.Join(shardErr, b.admitBackup(request.GenesisId, protocol.ControlGroupID))
	if err != nil {
		return nil, err
	}
	followed := request.Followed
	recoveryEpoch := b.router.View().Group(request.ShardId).GetRecovery().GetEpoch()
	record := &protocol.RecordBackup{
		UnixMs: request.UnixMs, ShardTimeMs: followed.GetShardTimeMs(),
		IsFollowing: (followed != nil) && (followed.RecoveryEpoch == recoveryEpoch),
	}
	result := make(chan error, 1)
	command := &protocol.Command{Operation: &protocol.Command_RecordBackup{RecordBackup: record}}
	b.proposeCommand(request.ShardId, command, func(_ *protocol.CommandResult, err error) { result <- err })
	select {
	case err = <-result:
		return nil, err
	case <-ctx.Done():
		return nil, newStoppingError()
	}
}
