package metadata

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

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

// backupTransfers holds the snapshots that backups are reading.
type backupTransfers struct {
	// nodeID is that of this server.
	nodeID protocol.NodeID
	count  atomic.Int64
	// chunksByID maps a transfer ID to a chan backupChunk, which is closed when the transfer ends.
	chunksByID sync.Map
}

type backupChunk struct {
	response *protocol.ReadBackupSnapshotResponse
	err      error
}

func (s *Server) registerBackupHandlers(nodeID protocol.NodeID) {
	s.backupTransfers.nodeID = nodeID
	server := s.options.Server
	const access = rpc.AccessAdmin
	rpc.Handle(server, protocol.Method_READ_BACKUP_LOG, access, trackHandler(s, s.handleReadBackupLog))
	rpc.Handle(server, protocol.Method_READ_BACKUP_SNAPSHOT, access, trackHandler(s, s.handleReadBackupSnapshot))
	rpc.Handle(server, protocol.Method_REPORT_BACKUP, access, trackHandler(s, s.handleReportBackup))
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
func (s *Server) admitBackup(genesisID uint64, groupID protocol.GroupID) error {
	view := s.options.Router.View()
	if genesisID != view.GenesisID() {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"the cluster has formed anew: its genesis ID is %d, the backup's is %d", view.GenesisID(), genesisID)
	}
	if groupID == protocol.ControlGroupID {
		return nil
	}
	return s.checkShardIDs(groupID)
}

// confirmBackupPoint returns the state of a group that this server leads.
func (s *Server) confirmBackupPoint(
	ctx context.Context, genesisID uint64, groupID protocol.GroupID,
) (*protocol.BackupPoint, error) {
	err := s.admitBackup(genesisID, groupID)
	if err != nil {
		return nil, err
	}
	err = s.checkGenerationLease()
	if err != nil {
		return nil, err
	}
	// Both times are read before the index, so they are lower bounds.
	point := &protocol.BackupPoint{UnixMs: s.options.Clock.ReadTime().UnixMilli()}
	err = s.host.WaitForRead(ctx, groupID)
	if err != nil {
		return nil, err
	}
	group := s.options.Router.View().Group(groupID)
	point.RecoveryEpoch = group.GetRecovery().GetEpoch()
	point.HasUnconfirmedRecovery = group.HasUnconfirmedRecovery()
	if groupID != protocol.ControlGroupID {
		point.ShardTimeMs = s.getShard(groupID).GetStats().ShardTimeMs
	}
	point.Index, point.Term, err = multiraft.ReadAppliedEntry(s.host.DB(), groupID)
	if (err == nil) && (point.Index == 0) {
		return nil, protocol.NewNotLeaderError(groupID, 0)
	}
	return point, err
}

func (s *Server) handleReadBackupLog(
	ctx context.Context, call *rpc.Call, request *protocol.ReadBackupLogRequest,
) (rpc.Message, error) {
	latest, err := s.confirmBackupPoint(ctx, request.GenesisId, request.GroupId)
	if err != nil {
		return nil, err
	}
	after := request.After
	if (after == nil) || (after.RecoveryEpoch != latest.RecoveryEpoch) || (after.Index > latest.Index) {
		return &protocol.ReadBackupLogResponse{Latest: latest, NeedsSnapshot: true}, nil
	}
	response, err := s.readBackupLog(request, latest)
	if errors.Is(err, multiraft.ErrLogTruncated) {
		previousEntry := response.PreviousEntry
		return &protocol.ReadBackupLogResponse{Latest: latest, NeedsSnapshot: true, PreviousEntry: previousEntry}, nil
	}
	if (err == nil) && (len(response.Entries) > 0) {
		err = s.recordBackup(call, request.GroupId)
	}
	return response, err
}

