package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func newDraftWithPolicy(revision uint32, policy *protocol.RetentionPolicy) *draft {
	return newDraft(&protocol.ClusterMap{
		Epoch: 9, Settings: &protocol.Settings{Revision: revision},
		Buckets: []*protocol.Bucket{{Id: 1, Name: "runs", RetentionPolicy: policy}},
	})
}

func TestRecoveredRetentionPolicyOutranksLostOnes(t *testing.T) {
	d := newDraftWithPolicy(protocol.Revision2, &protocol.RetentionPolicy{Epoch: 3, RetentionMs: 1000})
	d.reconcileRecoveredBuckets()
	require.Equal(t, d.Epoch, d.Buckets[0].RetentionPolicy.Epoch)
}

func TestInvalidRetentionChangesNothing(t *testing.T) {
	tooLong := &protocol.UpdateBucketRequest{BucketId: 1, RetentionMs: new(uint64(protocol.MaxRetentionMs + 1))}
	unknown := &protocol.UpdateBucketRequest{BucketId: 1, Versioning: new(protocol.Versioning(9))}
	d := newDraftWithPolicy(protocol.Revision2, nil)
	testutil.RequireCode(t, protocol.Code_INVALID_ARGUMENT, d.updateBucket(tooLong))
	testutil.RequireCode(t, protocol.Code_INVALID_ARGUMENT, d.updateBucket(unknown))
	require.Nil(t, d.computeDelta())

	valid := &protocol.UpdateBucketRequest{BucketId: 1, RetentionMs: new(uint64(1000))}
	err := newDraftWithPolicy(protocol.Revision1, nil).updateBucket(valid)
	testutil.RequireCode(t, protocol.Code_PRECONDITION_FAILED, err)
}

func TestRetentionIsRefusedBesideGatewayOfRevision1(t *testing.T) {
	request := &protocol.UpdateBucketRequest{BucketId: 1, RetentionMs: new(uint64(2000))}
	oldGateway := &protocol.Node{Id: 1, Role: protocol.Role_ROLE_GATEWAY, Revision: protocol.Revision1}
	d := newDraftWithPolicy(protocol.Revision3, nil)
	d.Nodes = append(d.Nodes, oldGateway)
	testutil.RequireCode(t, protocol.Code_PRECONDITION_FAILED, d.updateBucket(request))

	d = newDraftWithPolicy(protocol.Revision3, &protocol.RetentionPolicy{Epoch: 3, RetentionMs: 1000})
	d.Nodes = append(d.Nodes, oldGateway)
	require.NoError(t, d.updateBucket(request), "the bucket already has versions")
}
