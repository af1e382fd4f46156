package metadata

import (
	"cmp"
	"fmt"

	"github.com/google/uuid"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/auditlog"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Every replica writes the audit records of the entries that it applies, so no record depends on one server.

func openAuditLog(options Options) (*auditlog.Log, error) {
	directory := cmp.Or(options.AuditLogDirectory, options.FS.PathJoin(options.Directory, "audit"))
	log, err := auditlog.Open(auditlog.Options{
		FS: options.FS, Directory: directory, MaxStreamBytes: options.AuditLogBytes,
		Logger: options.Logger, Registerer: options.Registerer,
	})
	if err != nil {
		return nil, fmt.Errorf("open the audit log in %s: %w", directory, err)
	}
	return log, nil
}

// selectAuditAction classifies a committed write. action is empty if the write replaced or removed no version.
func selectAuditAction(command *protocol.Command, result *protocol.CommandResult) (_ auditlog.Stream, action string) {
	switch {
	case result.Outcome.IsVersionMissing, command.GetSetTags() != nil:
		return "", ""
	case command.GetUndelete() != nil:
		return auditlog.Deletes, "undelete"
	case command.GetDeleteVersion() != nil:
		return auditlog.Deletes, "delete_version"
	case (result.Outcome.PreviousVersion == 0) && (result.ReplacedNullVersion == 0):
		return "", ""
	case command.GetDelete() != nil:
		return auditlog.Deletes, "delete"
	}
	return auditlog.Overwrites, "overwrite"
}

// logAppliedCommand runs on the apply goroutine.
func (s *Server) logAppliedCommand(
	shardID protocol.ShardID, index uint64, memberIndex int, command *protocol.Command, result *protocol.CommandResult,
) {
	outcome := result.Outcome
	// A refused write has no version, and a retry has that of an earlier entry.
	if outcome.GetVersion() != index {
		return
	}
	stream, action := selectAuditAction(command, result)
	if action == "" {
		return
	}
	record := &auditlog.Record{
		GroupID: shardID, LogIndex: index, ChangeIndex: memberIndex, UnixMs: command.LeaderUnixMs, Action: action,
		BucketID: command.BucketId, Key: command.Key, WriteID: uuid.UUID(command.GetWrite().Id),
		Version: index, VersionID: outcome.VersionId,
		PreviousVersion: cmp.Or(outcome.PreviousVersion, result.ReplacedNullVersion),
	}
	// A leader of v0.2.0 replicates whatever caller the client has set.
	if command.Revision >= protocol.Revision2 {
		record.AccessKey = command.Caller.GetKeyId()
		record.ClientAddress = command.Caller.GetAddress()
	}
	if outcome.SourceVersionId != protocol.NullVersionID {
		record.SourceVersionID = outcome.SourceVersionId
	}
	s.appendAuditRecord(stream, record, s.options.Router.View())
}

// logMapChanges is the control group's OnAuditedChanges.
func (s *Server) logMapChanges(index uint64, changes []*protocol.AuditedChange, view *clustermap.View) {
	for changeIndex, change := range changes {
		record := &auditlog.Record{
			GroupID: protocol.ControlGroupID, LogIndex: index, ChangeIndex: changeIndex, UnixMs: change.UnixMs,
			Action: change.Action, AccessKey: change.Caller.GetKeyId(), ClientAddress: change.Caller.GetAddress(),
			BucketID: change.BucketId, Bucket: change.BucketName, Request: change.RequestJson,
		}
		s.appendAuditRecord(auditlog.Administration, record, view)
	}
}

// appendAuditRecord adds the names that view has for the record's IDs. view may be nil.
func (s *Server) appendAuditRecord(stream auditlog.Stream, record *auditlog.Record, view *clustermap.View) {
	if view != nil {
		record.Bucket = cmp.Or(record.Bucket, view.Bucket(record.BucketID).GetName())
		record.AccessKeyName = view.Key(record.AccessKey).GetName()
	}
	s.auditLog.AppendRecord(stream, record)
}
