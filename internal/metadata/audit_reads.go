package metadata

import (
	"cmp"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/auditlog"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// In a bucket with audits_reads, the server that answers a client syncs the record of a read before the reply.
// The functions that begin with "record" block for that. If one fails, its error must replace that reply.
// See docs/reference/audit-log.md.

const (
	readAction        = "read"
	statAction        = "stat"
	listUploadsAction = "list_uploads"
)

func (s *Server) auditsReads(bucketID protocol.BucketID) bool {
	return s.options.Router.View().Bucket(bucketID).GetAuditsReads()
}

// newLocalRecord returns the record of a request that has no log entry.
func (s *Server) newLocalRecord(
	caller *protocol.Caller, action string, bucketID protocol.BucketID, key string,
) *auditlog.Record {
	record := &auditlog.Record{
		UnixMs: s.options.Clock.ReadTime().UnixMilli(), Action: action, BucketID: bucketID, Key: key,
	}
	setCaller(record, caller)
	setNames(record, s.options.Router.View())
	return record
}

// recordRead accepts a prefix as key, and a nil object.
func (s *Server) recordRead(
	caller *protocol.Caller, action string, bucketID protocol.BucketID, key string, object *protocol.Object,
) error {
	return s.queueRead(caller, action, bucketID, key, object).WaitForSync(s.ctx)
}

func (s *Server) queueRead(
	caller *protocol.Caller, action string, bucketID protocol.BucketID, key string, object *protocol.Object,
) auditlog.PendingReads {
	if !s.auditsReads(bucketID) {
		return auditlog.PendingReads{}
	}
	record := s.newLocalRecord(caller, action, bucketID, key)
	record.Version = object.GetVersion()
	record.VersionID = object.GetVersionId()
	return s.auditLog.AppendReads(record)
}

// answerLookup replies with refusal or, if that is nil, response, once the lookup is recorded. It does not block.
func (s *Server) answerLookup(
	call *rpc.Call, caller *protocol.Caller,
	request *protocol.LookupRequest, response *protocol.LookupResponse, refusal *protocol.Error,
) {
	var lookupErr error
	if refusal != nil {
		lookupErr = refusal
	}
	pending := s.queueLookup(caller, request, response, lookupErr)
	if pending.IsEmpty() {
		sendReply(call, response, lookupErr)
		return
	}
	go func() { sendReply(call, response, cmp.Or(pending.WaitForSync(s.ctx), lookupErr)) }()
}

func (s *Server) queueLookup(
	caller *protocol.Caller, request *protocol.LookupRequest, response *protocol.LookupResponse, lookupErr error,
) auditlog.PendingReads {
	if lookupErr == nil {
		action := statAction
		if (request.Length > 0) || (len(response.InlineData)+len(response.Stripes)+len(response.Spans) > 0) {
			action = readAction
		}
		return s.queueRead(caller, action, request.BucketId, request.Key, response.GetObject())
	}
	switch protocol.GetCode(lookupErr) {
	case protocol.Code_NOT_FOUND, protocol.Code_INVALID_RANGE, protocol.Code_PRECONDITION_FAILED:
		// These errors describe the key.
		return s.queueRead(caller, statAction, request.BucketId, request.Key, nil)
	default:
		s.recordMissingGrant(caller, request.BucketId, clustermap.Read, request.Key, lookupErr)
		return auditlog.PendingReads{}
	}
}

// recordLookupBatch records each key of the shards that the server has read.
func (s *Server) recordLookupBatch(
	call *rpc.Call, request *protocol.LookupBatchRequest,
	reads []shardRead, lookups map[protocol.ShardID][]shard.BatchedLookup,
) error {
	if !s.auditsReads(request.BucketId) {
		return nil
	}
	template := s.newLocalRecord(call.GetCaller(nil), statAction, request.BucketId, "")
	var records []*auditlog.Record
	for _, read := range reads {
		for _, batched := range lookups[read.shard.id] {
			record := *template
			object := batched.Result.Object
			record.Key = batched.Key
			record.Version = object.GetVersion()
			record.VersionID = object.GetVersionId()
			if request.LocatesContent && (object != nil) {
				record.Action = readAction
			}
			records = append(records, &record)
		}
	}
	return s.auditLog.AppendReads(records...).WaitForSync(s.ctx)
}

// recordBackup records a reply with a shard's rows or entries, which may belong to any bucket.
func (s *Server) recordBackup(call *rpc.Call, groupID protocol.GroupID) error {
	if groupID == protocol.ControlGroupID {
		return nil
	}
	for _, bucket := range s.options.Router.View().Buckets() {
		if bucket.AuditsReads && !bucket.IsDeleted {
			return s.auditLog.AppendReads(s.newLocalRecord(call.GetCaller(nil), "backup", 0, "")).WaitForSync(s.ctx)
		}
	}
	return nil
}
