package metadata

import (
	"cmp"
	"fmt"

	"github.com/google/uuid"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/auditlog"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Every replica writes the audit records of the committed entries, so no record depends on one server.

func openAuditLog(options Options) (*auditlog.Log, error) {
	directory := cmp.Or(options.AuditLogDirectory, options.FS.PathJoin(options.Directory, "audit"))
	log, err := auditlog.Open(auditlog.Options{
		FS: options.FS, Directory: directory, ServerName: options.Node.Name, MaxStreamBytes: options.AuditLogBytes,
		Logger: options.Logger, Registerer: options.Registerer,
	})
	if err != nil {
		return nil, fmt.Errorf("open the audit log in %s: %w", directory, err)
	}
	return log, nil
}

// selectAuditAction classifies a committed write. action is empty if it has no record.
func selectAuditAction(command *protocol.Command, result *protocol.CommandResult) (_ auditlog.Stream, action string) {
	switch {
	case result.Outcome.IsVersionMissing, command.GetSetTags() != nil:
		return "", ""
	case command.GetUndelete() != nil:
		return auditlog.Deletes, "undelete"
	case command.GetDeleteVersion() != nil:
		return auditlog.Deletes, "delete_version"
	case (result.Outcome.PreviousVersion == 0) && (result.ReplacedNullVersion == 0):
		if command.AuditsCreates && (command.GetCommit() != nil) {
			return auditlog.Creates, "create"
		}
		return "", ""
	case command.GetDelete() != nil:
		return auditlog.Deletes, "delete"
	}
	return auditlog.Overwrites, "overwrite"
}

// logAppliedCommand runs on the apply goroutine.
func (r *auditRecorder) logAppliedCommand(
	shardID protocol.ShardID, index uint64, memberIndex int, command *protocol.Command, result *protocol.CommandResult,
) {
	outcome := result.Outcome
	if command.AuditsCreates && isRefusedByShard(command, result) {
		r.recordRefusedCommand(shardID, index, memberIndex, command)
	}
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
		setCaller(record, command.Caller)
	}
	if outcome.SourceVersionId != protocol.NullVersionID {
		record.SourceVersionID = outcome.SourceVersionId
	}
	r.appendAuditRecord(stream, record, r.getView())
}

// logMapChanges is the control group's OnAuditedChanges.
func (r *auditRecorder) logMapChanges(index uint64, changes []*protocol.AuditedChange, view *clustermap.View) {
	if r.isCapturing && !r.isFencedDeltaRecovered(view.Epoch()) {
		return
	}
	for changeIndex, change := range changes {
		record := &auditlog.Record{
			GroupID: protocol.ControlGroupID, LogIndex: index, ChangeIndex: changeIndex, UnixMs: change.UnixMs,
			Action: change.Action, BucketID: change.BucketId, Bucket: change.BucketName, Request: change.RequestJson,
		}
		setCaller(record, change.Caller)
		r.appendAuditRecord(auditlog.Administration, record, view)
	}
}

// interfaceNames omits the native protocol, since a gateway of v0.4.0 names no interface either.
var interfaceNames = map[protocol.Interface]string{
	protocol.Interface_INTERFACE_S3:           "s3",
	protocol.Interface_INTERFACE_S3_PRESIGNED: "s3_presigned",
	protocol.Interface_INTERFACE_S3_FORM:      "s3_form",
}

// setCaller accepts a nil caller.
func setCaller(record *auditlog.Record, caller *protocol.Caller) {
	record.AccessKey = caller.GetKeyId()
	record.ClientAddress = caller.GetAddress()
	record.Interface = interfaceNames[caller.GetInterface()]
}

// setNames adds the names that view has for the record's IDs. view may be nil.
func setNames(record *auditlog.Record, view *clustermap.View) {
	if view != nil {
		record.Bucket = cmp.Or(record.Bucket, view.Bucket(record.BucketID).GetName())
		record.AccessKeyName = view.Key(record.AccessKey).GetName()
	}
}
