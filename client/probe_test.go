package client_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestStaleConditionIsRejectedBeforeStaging(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		data := testutil.GenerateBytes(1 << 20)
		putIfAbsent := func(writeID client.WriteID) (info client.ObjectInfo, stagedBytes int64, err error) {
			info, err = f.store.Put(f.ctx, bucket, "key", bytes.NewReader(data), client.PutOptions{
				Identity: client.Identity{WriteID: writeID}, Condition: client.Condition{IfAbsent: true},
				Progress: func(byteCount int64) { stagedBytes += byteCount },
			})
			return info, stagedBytes, err
		}
		winnerID := f.store.NewWriteID()
		loserID := f.store.NewWriteID()
		winner, _, err := putIfAbsent(winnerID)
		require.NoError(t, err)
		retried, _, err := putIfAbsent(winnerID)
		require.NoError(t, err)
		require.Equal(t, winner, retried)

		_, stagedBytes, err := putIfAbsent(loserID)
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
		require.Zero(t, stagedBytes)
		failure, _ := errors.AsType[*client.Error](err)
		require.Equal(t, []any{loserID, winner.Version}, []any{failure.WriteID, failure.CurrentVersion})

		_, err = f.store.Delete(f.ctx, bucket, "key", client.DeleteOptions{})
		require.NoError(t, err)
		_, _, err = putIfAbsent(loserID)
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
		f.requireAbsent("key")
	})
}

// requirePutAfterStaleLookup deletes "key" between the lookup and the probe of a put with IfAbsent.
func (f *fixture) requirePutAfterStaleLookup(data []byte) {
	store := f.newInterceptedClient(protocol.Method_PROPOSE, "key", func() { assert.NoError(f.t, f.deleteKey("key")) })
	options := client.PutOptions{Condition: client.Condition{IfAbsent: true}}
	_, err := store.Put(f.ctx, bucket, "key", bytes.NewReader(data), options)
	require.NoError(f.t, err)
	f.requireContent("key", data)
}

func TestPutCommitsIfConditionHoldsAtProbe(t *testing.T) {
	runInCluster(t, func(_ *testing.T, f *fixture) {
		f.putData("key", nil)
		f.requirePutAfterStaleLookup(testutil.GenerateBytes(1 << 20))
	})
}

func TestProbeIsNotComparedWithImmutableContent(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.store.DeleteBucket(f.ctx, bucket))
		require.NoError(t, f.store.CreateBucket(f.ctx, bucket, client.BucketOptions{IsWriteOnce: true}))
		data := testutil.GenerateBytes(1 << 20)
		f.putImmutableInParts("key", data)
		f.requirePutAfterStaleLookup(data)
	})
}
