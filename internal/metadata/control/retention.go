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
	policy := &protocol.RetentionPolicy{
		Epoch: d.Epoch, RetentionMs: previous.GetRetentionMs(), Versioning: previous.GetVersioning(),
	}
	if request.RetentionMs != nil {
		policy.RetentionMs = *request.RetentionMs
	}
	if request.Versioning != nil {
		policy.Versioning = *request.Versioning
	}
	isUnchanged := (policy.RetentionMs == previous.GetRetentionMs()) && (policy.Versioning == previous.GetVersioning())
	// The shards may have a policy that a recovery has lost. An administrator replaces it by repeating the map's.
	recovery := d.findGroup(protocol.ControlGroupID).GetRecovery()
	mayDifferInShards := (recovery != nil) && (previous.GetIsRecovered() || (previous.GetEpoch() <= recovery.Epoch))
	replacesLostPolicy := mayDifferInShards && (request.RetentionMs != nil) && request.MayShortenRetention
	oldGateway := d.findLiveNode(func(node *protocol.Node) bool {
		return (node.Role == protocol.Role_ROLE_GATEWAY) && (node.Revision < protocol.Revision2)
	})
	switch {
	case isUnchanged && !replacesLostPolicy:
		return nil
	case d.Settings.Revision < protocol.Revision2:
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED, "retention needs v0.3.0 on every metadata server")
	case (oldGateway != nil) && (policy.GetEffectiveVersioning() != previous.GetEffectiveVersioning()):
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"gateway %q runs v0.2.0, which takes the version \"null\" for the current one; upgrade or drain it",
			oldGateway.Name)
	case (policy.RetentionMs < previous.GetRetentionMs()) && !request.MayShortenRetention:
		return protocol.Errorf(protocol.Code_PERMISSION_DENIED,
			"bucket %q retains versions for %s, and only an administrator key may shorten that",
			bucket.Name, time.Duration(previous.RetentionMs)*time.Millisecond)
	}
	// Before Revision3, a shard ignores a recovered retention if it has versioning without one.
	isMergeable := (d.Settings.Revision >= protocol.Revision3) || (policy.RetentionMs == previous.GetRetentionMs())
	if mayDifferInShards && !replacesLostPolicy && isMergeable {
		policy.MarkRecovered(previous, recovery.Epoch)
	}
	bucket.RetentionPolicy = policy
	return policy.Validate()
}
