package metadata

import (
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// admitBucketSync is admitCommand for the SyncBucket with which a client waits for a new retention policy
// or new lifecycle rules. It reduces the command to its bucket ID, min_bucket_epoch and expires_versions.
func (s *Server) admitBucketSync(view *clustermap.View, keyID string, request *protocol.ProposeRequest) error {
	bucketID := request.Command.BucketId
	_, err := s.authorizeBucket(view, keyID, bucketID, clustermap.Write, clustermap.RequireAllKeys(""))
	if err != nil {
		return err
	}
	epoch := view.Bucket(bucketID).GetRetentionPolicy().GetEpoch()
	minEpoch := request.Command.GetSyncBucket().MinPolicyEpoch
	if epoch < minEpoch {
		s.options.Router.PromptRefresh()
		return protocol.Errorf(protocol.Code_STALE_MAP,
			"the retention policy of bucket %d has epoch %d, expected at least %d", bucketID, epoch, minEpoch)
	}
	minBucketEpoch := request.Command.GetSyncBucket().MinBucketEpoch
	if view.Bucket(bucketID).GetEpoch() < minBucketEpoch {
		s.options.Router.PromptRefresh()
		return protocol.Errorf(protocol.Code_STALE_MAP,
			"bucket %d has epoch %d, expected at least %d", bucketID, view.Bucket(bucketID).GetEpoch(), minBucketEpoch)
	}
	expiresVersions := request.Command.GetSyncBucket().ExpiresVersions
	request.Command = newBucketSync(bucketID)
	request.Command.GetSyncBucket().ExpiresVersions = expiresVersions
	request.Command.GetSyncBucket().MinBucketEpoch = minBucketEpoch
	return s.shards.checkShardIDs(request.ShardId)
}

func newBucketSync(bucketID protocol.BucketID) *protocol.Command {
	operation := &protocol.Command_SyncBucket{SyncBucket: &protocol.SyncBucket{}}
	return &protocol.Command{BucketId: bucketID, Operation: operation}
}
