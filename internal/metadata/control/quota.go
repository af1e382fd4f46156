package control

import (
	"math"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// authorizeQuotaChange keeps a key that may configure buckets from raising its own limit.
func (s *Service) authorizeQuotaChange(call *rpc.Call, request any) error {
	update, isUpdate := request.(*protocol.UpdateBucketRequest)
	if !isUpdate || (update.QuotaBytes == nil) {
		return nil
	}
	return s.requireAdministrator(call, update, "a bucket's quota")
}

// requireAdministrator refuses an update of setting by any other caller.
func (s *Service) requireAdministrator(call *rpc.Call, update *protocol.UpdateBucketRequest, setting string) error {
	view, _, err := s.getLeaderView()
	if (err == nil) && !view.IsAdmin(call.GetCaller(update.Caller).KeyId) {
		return protocol.Errorf(protocol.Code_PERMISSION_DENIED, "only an administrator may change %s", setting)
	}
	return err
}

func (d *draft) checkQuota(quotaBytes uint64) error {
	switch {
	case quotaBytes > math.MaxInt64:
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "quota_bytes is %d, expected under 8 EiB", quotaBytes)
	case (quotaBytes > 0) && (d.Settings.GetEffectiveRevision() < protocol.Revision4):
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "a quota needs v0.5.0 on every metadata server")
	}
	return nil
}
