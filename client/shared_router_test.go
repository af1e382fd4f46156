package client_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

func TestClientUsesSharedRouterAndLeavesItOpen(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		router := f.NewRouter("gateway")
		// Without addresses, only the router can reach the cluster.
		store, err := client.New(client.Config{}, objectio.WithRouter(router))
		require.NoError(t, err)
		_, err = store.Put(f.ctx, bucket, "key", strings.NewReader("content"), client.PutOptions{})
		require.NoError(t, err)

		require.NoError(t, store.Close())
		_, err = store.Stat(f.ctx, bucket, "key")
		require.ErrorIs(t, err, client.ErrClosed)
		_, err = router.Refresh(f.ctx)
		require.NoError(t, err)
	})
}
