package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

func TestEveryMetadataServerLearnsMapChangeWithoutWaitingForTick(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.waitForPreferredLeaders()
		require.NoError(t, f.store.CreateBucket(t.Context(), "second", client.BucketOptions{}))
		expectedEpoch := f.refreshView().Epoch()
		time.Sleep(10 * time.Millisecond)
		for _, server := range f.listMetadataNodes() {
			clusterMap := &protocol.ClusterMap{}
			request := rpc.Request{
				Method: protocol.Method_WATCH_MAP, Message: &protocol.WatchMapRequest{}, Response: clusterMap,
			}
			require.NoError(t, f.router.CallWhileResponsive(t.Context(), server.Config.Address, request))
			require.GreaterOrEqual(t, clusterMap.Epoch, expectedEpoch, server.Config.Name)
		}
	})
}