// readBackupLog returns the first entries in (request.After.Index, latest.Index]. The backup decides whether they
// continue its copy. With multiraft.ErrLogTruncated, it still returns PreviousEntry.
func (s *Server) readBackupLog(
	request *protocol.ReadBackupLogRequest, latest *protocol.BackupPoint,
) (_ *protocol.ReadBackupLogResponse, err error) {
	afterIndex := request.After.Index
	response := &protocol.ReadBackupLogResponse{Latest: latest, LastIndex: afterIndex}
	response.TrustedReplicaIds, response.InstallationIds, err = s.host.ListTrustedReplicas(request.GroupId)
	if err != nil {
		return nil, err
	}
	response.PreviousEntry, err = s.host.ReadFingerprint(request.GroupId, afterIndex)
	if err != nil {
		return response, err
	}
	if afterIndex == latest.Index {
		response.LastEntry = response.PreviousEntry
		return response, nil
	}
	maxBytes := uint64(min(request.MaxBytes, maxBackupLogBytes))
	entries, count, err := s.host.ExportEntries(request.GroupId, afterIndex+1, latest.Index, maxBytes)
	if err != nil {
		return response, err
	}
	response.Entries = entries
	response.LastIndex += uint64(count)
	response.LastEntry, err = s.host.ReadFingerprint(request.GroupId, response.LastIndex)
	return response, err
}

func (s *Server) handleReadBackupSnapshot(
	ctx context.Context, call *rpc.Call, request *protocol.ReadBackupSnapshotRequest,
) (_ rpc.Message, err error) {
	transferID := request.TransferId
	if transferID == 0 {
		transferID, err = s.startBackupTransfer(ctx, call.Context(), request)
	}
	if err == nil {
		err = s.recordBackup(call, request.GroupId)
	}
	if err != nil {
		return nil, err
	}
	endError := protocol.Errorf(protocol.Code_UNAVAILABLE, "snapshot transfer %016x has timed out or ended", transferID)
	chunks, exists := s.backupTransfers.chunksByID.Load(transferID)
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
func (s *Server) startBackupTransfer(
	ctx, connection context.Context, request *protocol.ReadBackupSnapshotRequest,
) (transferID uint64, err error) {
	point, err := s.confirmBackupPoint(ctx, request.GenesisId, request.GroupId)
	if err != nil {
		return 0, err
	}
	// The ID is read before the rows, so those of a replaced replica never carry the ID of its successor.
	status, _ := s.host.GetStatus(request.GroupId)
	export, err := s.host.ExportRows(request.GroupId)
	if err != nil {
		return 0, err
	}
	point.Index = export.Index
	transfers := &s.backupTransfers
	transferCount := transfers.count.Add(1)
	release := func() {
		export.Close()
		transfers.count.Add(-1)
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
	lastEntry, err := s.host.ReadFingerprint(request.GroupId, export.Index)
	if (err != nil) && !errors.Is(err, multiraft.ErrLogTruncated) {
		release()
		return 0, err
	}
	transferID = rand.Uint64() | 1
	header := &protocol.ReadBackupSnapshotResponse{
		NodeId: transfers.nodeID, TransferId: transferID, Point: point,
		LastEntry: lastEntry, ReplicaId: status.ReplicaID, InstallationId: export.InstallationID,
	}
	chunks := make(chan backupChunk)
	transfers.chunksByID.Store(transferID, chunks)
	s.workers.Go(func() {
		s.sendBackupChunks(connection, export, header, chunks)
		release()
		transfers.chunksByID.Delete(transferID)
		close(chunks)
	})
	return transferID, nil
}

// sendBackupChunks reads one chunk ahead of the requests.
func (s *Server) sendBackupChunks(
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
		case <-s.ctx.Done():
		}
		return
	}
}

func (s *Server) handleReportBackup(
	ctx context.Context, _ *rpc.Call, request *protocol.ReportBackupRequest,
) (rpc.Message, error) {
	err := errors.Join(s.checkShardIDs(request.ShardId), s.admitBackup(request.GenesisId, protocol.ControlGroupID))
	if err != nil {
		return nil, err
	}
	followed := request.Followed
	recoveryEpoch := s.options.Router.View().Group(request.ShardId).GetRecovery().GetEpoch()
	record := &protocol.RecordBackup{
		UnixMs: request.UnixMs, ShardTimeMs: followed.GetShardTimeMs(),
		IsFollowing: (followed != nil) && (followed.RecoveryEpoch == recoveryEpoch),
	}
	result := make(chan error, 1)
	command := &protocol.Command{Operation: &protocol.Command_RecordBackup{RecordBackup: record}}
	s.proposeCommand(request.ShardId, command, func(_ *protocol.CommandResult, err error) { result <- err })
	select {
	case err = <-result:
		return nil, err
	case <-ctx.Done():
		return nil, newStoppingError()
	}
}
