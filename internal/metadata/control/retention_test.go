package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func newDraftWithPolicy(policy *protocol.RetentionPolicy) *draft {
	return newDraft(&protocol.ClusterMap{
		Epoch: 9, Settings: &protocol.Settings{Revision: protocol.LatestRevision},
		Buckets: []*protocol.Bucket{{Id: 1, Name: "runs", RetentionPolicy: policy}},
	})
}

func TestRecoveredRetentionPolicyOutranksLostOnes(t *testing.T) {
	d := newDraftWithPolicy(&protocol.RetentionPolicy{Epoch: 3, RetentionMs: 1000})
	d.reconcileRecoveredBuckets()
	require.Equal(t, d.Epoch, d.Buckets[0].RetentionPolicy.Epoch)
}

func TestInvalidRetentionChangesNothing(t *testing.T) {
	tooLong := &protocol.UpdateBucketRequest{BucketId: 1, RetentionMs: new(uint64(protocol.MaxRetentionMs + 1))}
	unknown := &protocol.UpdateBucketRequest{BucketId: 1, Versioning: new(protocol.Versioning(9))}
	d := newDraftWithPolicy(nil)
	testutil.RequireCode(t, protocol.Code_INVALID_ARGUMENT, d.updateBucket(tooLong, nil, changeTime))
	testutil.RequireCode(t, protocol.Code_INVALID_ARGUMENT, d.updateBucket(unknown, nil, changeTime))
	require.Nil(t, d.computeDelta())
}
