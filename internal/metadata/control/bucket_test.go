package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestDuplicateBucketUpdateDoesNotUndoLaterOne(t *testing.T) {
	f := newMapFixture(t)
	newRequest := func(isDisabled bool) *protocol.UpdateBucketRequest {
		return &protocol.UpdateBucketRequest{
			BucketId: testBucketID, KnownEpoch: f.Epoch(), IsRangeGuardDisabled: &isDisabled,
		}
	}
	updateBucket := func(request *protocol.UpdateBucketRequest) error {
		return f.commit(func(d *draft) error { return d.updateBucket(request, nil, changeTime) })
	}
	testutil.RequireCode(t, protocol.Code_BUCKET_NOT_FOUND, updateBucket(newRequest(true)))
	require.NoError(t, f.createBucket(&protocol.CreateBucketRequest{Name: "runs", RequestId: []byte{1}}))
	first := newRequest(true)
	require.NoError(t, updateBucket(first))
	require.NoError(t, updateBucket(first))
	require.True(t, f.BucketByName("runs").IsRangeGuardDisabled)

	require.NoError(t, updateBucket(newRequest(false)))
	testutil.RequireCode(t, protocol.Code_PRECONDITION_FAILED, updateBucket(first))
	require.False(t, f.BucketByName("runs").IsRangeGuardDisabled)
}

func TestCreationTimesOfOneNameIncreaseWithAnyClock(t *testing.T) {
	f := newMapFixture(t)
	var creationTimes []int64
	for index, nowUnixMs := range []int64{100, 100, 100, 50, 200} {
		request := &protocol.CreateBucketRequest{Name: "runs", RequestId: []byte{byte(index)}, KnownEpoch: f.Epoch()}
		require.NoError(t, f.commit(func(d *draft) error { return d.createBucket(request, nowUnixMs) }))
		creationTimes = append(creationTimes, f.BucketByName("runs").CreatedUnixMs)
		f.advanceDeletion(f.beginDeletion(0), roundSucceeded)
	}
	require.Equal(t, []int64{100, 101, 102, 103, 200}, creationTimes)
}
