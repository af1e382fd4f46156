package control

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func encodeMessage(t require.TestingT, message rpc.Message) []byte {
	encoded := make([]byte, message.SizeVT())
	size, err := message.MarshalToSizedBufferVT(encoded)
	require.NoError(t, err)
	require.Equal(t, len(encoded), size)
	return encoded
}

func watchMap(t *testing.T, p *publisher, keyID string, knownEpoch uint64) *protocol.ClusterMap {
	message, err := p.watch(
		context.Background(), &protocol.WatchMapRequest{KnownEpoch: knownEpoch, WaitMs: 3000}, keyID,
	)
	require.NoError(t, err)
	delta := new(protocol.ClusterMap)
	require.NoError(t, delta.UnmarshalVT(encodeMessage(t, message)))
	return delta
}

func TestMapIsRedactedByCaller(t *testing.T) {
	f := newMapFixture(t)
	p := newPublisher()
	for _, name := range []string{"runs", "private"} {
		require.NoError(t, f.createBucket(&protocol.CreateBucketRequest{Name: name, RequestId: []byte{1}}))
	}
	for keyID, bucket := range map[string]string{"reader": "runs", "wildcard": "*", "revoked": "*"} {
		require.NoError(t, f.createKey(&protocol.AccessKey{
			Id: keyID, Secret: testSecret, Grants: []*protocol.Grant{{Bucket: bucket, CanRead: true}},
		}))
	}
	require.NoError(t, f.revokeKey("revoked"))
	p.publish(f.View)

	for _, knownEpoch := range []uint64{0, 1} {
		expected := f.Delta(knownEpoch).CloneVT()
		require.True(t, expected.EqualVT(watchMap(t, p, protocol.NodeKeyID, knownEpoch)))
		for _, key := range expected.Keys {
			key.Secret = ""
		}
		require.True(t, expected.EqualVT(watchMap(t, p, testAdminKeyID, knownEpoch)))
		expected.Keys = nil
		require.True(t, expected.EqualVT(watchMap(t, p, "wildcard", knownEpoch)))
		expected.Buckets = expected.Buckets[:1]
		require.True(t, expected.EqualVT(watchMap(t, p, "reader", knownEpoch)))
	}
	require.Equal(t, testSecret, f.Key("reader").Secret, "redaction modified the shared record")
	_, err := p.watch(t.Context(), new(protocol.WatchMapRequest), "revoked")
	testutil.RequireCode(t, protocol.Code_UNAUTHENTICATED, err)
}

func TestWatchWaitsForAChangeOrItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newMapFixture(t)
		p := newPublisher()
		_, err := p.watch(t.Context(), &protocol.WatchMapRequest{WaitMs: 1}, protocol.NodeKeyID)
		testutil.RequireCode(t, protocol.Code_UNAVAILABLE, err)

		p.publish(f.View)
		start := time.Now()
		require.True(t, (&protocol.ClusterMap{Epoch: 1, BaseEpoch: 1}).EqualVT(watchMap(t, p, protocol.NodeKeyID, 5)))
		require.Equal(t, 3*time.Second, time.Since(start))

		f.addStorageNodes(1)
		time.AfterFunc(time.Second, func() { p.publish(f.View) })
		require.True(t, f.Delta(1).EqualVT(watchMap(t, p, protocol.NodeKeyID, 1)))
		require.Equal(t, 4*time.Second, time.Since(start))
	})
}

func TestWatchWaitsUntilTheCallersKeyIsPublished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newMapFixture(t)
		p := newPublisher()
		require.NoError(t, f.createBucket(&protocol.CreateBucketRequest{Name: "runs", RequestId: []byte{1}}))
		p.publish(f.View)
		require.NoError(t, f.createKey(&protocol.AccessKey{
			Id: "reader", Secret: testSecret, Grants: []*protocol.Grant{{Bucket: "runs", CanRead: true}},
		}))
		time.AfterFunc(time.Second, func() { p.publish(f.View) })
		require.Len(t, watchMap(t, p, "reader", 0).Buckets, 1)
	})
}
