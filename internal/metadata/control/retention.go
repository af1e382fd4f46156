package control

import (
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// restrictRetentionChange clears may_shorten_retention in the request of any key but an administrator's or a node's.
func (s *Service) restrictRetentionChange(call *rpc.Call, request any) {
	update, isUpdate := request.(*protocol.UpdateBucketRequest)
	if !isUpdate {
		return
	}
	view, _, err := s.getLeaderView()
	keyID := call.GetCaller(update.Caller).KeyId
	update.MayShortenRetention = update.MayShortenRetention && (err == nil) && view.IsAdmin(keyID)
}

// changeRetentionPolicy applies the retention settings of request to bucket, which is not yet part of the draft.
func (d *draft) changeRetentionPolicy(bucket *protocol.Bucket, request *protocol.UpdateBucketRequest) error {
	previous := bucket.RetentionPolicy
	policy := request.MergeRetentionPolicy(previous)
	policy.Epoch = d.Epoch
	policy.KeepsEarlierLifetimes = request.KeepsEarlierLifetimes
	isUnchanged := (policy.RetentionMs == previous.GetRetentionMs()) && (policy.Versioning == previous.GetVersioning())
	// The shards may have a policy that a recovery has lost. An administrator replaces it by repeating the map's.
	recovery := d.findGroup(protocol.ControlGroupID).GetRecovery()
	mayDifferInShards := previous.MayDifferInShards(recovery)
	replacesLostPolicy := mayDifferInShards && (request.RetentionMs != nil) && request.MayShortenRetention
	// Likewise for the earlier lifetimes that the shards may have kept.
	endsEarlierLifetimes := previous.GetKeepsEarlierLifetimes() && !request.KeepsEarlierLifetimes &&
		request.MayShortenRetention && ((request.RetentionMs != nil) || (request.Versioning != nil))
	switch {
	case isUnchanged && !replacesLostPolicy && !endsEarlierLifetimes:
		return nil
	case (policy.RetentionMs < previous.GetRetentionMs()) && !request.MayShortenRetention:
		return protocol.Errorf(protocol.Code_PERMISSION_DENIED,
			"bucket %q retains versions for %s, and only an administrator key may shorten that",
			bucket.Name, time.Duration(previous.RetentionMs)*time.Millisecond)
	}
	if mayDifferInShards && !replacesLostPolicy {
		policy.MarkRecovered(previous, recovery.Epoch)
	}
	bucket.RetentionPolicy = policy
	return policy.Validate()
}
