package metadata

import (
	"strings"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/auditlog"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	refusalAction = "refuse"
	// missingGrantReason is the S3 error code, so that one value selects the refusals of every interface.
	missingGrantReason = "AccessDenied"
)

// requireGrant is authorizeBucket for a check whose failure refuses the request.
func (s *Server) requireGrant(
	caller *protocol.Caller, bucketID protocol.BucketID, permission clustermap.Permission, target clustermap.Target,
) (clustermap.Scope, error) {
	scope, err := s.authorizeBucket(s.options.Router.View(), caller.KeyId, bucketID, permission, target)
	s.recordMissingGrant(caller, bucketID, permission, target.GetKey(), err)
	return scope, err
}

// recordMissingGrant does nothing unless err is the refusal of a grant.
func (s *Server) recordMissingGrant(
	caller *protocol.Caller, bucketID protocol.BucketID, permission clustermap.Permission, key string, err error,
) {
	if (err != nil) && (protocol.GetCode(err) == protocol.Code_PERMISSION_DENIED) {
		s.recordRefusal(caller, bucketID, key, permission.String(), missingGrantReason)
	}
}

// recordRefusal accepts a key that has not been validated.
func (s *Server) recordRefusal(caller *protocol.Caller, bucketID protocol.BucketID, key, operation, reason string) {
	if !s.auditsReads(bucketID) {
		return
	}
	// The copy keeps the queue from retaining a whole request.
	key = strings.Clone(key[:min(len(key), protocol.MaxKeyBytes)])
	record := s.newLocalRecord(caller, refusalAction, bucketID, key)
	record.Operation = operation
	record.Reason = reason
	s.auditLog.AppendRecord(auditlog.Refusals, record)
}

// recordRefusedChange is the control group's OnRefusal.
func (s *Server) recordRefusedChange(change *protocol.AuditedChange) {
	s.recordRefusal(change.Caller, change.BucketId, "", change.Action, missingGrantReason)
}

// isRefusedByShard reports an overwrite with a create grant, a change of another key's upload, or the deletion of a
// protected version. Only the shard's state decides these. A ResolveWrite merely returns another request's refusal.
func isRefusedByShard(command *protocol.Command, result *protocol.CommandResult) bool {
	isRefused := result.Outcome.GetLacksWriteGrant() || result.Outcome.GetViolatesRetention() ||
		(result.Error.GetCode() == protocol.Code_PERMISSION_DENIED)
	return isRefused && !result.IsReplayed && (command.GetResolveWrite() == nil)
}

// recordRefusedCommand runs on the apply goroutine of every replica.
func (r *auditRecorder) recordRefusedCommand(
	shardID protocol.ShardID, index uint64, memberIndex int, command *protocol.Command,
) {
	record := &auditlog.Record{
		GroupID: shardID, LogIndex: index, ChangeIndex: memberIndex, UnixMs: command.LeaderUnixMs,
		Action: refusalAction, Operation: clustermap.Write.String(), Reason: missingGrantReason,
		BucketID: command.BucketId, Key: command.Key,
	}
	if command.GetDeleteVersion() != nil {
		record.Operation = "delete_version"
	}
	setCaller(record, command.Caller)
	r.appendAuditRecord(auditlog.Refusals, record, r.getView())
}

// handleReportRefusal gives every caller the same reply, which therefore reveals no bucket.
func (s *Server) handleReportRefusal(call *rpc.Call, request *protocol.ReportRefusalRequest) {
	view := s.options.Router.View()
	bucketID := view.BucketByName(request.BucketName).GetId()
	caller := call.GetCaller(request.Caller)
	if call.KeyID() == protocol.NodeKeyID {
		s.recordRefusal(caller, bucketID, string(request.Key), request.Operation, request.Reason)
	} else {
		// A client can report only its own refusal, and only a true one.
		_, err := view.AuthorizeName(caller.KeyId, request.BucketName, clustermap.AnyPermission,
			clustermap.RequireAnyKey(""))
		if (err != nil) && (protocol.GetCode(err) == protocol.Code_PERMISSION_DENIED) {
			s.recordRefusal(caller, bucketID, string(request.Key), "", missingGrantReason)
		}
	}
	call.Reply(nil)
}
