package control

import (
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// maxAuditedRequestBytes bounds the sum of request_json in one log entry. The changes beyond it omit their requests.
const maxAuditedRequestBytes = 256 << 10

// newAuditedChange describes a request for the audit log, without its secret.
func (s *Service) newAuditedChange(
	call *rpc.Call, method protocol.Method, request proto.Message,
) *protocol.AuditedChange {
	audited := &protocol.AuditedChange{
		Action: strings.ToLower(method.String()), UnixMs: s.options.WallClock().UnixMilli(),
	}
	redacted := proto.Clone(request)
	var namedCaller *protocol.Caller
	switch redacted := redacted.(type) {
	case *protocol.CreateKeyRequest:
		if redacted.Key != nil {
			redacted.Key.Secret = ""
		}
	case interface{ GetCaller() *protocol.Caller }:
		namedCaller = redacted.GetCaller()
	}
	audited.Caller = call.GetCaller(namedCaller)
	if namedCaller != nil {
		message := redacted.ProtoReflect()
		message.Clear(message.Descriptor().Fields().ByName("caller"))
	}
	if getProposalDeadline(request) != nil {
		message := redacted.ProtoReflect()
		message.Clear(message.Descriptor().Fields().ByName("deadline"))
	}
	bucketRequest, ok := request.(interface{ GetBucketId() protocol.BucketID })
	if ok {
		audited.BucketId = bucketRequest.GetBucketId()
	}
	creation, ok := request.(*protocol.CreateBucketRequest)
	if ok {
		audited.BucketName = creation.Name
	}
	encoded, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(redacted)
	// A string that is not UTF-8 cannot be encoded. The record then has no request.
	if err == nil {
		audited.RequestJson = encoded
	}
	return audited
}

// listAuditedChanges returns the accepted requests of batch, and the bucket deletions that delta completes.
func (s *Service) listAuditedChanges(
	batch []*change, base *clustermap.View, delta *protocol.ClusterMap,
) (changes []*protocol.AuditedChange) {
	remainingBytes := maxAuditedRequestBytes
	for _, queued := range batch {
		if (queued.audited == nil) || (queued.err != nil) {
			continue
		}
		if len(queued.audited.RequestJson) > remainingBytes {
			queued.audited.RequestJson = nil
		}
		remainingBytes -= len(queued.audited.RequestJson)
		changes = append(changes, queued.audited)
	}
	for _, bucket := range delta.Buckets {
		if bucket.IsDeleted && !base.IsBucketDeleted(bucket.Id) {
			changes = append(changes, &protocol.AuditedChange{
				Action: "bucket_deleted", UnixMs: s.options.WallClock().UnixMilli(), BucketId: bucket.Id,
			})
		}
	}
	return changes
}
