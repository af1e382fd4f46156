package control

import (
	"google.golang.org/protobuf/proto"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// authorizeReadAuditChange keeps a key that may configure buckets from ending the record of its own reads.
func (s *Service) authorizeReadAuditChange(call *rpc.Call, request any) error {
	update, isUpdate := request.(*protocol.UpdateBucketRequest)
	if !isUpdate || (update.AuditsReads == nil) {
		return nil
	}
	view, _, err := s.getLeaderView()
	if (err == nil) && !view.IsAdmin(call.GetCaller(update.Caller).KeyId) {
		return protocol.Errorf(protocol.Code_PERMISSION_DENIED, "only an administrator may change audits_reads")
	}
	return err
}

// reportRefusal does nothing unless err is PERMISSION_DENIED.
func (s *Service) reportRefusal(call *rpc.Call, method protocol.Method, request proto.Message, err error) {
	if (err != nil) && (protocol.GetCode(err) == protocol.Code_PERMISSION_DENIED) && (s.options.OnRefusal != nil) {
		s.options.OnRefusal(s.newAuditedChange(call, method, request))
	}
}

// cannotAuditReads reports whether node would answer reads without recording their caller.
func cannotAuditReads(node *protocol.Node) bool {
	return (node.Role != protocol.Role_ROLE_STORAGE) && (node.Revision < protocol.Revision4)
}

func (d *draft) checkReadAuditSupport(auditsReads bool) error {
	if !auditsReads {
		return nil
	}
	outdated := d.findLiveNode(cannotAuditReads)
	if outdated != nil {
		return newRefusal("reads can be audited only once every metadata server and gateway runs v0.5.0; "+
			"upgrade or remove node %q", outdated.Name)
	}
	return nil
}

// checkAuditingGateway refuses the registration of an earlier release while a bucket audits its reads.
func (d *draft) checkAuditingGateway(node *protocol.Node) error {
	if !cannotAuditReads(node) {
		return nil
	}
	isAudited := func(bucket *protocol.Bucket) bool { return bucket.AuditsReads && !bucket.IsDeleted }
	audited := findRecord(d.Buckets, isAudited)
	if audited != nil {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"bucket %q audits its reads, which node %q does not support; install a newer release",
			audited.Name, node.Name)
	}
	return nil
}
