package client_test

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

func TestTotalStorageOutageIsReportedAsUnavailable(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		run := fstest.MapFS{"reads": {Data: make([]byte, smallSize)}}
		_, err := f.publishRun(writeRun(t, run), "run")
		require.NoError(t, err)
		f.publishAndDelete("deleted", run)
		for _, node := range f.listStorageNodes() {
			node.Kill()
		}
		_, err = f.store.Put(f.ctx, bucket, "after", newStream(make([]byte, smallSize)), client.PutOptions{})
		require.ErrorIs(t, err, client.ErrUnavailable)
		_, err = f.store.Verify(f.ctx, bucket, "run", client.VerifyOptions{})
		require.NotErrorIs(t, err, client.ErrVerificationFailed)
		require.ErrorIs(t, err, client.ErrUnavailable)
		_, err = f.store.UndeletePrefix(f.ctx, bucket, "deleted", client.UndeletePrefixOptions{})
		require.NotErrorIs(t, err, client.ErrNotFound)
		require.ErrorIs(t, err, client.ErrUnavailable)
	})
}
